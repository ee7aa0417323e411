package peer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// bundleHold makes the records of a courier's bundle take effect together.
type bundleHold struct {
	isActive bool
	// endedAt is the time of the last EndBundle, or wire.Past.
	endedAt time.Duration
	// orderLinks and chainLinks have the links on which a message about an order, or about the chain, was dropped.
	orderLinks, chainLinks []*link.Link
}

// BeginBundle keeps every order from the consumers and the system actuator, and every order and change of the chain from
// other peers, until EndBundle. A driver that has stopped in between must call it again directly after New.
func (p *Peer) BeginBundle(now time.Duration) {
	p.setTime(now)
	p.bundle.isActive = true
	p.handleEvidenceChanged()
}

// EndBundle must follow once each record of the bundle is on disk or refused.
func (p *Peer) EndBundle(now time.Duration) {
	p.setTime(now)
	ended := p.bundle
	p.bundle = bundleHold{endedAt: now}
	p.system.HandleTimer(now) // A carried certificate holds the consumers from here on.
	p.handleEvidenceChanged()
	for _, l := range ended.chainLinks { // The next handshake states the head and the amendments.
		l.Close(link.ReasonReplaced)
	}
	for _, l := range ended.orderLinks {
		if l.IsOpen() {
			p.handlePageWaitEnded(now, l)
		}
	}
}

// withholdMessage reports whether a message must be dropped, and then records l for EndBundle.
func (h *bundleHold) withholdMessage(l *link.Link, kind wire.Kind) bool {
	var links *[]*link.Link
	switch {
	case !h.isActive:
		return false
	case revealsOrder(kind):
		links = &h.orderLinks
	case revealsChain(kind):
		links = &h.chainLinks
	default:
		return false
	}
	if !slices.Contains(*links, l) {
		*links = append(slices.DeleteFunc(*links, func(other *link.Link) bool { return !other.IsOpen() }), l)
	}
	return true
}

// revealsOrder reports whether a message offers or carries an order. A digest makes the remote peer request orders.
func revealsOrder(kind wire.Kind) bool {
	switch kind {
	case transfer.KindOffer, transfer.KindEnvelope, transfer.KindPiece, successor.KindHeader, reconcile.KindDigest:
		return true
	}
	return false
}

// revealsChain reports whether a message offers or carries a rotation or an amendment, either of which can adopt an order.
func revealsChain(kind wire.Kind) bool {
	switch kind {
	case chain.KindHead, chain.KindRotations, chain.KindPages, transfer.KindChainPart,
		chain.KindAmendment, chain.KindAmendmentOffer, chain.KindFetchedAmendment:
		return true
	}
	return false
}

// broadcastTimer is the timer of a cell's base, which broadcasts nothing while a bundle is being stored.
type broadcastTimer struct {
	base timer
	hold *bundleHold
}

func (t broadcastTimer) HandleTimer(now time.Duration) { t.base.HandleTimer(now) }

func (t broadcastTimer) NextDeadline() time.Duration {
	if t.hold.isActive {
		return wire.Never
	}
	return t.base.NextDeadline()
}
