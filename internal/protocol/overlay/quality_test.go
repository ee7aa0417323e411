package overlay

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// startReceiver returns the peer of group after it has joined hubCount hubs and 24 routers, and its chosen links.
func startReceiver(t *testing.T, hubCount int, group scenario.Group) (receiver *node, chosen []*link.Link) {
	groups := []scenario.Group{group, newGroup("router", 24, 1, cellularLink)}
	if hubCount > 0 {
		groups = append(groups, newGroup("hub", hubCount, 0, wiredLink))
	}
	f := newFleet(t, newScenario(60, groups...))
	f.runUntil(time.Minute)
	for _, state := range f.nodes[0].chosen {
		chosen = append(chosen, state.link)
	}
	return f.nodes[0], chosen
}

func (n *node) runFor(duration time.Duration) {
	n.flush()
	n.fleet.runUntil(n.fleet.now + duration)
}

// offerOrder reports one order that all of links have offered.
func (n *node) offerOrder(links []*link.Link) {
	for index, l := range links {
		n.HandleOrderOffered(n.fleet.getTime(), l, index == 0)
	}
}

func (n *node) stopNeighbors(links []*link.Link) {
	for _, l := range links {
		n.fleet.nodes[l.Certificate().Serial-1].Overlay = nil
	}
}

// countReplaced returns how many of links are closed or retiring.
func (n *node) countReplaced(links []*link.Link) (count int) {
	for _, l := range links {
		count += int(encodeBool(!l.IsOpen() || n.links.Get(l).isRetiring))
	}
	return count
}

// A relay was content with three useful links of any class, and a power cut ended them all.
func TestRelayReplacesSilentLinksBeforeAnOutage(t *testing.T) {
	t.Parallel()
	isHubLink := func(l *link.Link) bool { return link.ConvertClass(l.Certificate().Link).IsHub }
	for name, test := range map[string]struct {
		options                                         []string
		hubCount, offeringHubCount, offeringNonHubCount int
		expected                                        bool
	}{
		"two useful hubs":              {nil, 10, 2, 4, true},
		"three useful hubs":            {nil, 10, 3, 1, false},
		"five useful links behind NAT": {[]string{"symmetric"}, 0, 0, 5, true},
		"six useful links behind NAT":  {[]string{"symmetric"}, 0, 0, 6, false},
	} {
		t.Run(name, func(t *testing.T) {
			receiver, chosen := startReceiver(t, test.hubCount, newGroup("relay", 1, 0, cellularLink, test.options...))
			hubs := slices.DeleteFunc(slices.Clone(chosen), func(l *link.Link) bool { return !isHubLink(l) })
			others := slices.DeleteFunc(slices.Clone(chosen), isHubLink)
			offering := slices.Concat(hubs[:test.offeringHubCount], others[:min(len(others), test.offeringNonHubCount)])
			for range maxSilentOrderCount + 1 {
				receiver.offerOrder(offering)
				receiver.runFor(5 * time.Second)
			}
			if count := receiver.countReplaced(chosen); (count > 0) != test.expected || receiver.countReplaced(offering) > 0 {
				t.Errorf("replaced link count %d, of which %d offered; expected replacement: %v", count, receiver.countReplaced(offering), test.expected)
			}
		})
	}
}

// A relay lost power before its next save, and returned to the droppers that it had replaced.
func TestReplacedLinkIsSavedWithinSeconds(t *testing.T) {
	t.Parallel()
	receiver, chosen := startReceiver(t, 0, newGroup("relay", 1, 0, cellularLink, "symmetric"))
	receiver.saver = saver{saveAt: wire.Never, delay: saveInterval}
	silent := chosen[0]
	receiver.links.Get(silent).isRetiring = true
	receiver.wakeAt(receiver.fleet.getTime())
	receiver.runFor(3 * replacementSaveDelay)
	receiver.start()
	if c := receiver.book.findCandidate(silent.Certificate().Serial); c != nil && c.isFormer {
		t.Errorf("the saved state names the replaced link to serial %d as a neighbor", c.serial)
	}
}
