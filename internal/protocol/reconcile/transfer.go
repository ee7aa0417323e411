package reconcile

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// transferTimeoutBase allows for the partner's queue, which other peers share.
	transferTimeoutBase = 1500 * time.Millisecond
	// maxTimeoutDoublings bounds the time for which a stalling partner can hold an order that has timed out before.
	maxTimeoutDoublings = 2
	// maxOrderFailures failed transfers drop a missing order, until a comparison lists it again.
	maxOrderFailures = 4
	// maxHedgedBytes is the largest item that is requested twice, and maxDrainingBytes the most that may then be outstanding.
	maxHedgedBytes   = 1400
	maxDrainingBytes = 12 << 10
	// maxBusyRun busy refusals in a row count as a failure of the partner.
	maxBusyRun = 4
	busyDelay  = 300 * time.Millisecond
)

// transfer is one requested item that has not arrived.
type transfer struct {
	order        *missingOrder
	item         RequestItem
	tag          uint16
	size, charge int // estimated bytes, and what the byte budget paid for them
	sentAt       time.Duration
	expectedTime time.Duration
	queueTime    time.Duration // the part of expectedTime that the nominal link rates explain
	isOverdue    bool          // another partner may be asked for the order too; see markOverdue
}

// computeDeadline returns the time at which t fails. A short item gets no allowance for queues
// if other partners have delivered since its request and its own has not: a second copy costs little.
// A long item's timeout doubles with each timeout of its order: if the bottleneck is at this peer, every
// partner is equally slow, and each cancellation discards the fragments that have arrived.
func (r *Reconciler) computeDeadline(p *partner, t *transfer) time.Duration {
	if t.size <= typicalPacketBytes && p.deliveredAt < t.sentAt && r.fetcher.deliveredAt > t.sentAt {
		return t.sentAt + t.expectedTime
	}
	timeout := transferTimeoutBase + 2*t.expectedTime
	if t.size > maxHedgedBytes && !t.item.IsPiece {
		timeout <<= min(t.order.timeoutCount, maxTimeoutDoublings)
	}
	return t.sentAt + timeout
}

// isHedgeDue reports whether a short item should also be requested from another partner, because it is among
// the last of a catch-up, and waiting for its retransmissions would leave the downlink idle.
func (r *Reconciler) isHedgeDue(now time.Duration, p *partner, t *transfer) bool {
	return r.fetcher.isDraining && !t.isOverdue && t.size <= maxHedgedBytes && t.order.lastFailed != p && p.deliveredAt != minTime &&
		(t.item.IsPiece || !t.order.isHedged) && r.isDue(now, t.sentAt+t.expectedTime-2*p.link.RetransmitTimeout())
}

func (p *partner) findTransfer(tag uint16) int {
	return slices.IndexFunc(p.transfers, func(t transfer) bool { return t.tag == tag })
}

// finishTransfer removes a transfer. Unless its order is accepted, the item can then be requested again.
func (r *Reconciler) finishTransfer(p *partner, index int) transfer {
	t := p.transfers[index]
	if p.transfers = slices.Delete(p.transfers, index, index+1); len(p.transfers) == 0 {
		p.transfers = nil
	}
	p.outstandingBytes -= t.size
	r.fetcher.outstandingBytes -= t.size
	if t.isOverdue {
		t.order.overdueCount--
	} else if !t.item.IsPiece {
		t.order.isRequested = false
	} else if body := r.findPartial(t.item.ID); body != nil {
		body.requested &^= 1 << t.item.Value
	}
	return t
}

// abandonTransfers lets other partners be asked for everything that p owes.
func (r *Reconciler) abandonTransfers(p *partner) {
	for len(p.transfers) > 0 {
		r.finishTransfer(p, 0)
	}
}

// completeTransfer finishes a transfer that has delivered verified data, and adapts the partner's window.
func (r *Reconciler) completeTransfer(now time.Duration, p *partner, index int) {
	t := r.finishTransfer(p, index)
	elapsed := now - t.sentAt
	p.latency += (elapsed - p.latency) / 8
	r.fetcher.deliveredAt, p.deliveredAt, p.notHeldRun, p.busyRun = now, now, 0, 0
	if elapsed > t.expectedTime {
		p.window = max(p.window-t.size/2, minSourceWindow)
		return
	}
	// Half a second of the partner's uplink is the most that one client keeps in its queue.
	limit := computeBytesIn(time.Second/2+4*p.link.MinRoundTrip(), p.getClass().UplinkKbit)
	p.window = max(min(p.window+t.size, limit, maxSourceWindow), minSourceWindow)
	p.backoff -= p.backoff / 8
}

