package transfer

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// The offers of one neighbor may add as many unverified orders to the missing set as the downlink carries
	// in offerAllowanceTime, within these bounds. Each pass of the scheduler visits all of them, so a neighbor that has
	// never delivered gets the minimum once there are maxOfferAllowance in total.
	offerAllowanceTime = time.Second
	minOfferAllowance  = 4
	maxOfferAllowance  = 32
	// maxQueuedOfferCount further offers wait for that allowance. Reconciliation finds the orders of the others.
	maxQueuedOfferCount = 64
	// An offer is false if its sender withholds the order, and nobody else has made it. Each one counts for
	// falseOfferMemory, and a neighbor with more than one may add a single order.
	falseOfferMemory = 2 * time.Minute
	// offerBurstPeriods is the number of offer periods whose packets may come at once.
	offerBurstPeriods = 3
)

// queuedOffer waits for the allowance of its sender.
type queuedOffer struct {
	Offer
	receivedAt time.Duration
}

func (s *source) hasFalseOffers(now time.Duration) bool {
	return s.falseOffers.getDebt(now) > falseOfferMemory
}

func (t *Transfer) hasOfferAllowance(now time.Duration, n *neighbor) bool {
	if n.hasFalseOffers(now) {
		return n.unverifiedCount == 0
	}
	if unlistedCount := len(t.missing.byPrefix) - len(t.missing.listed); !n.hasDelivered && unlistedCount >= maxOfferAllowance {
		return n.unverifiedCount < minOfferAllowance
	}
	duration := offerAllowanceTime
	if t.isOnlySource(now, n) { // It must fill the window alone. Any other source could fill it with invented orders.
		duration = max(duration, t.GetAttemptTime())
	}
	allowance := t.getAccess().Downlink.ComputeBytesIn(duration) / typicalEnvelopeSize
	return n.unverifiedCount < min(max(allowance, minOfferAllowance), maxOfferAllowance)
}

func (n *neighbor) getOtherOfferAllowance(now time.Duration) int {
	switch {
	case n.hasFalseOffers(now):
		return 1
	case !n.hasDelivered:
		return minOfferAllowance
	}
	return otherOfferAllowance
}

// isOnlySource reports whether n answers requests, and no other neighbor that has lately been heard does.
func (t *Transfer) isOnlySource(now time.Duration, n *neighbor) bool {
	heardSince := now - 2*t.GetAttemptTime()
	return n.isAnswering() && !slices.ContainsFunc(t.neighbors, func(other *neighbor) bool {
		return other != n && other.isAnswering() && other.link.LastHeard() > heardSince
	})
}

// isCorroborated reports whether an offer of n may exceed the allowance of a slow peer, because a witness has named
// the order too. That allowance is smaller than a backlog, and the scheduler cannot put first what it does not know.
func (t *Transfer) isCorroborated(now time.Duration, n *neighbor, prefix uint64) bool {
	return t.getAccess().IsSlow() && n.unverifiedCount < maxOfferAllowance && !n.hasFalseOffers(now) &&
		t.config.Witnesses.IsNamedByOther(prefix, n.link)
}

// admitKnownOffers applies the queued offers of n that no longer need its allowance.
func (t *Transfer) admitKnownOffers(now time.Duration, n *neighbor) {
	for index := 0; index < len(n.queuedOffers); {
		if queued := n.queuedOffers[index]; t.missing.byPrefix[queued.Prefix] != nil || t.isCorroborated(now, n, queued.Prefix) {
			t.admitOffer(now, n, queued)
		} else {
			index++
		}
	}
}

func (t *Transfer) admitOffer(now time.Duration, n *neighbor, queued queuedOffer) {
	n.queuedOffers = slices.DeleteFunc(n.queuedOffers, func(other queuedOffer) bool { return other == queued })
	queued.Age += now - queued.receivedAt
	t.addOffer(now, n, queued.Offer)
}

// admitQueuedOffers applies the offers for which verified or dropped orders have freed the allowance.
func (t *Transfer) admitQueuedOffers(now time.Duration) {
	if !t.hasQueuedOffers {
		return
	}
	t.hasQueuedOffers = false
	for _, n := range t.neighbors {
		if t.getAccess().IsSlow() {
			t.admitKnownOffers(now, n)
		}
		for len(n.queuedOffers) > 0 && t.hasOfferAllowance(now, n) {
			t.admitOffer(now, n, slices.MaxFunc(n.queuedOffers, func(x, y queuedOffer) int {
				return cmp.Compare(x.receivedAt-x.Age, y.receivedAt-y.Age)
			}))
		}
		if len(n.queuedOffers) == 0 {
			n.queuedOffers = nil
		} else {
			t.hasQueuedOffers = true
		}
	}
}

// isSuspect reports whether the witnesses lack it, or only a neighbor that floods or invents offers claims it.
func (it *item) isSuspect(now time.Duration) bool {
	n := it.creator
	return it.evidence == evidenceRefuted ||
		n != nil && (len(n.queuedOffers) > maxQueuedOfferCount/2 || n.hasFalseOffers(now)) && it.countClaims() == 1
}

// releaseAllowance follows the verification or the removal of it.
func (it *item) releaseAllowance() {
	if it.isOtherOffer {
		it.creator.otherOfferCount--
	} else if it.creator != nil {
		it.creator.unverifiedCount--
	}
	it.creator, it.isOtherOffer = nil, false
}

