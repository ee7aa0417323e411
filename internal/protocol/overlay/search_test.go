package overlay

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const hintedPrefix = 7

// startSearcher returns a metered leaf that has just got a checkpoint, and lacks an order that all but its neighbors hold.
func startSearcher(t *testing.T) (searcher *node, chosen []*link.Link) {
	searcher, chosen = startReceiver(t, 0, newGroup("leaf", 1, 0, lteMLink, "symmetric", "metered"))
	searcher.HandleProofRelayed(searcher.fleet.getTime(), nil)
	searcher.config.KnowsOrder = func(uint64) bool { return false }
	for _, n := range searcher.fleet.nodes {
		if n != searcher && !searcher.hasNeighbor(n.device.Certificate.Serial) {
			n.config.GetLatestOrder = func() uint64 { return hintedPrefix }
		}
	}
	return searcher, chosen
}

// waitForTrial returns a link on trial, or nil if none has opened within timeout.
func (n *node) waitForTrial(timeout time.Duration) *link.Link {
	for end := n.fleet.now + timeout; n.fleet.now < end; n.runFor(100 * time.Millisecond) {
		if index := slices.IndexFunc(n.chosen, func(state *linkState) bool { return state.isOnTrial }); index >= 0 {
			return n.chosen[index].link
		}
	}
	return nil
}

func (n *node) requireTrial(timeout time.Duration) *link.Link {
	n.fleet.t.Helper()
	l := n.waitForTrial(timeout)
	if l == nil {
		n.fleet.t.Fatalf("no link on trial after %v", timeout)
	}
	return l
}

// A peer whose neighbors were all hostile waited for a staller to release the first order.
// Full honest relays refused it too, since its silent links held its first slot indexes.
func TestWithheldFirstOrderStartsAnUrgentSearch(t *testing.T) {
	t.Parallel()
	searcher, chosen := startSearcher(t)
	if searcher.waitForTrial(10*time.Second) != nil {
		t.Fatal("a link on trial without an announcement, expected none")
	}
	searcher.HandleOrderWithheld(searcher.fleet.getTime(), chosen[0])
	if purpose := searcher.requireTrial(3 * time.Second).Purpose(); purpose&PurposeUrgent == 0 || getSlotIndex(purpose) != 0 {
		t.Errorf("purpose %#x, expected an urgent one for slot 0", purpose)
	}
}

// Neighbors that answer probes and announce orders can hide that all links which served orders have died.
// While those links answer, a false announcement must replace nothing.
func TestWithheldOrderStartsASearchOnlyIfUsefulLinksAreDead(t *testing.T) {
	t.Parallel()
	for _, isDead := range []bool{false, true} {
		searcher, chosen := startSearcher(t)
		useful := chosen[:minLeafUsefulLinkCount]
		if searcher.offerOrder(useful); isDead {
			searcher.stopNeighbors(useful)
		}
		searcher.config.KnowsOrder = func(uint64) bool { return true } // A hint would open a link in either case.
		searcher.runFor(time.Second)
		withheldAt := searcher.fleet.getTime()
		searcher.HandleOrderWithheld(withheldAt, chosen[len(useful)])
		searcher.runFor(5 * time.Second)
		polled := slices.DeleteFunc(slices.Clone(searcher.book.candidates), func(c *candidate) bool { return c.pollAt < withheldAt+minRepollDelay })
		if isSearching := len(polled) > 4; isSearching != isDead {
			t.Errorf("useful links dead: %v; %d polls, expected over 4 only if they are", isDead, len(polled))
		}
		if searcher.config.KnowsOrder = func(uint64) bool { return false }; isDead {
			searcher.requireTrial(3 * time.Second)
		} else if count := searcher.countReplaced(chosen); count > 0 {
			t.Errorf("%d replaced links, expected 0", count)
		}
	}
}

// Two stallers released old envelopes during the test of the useful links, and so passed it.
func TestLateOffersOfStallersDoNotEndTheSearch(t *testing.T) {
	t.Parallel()
	searcher, chosen := startSearcher(t)
	searcher.offerOrder(chosen[:7])
	searcher.stopNeighbors(chosen[2:7])
	searcher.runFor(time.Second)
	for _, l := range chosen[:2] {
		searcher.HandleOrderWithheld(searcher.fleet.getTime(), l)
		searcher.HandleOrderOffered(searcher.fleet.getTime(), l, false)
	}
	searcher.requireTrial(3 * time.Second)
}

