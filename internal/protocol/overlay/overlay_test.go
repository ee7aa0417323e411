package overlay

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func newMixedScenario() *scenario.Scenario {
	return newScenario(40,
		newGroup("bootstrap", 2, 2, wiredLink), newGroup("wired", 6, 0, wiredLink), newGroup("router", 12, 0, cellularLink),
		newGroup("cone", 16, 0, cellularLink, "nat"), newGroup("symmetric", 6, 0, lteMLink, "symmetric", "metered"))
}

func addStop(s *scenario.Scenario, atSeconds float64, groups ...string) {
	stop := scenario.NewEvent(atSeconds, scenario.EventStop, groups...)
	stop.Mode = scenario.StopKill
	s.Events = append(s.Events, stop)
}

func addPartition(s *scenario.Scenario, startSeconds, endSeconds float64, sides ...[]string) {
	partition := scenario.NewEvent(startSeconds, scenario.EventPartition)
	partition.Sides = sides
	s.Events = append(s.Events, partition, scenario.NewEvent(endSeconds, scenario.EventHeal))
}

func countNeighbors(n *node, isCounted func(*node) bool) int {
	return len(slices.DeleteFunc(n.listNeighbors(), func(other *node) bool { return !isCounted(other) }))
}

func TestMixedFleetMeetsQuotasAndSettles(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newMixedScenario())
	f.runUntil(2 * time.Minute)
	f.requireConnected(f.nodes)
	isTranslated := func(n *node) bool { return n.config.Link.NAT }
	for _, n := range f.nodes {
		if count := countNeighbors(n, func(other *node) bool { return link.ConvertClass(other.config.Link).IsHub }); count < 4 {
			t.Errorf("node %d: hub neighbor count %d, expected at least 4", n.index, count)
		}
	}
	for _, n := range f.listGroup("cone") {
		if count := countNeighbors(n, isTranslated); !n.canPunch() || count == 0 {
			t.Errorf("node %d behind a cone NAT: canPunch %v, punched link count %d, expected some", n.index, n.canPunch(), count)
		}
	}
	for _, n := range f.listGroup("symmetric") {
		if count := n.countChosen()[stratumHub]; count < 6 {
			t.Errorf("leaf %d behind a symmetric NAT: chosen hub count %d, expected at least 6", n.index, count)
		}
		if n.canPunch() || len(n.chosen) != 11 || n.NeighborCount() != 11 {
			t.Errorf("leaf %d behind a symmetric NAT: canPunch %v, chosen %d, neighbor count %d, expected false, 11, 11",
				n.index, n.canPunch(), len(n.chosen), n.NeighborCount())
		}
	}
	f.runUntil(10 * time.Minute)
	before := f.neighborEventCount
	f.runUntil(20 * time.Minute)
	if count := f.neighborEventCount - before; count > len(f.nodes)/4 {
		t.Errorf("new link ends in 10 idle minutes: %d, expected at most %d", count, len(f.nodes)/4)
	}
}

func TestUnusualFleetsConnect(t *testing.T) {
	t.Parallel()
	radioLink := scenario.NewLink(9.6, 9.6, 150)
	radioLink.MTU, radioLink.QueueMilliseconds = 576, 4000
	for name, groups := range map[string][]scenario.Group{
		"two peers":        {newGroup("seed", 1, 1, cellularLink), newGroup("other", 1, 0, cellularLink, "nat")},
		"two leaves":       {newGroup("seed", 1, 1, lteMLink, "metered"), newGroup("other", 1, 0, lteMLink, "metered", "symmetric")},
		"only radio":       {newGroup("radio", 24, 2, radioLink)},
		"only metered":     {newGroup("public", 3, 1, lteMLink, "metered"), newGroup("cone", 45, 0, lteMLink, "metered", "nat")},
		"few reachable":    {newGroup("public", 6, 1, lteMLink, "metered"), newGroup("symmetric", 40, 0, lteMLink, "metered", "symmetric")},
		"one public peer":  {newGroup("seed", 1, 1, cellularLink), newGroup("cone", 20, 0, cellularLink, "nat")},
		"one relay":        {newGroup("seed", 1, 1, cellularLink), newGroup("symmetric", 100, 0, lteMLink, "symmetric")},
		"leaf is the seed": {newGroup("seed", 1, 1, lteMLink), newGroup("router", 8, 0, cellularLink)},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && groups[len(groups)-1].Count > 20 {
				t.Skip("large fleet")
			}
			f := newFleet(t, newScenario(200, groups...))
			f.runUntil(0)
			f.requireConnected(f.nodes)
		})
	}
}