// chargeFalseOffer follows the failure of r. It does not count while the link, or this peer's own, may be down.
func (t *Transfer) chargeFalseOffer(now time.Duration, r *request) {
	it, n := r.item, r.source
	if it.creator != n || it.countClaims() > 1 && it.evidence != evidenceRefuted || n.link.LastHeard() < r.sentAt {
		return
	}
	if n.falseOffers.getDebt(now) < 2*falseOfferMemory {
		n.falseOffers.charge(now, falseOfferMemory)
		it.isCharged = true
	}
}

// AddOffer records that the remote peer of l holds an order, as if it had sent offer. Repeating it has no effect.
func (t *Transfer) AddOffer(now time.Duration, l *link.Link, offer Offer) {
	n := t.byLink.Get(l)
	if n == nil {
		return
	}
	if it := t.missing.byPrefix[offer.Prefix]; it != nil {
		if h := it.findHolder(n); h != nil && h.claim == claimOffer {
			t.recordMark(now, it, h, offer.Mark)
			return
		}
	}
	t.addOffer(now, n, offer)
}

func (it *item) getAge(now time.Duration) time.Duration { return now - it.publishedAt }

func (t *Transfer) handleOffer(now time.Duration, n *neighbor, body []byte) error {
	offer, err := DecodeOffer(body)
	if err != nil {
		return err
	}
	t.meterOffer(now, n)
	offer.Mark = offer.Mark.Resolve(n.link)
	if it := t.addOffer(now, n, offer); it != nil && !offer.IsPartial {
		// A listing or a checkpoint does not say that the body was still missing, so earlier failures may not be its fault.
		if h := it.findHolder(n); !h.hasOfferedWhole {
			h.hasOfferedWhole, h.failureCount, h.retryAt = true, 0, now
			t.recordProgress(now, it)
		}
	}
	return nil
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
	if it != nil && it.isChainData() {
		return nil
	}
	isHeld := it == nil && t.isHeld(offer.Prefix)
	if isHeld || it != nil && it.order != nil {
		t.creditOffer(now, n, offer.Prefix, false)
		t.cancelResponses(n, offer, it)
		t.HandleHolder(n.link, offer.Prefix)
		if !offer.IsPartial && n.link.GetRemoteAccess().IsRelay {
			t.recent.recordSharedBody(offer.Prefix)
		}
	}
	if it == nil && !isHeld && !t.recent.isRefused(offer.Prefix) {
		it = t.addOfferedItem(now, n, offer)
	}
	if it == nil {
		return nil
	}
	it.isNew = it.isNew || it.listing == nil || offer.Age < liveDeadline
	if !t.config.IsResuming(now) {
		t.applyAge(now, it, offer.Age+t.ranking.roundTrip/2+t.config.Endpoint.GetDownlinkQueueDelay())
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
	t.recordMark(now, it, h, offer.Mark)
	t.wakeAt(it.readyAt)
	return it
}

// addOfferedItem returns nil if offer exceeds the allowance of n.
func (t *Transfer) addOfferedItem(now time.Duration, n *neighbor, offer Offer) *item {
	readyAt := now + max(t.computePushWait()-offer.Age, 0)
	if offer.Mark == MarkOther && !t.getAccess().IsRelay && now >= n.marksIgnoredUntil {
		if n.otherOfferCount >= n.getOtherOfferAllowance(now) {
			n.chargeExcessOffer(now)
			t.handleDroppedOffer(now, n)
			return nil
		}
		isFirst := !slices.ContainsFunc(t.neighbors, func(other *neighbor) bool { return other.otherOfferCount > 0 })
		n.otherOfferCount++
		return t.addItem(now, &item{prefix: offer.Prefix, creator: n, isOtherOffer: true, isFirstOther: isFirst, readyAt: readyAt})
	}
	if !t.hasOfferAllowance(now, n) && !t.isCorroborated(now, n, offer.Prefix) {
		isQueued := slices.ContainsFunc(n.queuedOffers, func(queued queuedOffer) bool { return queued.Prefix == offer.Prefix })
		if len(n.queuedOffers) == maxQueuedOfferCount {
			n.chargeExcessOffer(now)
			t.handleDroppedOffer(now, n)
		} else if !isQueued {
			n.queuedOffers = append(n.queuedOffers, queuedOffer{offer, now})
			t.hasQueuedOffers = true
		}
		return nil
	}
	n.unverifiedCount++
	return t.addItem(now, &item{prefix: offer.Prefix, creator: n, readyAt: readyAt})
}

// chargeExcessOffer lets a slow or metered peer close the link of a neighbor that keeps inventing orders.
func (n *neighbor) chargeExcessOffer(now time.Duration) {
	if n.hasFalseOffers(now) {
		n.link.ChargeWaste(0)
	}
}

// applyAge makes it live if age allows, so that no neighbor can make an order wait as an old one.
// Nor can one postpone its deadline: it was published before this peer first heard of it.
// An order that was published before this peer started is due only as catch-up.
func (t *Transfer) applyAge(now time.Duration, it *item, age time.Duration) {
	age = max(age, now-it.addedAt+t.ranking.roundTrip/2)
	if age >= it.getAge(now) || it.isLive && it.order != nil && it.getAge(now) <= maxLiveBodyAge {
		return
	}
	it.publishedAt = now - age
	it.isLive = it.isLive || age < liveDeadline && it.publishedAt > t.startedAt-t.GetTimeout()/2
	t.requeueItem(it)
}
