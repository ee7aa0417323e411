package simulator

import (
	"bytes"
	"context"
	"flag"
	"reflect"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

var massStartSeedCount = flag.Int("mass-start-seeds", 1, "number of seeds for the mass start of 1,000 peers")

// buildFleet returns wired peers, of which the first is the bootstrap peer, and cellular peers behind NAT.
func buildFleet(wiredCount, cellularCount int, events ...scenario.Event) *scenario.Scenario {
	s := scenario.New("test", 20)
	s.WarmupSeconds, s.Loss, s.Events = 20, scenario.NewLoss(20), events
	s.Groups = []scenario.Group{
		scenario.NewGroup("wired", wiredCount, scenario.NewLink(20000, 50000, 5)),
		scenario.NewGroup("cellular", cellularCount, scenario.NewLink(2000, 8000, 35)),
	}
	s.Groups[0].SeedCount, s.Groups[1].NAT, s.Groups[1].Link.JitterMilliseconds = 1, true, 20
	return s
}

func newSimulation(t *testing.T, description *scenario.Scenario, options Options) *Simulation {
	t.Helper()
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	return New(plan, options)
}

func finishRun(t *testing.T, simulation *Simulation) *report.Report {
	t.Helper()
	result, err := simulation.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func requirePass(t *testing.T, result *report.Report) {
	t.Helper()
	if !result.Passed {
		var table bytes.Buffer
		t.Fatalf("table error: %v\n%s", result.WriteTable(&table), &table)
	}
}

// newRestart stops and starts the cellular peers.
func newRestart(stopSeconds, startSeconds float64, mode scenario.StopMode, disk scenario.Disk) []scenario.Event {
	stop, start := scenario.NewEvent(stopSeconds, scenario.EventStop, "cellular"), scenario.NewEvent(startSeconds, scenario.EventStart, "cellular")
	stop.Mode, start.Disk = mode, disk
	return []scenario.Event{stop, start}
}

func TestReportIsIndependentOfWorkersAndTracing(t *testing.T) {
	description, err := scenario.Load("../../../scenarios/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	description = description.Scale(2)
	serial := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
	requirePass(t, serial)
	var trace bytes.Buffer
	parallel := newSimulation(t, description, Options{WorkerCount: 3, TracedPeers: []int{30}, LogOutput: &trace})
	if err := parallel.RunUntil(t.Context(), 3333*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	if result := finishRun(t, parallel); !reflect.DeepEqual(serial, result) {
		t.Errorf("reports differ:\n1 worker:  %+v\n3 workers: %+v", serial, result)
	}
	for _, expected := range []string{"peer 30: packet sent", "peer 30: message received", "peer 30: order delivered"} {
		if !strings.Contains(trace.String(), expected) {
			t.Errorf("trace lacks %q", expected)
		}
	}
	description.Seed++
	if other := finishRun(t, newSimulation(t, description, Options{})); reflect.DeepEqual(serial.Groups, other.Groups) {
		t.Error("another seed gave the same measurements")
	}
}

func TestCheckerCatchesBrokenPeers(t *testing.T) {
	events := append(newRestart(40, 41, scenario.StopPowerLoss, scenario.DiskKept),
		scenario.NewPublishEvent(1, "wired", 60, scenario.NewStream(3, 100, 5000)))
	const brokenPeer = 5
	requirePass(t, finishRun(t, newSimulation(t, buildFleet(4, 4, events...), Options{})))

	result := finishRun(t, newSimulation(t, buildFleet(4, 4, events...), Options{Defects: map[int]Defect{brokenPeer: DefectNoSync}}))
	if result.Passed || result.Violations.Lost != 3 {
		t.Errorf("a peer that never syncs: %s; expected 3 lost", result.DescribeVerdict())
	}
	result = finishRun(t, newSimulation(t, buildFleet(4, 4, events...), Options{Defects: map[int]Defect{brokenPeer: DefectNoDelivery}}))
	if group := result.FindGroup("cellular"); result.Passed || group.Missed != 3 || group.WorstPairs[0].PeerIndex != brokenPeer {
		t.Errorf("a peer that delivers nothing: %s; expected 3 missed at peer %d", result.DescribeVerdict(), brokenPeer)
	}
}

func TestAuditCatchesPeersThatRelayForgedData(t *testing.T) {
	for name, defects := range map[string]map[int]Defect{
		"no defect": nil, "no verification": {0: DefectNoVerification, 1: DefectNoVerification}, "wrong pieces": {0: DefectWrongPieces, 1: DefectWrongPieces},
	} {
		// The restart makes the cellular peers fetch the history, so reconciliation is audited too.
		// A forger sends provable forgeries only to its second victim.
		description := buildFleet(2, 4, append(newRestart(1, 2, scenario.StopKill, scenario.DiskEmpty),
			scenario.NewPublishEvent(5, "wired", 60, scenario.NewStream(6, 100, 5000)))...)
		description.History = &scenario.History{Stream: scenario.NewStream(10, 100, 3000, 65536), Days: 1}
		// Most forgers are banned for a forgery that needs no signature check, so a few would not always reach the defect.
		forgers := scenario.NewGroup("forge", 60, scenario.NewLink(2000, 8000, 35))
		forgers.Behavior, forgers.ForgedPerSecond = scenario.BehaviorForge, 75
		description.Groups = append(description.Groups, forgers)
		result := finishRun(t, newSimulation(t, description, Options{Defects: defects}))
		wired, cellular := result.FindGroup("wired"), result.FindGroup("cellular")
		if wired.AuditedMessageCount == 0 || wired.ForgedMessageCount > 0 != (defects != nil) || int64(result.Violations.RelayedForgery) != wired.ForgedMessageCount {
			t.Errorf("%s: %d of the wired peer's %d messages and %d of the others' are forged, expected some exactly at a peer with a defect",
				name, wired.ForgedMessageCount, wired.AuditedMessageCount, cellular.ForgedMessageCount)
		}
	}
}

// The disk's sync takes 5 s, so the stop falls between the append and the sync.
func TestOnlyPowerLossDiscardsUnsyncedWrites(t *testing.T) {
	for mode, isKept := range map[scenario.StopMode]bool{scenario.StopKill: true, scenario.StopPause: true, scenario.StopPowerLoss: false} {
		description := buildFleet(3, 1, append(newRestart(4, 10, mode, scenario.DiskKept),
			scenario.NewPublishEvent(1, "wired", 1, scenario.NewStream(1, 100)))...)
		description.Groups[1].FsyncMilliseconds = 5000
		simulation := newSimulation(t, description, Options{})
		if err := simulation.RunUntil(t.Context(), 11*time.Second); err != nil {
			t.Fatal(err)
		}
		if isHeld := simulation.nodes[3].disk.containsOrder(0); isHeld != isKept {
			t.Errorf("%s: order is on the disk 1 s after the start: %v, expected %v", mode, isHeld, isKept)
		}
		requirePass(t, finishRun(t, simulation))
	}
}

func TestReplacedDiskIsFilledAgain(t *testing.T) {
	for disk, expectedCount := range map[scenario.Disk]int{scenario.DiskKept: 0, scenario.DiskOld: 2, scenario.DiskEmpty: 2 + 10} {
		description := buildFleet(3, 1, append(newRestart(40, 41, scenario.StopKill, disk),
			scenario.NewPublishEvent(1, "wired", 60, scenario.NewStream(2, 100)))...)
		description.History = &scenario.History{Stream: scenario.NewStream(10, 100, 3000), Days: 1}
		result := finishRun(t, newSimulation(t, description, Options{}))
		requirePass(t, result)
		if count := result.FindGroup("cellular").CatchUp.Count; count != expectedCount {
			t.Errorf("disk %s: %d orders caught up, expected %d", disk, count, expectedCount)
		}
	}
}

func TestUnconfirmedOrderIsPublishedAgain(t *testing.T) {
	description := buildFleet(3, 1, append(newRestart(1.001, 5, scenario.StopPowerLoss, scenario.DiskKept),
		scenario.NewPublishEvent(1, "cellular", 1, scenario.NewStream(1, 100)))...)
	description.Groups[1].Link.UpKbit, description.Groups[1].FsyncMilliseconds = 100, 50
	outage := scenario.NewEvent(0, scenario.EventPartition)
	outage.Sides = [][]string{{"wired"}, {"cellular"}}
	description.Events = append(description.Events, outage, scenario.NewEvent(4, scenario.EventHeal))
	result := finishRun(t, newSimulation(t, description, Options{}))
	requirePass(t, result)
	if delivered := result.FindGroup("wired").DeliveredBytes; delivered != 400 {
		t.Errorf("wired peers delivered %d bytes, expected 400", delivered)
	}
}

func TestMemoizedChecksAreCountedAndCharged(t *testing.T) {
	description := buildFleet(3, 5, scenario.NewPublishEvent(1, "wired", 600, scenario.NewStream(10, 100)))
	description.Groups[1].VerifyMilliseconds = 20
	group := finishRun(t, newSimulation(t, description, Options{})).FindGroup("cellular")
	if group.SignatureCheckCount != 30 || group.Small.P50 < 60 || group.MaxCPUPercent < 6 {
		t.Errorf("%g checks, median %g ms, %g%% CPU; expected 30 checks, at least 60 ms and at least 6%%", group.SignatureCheckCount, group.Small.P50, group.MaxCPUPercent)
	}
}

func TestRunStopsWithContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := Run(ctx, buildFleet(3, 5), Options{OnProgress: func(time.Duration) { cancel() }}); err == nil {
		t.Error("a cancelled run returned no error")
	}
}

// When a whole fleet starts at one instant through one bootstrap peer, peers can fill their slots with
// each other and form islands that never hear of one another.
func TestMassStartFormsOneOverlay(t *testing.T) {
	for _, test := range []struct{ wiredCount, cellularCount, seedCount int }{{9, 0, 25}, {3, 6, 25}, {200, 800, *massStartSeedCount}} {
		if testing.Short() && test.wiredCount > 9 {
			continue
		}
		for seed := range int64(test.seedCount) {
			description := buildFleet(test.wiredCount, test.cellularCount, scenario.NewPublishEvent(30, "wired", 1, scenario.NewStream(1, 256)))
			description.Seed, description.WarmupSeconds, description.DurationSeconds = seed, 0, 35
			if test.cellularCount == 0 {
				description.Groups = description.Groups[:1]
			}
			simulation := newSimulation(t, description, Options{})
			requirePass(t, finishRun(t, simulation))
			if count := countConnectedPeers(simulation); count != len(simulation.nodes) {
				t.Errorf("seed %d: %d of %d peers are connected to the bootstrap peer", seed, count, len(simulation.nodes))
			}
		}
	}
}

func countConnectedPeers(simulation *Simulation) int {
	reached, isReached := []int{0}, map[int]bool{0: true}
	for position := 0; position < len(reached); position++ {
		simulation.CallPeer(reached[position], func(now time.Duration, core *peer.Peer) {
			for _, neighbor := range core.Status(now).Neighbors {
				if index, _ := simulation.GetWorkload().FindPeer(neighbor.Certificate.Serial); !isReached[index] {
					reached, isReached[index] = append(reached, index), true
				}
			}
		})
	}
	return len(reached)
}
