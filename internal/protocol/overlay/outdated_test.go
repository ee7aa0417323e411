package overlay

import (
	"testing"
	"time"
)

// Peers that have lost their measurements, as in an upgrade, no longer claim what the address books say of them.
func TestPeerWithOnlyOutdatedDescriptorsKeepsANeighbor(t *testing.T) {
	t.Parallel()
	for _, listedAs := range []stratum{stratumHub, stratumPublic} {
		f := newFleet(t, newScenario(2, newGroup("station", 1, 0, wiredLink), newGroup("upgraded", 1, 1, wiredLink)))
		f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
		f.runUntil(0)
		station, upgraded := f.nodes[0], f.nodes[1]
		upgraded.reachability.markContacted(station.getAddress()) // In a small fleet, no source is unfamiliar.
		station.learnDescriptor(f.getTime(), descriptor{address: upgraded.getAddress(), serial: 2, stratum: listedAs}, 9, true, gossipQuota)
		station.wakeAt(f.getTime())
		station.flush()
		if f.runUntil(10 * time.Second); upgraded.Overlay.access.IsPublic {
			t.Fatal("the upgraded peer knows that it is public, so its descriptor is not outdated")
		}
		f.requireConnected(f.nodes)
		if counts := station.countChosen(); counts[listedAs] != 0 {
			t.Errorf("chosen links by stratum %v, expected none in the outdated stratum %d", counts, listedAs)
		}
	}
}

func TestPeerThatReachesOnlyABootstrapPeerBecomesItsNeighbor(t *testing.T) {
	t.Parallel()
	s := newScenario(200, newGroup("bootstrap", 1, 1, wiredLink), newGroup("relay", 30, 0, wiredLink), newGroup("station", 1, 0, cellularLink, "symmetric"))
	addStop(s, 0, "station")
	addPartition(s, 0, 1000, []string{"relay"}, []string{"station"})
	f := newFleet(t, s)
	f.runUntil(300 * time.Second)
	station := f.listGroup("station")[0]
	station.savedState = nil
	station.start()
	if f.runUntil(330 * time.Second); len(station.listNeighbors()) == 0 {
		t.Error("no neighbor after 30 s")
	}
}
