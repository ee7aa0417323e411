package transfer

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// An order is a peer's own if it targets that peer, as every order without targets does. A peer fetches all of its own
// orders before any other. journal/own-orders.md has the measurements behind the constants.
const (
	// The backlog of a leaf is the time that half its downlink needs for the new envelopes that do not target it.
	// Above maxPushBacklog, it gets no pushes of those. Above maxNeighborOfferBacklog, only its pushers and witnesses
	// offer them, and above maxOfferBacklog nobody does: reconciliation then lists each order once.
	maxPushBacklog          = 2 * time.Second
	maxNeighborOfferBacklog = 8 * time.Second
	maxOfferBacklog         = liveDeadline
	// Above minOtherBacklog, the leaf fetches them as catch-up, and builds otherQueueShare of the usual queue.
	minOtherBacklog = 6 * time.Second
	otherQueueShare = 0.3
	// A leaf whose orders are mostly others' has up to maxSparePusherCount further pushers for its own. Each may take
	// sparePushShare of its downlink, in bursts of one envelope more.
	maxSparePusherCount = 2
	sparePushShare      = 0.15

	// otherOfferAllowance limits the unverified orders that a neighbor which has delivered may add with MarkOther.
	otherOfferAllowance = 64
	// falseMarkMemory is how long the marks of a neighbor are ignored after a false one.
	falseMarkMemory = 10 * time.Minute
)

// Mark is a neighbor's claim whether an order targets the receiver.
type Mark uint8

// The marks. Only MarkOther is encoded: see Resolve.
const (
	MarkNone Mark = iota
	MarkOwn
	MarkOther
)

// Resolve returns the meaning of a mark that was decoded from an offer, a notice or a listing of l.
func (m Mark) Resolve(l *link.Link) Mark {
	if m == MarkNone && l.SupportsMarks() {
		return MarkOwn
	}
	return m
}

// ComputeMark returns the mark to send on l for an order with the given targets.
func ComputeMark(l *link.Link, targets orderset.TargetSet) Mark {
	if l.SupportsMarks() && !targets.Matches(l.Certificate().ListTargets()) {
		return MarkOther
	}
	return MarkNone
}

// findTargets returns the targets of an order that is held or has a verified header.
func (t *Transfer) findTargets(prefix uint64) orderset.TargetSet {
	if it := t.missing.byPrefix[prefix]; it != nil && it.order != nil {
		return it.targets
	}
	entry, _ := t.config.OrderSet.Index().FindEntryByPrefix(prefix)
	return entry.Targets
}

// MarkOffer returns offer as it is to be sent on l, and false if the remote peer has no room for it.
func (t *Transfer) MarkOffer(now time.Duration, l *link.Link, offer Offer) (Offer, bool) {
	offer.Mark = ComputeMark(l, t.findTargets(offer.Prefix))
	n := t.byLink.Get(l)
	if offer.Mark != MarkOther || n == nil {
		return offer, true
	}
	if n.isSubscribable && n.subscription.CopyCount == 0 {
		return offer, n.otherBacklog.getDebt(now) <= maxNeighborOfferBacklog
	}
	return offer, n.otherBacklog.getDebt(now) <= maxOfferBacklog
}

// extendOtherBacklogs follows a new order. Every relay sees the same orders, so all reach the limits together, a round
// trip before a leaf could tell them.
func (t *Transfer) extendOtherBacklogs(now time.Duration, prefix uint64, envelopeSize int) {
	targets := t.findTargets(prefix)
	for _, n := range t.neighbors {
		if remote := n.link.GetRemoteAccess(); !remote.IsRelay && ComputeMark(n.link, targets) == MarkOther {
			n.otherBacklog.charge(now, 2*remote.Downlink.ComputeTransmitTime(n.link.ComputeWireSize(envelopeSize)))
		}
	}
}

// adaptPushCount returns the copies of an envelope that n is to get instead of copyCount.
func (t *Transfer) adaptPushCount(now time.Duration, n *neighbor, prefix uint64, envelopeSize, copyCount int) int {
	if copyCount == 0 && !n.subscription.IsSpare {
		return 0
	}
	if ComputeMark(n.link, t.findTargets(prefix)) == MarkOther {
		if n.otherBacklog.getDebt(now) > maxPushBacklog {
			return 0
		}
		return copyCount
	}
	rate := n.link.GetRemoteAccess().Downlink * sparePushShare
	if copyCount == 0 && n.sparePushes.getDebt(now) < rate.ComputeTransmitTime(typicalEnvelopeSize) {
		n.sparePushes.charge(now, rate.ComputeTransmitTime(n.link.ComputeWireSize(envelopeSize)))
		return 1
	}
	return copyCount
}

// otherHistory has a bit for each of the last orders, which is set if the order does not target this peer.
type otherHistory uint32

const otherHistoryLength = 32

func (h *otherHistory) add(isOther bool) {
	if *h <<= 1; isOther {
		*h |= 1
	}
}

