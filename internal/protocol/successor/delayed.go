package successor

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// nameTimeout limits how long the sender of a delayed order can hold it. TCP gives up a stalled connection after as long.
const nameTimeout = 10 * time.Second

// releaseMargin makes the wait of a higher command, which is as long as nameTimeout, end after the release of a delayed order.
const releaseMargin = time.Second

// delayedOrder is an own order that a tunnel has completed. The peer stores and relays it, and only its actuators wait.
type delayedOrder struct {
	source      *link.Link
	completedAt time.Duration
	isRequested bool
}

// HandleCompleted follows the message of l that has completed an order. If TCP has delayed that message, the order
// is held until l has named its present successors, and their headers are verified.
func (t *Tracker) HandleCompleted(now time.Duration, l *link.Link, orderPrefix uint64) {
	header := t.pending.byPrefix[orderPrefix]
	if header == nil || !header.isOwn || header.Tombstone || !l.SupportsNameRequests() || t.IsAlreadySuperseded(orderPrefix) {
		return
	}
	if t.delayedOrders == nil {
		t.delayedOrders = map[uint64]*delayedOrder{}
	}
	t.delayedOrders[orderPrefix] = &delayedOrder{source: l, completedAt: now}
	t.wakeAt(now) // The delay is known at the end of the packet.
}

// AwaitsNames reports whether HandleCompleted holds the order.
func (t *Tracker) AwaitsNames(orderPrefix uint64) bool { return t.delayedOrders[orderPrefix] != nil }

func (t *Tracker) advanceDelayedOrders(now time.Duration) {
	for _, prefix := range slices.Sorted(maps.Keys(t.delayedOrders)) {
		order := t.delayedOrders[prefix]
		if !order.source.WasDelayed(order.completedAt) || now >= order.completedAt+nameTimeout {
			t.releaseDelayedOrder(prefix)
			continue
		}
		if !order.isRequested {
			order.isRequested = true
			order.source.Send(link.Message{Kind: KindNameRequest, Body: binary.BigEndian.AppendUint64(nil, prefix)})
		}
		t.wakeAt(order.completedAt + nameTimeout)
	}
}

func (t *Tracker) releaseDelayedOrder(prefix uint64) {
	if delete(t.delayedOrders, prefix); len(t.delayedOrders) == 0 {
		t.delayedOrders = nil
	}
	if entry, isKnown := t.FindHeader(prefix); isKnown {
		t.config.OnSubjectChanged(&entry)
	}
}

// handleNameRequest answers with a message that the link wraps like the order's own data.
func (t *Tracker) handleNameRequest(l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	prefix := reader.Uint64()
	if err := reader.Finish(); err != nil {
		return err
	}
	if !t.IsHeaderKnown(prefix) || l.IsPending(KindNames, prefix) {
		l.ChargeWaste(len(body))
		return nil
	}
	l.Send(link.Message{Kind: KindNames, Key: prefix, OrderPrefix: prefix, Body: binary.BigEndian.AppendUint64(nil, prefix)})
	return nil
}

// handleNames follows the verification of the successors in the message's wrapper.
func (t *Tracker) handleNames(l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	prefix := reader.Uint64()
	if order := t.delayedOrders[prefix]; order != nil && order.source == l {
		t.releaseDelayedOrder(prefix)
	}
	return reader.Finish()
}
