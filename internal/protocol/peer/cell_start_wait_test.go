package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// publishBacklog publishes at the first base so many orders that their replay outlasts any bounded wait.
func (f *cellFleet) publishBacklog() {
	for range longReplayCount {
		f.Run(50 * time.Millisecond)
		f.publishAt(f.newOrder(900), f.bases[0])
	}
	f.Run(5 * time.Minute)
}

func TestListenerInALongReplayRunsNoOrderOfRemovedKeys(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newCellFleet(t, 50+seed, 1, 1)
		station, base, removedKeys := f.stations[0], f.bases[0], f.keys
		station.host.Offline = true
		f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
			return from != base.host && to != base.host || from == station.host || to == station.host
		}
		f.rotateAt(f.witnesses[0])
		f.keys = removedKeys
		f.publishBacklog()
		f.publishAt(f.newAction("open", 0), base)
		station.host.Offline = false
		f.restart(station)
		if !f.RunUntil(5*time.Minute, func() bool { return station.chain.Chain().Generation() == 2 }) {
			t.Fatalf("seed %d: the station has not learned the rotation within 5 minutes", seed)
		}
		if f.settle(); len(station.actuator.actions) > 0 || len(station.deliveries) > 0 {
			t.Errorf("seed %d: %d actions and %d deliveries, expected 0", seed, len(station.actuator.actions), len(station.deliveries))
		}
	}
}

func TestRestoredListenerInALongReplayRevertsNoSetpoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newCellFleet(t, 53+seed, 1, 1)
		station, base := f.stations[0], f.bases[0]
		handler := station.actuator
		station.actuator = nil
		f.restart(station)
		f.requireServed(3*time.Minute, base, station)
		f.publishAt(f.newAction("open", 0), base)
		f.settle()
		restoreImage := f.takeDiskImage(station)
		station.actuator = handler
		f.restart(station)
		f.settle()
		f.publishAt(f.newAction("close", 0), base)
		f.Run(3 * time.Minute)
		f.requireActions(station, "open", "close")
		station.host.Offline = true
		f.publishBacklog()
		station.host.Offline, handler.actions = false, nil
		restoreImage()
		f.Run(10 * time.Minute)
		for _, action := range handler.actions {
			if action == "open" {
				t.Errorf("seed %d: the station has run \"open\" after \"close\"", seed)
			}
		}
	}
}
