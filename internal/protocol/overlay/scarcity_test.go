package overlay

import (
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Relays that found each other did not consider themselves scarce, and left peers behind NAT without any link.
func TestFewRelaysAdmitMorePeersThanTheyHaveSlots(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(200, newGroup("relay", 8, 8, scenario.NewLink(500, 8000, 10)), newGroup("station", 400, 0, cellularLink, "symmetric")))
	f.runUntil(0)
	f.requireConnected(f.nodes)
}

// countSuppliedStations returns how many of 300 leaves, for which two public relays are full, have two neighbors in suppliers.
func countSuppliedStations(t *testing.T, suppliers scenario.Group) (count int) {
	t.Helper()
	stations := newGroup("station", 300, 0, scenario.NewLink(20, 200, 30), "nat")
	f := newFleet(t, newScenario(200, newGroup("relay", 2, 2, scenario.NewLink(500, 8000, 10)), suppliers, stations))
	f.runUntil(0)
	f.requireConnected(f.nodes)
	for _, n := range f.listGroup(stations.Name) {
		if countNeighbors(n, func(other *node) bool { return f.plan.GetGroup(other.index).Name == suppliers.Name }) >= 2 {
			count++
		}
	}
	return count
}

// With 12 slots at each relay behind NAT, and leaves as a uniformly drawn last resort, the counts were 100 and 70.
func TestLeavesFindFastUplinksBehindNATWhenPublicRelaysAreFull(t *testing.T) {
	t.Parallel()
	for minCount, suppliers := range map[int]scenario.Group{
		280: newGroup("translated_relay", 40, 0, cellularLink, "nat"),
		120: newGroup("fast_leaf", 40, 0, scenario.NewLink(400, 2000, 30), "nat"),
	} {
		t.Run(suppliers.Name, func(t *testing.T) {
			t.Parallel()
			if count := countSuppliedStations(t, suppliers); count < minCount {
				t.Errorf("stations with two such neighbors: %d, expected at least %d", count, minCount)
			}
		})
	}
}

// With four times its 127 slots, the hub left about 200 stations without a link.
func TestSoleHubAdmitsTheFirstLinkOfEveryStation(t *testing.T) {
	t.Parallel()
	hub := newGroup("hub", 1, 1, scenario.NewLink(5000, 20000, 10))
	f := newFleet(t, newScenario(200, hub, newGroup("station", 700, 0, cellularLink, "symmetric")))
	f.runUntil(0)
	f.requireConnected(f.nodes)
}

// A link between leaves makes both forward surveys, at up to ten times a leaf's byte limit. Without
// retireLeafLinks, 130 such links remained from the time before the relays started.
func TestLeavesDropTheirLinksToLeavesOnceRelaysHaveRoom(t *testing.T) {
	t.Parallel()
	stations := newGroup("station", 150, 0, scenario.NewLink(200, 2000, 30), "nat")
	f := newFleet(t, newScenario(200, newGroup("bootstrap", 1, 1, scenario.NewLink(500, 8000, 10)),
		newGroup("relay", 12, 0, scenario.NewLink(20000, 50000, 5)), stations))
	f.runUntil(0)
	count := 0
	for _, n := range f.listGroup(stations.Name) {
		count += countNeighbors(n, func(other *node) bool { return f.plan.GetGroup(other.index).Name == stations.Name })
	}
	if count > 0 {
		t.Errorf("links between stations: %d, expected 0", count/2)
	}
}

func TestLeafClosesTheLinkOfADependentThatHasVanished(t *testing.T) {
	t.Parallel()
	leafLink := scenario.NewLink(200, 2000, 30)
	f := newFleet(t, newScenario(200, newGroup("public", 1, 0, leafLink), newGroup("station", 1, 0, leafLink, "symmetric"),
		newGroup("relay", 40, 3, scenario.NewLink(20000, 50000, 5))))
	leaf, station := f.nodes[0], f.nodes[1]
	f.runUntil(0)
	station.SetBootstrap(f.getTime(), nil, []netip.AddrPort{leaf.getAddress()})
	station.flush()
	isLinked := func() bool { return leaf.hasNeighbor(station.device.Certificate.Serial) }
	if f.runUntil(time.Minute); !isLinked() {
		t.Fatal("the station has no link to its pinned leaf")
	}
	station.Overlay = nil
	if f.runUntil(2*time.Minute + maxDependentSilence); isLinked() {
		t.Errorf("the link is still open %v after the station's end", time.Minute+maxDependentSilence)
	}
}