func TestPinnedSpurConnectsAndReconnects(t *testing.T) {
	t.Parallel()
	s := newScenario(30, newGroup("core", 6, 1, cellularLink), newGroup("near", 1, 0, lteMLink), newGroup("far", 1, 0, lteMLink))
	// The far end of the spur reaches only the near end, which restarts.
	addPartition(s, 0, 1000, []string{"core"}, []string{"far"})
	addStop(s, 10, "near")
	s.Events = append(s.Events, scenario.NewEvent(100, scenario.EventStart, "near"))
	f := newFleet(t, s)
	near, far := f.listGroup("near")[0], f.listGroup("far")[0]
	f.configure = func(index int, config *Config) {
		if index == far.index {
			config.Bootstrap, config.Pinned = nil, []netip.AddrPort{near.getAddress()}
		}
	}
	for _, at := range []time.Duration{0, 130 * time.Second} {
		f.runUntil(at)
		if !slices.Contains(far.listNeighbors(), near) {
			t.Fatalf("time %v: the pinned peer is not a neighbor", at)
		}
	}
}

func TestLateBootstrapAddressJoins(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(10, newGroup("peer", 5, 1, cellularLink)))
	f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
	f.runUntil(0)
	for _, n := range f.nodes {
		n.SetBootstrap(f.getTime(), netmodel.ListBootstrapAddresses(f.plan), nil)
		n.flush()
	}
	f.runUntil(10 * time.Second)
	f.requireConnected(f.nodes)
}

// Gossip systems have formed islands when many peers started at the same instant through one seed.
func TestMassStartFormsOneOverlay(t *testing.T) {
	t.Parallel()
	for seed := range int64(12) {
		s := newScenario(0, newGroup("public", 4, 1, cellularLink), newGroup("cone", 5, 0, cellularLink, "nat"))
		s.Seed = seed
		f := newFleet(t, s)
		f.runUntil(10 * time.Second)
		f.requireConnected(f.nodes)
	}
}

func TestPeerReturnsWithinSecondsWithoutBootstrapPeers(t *testing.T) {
	t.Parallel()
	const returnTime = 2 * time.Hour
	for _, outage := range []string{"restart", "link"} {
		t.Run(outage, func(t *testing.T) {
			s := newScenario(40, newGroup("bootstrap", 1, 1, wiredLink), newGroup("router", 6, 0, cellularLink),
				newGroup("absent", 3, 0, lteMLink, "symmetric", "metered"))
			addStop(s, 0, "bootstrap")
			if outage == "restart" {
				addStop(s, 10, "absent")
				s.Events = append(s.Events, scenario.NewEvent(returnTime.Seconds(), scenario.EventStart, "absent"))
			} else {
				addPartition(s, 10, returnTime.Seconds(), []string{"router"}, []string{"absent"})
			}
			f := newFleet(t, s)
			f.runUntil(returnTime - time.Second)
			for _, n := range f.listGroup("absent") {
				if n.Overlay != nil && n.NeighborCount() != 0 {
					t.Fatalf("node %d: neighbor count %d during the outage, expected 0", n.index, n.NeighborCount())
				}
			}
			f.runUntil(returnTime + 15*time.Second)
			f.requireConnected(f.nodes)
		})
	}
}

