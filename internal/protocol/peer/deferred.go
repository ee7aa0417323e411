package peer

import (
	"bytes"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Limits on the messages that wait for their link's chain. Reconciliation repairs what overflows.
const (
	maxDeferredLinkBytes  = 8 << 10
	maxDeferredTotalBytes = 256 << 10
	// deferredMessageOverhead is charged for each message, so that empty ones are limited too.
	deferredMessageOverhead = 48
)

// deferredMessages holds envelopes that wait for their link's chain. A rotation blocks nearly every link
// for a round trip, and the orders around it would otherwise be sent twice.
type deferredMessages struct {
	links     link.Table[deferredQueue]
	byteCount int
	// replayAt is wire.Never unless a queue may have become acceptable.
	replayAt time.Duration
}

type deferredQueue struct {
	messages  []deferredMessage
	byteCount int
}

type deferredMessage struct {
	kind wire.Kind
	body []byte
}

// add reports whether the message fitted.
func (d *deferredMessages) add(l *link.Link, kind wire.Kind, body []byte) bool {
	queue, size := d.links.Add(l), len(body)+deferredMessageOverhead
	if queue.byteCount+size > maxDeferredLinkBytes || d.byteCount+size > maxDeferredTotalBytes {
		return false
	}
	queue.messages = append(queue.messages, deferredMessage{kind, bytes.Clone(body)})
	queue.byteCount, d.byteCount = queue.byteCount+size, d.byteCount+size
	return true
}

func (d *deferredMessages) take(l *link.Link) []deferredMessage {
	queue := d.links.Get(l)
	if queue == nil {
		return nil
	}
	d.byteCount -= queue.byteCount
	d.links.Delete(l)
	return queue.messages
}

func (p *Peer) handleUnblocked(now time.Duration, l *link.Link) {
	if p.deferred.links.Get(l) != nil {
		p.deferred.replayAt = now
	}
	p.reconciler.Resynchronize(now, l)
	p.witnesses.Wake(now)
}

func (p *Peer) handleChainChanged(now time.Duration) {
	if p.deferred.links.Len() > 0 {
		p.deferred.replayAt = now
	}
	p.orderSet.DropAbandoned(p.chain.ListAbandonedOrders())
	p.orderSet.HandleSealChanged()
	p.successors.HandleChainChanged(now)
	p.requireSeals()
	p.heads.Wake(now)
	if p.chain.HasAdoptedOrders() {
		p.actuators.HandleChainChanged(now)
	}
	p.handleAllSubjectsChanged()
	p.witnesses.Wake(now)
	p.pending.IsEligibilityChanged = true
	p.checkpoints.HandleChainChanged(now)
	p.reconciler.HandleChainChanged(now)
	if p.cell.role != nil {
		p.cell.role.HandleChainChanged(now)
	}
	p.transfer.HandleChainChanged(now)
}

// handlePagesServed makes the confirmation of a rotation wait while its pages spread.
func (p *Peer) handlePagesServed(now time.Duration, rotation record.Hash) {
	p.witnesses.HandleOrderDataSent(now, record.OrderID(rotation).Prefix())
}

// replayer is the Peer in its role as the timer of deferred messages.
type replayer Peer

func (p *replayer) NextDeadline() time.Duration { return p.deferred.replayAt }

func (p *replayer) HandleTimer(now time.Duration) {
	p.deferred.replayAt = wire.Never
	for l := range p.deferred.links.All() {
		if p.chain.IsBlocked(l) {
			continue
		}
		for _, message := range p.deferred.take(l) {
			if l.IsOpen() && (*linkHandler)(p).dispatchMessage(now, l, message.kind, message.body) != nil {
				l.Close(link.ReasonMalformed) // unless a ban has closed it
			}
		}
	}
}
