package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// witnessAdvantage puts a witness before the neighbors that have not delivered a header in time, whatever they
	// have delivered otherwise. A witness that fails too loses that rank with its score.
	witnessAdvantage = 3
	// A body is stalled after stalledFailureCount requests in a row have brought nothing.
	stalledFailureCount = 3
	// A source withholds after withholdingRoundCount rounds of requests in a row have brought nothing.
	withholdingRoundCount = 3
)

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
	return it != nil && it.order != nil && it.failureCount >= stalledFailureCount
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
