package reconcile_test

import (
	"bytes"
	"flag"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

var rejoinPeerCount = flag.Int("rejoin-peers", 80, "number of peers that rejoin at once")

// buildFleet returns wired peers, three of which are seeds, and cellular peers behind NAT, at 20% loss.
func buildFleet(wiredCount, cellularCount int, durationSeconds float64, events ...scenario.Event) *scenario.Scenario {
	s := scenario.New("test", durationSeconds)
	s.WarmupSeconds, s.Loss, s.Events = 40, scenario.NewLoss(20), events
	s.Groups = []scenario.Group{
		scenario.NewGroup("wired", wiredCount, scenario.NewLink(20000, 50000, 5)),
		scenario.NewGroup("cellular", cellularCount, scenario.NewLink(2000, 8000, 35)),
	}
	s.Groups[0].SeedCount, s.Groups[1].NAT = min(wiredCount, 3), true
	return s
}

func startSimulation(t *testing.T, description *scenario.Scenario) *simulator.Simulation {
	t.Helper()
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	return simulator.New(plan, simulator.Options{WorkerCount: 1 + len(plan.Peers)/1000})
}

// finishSimulation requires that no promise was violated and no deadline missed.
func finishSimulation(t *testing.T, simulation *simulator.Simulation) *report.Report {
	t.Helper()
	result, err := simulation.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !result.Passed {
		var table bytes.Buffer
		t.Fatalf("table error: %v\n%s", result.WriteTable(&table), &table)
	}
	return result
}

// When a region returns, syncs pile up at the seeds, and their cost grows with the history that is already shared.
func TestMassRejoinSpreadsItsLoadAndIgnoresSharedHistory(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("long single-threaded simulation")
	}
	rejoin := func(days float64) (wired, region report.Group) {
		description := buildFleet(6+*rejoinPeerCount/30, *rejoinPeerCount, 15,
			scenario.NewEvent(1, scenario.EventStart, "cellular"),
			scenario.NewPublishEvent(1, "wired", 50, scenario.NewStream(8, 128, 512)))
		description.History = &scenario.History{Stream: scenario.NewStream(int(300*days), 128, 512, 128, 4096), Days: days}
		description.Groups[1].MissedHours = 6
		result := finishSimulation(t, startSimulation(t, description))
		return result.Groups[0], result.Groups[1]
	}
	_, short := rejoin(1)
	wired, long := rejoin(10)
	if limit := long.CatchUpDeliveredBytes*3/2 + 30000; long.CatchUpReceivedBytes > limit || wired.BootstrapSentRatio > 3 {
		t.Errorf("received %d bytes, expected at most %d; a seed sent %.1f times the mean, expected at most 3",
			long.CatchUpReceivedBytes, limit, wired.BootstrapSentRatio)
	}
	// The two histories draw different payload sizes, so the comparison is of the bytes beyond the orders themselves.
	growth := (long.CatchUpReceivedBytes - long.CatchUpDeliveredBytes) - (short.CatchUpReceivedBytes - short.CatchUpDeliveredBytes)
	if growth > short.CatchUpReceivedBytes/10 || long.SignatureCheckCount > 1.1*short.SignatureCheckCount {
		t.Errorf("ten times the history costs %d more bytes on %d, and %.0f signature checks instead of %.0f",
			growth, short.CatchUpReceivedBytes, long.SignatureCheckCount, short.SignatureCheckCount)
	}
}

// Peers that back off without limit, or forget unreachable addresses, stay away after their link has returned.
func TestPeerCutOffFor29DaysCatchesUpWithoutARestart(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates 29 days")
	}
	const absenceSeconds = 29 * 24 * 3600
	partition := scenario.NewEvent(2, scenario.EventPartition)
	partition.Sides = [][]string{{"wired"}, {"cellular"}}
	// To save simulation time, the other side is stopped meanwhile, and holds its orders as history.
	description := buildFleet(1, 1, absenceSeconds+120, scenario.NewEvent(1, scenario.EventStop, "wired"),
		scenario.NewEvent(2, scenario.EventStart, "cellular"), partition,
		scenario.NewEvent(absenceSeconds-60, scenario.EventStart, "wired"), scenario.NewEvent(absenceSeconds, scenario.EventHeal))
	description.History = &scenario.History{Stream: scenario.NewStream(300, 128, 512, 16384), Days: 30}
	description.Groups[1].MissedHours = 29 * 24
	simulation := startSimulation(t, description)
	finishSimulation(t, simulation)
	var status peer.Status
	simulation.CallPeer(1, func(now time.Duration, core *peer.Peer) { status = core.Status(now) })
	if status.OrderCount != 300 || status.CatchUp.FetchedCount < 289 || status.CatchUp.Gap != nil {
		t.Errorf("%d orders, catch-up %+v; expected 300, of which those of 29 days were fetched", status.OrderCount, status.CatchUp)
	}
}

// A gossip cache that has forgotten an order lets a replay be delivered again and start a new wave.
func TestReplaysCauseNoDeliveryAndNoGossip(t *testing.T) {
	t.Parallel()
	description := buildFleet(5, 10, 720, scenario.NewPublishEvent(0, "wired", 60, scenario.NewStream(5, 128, 4096)),
		scenario.NewEvent(620, scenario.EventStop, "cellular"), scenario.NewEvent(621, scenario.EventStart, "cellular"))
	description.History = &scenario.History{Stream: scenario.NewStream(70, 128), Days: 35} // some are outside the window
	replayer := scenario.NewGroup("replay", 2, description.Groups[0].Link)
	replayer.Behavior = scenario.BehaviorReplay
	description.Groups = append(description.Groups, replayer)
	simulation := startSimulation(t, description)
	result := finishSimulation(t, simulation)
	for _, group := range result.Groups {
		const expected = 5 * 3.0
		if group.SignatureCheckCount != expected {
			t.Errorf("group %s: %.1f signature checks, expected %.0f for the new orders alone", group.Name, group.SignatureCheckCount, expected)
		}
	}
	for peerIndex := 5; peerIndex < 15; peerIndex++ {
		simulation.CallPeer(peerIndex, func(now time.Duration, core *peer.Peer) {
			if accepted := core.Status(now).Counters.AcceptedOrders; slices.Max(accepted[:]) != 0 {
				t.Errorf("peer %d accepted, and so relayed, %v orders after its restart", peerIndex, accepted)
			}
		})
	}
}

func TestLiveOrdersOvertakeCatchUpOnASlowLink(t *testing.T) {
	t.Parallel()
	description := buildFleet(6, 0, 200, scenario.NewEvent(1, scenario.EventStart, "radio"),
		scenario.NewPublishEvent(30, "wired", 10, scenario.NewStream(20, 128, 512)))
	description.History = &scenario.History{Stream: scenario.NewStream(40, 128, 512, 16384), Days: 1}
	radio := scenario.NewGroup("radio", 3, scenario.NewLink(9.6, 9.6, 150))
	radio.Link.MTU, radio.Link.QueueMilliseconds, radio.MissedHours = 576, 4000, 24
	description.Groups[1] = radio
	result := finishSimulation(t, startSimulation(t, description))
	if group := result.Groups[1]; group.CatchUp.Max < 150000 || group.Small.Count != 60 {
		t.Errorf("catch-up took %.0f ms with %d live deliveries, expected it to span all 60", group.CatchUp.Max, group.Small.Count)
	}
}
