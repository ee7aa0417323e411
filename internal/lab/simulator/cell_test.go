package simulator

import (
	"reflect"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// buildCells returns a wired fleet with cellCount cells of 5 stations on 60 kbit/s.
func buildCells(cellCount int, events ...scenario.Event) *scenario.Scenario {
	description := buildFleet(6, 1, events...)
	stations := scenario.NewGroup("radio", 5*cellCount, scenario.NewLink(60, 60, 80))
	stations.Link.JitterMilliseconds, stations.Link.QueueMilliseconds, stations.Link.MTU = 150, 4000, 576
	stations.Cell = &scenario.Cell{Size: 5, BaseGroup: "base", OverheadMilliseconds: 20}
	description.Groups = append(description.Groups, scenario.NewGroup("base", cellCount, description.Groups[0].Link), stations)
	description.WarmupSeconds = 120
	return description
}

func TestReportOfCellsIsIndependentOfWorkers(t *testing.T) {
	const cellCount, orderCount = 12, 3
	description := buildCells(cellCount, scenario.NewPublishEvent(1, "wired", 10, scenario.NewStream(orderCount, 128)))
	serial := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
	if parallel := finishRun(t, newSimulation(t, description, Options{WorkerCount: 3})); !reflect.DeepEqual(serial, parallel) {
		t.Errorf("1 worker reports\n%+v\nand 3 report\n%+v", serial, parallel)
	}
	channel := serial.FindGroup("radio").Channel
	if channel.UplinkPercent <= 0 || channel.BusyPercent <= channel.UplinkPercent || channel.LastStation.Count != cellCount*orderCount {
		t.Errorf("channel is %+v, expected air time in both directions and %d latencies", channel, cellCount*orderCount)
	}
}
