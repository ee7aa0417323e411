package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// witnessAdvantage puts a witness before the neighbors that have not delivered a header in time, whatever they
	// have delivered otherwise. A witness that fails too loses that rank with its score.
	witnessAdvantage = 3
	// A body is stalled after stalledFailureCount requests in a row have brought nothing.
	stalledFailureCount = 3
	// A source withholds after withholdingRoundCount rounds of requests in a row have brought nothing.
	withholdingRoundCount = 3
	// A live envelope that the witnesses date before the start of this peer ranks as if it had come earlierOrderDelay later.
	earlierOrderDelay = 2 * liveDeadline
)

// Witnesses reports what the witnesses have said on standby links, on which they name each new order.
type Witnesses interface {
	// IsWorkingStandby reports whether l is such a link, and is not known to fail.
	IsWorkingStandby(l *link.Link) bool
	// IsAnyAlive reports whether a witness has lately issued a checkpoint, and so can name orders that neighbors withhold.
	IsAnyAlive(now time.Duration) bool
	// IsNamed reports whether a witness has named the missing order with the given ID prefix.
	IsNamed(prefix uint64) bool
	// IsNamedByOther is IsNamed without the witness at l.
	IsNamedByOther(prefix uint64, l *link.Link) bool
	// GetNamedTime returns the latest time at which a witness claims to have received that order, or wire.Past.
	GetNamedTime(prefix uint64) time.Duration
	// MayHold reports whether a checkpoint suggests that its witness has the missing order at key.
	MayHold(key orderset.Key) bool
	// GetNamedUntil returns the time up to which the offered orders should have been named, or wire.Past without such a link.
	GetNamedUntil() time.Duration
}

// evidence says how likely a live order without a verified envelope is to exist. Several neighbors can invent the same
// order, and claim an age that puts it first, so the number of claims is no evidence.
type evidence uint8

const (
	// evidenceSufficient means that a witness or a source that answers claims it, or that no witness could.
	evidenceSufficient evidence = iota
	evidencePending             // the witnesses may yet name it
	evidenceRefuted             // they have had their time
)

// weighEvidence updates item.evidence for all live envelopes.
func (t *Transfer) weighEvidence() {
	queue := t.missing.getQueue(stageLiveHeader, false)
	if len(queue) == 0 {
		return
	}
	namedUntil := t.config.Witnesses.GetNamedUntil()
	isAnswering := func(h holder) bool { return h.claim != claimNone && h.neighbor.isAnswering() }
	for _, it := range queue {
		switch {
		case namedUntil == wire.Past, it.isChainData(), slices.ContainsFunc(it.holders, isAnswering),
			t.config.Witnesses.IsNamed(it.prefix):
			it.evidence = evidenceSufficient
		case it.addedAt > namedUntil:
			it.evidence = evidencePending
		default:
			it.evidence = evidenceRefuted
		}
	}
}

// dateNamedHeaders updates item.namedAt for the live envelopes of a slow peer, whose order decides which meet their deadline.
func (t *Transfer) dateNamedHeaders() {
	if !t.getAccess().IsSlow() {
		return
	}
	var changed []*item
	for _, it := range t.missing.getQueue(stageLiveHeader, false) {
		if namedAt := t.config.Witnesses.GetNamedTime(it.prefix); namedAt != wire.Past && namedAt != it.namedAt {
			it.namedAt, changed = namedAt, append(changed, it)
		}
	}
	for _, it := range changed {
		t.requeueItem(it)
	}
}

// computeLiveHeaderRank prefers the witnesses' date to a later one. The youngest claim makes an order live, so a queue or
// one neighbor can make all orders of an outage seem new. Those from before the start follow the ones that are due.
func (t *Transfer) computeLiveHeaderRank(it *item) time.Duration {
	switch deadline := it.getHeaderDeadline(); {
	case it.namedAt == wire.Past:
		return deadline
	case it.namedAt >= t.startedAt-t.GetTimeout()/4:
		return min(deadline, it.namedAt+headerDeadline)
	case it.isAwaited:
		return deadline
	default:
		return deadline + earlierOrderDelay
	}
}

// AddWitnessOffer is AddOffer for a witness, and an order whose header the neighbors have had time to deliver.
func (t *Transfer) AddWitnessOffer(now time.Duration, l *link.Link, offer Offer) {
	t.AddOffer(now, l, offer)
	if it := t.missing.byPrefix[offer.Prefix]; it != nil {
		if h := it.findHolder(t.byLink.Get(l)); h != nil && h.claim != claimNone {
			h.isWitness = true
		}
	}
}

// IsBodyStalled reports whether the sources of the order with the given ID prefix have stopped sending its body.
func (t *Transfer) IsBodyStalled(prefix uint64) bool {
	it := t.missing.byPrefix[prefix]
	return it != nil && it.order != nil && (it.isStalled || it.failureCount >= stalledFailureCount)
}

// IsWithholding reports whether the remote peer of l is alive, and has stopped answering requests.
func (t *Transfer) IsWithholding(l *link.Link) bool {
	n := t.byLink.Get(l)
	return n != nil && n.silentRoundCount >= withholdingRoundCount && l.LastHeard() > n.awaitedSince
}

// isAwaitingWitness reports whether a witness can be expected to send the header of it. Neighbors that have not
// claimed the order by then may be censors, so requests to them would only seem to add redundancy.
func (t *Transfer) isAwaitingWitness(now time.Duration, it *item) bool {
	return slices.ContainsFunc(it.holders, func(h holder) bool {
		isAlive := h.failureCount == 0 || h.neighbor.link.LastHeard() > now-2*t.GetAttemptTime()
		return h.isWitness && h.failureCount < freeRetryCount && isAlive
	})
}

// isWitnessRetry reports whether a request to n for it follows a failed one, and so needs two copies.
func (it *item) isWitnessRetry(n *neighbor) bool {
	h := it.findHolder(n)
	return h != nil && h.isWitness && h.failureCount > 0
}

// IsClaimed reports whether a neighbor claims to hold the missing order with the given ID prefix.
func (t *Transfer) IsClaimed(prefix uint64) bool {
	it := t.missing.byPrefix[prefix]
	return it != nil && it.countClaims() > 0
}
