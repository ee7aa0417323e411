package simulator

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

func TestPeersWithoutUDPPublishAndCatchUpAsLeaves(t *testing.T) {
	events := append(newRestart(2, 12, scenario.StopPowerLoss, scenario.DiskKept),
		scenario.NewPublishEvent(1, "control_room", 60, scenario.NewStream(15, 128, 16384)))
	description := buildFleet(8, 4, events...)
	description.Groups = append(description.Groups, scenario.NewGroup("control_room", 1, scenario.NewLink(20000, 50000, 5)))
	description.Groups[1].UDPBlocked, description.Groups[2].UDPBlocked = true, true
	simulation := newSimulation(t, description, Options{})
	requirePass(t, finishRun(t, simulation))
	for index, n := range simulation.nodes {
		simulation.CallPeer(index, func(now time.Duration, core *peer.Peer) {
			status, isBlocked := core.Status(now), n.group.UDPBlocked
			if isTunneled := n.process.tunnels.router.IsTunneled(); isTunneled != isBlocked || status.Access.IsRelay == isBlocked || status.NeighborCount < 3 {
				t.Errorf("peer %d of group %s: tunneled %t, relay %t, %d neighbors", index, n.group.Name, isTunneled, status.Access.IsRelay, status.NeighborCount)
			}
		})
	}
}

func TestWipedStationWithoutUDPFetchesALongBacklogInTime(t *testing.T) {
	t.Parallel()
	requirePass(t, runWipeWithoutUDP(t, 1, 2000, 0))
}

func TestStationWithOneTunnelGetsNewLargeOrdersInTime(t *testing.T) {
	t.Parallel()
	catchUp := buildFleet(1, 1, append(newRestart(0, 5, scenario.StopKill, scenario.DiskEmpty), newBurst(8, 6, 65536))...)
	catchUp.History = &scenario.History{Stream: scenario.NewStream(200, 128, 128, 512, 4096, 16384), Days: 3}
	for name, description := range map[string]*scenario.Scenario{"burst": buildFleet(1, 1, newBurst(10, 12, 65536)), "catch-up": catchUp} {
		description.WarmupSeconds, description.Groups[1].UDPBlocked = 120, true
		if err := findMiss(t, description, 3); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
