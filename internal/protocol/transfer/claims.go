package transfer

import (
	"iter"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxListedCount limits the missing orders that listings add.
	MaxListedCount = 16384
	// A neighbor may have initialListingAllowance listed orders outstanding, plus listingAllowanceGrowth
	// for each one that has proved real.
	initialListingAllowance = 256
	listingAllowanceGrowth  = 8
	// doubtedListingAllowance applies after its listings have been withdrawn.
	doubtedListingAllowance = 16

	// An order is given up after maxHeaderFailures requests in a row, or maxBodyFailures once it is known to exist.
	maxHeaderFailures = 12
	maxBodyFailures   = 128
	// A neighbor's listings are withdrawn after minSilentRounds rounds without a response, and one more
	// for each listed order that has proved real, up to maxSilentRounds.
	minSilentRounds = 2
	maxSilentRounds = 6
	// minSilentRoundTime keeps short timeouts from exhausting those rounds during one retransmission timeout.
	minSilentRoundTime = 750 * time.Millisecond
	// withheldFailureCount failed requests to each neighbor that offered an order are reported to the Observer.
	withheldFailureCount = 2
	// assumedAge is the most that a successor inherits of the age of an order that waits for it.
	assumedAge = liveDeadline / 3
)

// Listing is a neighbor's claim that an order exists. Nothing in it is verified.
type Listing struct {
	ID          record.OrderID
	IssuedAt    int64
	PayloadSize int
	Mark        Mark
}

// Key returns the position that the order would have in an orderset.Index.
func (l *Listing) Key() orderset.Key {
	return orderset.Key{IssuedAt: l.IssuedAt, Prefix: l.ID.Prefix()}
}

func compareListings(x, y *item) int { return y.listing.Key().Compare(x.listing.Key()) }

func (t *Transfer) isHeld(prefix uint64) bool {
	_, isHeld := t.config.OrderSet.FindByPrefix(prefix)
	return isHeld
}

// AddListing records that l has listed an order, and reports whether that order was unknown. If isRecent is set,
// the order is passed on as a new one.
func (t *Transfer) AddListing(now time.Duration, l *link.Link, listing Listing, isRecent bool) bool {
	n, prefix := t.byLink.Get(l), listing.ID.Prefix()
	if n == nil || t.config.OrderSet.Contains(listing.ID) || t.recent.isRefused(prefix) {
		return false
	}
	it := t.missing.byPrefix[prefix]
	isRecent = isRecent && !n.isDoubted
	isUnknown := it == nil || it.listing == nil
	if isUnknown && len(t.missing.listed) >= MaxListedCount {
		return false
	}
	if it == nil {
		it = t.addItem(now, &item{prefix: prefix, readyAt: now, isNew: isRecent, isAmbiguous: t.isHeld(prefix)})
	}
	h := it.addHolder(n, claimListing)
	h.isPartial = false
	t.recordMark(now, it, h, listing.Mark)
	if isUnknown || it.order == nil && listing.IssuedAt > it.listing.IssuedAt {
		t.setListing(it, listing)
	} else if it.rank > 0 && it.stage == stageOldHeader { // It may no longer be demoted.
		t.requeueItem(it)
	}
	if isRecent {
		t.applyAge(now, it, liveDeadline)
	}
	t.wakeAt(now)
	return isUnknown
}

func (t *Transfer) setListing(it *item, listing Listing) {
	s := &t.missing
	if it.listing != nil {
		s.listed = deleteSorted(s.listed, it, compareListings)
	}
	it.listing = &listing
	s.listed = insertSorted(s.listed, it, compareListings)
	t.requeueItem(it)
}

// SetAhead records whether l holds more orders than this peer. If so, it is also asked for those that others listed.
func (t *Transfer) SetAhead(now time.Duration, l *link.Link, isAhead bool) {
	if n := t.byLink.Get(l); n != nil && n.isAhead != isAhead {
		n.isAhead = isAhead
		t.ranking.reviewAt = now
	}
}

// Listings yields the missing orders in keys that are listed or have a verified header, newest first.
func (t *Transfer) Listings(keys orderset.Range) iter.Seq[*Listing] {
	return func(yield func(*Listing) bool) {
		listed := t.missing.listed
		start := sort.Search(len(listed), func(index int) bool { return listed[index].listing.Key().Compare(keys.To) < 0 })
		for _, it := range listed[start:] {
			if it.listing.Key().Compare(keys.From) < 0 || !yield(it.listing) {
				return
			}
		}
	}
}

// GetListingAllowance returns the number of further orders that l may list.
func (t *Transfer) GetListingAllowance(l *link.Link) int {
	n := t.byLink.Get(l)
	if n == nil {
		return 0
	}
	allowance := initialListingAllowance + listingAllowanceGrowth*min(n.provenCount, MaxListedCount)
	if n.isDoubted || n.isDemoted && t.CountOldHeaders() > t.CountDemoted() {
		allowance = doubtedListingAllowance
	}
	return max(min(allowance-n.holderCounts[claimListing], MaxListedCount-len(t.missing.listed)), 0)
}

// handleFailure applies a request that has not been answered at all.
func (t *Transfer) handleFailure(now time.Duration, r *request) {
	it, n := r.item, r.source
	it.failureCount++
	isWithheld := it.findHolder(n).failureCount == withheldFailureCount
	if isWithheld && it.stage == stageLiveHeader {
		t.reportWithheld(now, it)
	}
	if it.failureCount >= maxBodyFailures || it.order == nil && it.isExhausted(now) {
		t.dropItem(now, it)
	} else if isWithheld {
		t.chargeFalseOffer(now, r)
	}
	roundLimit := min(minSilentRounds+1+n.provenCount+n.refusedCount, maxSilentRounds)
	isSilent := n.silentRoundCount >= roundLimit && n.awaitedSince < now-time.Duration(roundLimit)*minSilentRoundTime
	if isSilent && n.holderCounts[claimListing] > 0 {
		t.withdrawListings(now, n)
	}
}

