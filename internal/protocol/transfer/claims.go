package transfer

import (
	"errors"
	"iter"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxOfferedCount limits the missing orders that the offers of one neighbor add. Reconciliation finds the others.
	maxOfferedCount = 256
	// offerBurstPeriods is the number of offer periods whose packets may come at once.
	offerBurstPeriods = 3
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
	// assumedAge is the age of a new order that was found by other means than an offer.
	assumedAge = liveDeadline / 3
)

// Listing is a neighbor's claim that an order exists. Nothing in it is verified.
type Listing struct {
	ID          record.OrderID
	IssuedAt    int64
	PayloadSize int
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

// AddOffer records that the remote peer of l holds a new order with the given ID prefix, as if it had offered it.
func (t *Transfer) AddOffer(now time.Duration, l *link.Link, prefix uint64) {
	n := t.byLink.Get(l)
	if n == nil {
		return
	}
	offer := Offer{Prefix: prefix}
	if it := t.missing.byPrefix[prefix]; it != nil {
		if h := it.findHolder(n); h != nil && h.claim != claimNone {
			return
		}
		offer.Age = it.getAge(now)
	}
	t.addOffer(now, n, offer)
}

func (it *item) getAge(now time.Duration) time.Duration { return now - it.publishedAt }

func (t *Transfer) handleOffer(now time.Duration, n *neighbor, body []byte) error {
	offer, err := DecodeOffer(body)
	if err == nil {
		t.meterOffer(now, n)
		t.addOffer(now, n, offer)
	}
	return err
}

// meterOffer counts the packets with offers as waste if n delivers nothing, and sends them far more often than
// once in each offer period.
func (t *Transfer) meterOffer(now time.Duration, n *neighbor) {
	if now == n.offerArrivedAt {
		return
	}
	period := ComputeOfferPeriod(t.getAccess().Downlink)
	n.offerArrivedAt = now
	if n.offerPackets.getDebt(now) < offerBurstPeriods*period {
		n.offerPackets.charge(now, period/2)
	} else {
		n.link.ChargeWaste(envelopeOverhead)
	}
}

// addOffer returns the item of the offered order, or nil if the order is held, refused or above the limit of n.
func (t *Transfer) addOffer(now time.Duration, n *neighbor, offer Offer) *item {
	it := t.missing.byPrefix[offer.Prefix]
	isHeld := it == nil && t.isHeld(offer.Prefix)
	if isHeld || it != nil && it.order != nil {
		t.creditOffer(now, n, offer.Prefix, false)
		t.cancelResponses(n, offer, it)
	}
	if it == nil {
		if isHeld || n.holderCounts[claimOffer] >= maxOfferedCount || t.recent.isRefused(offer.Prefix) {
			return nil
		}
		it = t.addItem(&item{prefix: offer.Prefix, publishedAt: now - MaxAge, readyAt: now + max(t.computePushWait()-offer.Age, 0)})
	}
	it.isNew = it.isNew || it.listing == nil || offer.Age < liveDeadline
	if !t.config.IsResuming(now) {
		t.applyAge(now, it, offer.Age+t.ranking.roundTrip/2)
	}
	h := it.findHolder(n)
	isFirst := h == nil || h.claim == claimNone
	h = it.addHolder(n, claimOffer)
	switch {
	case isFirst: // If it was asked before, it did not have the order then.
		h.isPartial, h.failureCount, h.retryAt = offer.IsPartial, 0, now
	case h.isPartial && !offer.IsPartial:
		h.isPartial, h.failureCount, h.retryAt = false, 0, now
		t.restartRequests(now, it, n)
	}
	t.wakeAt(it.readyAt)
	return it
}

// applyAge makes it live if age allows, so that no neighbor can make an order wait as an old one.
// An order that was published before this peer started is due only as catch-up.
func (t *Transfer) applyAge(now time.Duration, it *item, age time.Duration) {
	if it.isLive || age >= it.getAge(now) {
		return
	}
	it.publishedAt = now - age
	it.isLive = age < liveDeadline && it.publishedAt > t.startedAt-t.GetTimeout()/2
	t.requeueItem(it)
}

// AddListing records that l has listed an order, and reports whether that order was unknown. If isRecent is set,
// the order is fetched and passed on as a live one.
func (t *Transfer) AddListing(now time.Duration, l *link.Link, listing Listing, isRecent bool) bool {
	n, prefix := t.byLink.Get(l), listing.ID.Prefix()
	if n == nil || t.config.OrderSet.Contains(listing.ID) || t.recent.isRefused(prefix) {
		return false
	}
	it := t.missing.byPrefix[prefix]
	isUnknown := it == nil || it.listing == nil
	if isUnknown && len(t.missing.listed) >= MaxListedCount {
		return false
	}
	if it == nil {
		it = t.addItem(&item{prefix: prefix, publishedAt: now - MaxAge, readyAt: now, isNew: isRecent, isAmbiguous: t.isHeld(prefix)})
	}
	it.addHolder(n, claimListing).isPartial = false
	if isUnknown || it.order == nil && listing.IssuedAt > it.listing.IssuedAt {
		t.setListing(it, listing)
	}
	if isRecent {
		t.applyAge(now, it, assumedAge)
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
	if n.isDoubted {
		allowance = doubtedListingAllowance
	}
	return max(min(allowance-n.holderCounts[claimListing], MaxListedCount-len(t.missing.listed)), 0)
}

// handleFailure applies a request for it that n has not answered at all.
func (t *Transfer) handleFailure(now time.Duration, it *item, n *neighbor) {
	it.failureCount++
	if it.stage == stageLiveHeader && it.findHolder(n).failureCount == withheldFailureCount {
		t.reportWithheld(now, it)
	}
	if it.failureCount >= maxBodyFailures || it.order == nil && it.isExhausted() {
		t.dropItem(now, it)
	}
	roundLimit := min(minSilentRounds+1+n.provenCount+n.refusedCount, maxSilentRounds)
	isSilent := n.silentRoundCount >= roundLimit && n.awaitedSince < now-time.Duration(roundLimit)*minSilentRoundTime
	if isSilent && n.holderCounts[claimListing] > 0 {
		t.withdrawListings(now, n)
	}
}

// isExhausted reports whether the envelope has been requested often enough, and of every neighbor that claims it.
func (it *item) isExhausted() bool { return it.failureCount >= maxHeaderFailures && it.isWithheld() }

func (it *item) isWithheld() bool {
	return !slices.ContainsFunc(it.holders, func(h holder) bool {
		return h.claim != claimNone && h.failureCount < withheldFailureCount
	})
}

func (t *Transfer) reportWithheld(now time.Duration, it *item) {
	if !it.isWithheld() {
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
	for _, h := range it.holders {
		if h.claim == claimNone || it.listing == nil {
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
	if it.order != nil || it.hasClaim() {
		return
	}
	t.removeItem(it)
	if it.listing != nil {
		t.config.Observer.HandleListingDropped(now, n.link, *it.listing)
	}
}

// HandleDeferred records that a message of l with order data has arrived, and waits for the headers of successors.
// Those become as urgent as that order, whose envelope is not requested again for one attempt.
func (t *Transfer) HandleDeferred(now time.Duration, l *link.Link, kind wire.Kind, body []byte, successors []uint64) {
	n, it := t.byLink.Get(l), t.missing.byPrefix[wire.NewReader(body).Uint64()]
	if n == nil || kind.Protocol() != wire.KindTransfer {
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
	for _, prefix := range successors {
		if successor := t.addOffer(now, n, Offer{Prefix: prefix, Age: MaxAge}); successor != nil {
			t.promoteItem(now, successor, it)
		}
	}
	if isEnvelope && it.isAwaited && part.LastIndex == 0 {
		t.verifyAwaited(now, it, n, part.Data)
	}
	if isEnvelope && it.order == nil && it.postponed == nil && !it.wasDeferred && part.Index == part.LastIndex {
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
