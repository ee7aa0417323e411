package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// findRelayedSupersededCommand supersedes a command in an outage of f.station. It reports a pump behind that station which runs it.
func findRelayedSupersededCommand(t *testing.T, f *pathFleet) error {
	t.Helper()
	f.LossRate = 0
	pump := f.addStation(cellularClass, f.station)
	f.setGroups(pump, []string{"north"})
	f.restart(pump, f.station)
	f.restartStation(pump)
	f.settle()
	f.publishAt(f.newCommand(0), f.source)
	f.Run(2 * time.Minute)
	f.requireActions(pump, "sound")

	f.setOutage(true)
	header := record.Header{Subject: "gate", OneShot: true, TargetGroups: []string{"north"}}
	command := f.newAgedOrder(header, 0, "flush", 900)
	f.publishAt(command, f.source)
	f.Run(3 * time.Second)
	header.OneShot = false
	f.publishAt(f.newAgedOrder(header, 0, "close", 900), f.source)
	f.Run(4 * time.Second)
	f.setOutage(false)
	f.requireDelivery(command, 2*time.Minute, pump)
	if f.settle(); slices.Contains(pump.actuator.actions, "flush") {
		return fmt.Errorf("the pump ran %q, expected no superseded command", pump.actuator.actions)
	}
	return nil
}

func TestLinkedGatewayRelaysNoSupersededCommand(t *testing.T) {
	t.Parallel()
	if err := findRelayedSupersededCommand(t, newLinkPath(t, 1)); err != nil {
		t.Error(err)
	}
}

func TestTunneledGatewayRelaysNoSupersededCommand(t *testing.T) {
	t.Parallel()
	if err := findRelayedSupersededCommand(t, newTunnelPath(t, 1)); err != nil {
		t.Error(err)
	}
}

func TestCellStationRelaysNoSupersededCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if err := findRelayedSupersededCommand(t, newCellPath(t, seed)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
