package transfer

import (
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A deferral suspends the requests for at most deferralAttemptCount attempts, since several neighbors can invent a successor.
const deferralAttemptCount = 3

// deferral is a complete copy of an envelope that waits for the headers of successors.
type deferral struct {
	sender     *neighbor
	successors []uint64
	expiresAt  time.Duration
}

// HandleDeferred records that a message of l with order data has arrived, and waits for the headers of successors.
// Those become as urgent as that order.
func (t *Transfer) HandleDeferred(now time.Duration, l *link.Link, kind wire.Kind, body []byte, successors []uint64) {
	n, it := t.byLink.Get(l), t.missing.byPrefix[wire.NewReader(body).Uint64()]
	if n == nil || kind.Protocol() != wire.KindTransfer {
		return
	}
	if n.hasFalseOffers(now) {
		if successors = t.listMissingSuccessors(it, n, successors); len(successors) == 0 {
			return
		}
	}
	part, err := DecodeEnvelopePart(body)
	isEnvelope := kind == KindEnvelope && err == nil
	if isEnvelope {
		it = t.addOffer(now, n, part.Offer)
	}
	if it == nil {
		return
	}
	// One neighbor could invent the successors.
	isCorroborated := len(successors) == 0
	for _, prefix := range successors[:min(len(successors), minOfferAllowance)] {
		if successor := t.addOffer(now, n, Offer{Prefix: prefix, Age: MaxAge}); successor != nil {
			t.promoteItem(now, successor, it)
			isCorroborated = isCorroborated || successor.countClaims() > 1
		}
	}
	switch {
	case isEnvelope && (it.order != nil || len(successors) == 0 && part.Index < part.LastIndex):
	case isEnvelope && len(successors) == 0:
		t.awaitRelease(now, it, n, part, true)
	case isEnvelope && it.joinWith(part) == nil: // Only the part that completes the envelope has to wait.
		_ = t.handleEnvelopePart(now, n, body)
	case isEnvelope:
		t.verifyEarly(now, it, n, part)
		t.recordDeferral(now, it, n, successors)
		t.awaitRelease(now, it, n, part, isCorroborated)
	case kind != KindPiece || it.body == nil || !it.isRequestedFrom(n):
	case it.body.heldCount+1 >= it.body.dataCount:
		t.pauseItem(now, it, isCorroborated)
	default: // Only the last piece has to wait. An error recurs when the message is released.
		_ = t.handlePiece(now, n, body)
	}
}

// listMissingSuccessors limits a neighbor with false offers to the responses that it was asked for, and to successors
// that are already missing. Loss alone can make offers seem false.
func (t *Transfer) listMissingSuccessors(it *item, n *neighbor, successors []uint64) []uint64 {
	if it == nil || !it.isRequestedFrom(n) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(successors), func(prefix uint64) bool { return t.missing.byPrefix[prefix] == nil })
}

// awaitRelease stops asking n for the envelope of it, whose part has been deferred.
func (t *Transfer) awaitRelease(now time.Duration, it *item, n *neighbor, part EnvelopePart, isCorroborated bool) {
	if r := it.findRequest(n, part.Tag); r != nil { // It has not failed.
		t.removeRequest(r)
	}
	if h := it.findHolder(n); h != nil && (h.wasRequested || n.mayPush(now)) {
		h.retryAt = now + 4*t.GetAttemptTime()
		t.wakeAt(now)
		t.pauseItem(now, it, isCorroborated)
	}
}

// recordDeferral keeps an earlier deferral that is from n or still suspends the requests, so that no neighbor can prolong it.
func (t *Transfer) recordDeferral(now time.Duration, it *item, n *neighbor, successors []uint64) {
	h := it.findHolder(n)
	isExpected := h != nil && (h.wasRequested || n.mayPush(now))
	isKept := it.deferral != nil && it.deferral.sender == n || t.awaitsRealSuccessors(now, it)
	if t.getAccess().IsSlow() && isExpected && !isKept {
		it.deferral = &deferral{n, slices.Clone(successors), now + deferralAttemptCount*t.GetAttemptTime()}
	}
}