// failTransfer finishes a transfer that has delivered nothing, and returns the budget that it took.
func (r *Reconciler) failTransfer(now time.Duration, p *partner, index int) *missingOrder {
	t := r.finishTransfer(p, index)
	r.fetcher.byteBudget.Charge(now, -float64(t.charge))
	if !t.item.IsPiece {
		r.fetcher.processorBudget.Charge(now, -r.estimateVerificationTime().Seconds())
	}
	r.wakeAt(now)
	return t.order
}

// recordFailure makes the next request for order go to another partner.
func (r *Reconciler) recordFailure(now time.Duration, p *partner, order *missingOrder) {
	order.lastFailed = p
	if order.failureCount++; order.failureCount >= maxOrderFailures && order.lister != nil {
		r.dropMissing(now, order)
	}
}

// expireTransfers cancels the transfers that have timed out, or whose order has arrived from elsewhere.
func (r *Reconciler) expireTransfers(now time.Duration, p *partner) {
	var tags []byte
	hasTimeout, isStalled := false, false
	for index := len(p.transfers) - 1; index >= 0; index-- {
		t := &p.transfers[index]
		isObsolete := t.order.lister == nil
		if !isObsolete && !r.isDue(now, r.computeDeadline(p, t)) && !r.isSilent(now, p) {
			if r.isHedgeDue(now, p, t) {
				t.order.lastFailed, t.order.isHedged = p, true
				r.finishTransfer(p, index)
			} else {
				r.markOverdue(now, p, t)
			}
			continue
		}
		if (t.size > typicalPacketBytes || t.isOverdue) && len(tags) < 2*MaxRequestItems {
			tags = binary.BigEndian.AppendUint16(tags, t.tag)
		}
		if isObsolete {
			r.finishTransfer(p, index)
			continue
		}
		hasTimeout, isStalled = true, isStalled || p.deliveredAt < t.sentAt || p.window == minSourceWindow
		p.latency = max(p.latency, now-t.sentAt)
		if !t.item.IsPiece {
			t.order.timeoutCount++
		}
		if p.deliveredAt == minTime { // Any number of partners can claim to be ahead, but only the lister has named the order.
			t.order.isListerOnly = !t.order.isListedBy(p)
		}
		r.recordFailure(now, p, r.failTransfer(now, p, index))
	}
	if hasTimeout {
		p.window = max(p.window/2, minSourceWindow)
	}
	if isStalled {
		r.backOff(now, p, "transfer timed out")
	}
	if len(tags) > 0 {
		p.link.Send(link.Message{Kind: KindCancel, Priority: link.PriorityOrder, Body: tags})
	}
}

func (r *Reconciler) handleRefusal(now time.Duration, p *partner, body []byte) error {
	reader := wire.NewReader(body)
	reason := reader.Byte()
	tags, err := decodeTags(reader)
	if err != nil {
		return err
	}
	for _, tag := range tags {
		index := p.findTransfer(tag)
		if index < 0 {
			continue
		}
		order := r.failTransfer(now, p, index)
		switch {
		case reason == refusalBusy:
			r.handleBusy(now, p)
		case order.isListedBy(p):
			r.backOff(now, p, "listed order is not served")
			r.recordFailure(now, p, order)
		default:
			p.notHeldRun, order.isListerOnly = min(p.notHeldRun+1, maxNotHeldRun), true
			r.recordFailure(now, p, order)
		}
	}
	return nil
}

func (r *Reconciler) handleBusy(now time.Duration, p *partner) {
	if now < p.busyUntil {
		return
	}
	p.busyUntil, p.window = now+busyDelay+p.link.RoundTrip(), max(p.window/2, minSourceWindow)
	p.latency += busyDelay
	if p.busyRun++; p.busyRun >= maxBusyRun {
		p.busyRun = 0
		r.backOff(now, p, "partner is busy")
	}
}

