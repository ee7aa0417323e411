package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// buildNarrowCell returns one cell of the group narrow_radio of scenarios/radio-cells.json.
func buildNarrowCell(hasStandby bool, events ...scenario.Event) *scenario.Scenario {
	description := buildFleet(6, 1, events...)
	stations := scenario.NewGroup("radio", 20, scenario.NewLink(9.6, 9.6, 150))
	stations.Link.JitterMilliseconds, stations.Link.QueueMilliseconds, stations.Link.MTU = 300, 4000, 576
	stations.Cell = &scenario.Cell{Size: stations.Count, BaseGroup: "base", OverheadMilliseconds: 20}
	description.Groups = append(description.Groups, scenario.NewGroup("base", 1, description.Groups[0].Link), stations)
	if hasStandby {
		stations.Cell.StandbyGroup = "standby"
		description.Groups = append(description.Groups, scenario.NewGroup("standby", 1, description.Groups[0].Link))
	}
	description.WarmupSeconds, description.Groups[0].SeedCount = 1200, 3
	return description
}

func TestIdleCellUsesUnderATenthOfItsChannel(t *testing.T) {
	t.Parallel()
	for _, hasStandby := range []bool{false, true} {
		description := buildNarrowCell(hasStandby)
		description.DurationSeconds = 1800
		if channel := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1})).FindGroup("radio").Channel; channel.BusyPercent >= 10 {
			t.Errorf("second base %t: the channel is %g%% busy, limit 10%%", hasStandby, channel.BusyPercent)
		}
	}
}

func TestLoneOrderReachesTheLastStationOfACellInFiveSeconds(t *testing.T) {
	t.Parallel()
	description := buildNarrowCell(false, scenario.NewPublishEvent(5, "wired", 1, scenario.NewStream(21, 128, 128, 512)))
	result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
	if latencies := result.FindGroup("radio").Channel.LastStation; result.Violations != (checker.Violations{}) || latencies.P50 > 5000 {
		t.Errorf("violations %v and latencies %+v, expected none and a median of at most 5 s", result.Violations, latencies)
	}
}

func TestOrdersOfTheCellDoNotStarveTheOthers(t *testing.T) {
	for name, configure := range map[string]func(*scenario.Scenario){
		"targeted": func(description *scenario.Scenario) {
			stream := scenario.NewStream(100, 128)
			stream.Targets = []scenario.TargetWeight{{Kind: scenario.TargetDevice, Weight: 1}}
			description.Groups[1].Count, description.Events = 20, []scenario.Event{scenario.NewPublishEvent(5, "wired", 50, stream)}
		},
		"bodies": func(description *scenario.Scenario) {
			stations := &description.Groups[description.FindGroup("radio")]
			stations.Count, stations.Cell.Size, stations.Link.UpKbit, stations.Link.DownKbit = 50, 50, 60, 60
			description.Events = []scenario.Event{scenario.NewPublishEvent(5, "wired", 40, scenario.NewStream(120, 128, 128, 512, 4096))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			description := buildNarrowCell(false)
			configure(description)
			result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
			if stations := result.FindGroup("radio"); result.Violations != (checker.Violations{}) || max(stations.Small.P99, stations.Large.P99) > 30_000 {
				t.Errorf("violations %v, and p99 of %g ms and %g ms for small and large orders, expected none and at most 30 s",
					result.Violations, stations.Small.P99, stations.Large.P99)
			}
		})
	}
}
