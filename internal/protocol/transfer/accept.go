package transfer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// chainTimeout is how long an envelope waits for a rotation and a seal page on a full narrowband link.
	chainTimeout = 30 * time.Second
	// maxPostponedCount limits the envelopes that are kept meanwhile. Further ones are fetched again afterwards.
	maxPostponedCount = 256
)

// postponedData is an envelope that waits for the chain, or a payload that waits for the chain or the disk.
type postponedData struct {
	delivery  delivery
	payload   []byte
	expiresAt time.Duration
}

// postponeEnvelope stops fetching it. The reason lies in the header, so it would apply to every other copy.
func (t *Transfer) postponeEnvelope(now time.Duration, it *item, d delivery) {
	if len(t.missing.queues[stageWaiting]) >= maxPostponedCount && d.tag == 0 {
		t.withdrawClaim(now, it, d.sender)
		return
	}
	if len(t.missing.queues[stageWaiting]) < maxPostponedCount {
		d.envelope = bytes.Clone(d.envelope)
	} else {
		d.envelope = nil
	}
	t.postponeItem(it, &postponedData{delivery: d, expiresAt: now + chainTimeout}, now+chainTimeout)
}

func (t *Transfer) postponeItem(it *item, data *postponedData, retryAt time.Duration) {
	t.removeRequests(it)
	it.postponed, it.readyAt = data, retryAt
	t.requeueItem(it)
	t.wakeAt(retryAt)
}

// ForgetRefusals lets the refused orders be fetched again.
func (t *Transfer) ForgetRefusals() { t.recent.refused = nil }

// HandleChainChanged retries the orders that were postponed or refused under the previous chain, seals or supplements.
func (t *Transfer) HandleChainChanged(now time.Duration) {
	t.ForgetRefusals()
	t.removeHeldChainData()
	for _, it := range t.missing.queues[stageWaiting] {
		// A timeout that is noticed only after this change must not refuse the order, since no later change may come.
		it.readyAt, it.postponed.expiresAt = now, wire.Never
	}
	for _, it := range t.missing.queues[stageLiveHeader] { // What its link has deferred may lack a part.
		it.readyAt = min(it.readyAt, now+time.Millisecond)
		it.endBackoffs(now)
	}
	t.server.cache = orderCache{} // It may hold orders of a branch that this peer has left.
	t.wakeAt(now)
}

func (t *Transfer) retryPostponed(now time.Duration) {
	for _, it := range slices.Clone(t.missing.queues[stageWaiting]) {
		if now < it.readyAt || t.missing.byPrefix[it.prefix] != it {
			continue
		}
		data := it.postponed
		it.postponed = nil
		t.requeueItem(it)
		switch {
		case it.order != nil:
			t.acceptOrder(now, it, data.payload)
		case now >= data.expiresAt:
			t.refuseItem(it)
			t.chargeListers(it)
		case data.delivery.envelope != nil:
			if err := t.verifyEnvelope(now, it, data.delivery); err != nil {
				t.config.Observer.HandleMisbehavior(now, data.delivery.sender.link, err)
			}
		}
	}
}

// refuseItem keeps the order of it from being fetched until the chain changes.
func (t *Transfer) refuseItem(it *item) {
	t.removeItem(it)
	t.recent.addRefused(it.prefix)
}

// acceptOrder hands a complete order to the order set, which calls handleAccepted.
func (t *Transfer) acceptOrder(now time.Duration, it *item, payload []byte) {
	write := orderset.Write{Order: it.order, Payload: payload, Origin: orderset.OriginCatchUp}
	if it.isLive && slices.ContainsFunc(it.holders, func(h holder) bool { return h.claim == claimOffer }) {
		write.Origin = orderset.OriginLive
	}
	switch err := t.config.OrderSet.Accept(now, write); {
	case err == nil:
	case errors.Is(err, wire.ErrMisbehavior):
		t.disputeBody(now, it)
	case errors.Is(err, orderset.ErrSealPending), errors.Is(err, orderset.ErrWriteBacklog):
		t.postponeItem(it, &postponedData{payload: payload}, now+4*pollInterval)
	default:
		t.refuseItem(it)
	}
}

// CancelFetch ends the fetch of a damaged order that the disk can read again.
func (t *Transfer) CancelFetch(now time.Duration, prefix uint64) {
	if it := t.missing.byPrefix[prefix]; it != nil {
		t.stopSources(now, it)
		t.removeItem(it)
		t.wakeAt(now)
	}
}

// handleAccepted ends the fetch of an order and passes the order on, however it has reached the order set.
func (t *Transfer) handleAccepted(now time.Duration, write orderset.Write) {
	t.creditOrder(write)
	prefix := write.Order.ID().Prefix()
	it := t.missing.byPrefix[prefix]
	if it != nil {
		body := it.body
		if kY > 0 && body != nil && t.getAccess().IsSlow() {
			println("DL", t.config.Serial, now/time.Millisecond, it.publishedAt/time.Millisecond, it.order.Header().PayloadSize, it.isLive, it.deadline/time.Millisecond, t.getBodyDeadline(it)/time.Millisecond, int(t.getAccess().Downlink))
		}
		t.stopSources(now, it)
		t.removeItem(it)
		t.exposeLiars(now, write.Order, body, write.Payload)
		if len(t.missing.byPrefix) > 0 || t.hasQueuedOffers {
			t.wakeAt(now)
		}
	}
	switch {
	case write.Origin == orderset.OriginPublish:
		t.spreadPublication(now, write)
	case it != nil && it.isNew:
		t.spreadOrder(now, it, write)
	}
	if it != nil {
		t.finishJobs(now, it.jobs, write)
	}
}