// handleOrder processes an envelope, with or without its payload.
func (r *Reconciler) handleOrder(now time.Duration, p *partner, body []byte) error {
	reader := wire.NewReader(body)
	tag, envelope, payload := reader.Uint16(), reader.LengthPrefixed(), reader.Rest()
	if err := reader.Err(); err != nil || r.missing.getCount() == 0 || r.config.IsBlocked(p.link) {
		return err
	}
	var order *missingOrder
	index := p.findTransfer(tag)
	if index >= 0 && !p.transfers[index].item.IsPiece {
		order = p.transfers[index].order
	} else {
		index, order = -1, r.findLateOrder(p, envelope, payload)
	}
	if order == nil || order.lister == nil {
		return nil
	}
	r.wakeAt(now)
	verified, id, err := r.orderSet.Verify(envelope)
	isIncomplete := err == nil && verified.Header().Body != nil && len(payload) == 0
	if index >= 0 {
		isOtherOrder := id != order.ID && id != record.OrderID{} && !errors.Is(err, wire.ErrMisbehavior)
		if isOtherOrder || isIncomplete && verified.Header().PayloadSize <= p.transfers[index].item.Value {
			r.recordFailure(now, p, r.failTransfer(now, p, index))
			r.backOff(now, p, "response does not match the request")
			return nil
		}
		if err == nil {
			r.completeTransfer(now, p, index)
		} else {
			r.finishTransfer(p, index) // The bytes have arrived, so the budget is not returned.
		}
	}
	if err != nil && !errors.Is(err, wire.ErrMisbehavior) && !r.config.IsSealPendingAt(order.IssuedAt) {
		r.recordUnverifiable(now, order.lister, p)
	}
	switch {
	case isIncomplete:
		r.handleEnvelope(order, verified)
		return nil
	case err == nil:
		err = r.acceptOrder(now, p, order, verified, payload)
	}
	return r.handleRejection(now, p, order, err)
}

// findLateOrder returns the missing order that a response completes although its transfer has ended.
// Anything that p was not asked for is ignored, so it costs no signature check.
func (r *Reconciler) findLateOrder(p *partner, envelope, payload []byte) *missingOrder {
	decoded, err := record.DecodeEnvelope(r.orderSet.Chain().NetworkID(), envelope)
	if err != nil || decoded.Header().Body != nil && len(payload) == 0 {
		return nil
	}
	if order := r.missing.find(decoded.ID()); order != nil && order.lastFailed == p && !r.refused.contains(order.ID, p) {
		return order
	}
	return nil
}

// acceptOrder hands a complete order to the order set. It does not retain payload.
func (r *Reconciler) acceptOrder(now time.Duration, p *partner, order *missingOrder, verified *record.VerifiedOrder, payload []byte) error {
	write := orderset.Write{Order: verified, Payload: verified.Header().InlinePayload, Origin: orderset.OriginCatchUp}
	if verified.Header().Body != nil {
		write.Payload = r.orderSet.Intern(payload)
	}
	if err := r.orderSet.Accept(now, write); err != nil {
		return err
	}
	r.progress.fetchedCount++
	if order.isRecent && r.config.OnRecentOrder != nil {
		r.config.OnRecentOrder(now, verified, write.Payload, p.link)
	}
	r.scheduleNotification(now)
	return nil
}

// handleRejection acts on the order set's verdict on p's copy of order. It returns err only if that proves misbehavior.
func (r *Reconciler) handleRejection(now time.Duration, p *partner, order *missingOrder, err error) error {
	switch {
	case err == nil || errors.Is(err, wire.ErrMisbehavior):
		return err
	case errors.Is(err, orderset.ErrWriteBacklog): // it is requested again when the disk has caught up
	case errors.Is(err, orderset.ErrNotSealed) || errors.Is(err, orderset.ErrTooOld):
		r.refused.add(refusal{order.ID, anySource})
		r.discardPartial(order.ID)
		r.missing.remove(order)
	default:
		r.refused.add(refusal{order.ID, int64(p.link.Certificate().Serial)})
		r.recordFailure(now, p, order)
		if r.warnBudget.Take(now, 1) {
			r.config.Logger.Warn("cannot accept an order from catch-up", "order_id", order.ID, "serial", p.link.Certificate().Serial, "error", err)
		}
	}
	return nil
}