// False announcements could spend the budget of the search that also follows an unanswered probe.
func TestFalseAnnouncementsDoNotDisableTheSearchAfterSilence(t *testing.T) {
	t.Parallel()
	searcher, chosen := startSearcher(t)
	searcher.quality.testBudget = wire.NewBudget(1e-6, 0)
	searcher.offerOrder(chosen[:minLeafUsefulLinkCount])
	searcher.HandleOrderAccepted(searcher.fleet.getTime(), true)
	searcher.stopNeighbors(chosen[:minLeafUsefulLinkCount])
	searcher.requireTrial(maxTotalSilence + 5*time.Second)
}

// The links that replaced the silent ones evicted the newest link, which was the only useful one.
func TestLinkThatTheSearchHasFoundIsKept(t *testing.T) {
	t.Parallel()
	searcher, chosen := startSearcher(t)
	found := searcher.requireTrial(maxProofAge + 5*time.Second)
	searcher.config.KnowsOrder = func(uint64) bool { return true }
	searcher.offerOrder([]*link.Link{found})
	searcher.runFor(time.Second)
	if count := searcher.countReplaced(chosen); count != 1 {
		t.Errorf("replaced link count %d, expected 1", count)
	}
	for _, c := range searcher.book.candidates {
		c.isFormer, c.failureCount = !c.inUse, 0
	}
	searcher.wakeAt(searcher.fleet.getTime())
	if searcher.runFor(10 * time.Second); !found.IsOpen() || searcher.countReplaced(chosen) < 2 {
		t.Errorf("the link is open: %v, with %d others replaced; expected it open and at least 2", found.IsOpen(), searcher.countReplaced(chosen))
	}
}

func TestFalseHintsCostFewHandshakesAndNoLink(t *testing.T) {
	t.Parallel()
	searcher, chosen := startSearcher(t)
	trialCount := 0
	searcher.config.OnNeighbor = func(time.Duration, *link.Link) { trialCount++ }
	searcher.runFor(20 * time.Minute)
	liarCount := len(searcher.book.candidates) - len(chosen)
	if trialCount < liarCount || trialCount > 4*liarCount || searcher.countReplaced(chosen) > 0 {
		t.Errorf("%d handshakes with %d liars, and %d links replaced; expected 1 to 4 each, and 0", trialCount, liarCount, searcher.countReplaced(chosen))
	}
}

func TestPublisherWithUnprovenNeighborsLinksToCandidatesThatLackItsOrder(t *testing.T) {
	t.Parallel()
	publisher, _ := startSearcher(t)
	publisher.config.KnowsOrder = func(uint64) bool { return true }
	if publisher.waitForTrial(2*time.Minute) != nil {
		t.Fatal("a link on trial before the publication, expected none")
	}
	publisher.config.GetLatestOrder = func() uint64 { return hintedPrefix + 1 }
	publisher.HandleOrderPublished(publisher.fleet.getTime())
	publisher.requireTrial(5 * time.Second)
}

func TestGossipDisplacesAThirdOfTheSampledRelaysAtMost(t *testing.T) {
	t.Parallel()
	book, limit := addressBook{limits: poolLimits}, poolLimits[stratumPublic]
	for serial := range uint32(limit) {
		book.addDescriptor(descriptor{serial: serial, stratum: stratumPublic}, 0, true, limit).recordFailure(0)
	}
	for serial := range uint32(limit) {
		book.addDescriptor(descriptor{serial: 1000 + serial, stratum: stratumPublic}, 1000+serial, false, gossipQuota)
	}
	if count := len(slices.DeleteFunc(book.candidates, func(c *candidate) bool { return c.isTrusted })); count != limit/3 {
		t.Errorf("%d of %d entries are gossip, expected %d", count, limit, limit/3)
	}
}

func TestSlowPeerKeepsSpareLinksUntilACheckpointArrives(t *testing.T) {
	t.Parallel()
	station, _ := startReceiver(t, 12, newGroup("station", 1, 0, scenario.NewLink(20, 25, 800), "symmetric", "metered"))
	station.runFor(3 * time.Minute)
	quota := station.getQuotas().getTotal()
	if len(station.chosen) != quota+spareLinkCount {
		t.Errorf("%d links without checkpoints, expected %d", len(station.chosen), quota+spareLinkCount)
	}
	station.HandleProofRelayed(station.fleet.getTime(), station.chosen[0].link)
	if station.runFor(5 * time.Second); len(station.chosen) != quota {
		t.Errorf("%d links after a checkpoint, expected %d", len(station.chosen), quota)
	}
}
