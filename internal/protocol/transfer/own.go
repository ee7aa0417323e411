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
var (
	// A leaf gets no pushes of other orders while their backlog at half its downlink exceeds maxPushBacklog,
	// and no offers above maxOfferBacklog. It then finds them by reconciliation, which lists each order once.
	maxPushBacklog  = kd("PUSHB", 2)
	maxOfferBacklog = kd("OFFERB", 30)
	spareOfferBacklog = kd("SOB", 8)
	// From minOtherBacklog, the leaf fetches other orders as catch-up.
	minOtherBacklog = kd("MINB", 6)
	// A leaf whose orders are mostly others' has ownPushLinkCount pushers for its own. Each spare one may take
	// sparePushShare of its downlink, in bursts of sparePushBurstCount envelopes.
	ownPushLinkCount    = int(k("OWNP", 4))
	sparePushShare      = k("SPARE", 0.15)
	sparePushBurstCount = int(k("SPAREB", 2))
)

const (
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
		return offer, n.otherBacklog.getDebt(now) <= spareOfferBacklog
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
	rate := n.link.GetRemoteAccess().Downlink * link.Rate(sparePushShare)
	if copyCount == 0 && n.sparePushes.getDebt(now) < rate.ComputeTransmitTime((sparePushBurstCount-1)*typicalEnvelopeSize) {
		n.sparePushes.charge(now, rate.ComputeTransmitTime(n.link.ComputeWireSize(envelopeSize)))
		return 1
	}
	return copyCount
}

// otherHistory has a bit for each of the last orders, which is set if the order does not target this peer.
type otherHistory uint32

func (h *otherHistory) add(isOther bool) {
	if *h <<= 1; isOther {
		*h |= 1
	}
}

// isMostlyOther reports whether an order without a mark is unlikely to be an own one.
func (h otherHistory) isMostlyOther() bool { return bits.OnesCount32(uint32(h)) > 16 }

func (t *Transfer) isOwnTarget(targets orderset.TargetSet) bool {
	return targets.Matches(t.config.ListTargets())
}

// loadOtherHistory examines the newest orders of the log.
func (t *Transfer) loadOtherHistory() {
	count := 0
	for entry := range t.config.OrderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		if t.otherHistory.add(!t.isOwnTarget(entry.Targets)); count == 31 {
			return
		}
		count++
	}
}

// computeIsOther reports whether it ranks behind all own orders. One credible MarkOwn suffices to prevent that,
// so a false MarkOther delays nothing. A relay needs each live order for the neighbors that it targets.
func (t *Transfer) computeIsOther(it *item) bool {
	switch {
	case it.order == nil && !it.isLive && it.listing != nil && it.isDemoted():
		return true
	case it.isUrgent, it.isAwaited, it.isChainData(), it.isLive && t.getAccess().IsRelay:
		return false
	case it.order != nil:
		return !t.isOwnTarget(it.targets)
	}
	isMostlyOther := t.otherHistory.isMostlyOther()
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

// checkMarks follows the verification of the header of it. A false mark is no proof of misbehavior, since a claim
// that was made in passing, as by a message that ends a request, has none.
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

// chooseSparePushers returns the relays of ranked that push only own orders, in addition to chosen.
func (t *Transfer) chooseSparePushers(ranked, chosen []*neighbor) (spares []*neighbor) {
	if !t.otherHistory.isMostlyOther() || spareBody > 0 && t.hasBodyBacklog() {
		return nil
	}
	for _, n := range ranked {
		if len(chosen)+len(spares) < ownPushLinkCount && n.isSubscribable && n.link.SupportsMarks() && n.link.GetRemoteAccess().IsRelay &&
			!slices.Contains(chosen, n) {
			spares = append(spares, n)
		}
	}
	return spares
}
