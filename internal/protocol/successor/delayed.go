package successor

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// nameTimeout limits how long the sender of a delayed order can hold it. TCP gives up a stalled connection after as long.
const nameTimeout = 10 * time.Second

// releaseMargin makes the wait of a higher command, which is as long as nameTimeout, end after the release of a delayed order.
const releaseMargin = time.Second

// successorPollInterval applies while the relaying of an order waits for its successors.
const successorPollInterval = 50 * time.Millisecond

// delayedOrder is an order that a tunnel has completed. The peer stores it at once, but neither runs nor relays it.
type delayedOrder struct {
	source      *link.Link
	completedAt time.Duration
	isRequested bool
	// isOwn means that the actuators wait, which they do only for the answer.
	isOwn bool
	// successors is valid if isAnswered. The peer can name them to its neighbors only once it holds them.
	successors []uint64
	isAnswered bool
}

// HandleCompleted follows the message of l that has completed an order. If TCP has delayed that message, the order is held
// until l has named its present successors: from the actuators until their headers are verified, and from the neighbors until
// this peer relays those successors.
func (t *Tracker) HandleCompleted(now time.Duration, l *link.Link, orderPrefix uint64) {
	entry, isKnown := t.FindHeader(orderPrefix)
	if !isKnown || entry.Tombstone || !l.SupportsNameRequests() || t.delayedOrders[orderPrefix] != nil {
		return
	}
	if t.delayedOrders == nil {
		t.delayedOrders = map[uint64]*delayedOrder{}
	}
	isOwn := t.getOwnScope().Includes(&entry) && !t.IsAlreadySuperseded(orderPrefix)
	t.delayedOrders[orderPrefix] = &delayedOrder{source: l, completedAt: now, isOwn: isOwn}
	t.wakeAt(now) // The delay is known at the end of the packet, which is before any packet is sent.
}

// AwaitsNames reports whether HandleCompleted holds the order from the actuators.
func (t *Tracker) AwaitsNames(orderPrefix uint64) bool {
	order := t.delayedOrders[orderPrefix]
	return order != nil && order.isOwn
}

func (t *Tracker) advanceDelayedOrders(now time.Duration) {
	for _, prefix := range slices.Sorted(maps.Keys(t.delayedOrders)) {
		order := t.delayedOrders[prefix]
		if !order.source.WasDelayed(order.completedAt) || now >= order.completedAt+nameTimeout ||
			order.isAnswered && !slices.ContainsFunc(order.successors, t.isUnrelayed) {
			t.releaseDelayedOrder(prefix)
			continue
		}
		if !order.isRequested {
			order.isRequested = true
			t.config.Endpoint.HoldMessages(prefix)
			order.source.Send(link.Message{Kind: KindNameRequest, Body: binary.BigEndian.AppendUint64(nil, prefix)})
		}
		if t.wakeAt(order.completedAt + nameTimeout); order.isAnswered {
			t.wakeAt(now + successorPollInterval)
		}
	}
}

func (t *Tracker) isUnrelayed(prefix uint64) bool {
	_, isHeld := t.config.OrderSet.FindByPrefix(prefix)
	return !isHeld || t.delayedOrders[prefix] != nil
}

func (t *Tracker) releaseDelayedOrder(prefix uint64) {
	if order := t.delayedOrders[prefix]; order != nil && order.isRequested {
		t.config.Endpoint.ReleaseMessages(prefix)
	}
	t.releaseToActuators(prefix)
	if delete(t.delayedOrders, prefix); len(t.delayedOrders) == 0 {
		t.delayedOrders = nil
	}
}

func (t *Tracker) releaseToActuators(prefix uint64) {
	if !t.AwaitsNames(prefix) {
		return
	}
	t.delayedOrders[prefix].isOwn = false
	if entry, isKnown := t.FindHeader(prefix); isKnown {
		t.config.OnSubjectChanged(&entry)
	}
}

// handleNameRequest answers with a message that the link wraps like the order's own data. Its body adds the successors
// for any target, since the remote end of l relays the order to devices that this peer does not know.
func (t *Tracker) handleNameRequest(l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	prefix := reader.Uint64()
	if err := reader.Finish(); err != nil {
		return err
	}
	entry, isKnown := t.FindHeader(prefix)
	if !isKnown || l.IsPending(KindNames, prefix) {
		l.ChargeWaste(len(body))
		return nil
	}
	successors, _ := entry.SelectOverlapping(t.config.OrderSet.Index().ListHighest(&entry, func(other *orderset.Entry) bool {
		return other.CanSupersede(&entry) && other.IsReadable() && t.isValid(other)
	}))
	answer := binary.BigEndian.AppendUint64(nil, prefix)
	for _, successor := range successors[:min(len(successors), maxSuccessorCount)] {
		answer = binary.BigEndian.AppendUint64(answer, successor.ID.Prefix())
	}
	l.Send(link.Message{Kind: KindNames, Key: prefix, OrderPrefix: prefix, Body: answer})
	return nil
}

// handleNames follows the verification of the successors in the message's wrapper.
func (t *Tracker) handleNames(l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	prefix := reader.Uint64()
	var successors []uint64
	for reader.Len() > 0 && reader.Err() == nil && len(successors) < maxSuccessorCount {
		successors = append(successors, reader.Uint64())
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if order := t.delayedOrders[prefix]; order != nil && order.source == l {
		order.successors, order.isAnswered = successors, true
		t.releaseToActuators(prefix)
		t.wakeAt(wire.Past)
	}
	return nil
}
