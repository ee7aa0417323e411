package transfer

import (
	"errors"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// HandleDeferred records that a message of l with order data has arrived, and waits for the headers of successors.
// Those become as urgent as that order.
func (t *Transfer) HandleDeferred(now time.Duration, l *link.Link, kind wire.Kind, body []byte, successors []uint64) {
	n, it := t.byLink.Get(l), t.missing.byPrefix[wire.NewReader(body).Uint64()]
	if n == nil || n.hasFalseOffers(now) || kind.Protocol() != wire.KindTransfer {
		return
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
	if isEnvelope && it.isAwaited && part.LastIndex == 0 {
		t.verifyAwaited(now, it, n, part.Data)
	}
	r := it.findRequest(n, part.Tag)
	switch {
	case isEnvelope && it.order == nil && part.Index == part.LastIndex && (r != nil || n.subscribedCopies > 0):
		if r != nil { // It has not failed.
			t.removeRequest(r)
		}
		it.findHolder(n).retryAt = now + 4*t.GetAttemptTime()
		t.wakeAt(now)
		t.pauseItem(now, it, isCorroborated)
	case kind != KindPiece || it.body == nil || !it.isRequestedFrom(n):
	case it.body.getMissingCount() == 1:
		t.pauseItem(now, it, isCorroborated)
	default: // Only the last piece has to wait. An error recurs when the message is released.
		_ = t.handlePiece(now, n, body)
	}
}

// pauseItem awaits the release of a deferred message. It does so once, since the message may be false.
func (t *Transfer) pauseItem(now time.Duration, it *item, isCorroborated bool) {
	if isCorroborated && !it.wasDeferred && it.postponed == nil {
		t.removeRequests(it)
		it.wasDeferred, it.readyAt = true, now+2*t.GetAttemptTime()
		t.wakeAt(it.readyAt)
	}
}

// verifyAwaited makes the header of it known, so that older orders do not wait for its own successors too.
func (t *Transfer) verifyAwaited(now time.Duration, it *item, n *neighbor, envelope []byte) {
	it.isAwaited = false
	if _, err := t.config.OrderSet.VerifyHeader(envelope); errors.Is(err, wire.ErrMisbehavior) {
		t.config.Observer.HandleMisbehavior(now, n.link, err)
	}
}

// promoteItem fetches the envelope of it before that of waiting.
func (t *Transfer) promoteItem(now time.Duration, it, waiting *item) {
	it.isAwaited = true
	if !waiting.isLive {
		return
	}
	publishedAt := waiting.publishedAt - 1
	t.applyAge(now, it, min(now-publishedAt, assumedAge))
	if it.stage == stageLiveHeader && publishedAt < it.publishedAt-it.promotion {
		it.promotion = it.publishedAt - publishedAt
		t.requeueItem(it)
	}
}
