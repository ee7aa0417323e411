package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

const slowLeafSeedCount = 3

var narrowbandLink = scenario.Link{UpKbit: 20, DownKbit: 25, DelayMilliseconds: 800, QueueMilliseconds: 8000, MTU: 1280}

// runOnSeeds runs test on a fleet without loss for each seed.
func runOnSeeds(t *testing.T, warmupSeconds float64, groups []scenario.Group, test func(f *fleet)) {
	for seed := range int64(slowLeafSeedCount) {
		s := newScenario(warmupSeconds, groups...)
		s.Seed, s.Loss = seed, scenario.NewLoss(0)
		test(newFleet(t, s))
	}
}

// runSampling advances by duration, and calls sample every 10 ms.
func (f *fleet) runSampling(duration time.Duration, sample func()) {
	for end := f.now + duration; f.now < end; sample() {
		f.runUntil(f.now + 10*time.Millisecond)
	}
}

func (n *node) countAttempts(target *node) (count int) {
	for _, a := range n.attempts {
		count += int(encodeBool(a.address == target.getAddress()))
	}
	return count
}

func (n *node) addCandidate(target *node, s stratum) *candidate {
	return n.book.addDescriptor(descriptor{address: target.getAddress(), serial: target.device.Certificate.Serial, stratum: s}, sourceLocal, true, gossipQuota)
}

// A restarted relay repeated pings and initiations at the pace of its own round trip, which filled a slow downlink for seconds.
func TestRestartedRelaySendsASlowLeafNoStreamOfHandshakes(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, 2, []scenario.Group{newGroup("relay", 1, 1, wiredLink), newGroup("leaf", 1, 0, narrowbandLink)}, func(f *fleet) {
		f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
		f.runUntil(0)
		relay, leaf := f.nodes[0], f.nodes[1]
		relay.savedAccess = measureAccess(t, wiredLink)
		relay.start()
		c := relay.addCandidate(leaf, stratumLeaf)
		c.isFormer = true
		relay.startAttempt(f.getTime(), c, roleChosen)
		relay.flush()
		for len(relay.listNeighbors()) == 0 && f.now < time.Minute {
			f.runUntil(f.now + 10*time.Millisecond)
		}
		f.requireConnected(f.nodes)
		const maxSentBytes = 650 // two pings, one initiation and the confirmation
		if sentBytes := relay.access.GetTraffic().SentBytes; sentBytes > maxSentBytes {
			t.Errorf("seed %d: the relay sent %d bytes to open the link, expected at most %d", f.plan.Scenario.Seed, sentBytes, maxSentBytes)
		}
	})
}

func TestRestartedRelayWithOtherRelaysDoesNotDialASlowLeaf(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, 120, []scenario.Group{newGroup("relay", 3, 1, wiredLink), newGroup("leaf", 2, 0, narrowbandLink)}, func(f *fleet) {
		f.runUntil(0)
		relay := f.nodes[1]
		relay.savedAccess = measureAccess(t, wiredLink)
		relay.start()
		for _, leaf := range f.listGroup("leaf") {
			relay.addCandidate(leaf, stratumLeaf).isFormer = true
		}
		f.runSampling(10*time.Second, func() {
			if slices.ContainsFunc(f.listGroup("leaf"), func(leaf *node) bool { return relay.countAttempts(leaf) > 0 }) {
				t.Fatalf("seed %d: an attempt to a leaf %v after the restart, expected none", f.plan.Scenario.Seed, f.now)
			}
		})
		f.requireConnected(f.listGroup("relay"))
	})
}

// Two handshakes with one address ran at once. If the visit ended last, it replaced the neighbor link and was then closed.
func TestBootstrapVisitDoesNotReplaceANeighborLinkThatIsBeingOpened(t *testing.T) {
	t.Parallel()
	for _, isVisitFirst := range []bool{false, true} {
		runOnSeeds(t, 2, []scenario.Group{newGroup("seed", 1, 1, wiredLink), newGroup("joining", 1, 0, cellularLink, "symmetric")}, func(f *fleet) {
			f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
			f.runUntil(0)
			seed, joining := f.nodes[0], f.nodes[1]
			if !isVisitFirst {
				joining.startAttempt(f.getTime(), joining.addCandidate(seed, stratumHub), roleChosen)
				f.runUntil(20 * time.Millisecond)
			}
			joining.SetBootstrap(f.getTime(), []netip.AddrPort{seed.getAddress()}, nil)
			if joining.HandleTimer(f.getTime()); isVisitFirst {
				joining.addCandidate(seed, stratumHub)
				joining.fillSlots(f.getTime())
			}
			joining.flush()
			var neighborLink *link.Link
			f.runSampling(10*time.Second, func() {
				if l := joining.endpoint.FindLink(seed.device.Certificate.Serial); neighborLink == nil && l != nil && joining.IsNeighbor(l) {
					neighborLink = l
				}
				if count := joining.countAttempts(seed); count > 1 {
					t.Fatalf("visit first %t: %d concurrent attempts to one address, expected at most 1", isVisitFirst, count)
				}
			})
			if neighborLink == nil || !neighborLink.IsOpen() {
				t.Errorf("visit first %t: the first neighbor link is missing or closed, expected it to be open", isVisitFirst)
			}
		})
	}
}

// A mass return of slow peers must not make a bootstrap peer push every order to all of them.
func TestBootstrapPeerFeedsALimitedNumberOfSlowVisitors(t *testing.T) {
	t.Parallel()
	groups := []scenario.Group{newGroup("seed", 1, 1, cellularLink), newGroup("fast", 2, 0, cellularLink), newGroup("slow", 20, 0, narrowbandLink, "nat")}
	runOnSeeds(t, 2, groups, func(f *fleet) {
		seed, peakCount := f.nodes[0], 0
		f.configure = func(index int, config *Config) {
			if f.plan.GetGroup(index).Name == "fast" { // it asks for a feed, to which its certificate does not entitle it
				config.Link = record.LinkClass{UplinkKbit: narrowbandLink.UpKbit, DownlinkKbit: narrowbandLink.DownKbit, MTU: narrowbandLink.MTU}
			}
		}
		f.runUntil(0)
		f.runSampling(time.Minute, func() {
			feedCount := 0
			for l, state := range seed.links.All() {
				if feedCount += int(encodeBool(state.isFeed)); state.isFeed && !l.GetRemoteAccess().IsSlow() {
					t.Fatalf("fast peer %d is fed, expected only slow ones", l.Certificate().Serial)
				}
			}
			if peakCount = max(peakCount, feedCount); feedCount != seed.admission.feedCount {
				t.Fatalf("feedCount is %d with %d fed visits, expected them to be equal", seed.admission.feedCount, feedCount)
			}
		})
		if limit := seed.admission.limit / slotsPerFeed; peakCount != limit {
			t.Errorf("seed %d: at most %d visits were fed at once, expected %d", f.plan.Scenario.Seed, peakCount, limit)
		}
	})
}