func TestBanClosesLinkAndExpires(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(10, newGroup("peer", 3, 1, cellularLink)))
	f.runUntil(0)
	banning, banned := f.nodes[1], f.nodes[2]
	banning.Ban(f.getTime(), banning.endpoint.FindLink(banned.device.Certificate.Serial))
	banning.flush()
	for at := time.Second; at < banDuration; at *= 2 {
		if f.runUntil(at); banning.endpoint.FindLink(banned.device.Certificate.Serial) != nil {
			t.Fatalf("time %v: a link to the banned identity is open", at)
		}
	}
	if banning.IsBanned(f.getTime(), f.nodes[0].device.Certificate) {
		t.Error("another identity is banned")
	}
	if f.runUntil(banDuration); banning.IsBanned(f.getTime(), banned.device.Certificate) {
		t.Errorf("the ban lasts beyond %v", banDuration)
	}
}

func TestSilentLinksAreReplacedOnlyWhileFewLinksOffer(t *testing.T) {
	t.Parallel()
	// Replacement needs more silent orders than the square of the number of useful links, or than maxSilentOrderCount.
	for _, test := range []struct {
		group                     string
		offeringCount, orderCount int
		expected                  bool
	}{
		{"leaf", 1, 12, true}, {"leaf", 3, 12, true}, {"leaf", minLeafUsefulLinkCount - 1, 20, true}, {"leaf", minLeafUsefulLinkCount, 30, false},
		{"router", minUsefulLinkCount - 1, 12, true}, {"router", minUsefulLinkCount, 12, false},
	} {
		t.Run(fmt.Sprint(test.offeringCount, " links offer to a ", test.group), func(t *testing.T) {
			f := newFleet(t, newScenario(60, newGroup("router", 24, 1, cellularLink), newGroup("leaf", 1, 0, lteMLink, "symmetric")))
			f.runUntil(time.Minute)
			group := f.listGroup(test.group)
			receiver := group[len(group)-1]
			var original []*link.Link
			for _, state := range receiver.chosen {
				original = append(original, state.link)
			}
			for range test.orderCount {
				for index, l := range original[:test.offeringCount] {
					receiver.HandleOrderOffered(f.getTime(), l, index == 0)
				}
				receiver.flush()
				f.runUntil(f.now + 10*time.Second)
			}
			closed := slices.DeleteFunc(slices.Clone(original), (*link.Link).IsOpen)
			if expected := test.expected; (len(closed) > 0) != expected || !original[0].IsOpen() {
				t.Errorf("replaced link count %d, expected replacement: %v; offering link open: %v", len(closed), expected, original[0].IsOpen())
			}
			if receiver.NeighborCount() < len(original) {
				t.Errorf("neighbor count %d, expected %d", receiver.NeighborCount(), len(original))
			}
		})
	}
}

// An attacker with many identities applies first and takes every inbound slot.
func TestFullRelayAdmitsOtherClassesAndRecommendedApplicants(t *testing.T) {
	t.Parallel()
	smallRelayLink := scenario.NewLink(500, 8000, 10)
	f := newFleet(t, newScenario(120, newGroup("relay", 4, 1, smallRelayLink), newGroup("applicant", 40, 0, cellularLink, "symmetric")))
	f.runUntil(0)
	// The relay that chose the most links itself does not consider relays scarce.
	relay, now := slices.MaxFunc(f.listGroup("relay"), func(a, b *node) int { return len(a.chosen) - len(b.chosen) }), f.getTime()
	if count := relay.NeighborCount() - len(relay.chosen); count < relay.admission.limit || count > scarcityFactor*relay.admission.limit {
		t.Fatalf("inbound link count %d, expected 1 to %d times the limit %d", count, scarcityFactor, relay.admission.limit)
	}
	for serial := uint32(1000); serial < 1400; serial++ {
		now += time.Second
		affinity := computeAffinity(serial, relay.device.Certificate.Serial)
		hasSlot, _ := relay.findSlot(now, applicant{serial: serial, class: classNAT, isUrgent: true})
		if affinity < protectedCost && !hasSlot {
			t.Errorf("recommended applicant %d, affinity %.3f: refused", serial, affinity)
		}
		if hasSlot, _ := relay.findSlot(now, applicant{serial: serial, class: classNAT}); hasSlot {
			t.Errorf("applicant %d of the same class: accepted without being urgent", serial)
		}
		if hasSlot, victim := relay.findSlot(now, applicant{serial: serial, class: classLeaf}); !hasSlot || victim == nil {
			t.Errorf("applicant %d of another class: hasSlot %v, victim %v, expected an eviction", serial, hasSlot, victim)
		}
	}
}