// isExhausted reports whether the envelope has been requested often enough, and of every neighbor that claims it.
func (it *item) isExhausted(now time.Duration) bool {
	isLikelyReal := it.countClaims() > 1 && it.getAge(now) < MaxAge
	return it.failureCount >= maxHeaderFailures && it.isWithheld(2*withheldFailureCount) && !isLikelyReal
}

func (it *item) isWithheld(failureCount uint8) bool {
	return !slices.ContainsFunc(it.holders, func(h holder) bool {
		return h.claim != claimNone && h.failureCount < failureCount
	})
}

func (t *Transfer) reportWithheld(now time.Duration, it *item) {
	if !it.isWithheld(withheldFailureCount) {
		return
	}
	for _, h := range it.holders {
		if h.claim == claimOffer {
			t.config.Observer.HandleOrderWithheld(now, h.neighbor.link)
		}
	}
}

// dropItem gives up on it. Its listers lose what their true listings have earned.
func (t *Transfer) dropItem(now time.Duration, it *item) {
	t.removeItem(it)
	if it.order != nil { // Comparisons have counted it as known, so its holders may not have listed it.
		t.config.Observer.HandleListingDropped(now, nil, *it.listing)
	}
	for _, h := range it.holders {
		if h.claim == claimOffer && it.listing == nil {
			t.handleAbandonedOffer(now, h.neighbor)
		}
		if h.claim == claimNone || it.listing == nil || it.order != nil && h.isPartial {
			continue
		}
		t.config.Observer.HandleListingDropped(now, h.neighbor.link, *it.listing)
		if h.claim == claimListing && it.order == nil {
			h.neighbor.provenCount /= 2
			if h.neighbor.provenCount == 0 {
				t.withdrawListings(now, h.neighbor)
			}
		}
	}
}

// chargeListers follows the refusal of it for its seal, age or generation. Anybody can create such orders, but
// honest peers hold them too. So what their listers have listed is still fetched, but last.
func (t *Transfer) chargeListers(it *item) {
	for _, h := range it.holders {
		if h.claim != claimListing {
			continue
		}
		n := h.neighbor
		n.refusedCount++
		if !n.isDemoted && n.refusedCount > n.provenCount {
			n.isDemoted = true
			for _, other := range slices.Clone(t.missing.queues[stageOldHeader]) {
				t.requeueItem(other)
			}
		}
	}
}

// withdrawListings forgets the unverified listings of n, so that other neighbors list those orders if they exist.
func (t *Transfer) withdrawListings(now time.Duration, n *neighbor) {
	n.isDoubted = true
	for _, it := range slices.Clone(t.missing.listed) {
		if h := it.findHolder(n); h != nil && h.claim == claimListing && it.order == nil {
			t.withdrawClaim(now, it, n)
		}
	}
}

// withdrawClaims forgets n as a source of every item.
func (t *Transfer) withdrawClaims(now time.Duration, n *neighbor) {
	if n.holderCounts == [claimCount]int{} {
		return
	}
	for _, it := range t.missing.listItems() {
		if it.findHolder(n) != nil {
			t.withdrawClaim(now, it, n)
		}
	}
}

func (t *Transfer) withdrawClaim(now time.Duration, it *item, n *neighbor) {
	for _, r := range slices.Clone(it.requests) {
		if r.source == n {
			t.removeRequest(r)
		}
	}
	it.removeHolder(n)
	t.wakeAt(now)
	if it.wasDeferred { // The deferred message may have been that of n.
		it.readyAt = min(it.readyAt, now)
	}
	if it.order != nil {
		return
	}
	listing := it.listing
	switch {
	case it.countClaims() == 0:
		t.removeItem(it)
	case listing != nil && !slices.ContainsFunc(it.holders, func(h holder) bool { return h.claim == claimListing }):
		// Only offers remain, which may be false. While it is listed, no comparison would find another holder.
		t.missing.listed, it.listing = deleteSorted(t.missing.listed, it, compareListings), nil
		t.requeueItem(it)
	default:
		return
	}
	if listing != nil {
		t.config.Observer.HandleListingDropped(now, n.link, *listing)
	}
}

// FetchHead is AddListing for an order that precedes the other old ones.
// With isFallback, l becomes a source only if no other is known.
func (t *Transfer) FetchHead(now time.Duration, l *link.Link, listing Listing, isFallback bool) {
	prefix := listing.ID.Prefix()
	if it := t.missing.byPrefix[prefix]; it == nil || !isFallback || it.isDemoted() {
		t.AddListing(now, l, listing, false)
	}
	if it := t.missing.byPrefix[prefix]; it != nil && !it.isUrgent {
		it.isUrgent = true
		t.requeueItem(it)
	}
}

// WithdrawClaim records that l has pruned the order with the given ID prefix.
func (t *Transfer) WithdrawClaim(now time.Duration, l *link.Link, prefix uint64) {
	n, it := t.byLink.Get(l), t.missing.byPrefix[prefix]
	if n == nil || it == nil || it.findHolder(n) == nil {
		return
	}
	// While a verified header counts as known, no comparison would find another holder of its body.
	if t.withdrawClaim(now, it, n); it.order != nil && it.postponed == nil && it.countClaims() == 0 {
		t.dropItem(now, it)
	}
}