// awaitsRealSuccessors reports whether a copy of the envelope of it waits only for successors that a second party claims
// too, and that are still being fetched. Every honest source would name those, so a further copy would wait as well.
func (t *Transfer) awaitsRealSuccessors(now time.Duration, it *item) bool {
	if it.deferral == nil || now >= it.deferral.expiresAt || !it.deferral.sender.link.IsOpen() {
		return false
	}
	sender, isWaiting := it.deferral.sender, false
	isSecondClaim := func(h holder) bool { return h.claim != claimNone && h.neighbor != sender && h.neighbor.isAnswering() }
	for _, prefix := range it.deferral.successors {
		successor := t.missing.byPrefix[prefix]
		if successor == nil || successor.order != nil || successor.isVerifiedEarly {
			continue
		}
		if !t.config.Witnesses.IsNamedByOther(prefix, sender.link) && !slices.ContainsFunc(successor.holders, isSecondClaim) {
			return false
		}
		isWaiting = true
	}
	return isWaiting
}

// pauseItem awaits the release of a deferred message. It does so once, since the message may be false.
func (t *Transfer) pauseItem(now time.Duration, it *item, isCorroborated bool) {
	if isCorroborated && !it.wasDeferred && it.postponed == nil {
		t.removeRequests(it)
		it.wasDeferred, it.readyAt = true, now+2*t.GetAttemptTime()
		t.wakeAt(it.readyAt)
	}
}

// verifyEarly makes the header of it known, so that older orders do not wait for its own successors too.
func (t *Transfer) verifyEarly(now time.Duration, it *item, n *neighbor, part EnvelopePart) {
	if it.isVerifiedEarly || !it.isAwaited && !it.isLive {
		return
	}
	it.isVerifiedEarly = true
	isSoleSender := part.LastIndex == 0 || it.parts.sender == n
	if _, err := t.config.OrderSet.VerifyHeader(it.joinWith(part)); isSoleSender && errors.Is(err, wire.ErrMisbehavior) {
		t.config.Observer.HandleMisbehavior(now, n.link, err)
	}
}

// promoteItem fetches the envelope of it before that of waiting.
func (t *Transfer) promoteItem(now time.Duration, it, waiting *item) {
	it.isAwaited = true
	if t.requeueItem(it); !waiting.isLive {
		return
	}
	neededSince := min(waiting.publishedAt, waiting.neededSince) - 1
	t.applyAge(now, it, min(now-neededSince, assumedAge))
	if it.stage == stageLiveHeader && neededSince < it.neededSince {
		it.neededSince = neededSince
		t.requeueItem(it)
	}
}

// FetchLowerOrders fetches the orders that l has named with a verified command, which waits for them.
func (t *Transfer) FetchLowerOrders(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) {
	n, command := t.byLink.Get(l), t.missing.byPrefix[commandPrefix]
	if n == nil {
		return
	}
	isLive := command != nil && command.isLive || command == nil && t.recent.getAge(now, commandPrefix) < liveDeadline
	for _, prefix := range prefixes {
		it := t.missing.byPrefix[prefix]
		wasListed := it != nil && !it.isNew
		if it = t.addOffer(now, n, Offer{Prefix: prefix, Age: MaxAge}); it == nil {
			continue
		}
		it.isUrgent, it.isNew = true, it.isNew && isLive && !wasListed
		if t.requeueItem(it); isLive {
			t.applyAge(now, it, assumedAge)
		}
	}
}

// PrioritizeHeader fetches the envelope of a command's signed predecessor ahead of the other old orders, whatever its targets.
// It adds no item, since no neighbor may hold that order.
func (t *Transfer) PrioritizeHeader(now time.Duration, prefix uint64) {
	if it := t.missing.byPrefix[prefix]; it != nil && it.order == nil && !it.isPredecessor {
		it.isPredecessor = true
		t.requeueItem(it)
		t.wakeAt(now)
	}
}