func TestLoneBootstrapPeerStopsDialingItself(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(2, newGroup("seed", 1, 1, cellularLink)))
	f.runUntil(time.Minute)
	before := f.nodes[0].access.GetTraffic().SentPacketCount
	f.runUntil(time.Hour)
	if count := f.nodes[0].access.GetTraffic().SentPacketCount - before; count > 0 {
		t.Errorf("packets sent after the first minute: %d, expected 0", count)
	}
}

// Full honest relays gave away the slots of a relay during its power cut. Attackers always have slots, so it returned to them.
func TestFullRelayAdmitsARelayThatReturnsFromAnOutage(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(20, newGroup("relay", 6, 1, cellularLink)))
	f.runUntil(0)
	relay, now := slices.MaxFunc(f.nodes, func(a, b *node) int { return a.admission.counts[classPublic] - b.admission.counts[classPublic] }), f.getTime()
	var absent applicant
	for l, state := range relay.links.All() {
		if who := describeApplicant(l); state.role == roleInbound && who.class == classPublic {
			absent = applicant{serial: who.serial, class: classPublic}
			relay.closeLink(now, state, link.ReasonTimeout)
			break
		}
	}
	// Other public relays fill every slot.
	limit := relay.getInboundLimit(absent)
	relay.admission.counts = [applicantClassCount]int{classPublic: limit}
	if hasSlot, victim := relay.findSlot(now, absent); !hasSlot || victim != nil {
		t.Errorf("returning relay: hasSlot %v, victim %v, expected a slot without an eviction", hasSlot, victim)
	}
	if hasSlot, _ := relay.findSlot(now, applicant{serial: 1000, class: classPublic}); hasSlot {
		t.Error("an unknown relay is admitted above the limit")
	}
	relay.admission.counts[classPublic] += limit / slotsPerReturn
	if hasSlot, _ := relay.findSlot(now, absent); hasSlot {
		t.Errorf("returning relay: admitted with %d links and a limit of %d", relay.admission.counts[classPublic], limit)
	}
}

// A full relay ignored keep-alives and probed every idle inbound link twice a minute, at the cost of the peers behind NAT.
func TestFullRelayProbesOnlyLinksWithoutKeepAlives(t *testing.T) {
	t.Parallel()
	s := newScenario(20, newGroup("relay", 1, 1, cellularLink), newGroup("applicant", 8, 0, cellularLink, "symmetric"))
	s.Loss = scenario.NewLoss(0)
	f := newFleet(t, s)
	f.runUntil(20 * time.Minute) // until then, a measurement could find the stopped peer first
	relay, applicants := f.nodes[0], f.listGroup("applicant")
	for _, n := range applicants { // only their link layers continue
		n.maintainAt, n.health.checkAt = wire.Never, wire.Never
	}
	relay.maintainAt, relay.health.checkAt = wire.Never, wire.Never
	applicants[0].Overlay = nil
	f.runUntil(f.now + 2*maxInboundSilence)
	before := relay.access.GetTraffic().SentPacketCount
	relay.probeSilentInbound(f.getTime())
	relay.flush()
	if count := relay.access.GetTraffic().SentPacketCount - before; count != 1 {
		t.Errorf("probe count %d, expected 1 for the stopped peer", count)
	}
	if f.runUntil(f.now + time.Minute); relay.NeighborCount() != len(applicants)-1 {
		t.Errorf("neighbor count %d, expected %d", relay.NeighborCount(), len(applicants)-1)
	}
}