// isMostlyOther reports whether an order without a mark is unlikely to be an own one. During a backlog, the history
// consists mostly of own orders, since those are fetched first.
func (t *Transfer) isMostlyOther() bool {
	return bits.OnesCount32(uint32(t.otherHistory)) > otherHistoryLength/2 || t.otherHistory != 0 && t.hasOtherBacklog()
}

func (t *Transfer) isOwnTarget(targets orderset.TargetSet) bool {
	return t.config.ListTargets == nil || targets.Matches(t.config.ListTargets())
}

// loadOtherHistory examines the newest orders of the log.
func (t *Transfer) loadOtherHistory() {
	remainingCount := otherHistoryLength
	for entry := range t.config.OrderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		t.otherHistory.add(!t.isOwnTarget(entry.Targets))
		if remainingCount--; remainingCount == 0 {
			return
		}
	}
}

// computeIsOther reports whether it ranks behind all own orders. One credible MarkOwn suffices to prevent that,
// so a false MarkOther delays nothing. A relay needs each live order for the neighbors that it targets.
func (t *Transfer) computeIsOther(it *item) bool {
	switch {
	case it.order == nil && !it.isLive && it.listing != nil && it.isDemoted():
		return true
	case it.isUrgent, it.isAwaited, it.isPredecessor && it.order == nil, it.isChainData(), it.isLive && t.getAccess().IsRelay:
		return false
	case it.order != nil:
		return !t.isOwnTarget(it.targets)
	case it.isFirstOther && it.isLive && it.isOtherOffer:
		return false
	}
	isMostlyOther := t.isMostlyOther()
	return len(it.holders) > 0 && !slices.ContainsFunc(it.holders, func(h holder) bool {
		return h.claim != claimNone && (h.mark == MarkOwn || h.mark == MarkNone && !isMostlyOther)
	})
}

// recordMark follows a claim of h for it. Only the first mark of a neighbor counts.
func (t *Transfer) recordMark(now time.Duration, it *item, h *holder, mark Mark) {
	n := h.neighbor
	if it.order != nil || h.mark != MarkNone {
		return
	}
	if h.mark = mark; now < n.marksIgnoredUntil {
		h.mark = MarkNone
	}
	if it.isOtherOffer && h.mark == MarkOwn { // It must not bypass the smaller allowance for own orders.
		if !t.hasOfferAllowance(now, n) {
			h.mark = MarkNone
			return
		}
		it.releaseAllowance()
		it.creator = n
		n.unverifiedCount++
	}
	if it.isOther != t.computeIsOther(it) {
		t.requeueItem(it)
	}
}

// checkMarks follows the verification of the header of it. A false mark causes no ban, since an honest
// neighbor that has just forgotten a header sends none.
func (t *Transfer) checkMarks(now time.Duration, it *item) {
	falseMark := MarkOwn
	if t.isOwnTarget(it.targets) {
		falseMark = MarkOther
	}
	for _, h := range it.holders {
		if h.mark != falseMark {
			continue
		}
		h.neighbor.marksIgnoredUntil = now + falseMarkMemory
		for _, other := range t.missing.listItems() {
			if claimed := other.findHolder(h.neighbor); claimed != nil && claimed.mark != MarkNone && other != it {
				claimed.mark = MarkNone
				t.requeueItem(other)
			}
		}
	}
}

// getQueue returns the own or the other items of a stage.
func (s *missingSet) getQueue(of stage, isOther bool) []*item {
	queue := s.queues[of]
	ownCount := sort.Search(len(queue), func(index int) bool { return queue[index].isOther })
	if isOther {
		return queue[ownCount:]
	}
	return queue[:ownCount]
}

// hasOtherBacklog reports whether so many other envelopes are missing that their throughput counts, and not their latency.
func (t *Transfer) hasOtherBacklog() bool {
	count := len(t.missing.getQueue(stageLiveHeader, true)) + len(t.missing.getQueue(stageOldHeader, true))
	return 2*t.getAccess().Downlink.ComputeTransmitTime(count*typicalEnvelopeSize) > minOtherBacklog
}

// HasOwnBodyBacklog reports whether own bodies need the downlink that a listing of other orders or spare pushes would take.
func (t *Transfer) HasOwnBodyBacklog() bool {
	isUrgent := t.window.urgency > savingUrgency && len(t.missing.getQueue(stageLiveBody, false)) > 0
	return (isUrgent || t.hasBodyBacklog()) && t.isMostlyOther()
}

// chooseSparePushers returns the relays of ranked that push only own orders, in addition to chosen.
func (t *Transfer) chooseSparePushers(ranked, chosen []*neighbor) (spares []*neighbor) {
	if !t.isMostlyOther() || t.HasOwnBodyBacklog() {
		return nil
	}
	for _, n := range ranked {
		if len(spares) < min(maxSparePusherCount, minPushLinkCount-len(chosen)) && n.isSubscribable && n.link.SupportsMarks() &&
			n.link.GetRemoteAccess().IsRelay && !slices.Contains(chosen, n) {
			spares = append(spares, n)
		}
	}
	return spares
}
