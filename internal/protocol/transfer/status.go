package transfer

import (
	"math"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// Status describes the missing set.
type Status struct {
	// MissingCount counts the orders that are late: credibly listed or verified, and not within their live deadline.
	MissingCount int
	// MissingBytes is the size of their payloads, and TimeRemaining the least time that fetching them takes.
	MissingBytes  int64
	TimeRemaining time.Duration
	// ServedBytes is what other peers have drawn for their catch-up.
	ServedBytes int64
}

// Status returns a snapshot. Its cost is proportional to the number of missing orders.
func (t *Transfer) Status(now time.Duration) Status {
	status := Status{ServedBytes: t.server.servedBytes}
	for _, it := range t.missing.listed {
		if t.isLate(now, it) {
			status.MissingCount++
			status.MissingBytes += int64(it.listing.PayloadSize)
		}
	}
	byteCount := int(min(status.MissingBytes+int64(status.MissingCount)*envelopeOverhead, 1<<30))
	status.TimeRemaining = max(t.getAccess().Downlink.ComputeTransmitTime(byteCount),
		time.Duration(status.MissingCount)*t.estimateVerificationTime())
	return status
}

// isLate reports whether it is evidence that this peer is behind. An offer alone is not, since anybody can invent one.
func (t *Transfer) isLate(now time.Duration, it *item) bool {
	if it.order != nil {
		return !it.isLive || it.getAge(now) >= liveDeadline
	}
	return slices.ContainsFunc(it.holders, func(h holder) bool {
		return h.claim != claimNone && !h.neighbor.isDoubted && !t.isStalling(now, h.neighbor)
	})
}

// isStalling bounds the time for which one of several neighbors is believed without any proof, however slow it
// claims to be.
func (t *Transfer) isStalling(now time.Duration, n *neighbor) bool {
	return n.provenCount == 0 && len(t.neighbors) > 2 && n.awaitedSince < now-maxSilentRounds*t.GetAttemptTime()
}

// IsBehind reports whether Status.MissingCount is positive.
func (t *Transfer) IsBehind(now time.Duration) bool {
	return slices.ContainsFunc(t.missing.listed, func(it *item) bool { return t.isLate(now, it) })
}

// HasOnlyOneClaimant reports whether all listed orders rest on the word of one neighbor, which this peer has not chosen
// and which has never delivered. Such a neighbor can renew its credit by reconnecting.
func (t *Transfer) HasOnlyOneClaimant() bool {
	index := slices.IndexFunc(t.neighbors, (*neighbor).hasClaims)
	if index < 0 || t.neighbors[index].hasDelivered || t.neighbors[index].link.IsInitiator() {
		return false
	}
	return !slices.ContainsFunc(t.missing.listed, func(it *item) bool {
		h := it.findHolder(t.neighbors[index])
		return it.order != nil || it.countClaims() > 1 || h == nil || h.claim == claimNone
	})
}

// CountListed returns the number of missing orders that Listings yields in all.
func (t *Transfer) CountListed() int { return len(t.missing.listed) }

// CountOldHeaders returns the number of headers that catch-up has yet to fetch.
func (t *Transfer) CountOldHeaders() int { return len(t.missing.queues[stageOldHeader]) }

// CountOwnOldHeaders returns the number of those that may target this peer, and are not demoted.
func (t *Transfer) CountOwnOldHeaders() int { return len(t.missing.getQueue(stageOldHeader, false)) }

// CountDemoted returns the number of those that only neighbors with useless listings claim.
func (t *Transfer) CountDemoted() int {
	queue := t.missing.queues[stageOldHeader]
	return len(queue) - sort.Search(len(queue), func(index int) bool { return queue[index].rank > 0 })
}

// CountProven returns the number of orders that l has listed and that proved real, less a penalty for false ones.
func (t *Transfer) CountProven(l *link.Link) int {
	if n := t.byLink.Get(l); n != nil {
		return n.provenCount
	}
	return 0
}

// EstimateCost returns the rank of l as a source, in expected seconds for a short response.
func (t *Transfer) EstimateCost(now time.Duration, l *link.Link) float64 {
	if n := t.byLink.Get(l); n != nil {
		return t.estimateCost(n, 0, t.getReliability(now, n))
	}
	return math.Inf(1)
}

// HasHeader reports whether the order with the given ID prefix is held, or has a verified header.
func (t *Transfer) HasHeader(prefix uint64) bool {
	it := t.missing.byPrefix[prefix]
	return it != nil && it.order != nil || t.isHeld(prefix)
}

// IsBusy reports whether either end of l is still fetching from the other.
func (t *Transfer) IsBusy(now time.Duration, l *link.Link) bool {
	n := t.byLink.Get(l)
	if n == nil {
		return false
	}
	isSource := n.hasClaims() && n.silentRoundCount < maxSilentRounds
	return isSource || len(n.requests) > 0 || now < n.activeUntil
}

// HasLiveBacklog reports whether live envelopes have lately waited for a full downlink.
func (t *Transfer) HasLiveBacklog(now time.Duration) bool { return now < t.window.backlogUntil }

// MayPostponeNewPartners reports whether a backlog has precedence over the first comparison with a neighbor too. A slow
// downlink has no room for that listing, and witnesses name what the other neighbors withhold.
func (t *Transfer) MayPostponeNewPartners(now time.Duration) bool {
	return t.getAccess().IsSlow() && t.config.Witnesses.IsAnyAlive(now)
}

// ListPendingHeaders returns the orders whose headers are verified, and whose bodies are missing.
func (t *Transfer) ListPendingHeaders() (entries []orderset.Entry) {
	for _, it := range t.missing.listed {
		if it.order != nil {
			entries = append(entries, orderset.NewEntry(it.order))
		}
	}
	return entries
}

// IsSubscribed reports whether this peer has asked l to push.
func (t *Transfer) IsSubscribed(l *link.Link) bool {
	n := t.byLink.Get(l)
	return n != nil && n.subscribedCopies > 0
}

func (n *neighbor) hasClaims() bool {
	return n.holderCounts[claimListing]+n.holderCounts[claimOffer] > 0
}