// With five hubs, one slow leaf in 150 had fewer than two honest ones, and no time to find more.
func TestSlowLeafGetsNineHubsThatAreFullForOthers(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(40, newGroup("hub", 12, 1, wiredLink), newGroup("router", 6, 0, cellularLink),
		newGroup("slow", 1, 0, scenario.NewLink(20, 25, 800), "nat", "metered")))
	f.runUntil(0)
	slow := f.listGroup("slow")[0]
	for _, hub := range f.listGroup("hub") {
		hub.admission.counts[classLeaf] += hub.admission.limit
	}
	slow.savedState = nil
	for _, state := range slices.Clone(slow.chosen) {
		slow.closeLink(f.getTime(), state, link.ReasonShutdown)
	}
	slow.runFor(10 * time.Second)
	slow.start()
	for range 12 { // Without checkpoints, it would add spare links.
		slow.HandleProofRelayed(f.getTime(), nil)
		slow.runFor(10 * time.Second)
	}
	if count := countNeighbors(slow, func(other *node) bool { return link.ConvertClass(other.config.Link).IsHub }); count < 9 || slow.NeighborCount() != 10 {
		t.Errorf("hub neighbor count %d of %d, expected at least 9 of 10", count, slow.NeighborCount())
	}
	hub := f.nodes[1]
	if hasSlot, victim := hub.findSlot(f.getTime(), applicant{serial: 1000, class: classSlowLeaf}); !hasSlot || victim != nil {
		t.Errorf("slow leaf: hasSlot %v, victim %v, expected a slot without an eviction", hasSlot, victim)
	}
	if hasSlot, _ := hub.findSlot(f.getTime(), applicant{serial: 1000, class: classLeaf}); hasSlot {
		t.Error("a leaf that is not slow is admitted above the limit")
	}
}

func TestPingCarriesEveryApplicantClass(t *testing.T) {
	for class := range applicantClassCount {
		expected := ping{7, applicant{serial: 9, class: class, isUrgent: true, slotIndex: maxSlotIndex}}
		if actual := readPing(wire.NewReader(expected.appendTo(nil))); actual != expected {
			t.Errorf("decoded ping %+v, expected %+v", actual, expected)
		}
	}
}

// A peer restarted with an old address book, and a partition then left it only relays that had joined later.
func TestRestartedPeerLearnsRelaysThatItsBookLacks(t *testing.T) {
	t.Parallel()
	s := newScenario(40, newGroup("leaf", 1, 0, lteMLink, "symmetric"), newGroup("early", 12, 1, cellularLink), newGroup("late", 2, 0, cellularLink))
	addPartition(s, 100, 1000, []string{"leaf", "late"}, []string{"early"})
	f := newFleet(t, s)
	f.runUntil(time.Minute)
	leaf, late := f.nodes[0], f.listGroup("late")
	leaf.book.candidates = slices.DeleteFunc(leaf.book.candidates, func(c *candidate) bool { return c.serial >= late[0].device.Certificate.Serial })
	leaf.savedState = leaf.encodeState(f.getTime())
	leaf.start()
	f.runUntil(130 * time.Second)
	f.requireConnected(append([]*node{leaf}, late...))
}

// A hub that faded to a slow leaf had more links than its new quotas, none of which it could close, and panicked.
func TestSlowPeerKeepsSurplusLinksWhileItIsSubscribedToAll(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(30, newGroup("hub", 40, 1, wiredLink)))
	f.runUntil(0)
	n := slices.MaxFunc(f.nodes, func(a, b *node) int { return len(a.chosen) - len(b.chosen) })
	n.Overlay.access = link.AccessEstimate{Uplink: link.ConvertKbit(20), Downlink: link.ConvertKbit(20), IsPublic: true}
	quota := n.getQuotas().getTotal()
	for _, isSubscribed := range []bool{true, false} {
		n.config.IsSubscribed = func(*link.Link) bool { return isSubscribed }
		if n.closeSurplus(f.getTime(), nil); len(n.chosen) > quota != isSubscribed {
			t.Errorf("isSubscribed %t: %d chosen links at a quota of %d", isSubscribed, len(n.chosen), quota)
		}
	}
}
