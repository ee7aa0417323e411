package simulator

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

const baseFailureTime = 10 * time.Minute

// baseFailures holds the behavior of a failed base. An honest one is killed.
var baseFailures = map[string]scenario.Behavior{"killed": scenario.BehaviorHonest, "drop": scenario.BehaviorDrop, "censor": scenario.BehaviorCensor}

// startBaseFailure runs a cell until its first base, which has all stations, fails. One order follows, which a censor hides.
func startBaseFailure(t *testing.T, hasStandby bool, behavior scenario.Behavior) *Simulation {
	t.Helper()
	seconds := baseFailureTime.Seconds()
	description := buildNarrowCell(hasStandby, scenario.NewPublishEvent(seconds+1, "wired", 1, scenario.NewStream(1, 128)))
	if hasStandby {
		description.Events = append(description.Events, scenario.NewEvent(0, scenario.EventStop, "standby"), scenario.NewEvent(seconds-60, scenario.EventStart, "standby"))
	}
	if base := &description.Groups[description.FindGroup("base")]; behavior == scenario.BehaviorHonest {
		description.Events = append(description.Events, scenario.NewEvent(seconds, scenario.EventStop, "base"))
	} else {
		base.Behavior, base.HostileFromSeconds = behavior, seconds
	}
	simulation := newSimulation(t, description, Options{WorkerCount: 1})
	requireService(t, simulation, 0, baseFailureTime-time.Minute, baseFailureTime-time.Second)
	return simulation
}

// visitStations passes the status and the number of orders of each station to visit, every 5 s from start to end.
func visitStations(t *testing.T, simulation *Simulation, start, end time.Duration, visit func(peerIndex int, status peer.Status, orderCount int)) {
	t.Helper()
	for at := start; at <= end; at += 5 * time.Second {
		if err := simulation.RunUntil(t.Context(), at); err != nil {
			t.Fatal(err)
		}
		for index := simulation.plan.Cells[0].FirstStation; index < simulation.plan.Cells[0].EndStation; index++ {
			simulation.CallPeer(index, func(now time.Duration, core *peer.Peer) {
				visit(index, core.Status(now), len(simulation.nodes[index].disk.log))
			})
		}
	}
}

// requireService requires that the base at a position of the cell's list serves each station at some time from start to end.
func requireService(t *testing.T, simulation *Simulation, basePosition int, start, end time.Duration) {
	t.Helper()
	peers, isServed := simulation.plan.Cells[0], map[int]bool{}
	visitStations(t, simulation, start, end, func(peerIndex int, status peer.Status, orderCount int) {
		baseIndex, _ := netmodel.FindPeer(simulation.plan, status.Cell.Base)
		if status.Cell.State == cell.StateServed && baseIndex == peers.Bases[basePosition] && (orderCount > 0 || end < baseFailureTime) {
			isServed[peerIndex] = true
		}
	})
	if stationCount := peers.EndStation - peers.FirstStation; len(isServed) != stationCount {
		t.Fatalf("from %v to %v, base %d has served %d of %d stations", start, end, basePosition, len(isServed), stationCount)
	}
}

func TestStationsWithoutAWorkingBaseDoNotClaimToBeCurrent(t *testing.T) {
	for name, behavior := range baseFailures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulation := startBaseFailure(t, false, behavior)
			visitStations(t, simulation, baseFailureTime+time.Minute, baseFailureTime+3*time.Minute, func(peerIndex int, status peer.Status, orderCount int) {
				if status.Checkpoint.IsCurrent && orderCount == 0 {
					t.Fatalf("at %v, station %d lacks the order and claims to be current", simulation.now, peerIndex)
				}
			})
		})
	}
}

func TestSecondBaseTakesOver(t *testing.T) {
	for name, behavior := range baseFailures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireService(t, startBaseFailure(t, true, behavior), 1, baseFailureTime, baseFailureTime+5*time.Minute)
		})
	}
}

func TestStationsReturnToASuspectBaseOnceTheOtherIsSilent(t *testing.T) {
	t.Parallel()
	partition := scenario.NewEvent(500, scenario.EventPartition)
	partition.Sides = [][]string{{"wired", "cellular", "standby"}, {"base"}}
	description := buildNarrowCell(true, scenario.NewEvent(0, scenario.EventStop, "standby"), scenario.NewEvent(440, scenario.EventStart, "standby"),
		partition, scenario.NewPublishEvent(501, "wired", 1, scenario.NewStream(1, 128)),
		scenario.NewEvent(740, scenario.EventHeal), scenario.NewEvent(800, scenario.EventStop, "standby"))
	simulation := newSimulation(t, description, Options{WorkerCount: 1})
	requireService(t, simulation, 1, 500*time.Second, 800*time.Second)
	requireService(t, simulation, 0, 801*time.Second, 1100*time.Second)
}
