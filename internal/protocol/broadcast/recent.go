package broadcast

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxRecentAnnouncementAge covers the time in which a peer detects starvation and opens new links.
	maxRecentAnnouncementAge = 5 * time.Second

	// maxOfferAge is how long offers wait for a slow neighbor that does not answer. It covers the backoff of its link.
	maxOfferAge = 12 * time.Second
)

// recentOrderCount covers the orders of over half a minute at the peak rate.
const recentOrderCount = 32

// recentOrders is a ring of the last live orders. Only the first offer of one of them earns a neighbor
// credit, so that replaying old orders earns none.
type recentOrders struct {
	prefixes       [recentOrderCount]uint64
	arrivalTimes   [recentOrderCount]time.Duration
	next           int
	lateSlots      uint32 // bits of the orders that may have been published long before they arrived
	publishedSlots uint32 // bits of the orders that were published at this peer
}

func (b *Broadcaster) addRecentOrder(now time.Duration, prefix uint64) (slot int) {
	slot = b.recent.next
	b.recent.arrivalTimes[slot] = now
	b.recent.publishedSlots &^= 1 << slot
	if b.recent.lateSlots &^= 1 << slot; b.config.IsResuming(now) {
		b.recent.lateSlots |= 1 << slot
	}
	b.recent.prefixes[slot], b.recent.next = prefix, (slot+1)%recentOrderCount
	for _, n := range b.neighbors {
		n.subscription.creditedSlots &^= 1 << slot
		n.subscription.sentSlots &^= 1 << slot
		n.backfilledSlots &^= 1 << slot
	}
	return slot
}

// announceRecentOrders tells a new neighbor about the orders that have just passed. Reconciliation would take them
// for orders in flight, and wait for offers that nobody is going to make. Own publications may have reached only neighbors that had stopped.
func (b *Broadcaster) announceRecentOrders(now time.Duration, n *neighbor) {
	isForwarded := b.isRelay() && !link.IsSlow(*n.class) // a slow peer asks its feeder for them
	for slot, prefix := range b.recent.prefixes {
		age, isPublished := now-b.recent.arrivalTimes[slot], b.recent.publishedSlots>>slot&1 == 1
		if isDue := isForwarded && age <= maxRecentAnnouncementAge || isPublished && age <= liveTimeout; !isDue {
			continue
		}
		if _, isHeld := b.config.OrderSet.FindByPrefix(prefix); isHeld && !b.isTooLateFor(n, prefix) {
			announce(now, n, prefix, encodePrefix(prefix), true)
		}
	}
}

// dropStaleOffers leaves to reconciliation what a slow neighbor has missed during an outage. On its return,
// those orders would otherwise take its downlink ahead of the ones that can still meet their deadline.
func (b *Broadcaster) dropStaleOffers(now time.Duration, n *neighbor) {
	if !link.IsSlow(*n.class) || n.link.UnansweredSince() > now-maxOfferAge {
		return
	}
	for slot, prefix := range b.recent.prefixes {
		if now-b.recent.arrivalTimes[slot] > maxOfferAge {
			for _, kind := range []wire.Kind{KindEnvelope, KindPartialEnvelope, KindAnnounce, KindPartialAnnounce, KindPiece} {
				n.link.Cancel(kind, prefix)
			}
		}
	}
	b.config.OnOffersDropped(now, n.link)
}

// isTooLateFor reports whether an order is left to n's reconciliation. A single-copy peer cannot tell it from those
// that still have a live deadline, and has no room for both.
func (b *Broadcaster) isTooLateFor(n *neighbor, prefix uint64) bool {
	if b.recent.lateSlots == 0 || !b.isRelay() || !isSingleCopy(*n.class) {
		return false
	}
	slot := slices.Index(b.recent.prefixes[:], prefix)
	return slot >= 0 && b.recent.lateSlots>>slot&1 == 1
}
