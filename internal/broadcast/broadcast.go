// Package broadcast spreads live orders: eager push of whole orders along a spanning tree, and lazy
// announcements on the other links, which repair the tree (Plumtree).
//
// A peer relays only what it has verified, and does not wait for its disk. The package does no I/O and is not
// safe for concurrent use.
package broadcast

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/ledger"
	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/overlay"
	"marrowbasin.example/quorumcast/internal/wire"
	"marrowbasin.example/quorumcast/record"
)

// The message kinds.
const (
	// KindPush carries a length-prefixed envelope, then the body if the payload is not inline.
	KindPush = wire.KindBroadcast + iota
	// KindAnnounce carries the 8-byte prefix of an order ID.
	KindAnnounce
	// KindRequest carries a prefix. It asks for that order, and makes the link eager.
	KindRequest
	// KindPrune is empty. It makes the link lazy.
	KindPrune
)

const (
	// maxAnnouncedCount limits the announcements of unknown orders that are kept for one neighbor.
	maxAnnouncedCount = 128
	// announcementLifetime is how long an unanswered request is remembered. Reconciliation repairs the rest.
	announcementLifetime = 30 * time.Second
)

// Config configures a Broadcaster.
type Config struct {
	Ledger *ledger.Ledger
	Link   record.LinkClass
	// OnOffered reports that a neighbor pushed an order, and whether it was the first to.
	OnOffered func(now time.Duration, l *link.Link, first bool)
}

type neighbor struct {
	lazy           bool
	announcedCount int
}

// missingOrder is an order that neighbors have announced, but that has not arrived.
type missingOrder struct {
	prefix         uint64
	announcers     []*link.Link
	requestedCount int // the first so many announcers were asked
	deadline       time.Duration
}

// Broadcaster is one peer's part of the broadcast protocol.
type Broadcaster struct {
	config    Config
	neighbors link.Table[neighbor]
	missing   []*missingOrder
	deadline  time.Duration
}

// New returns a Broadcaster without neighbors.
func New(config Config) *Broadcaster { return &Broadcaster{config: config, deadline: wire.Never} }

// AddNeighbor makes l carry orders.
func (b *Broadcaster) AddNeighbor(_ time.Duration, l *link.Link) { b.neighbors.Add(l) }

// HandleLinkDown forgets l.
func (b *Broadcaster) HandleLinkDown(_ time.Duration, l *link.Link, _ link.CloseReason) {
	b.neighbors.Delete(l)
}

// HandleMessage processes a message of this package.
func (b *Broadcaster) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	n, reader := b.neighbors.Get(l), wire.NewReader(body)
	if n == nil {
		return nil
	}
	switch kind {
	case KindPush:
		if envelope, payload := reader.LengthPrefixed(), reader.Rest(); reader.Err() == nil {
			return b.handlePush(now, l, envelope, payload)
		}
	case KindAnnounce:
		if prefix := reader.Uint64(); reader.Err() == nil {
			b.handleAnnounce(now, l, n, prefix)
		}
	case KindRequest:
		n.lazy = false
		if id, held := b.config.Ledger.FindByPrefix(reader.Uint64()); held {
			if envelope, payload, err := b.config.Ledger.Load(id); err == nil {
				push(l, envelope, payload)
			}
		}
	case KindPrune:
		n.lazy = true
	}
	return reader.Err()
}

func (b *Broadcaster) handlePush(now time.Duration, l *link.Link, envelope, payload []byte) error {
	order, _, err := b.config.Ledger.Verify(envelope)
	if errors.Is(err, ledger.ErrDuplicate) {
		b.config.OnOffered(now, l, false)
		l.Send(link.Message{Kind: KindPrune})
	}
	if err != nil {
		return keepMisbehavior(err)
	}
	if order.Header().Body == nil {
		payload = order.Header().InlinePayload
	} else if err := order.VerifyPayload(payload); err != nil {
		return fmt.Errorf("%w: %w", wire.ErrMisbehavior, err)
	}
	payload = slices.Clone(payload)
	if err := b.config.Ledger.Accept(now, ledger.Write{Order: order, Payload: payload, Origin: ledger.OriginLive}); err != nil {
		return keepMisbehavior(err)
	}
	b.config.OnOffered(now, l, true)
	b.Spread(now, order, payload, l)
	return nil
}

// keepMisbehavior drops an error that does not prove the sender dishonest.
func keepMisbehavior(err error) error {
	if errors.Is(err, wire.ErrMisbehavior) {
		return err
	}
	return nil
}

// Spread offers an order that the ledger has accepted to the neighbors. source is nil at the publisher.
func (b *Broadcaster) Spread(_ time.Duration, order *record.VerifiedOrder, payload []byte, source *link.Link) {
	prefix := order.ID().Prefix()
	var announcers []*link.Link
	if index := b.findMissing(prefix); index >= 0 {
		announcers = b.missing[index].announcers
		b.removeMissing(index)
	}
	if order.Header().Body == nil {
		payload = nil
	}
	relaying := source == nil || overlay.IsRelay(b.config.Link) || !overlay.IsRelay(source.Certificate().Link)
	for l, n := range b.neighbors.All() {
		switch {
		case l == source || slices.Contains(announcers, l) || (!relaying && overlay.IsRelay(l.Certificate().Link)):
		case n.lazy:
			l.Send(link.Message{Kind: KindAnnounce, Priority: link.PriorityOrder, Body: binary.BigEndian.AppendUint64(nil, prefix)})
		default:
			push(l, order.Encode(), payload)
		}
	}
}

func push(l *link.Link, envelope, body []byte) {
	priority := link.PriorityOrder
	if len(body) > 0 {
		priority = link.PriorityBody
	}
	l.Send(link.Message{Kind: KindPush, Priority: priority, Body: wire.AppendLengthPrefixed(nil, envelope), Tail: body})
}

func (b *Broadcaster) handleAnnounce(now time.Duration, l *link.Link, n *neighbor, prefix uint64) {
	if _, held := b.config.Ledger.FindByPrefix(prefix); held || n.announcedCount >= maxAnnouncedCount {
		return
	}
	index := b.findMissing(prefix)
	if index < 0 {
		index, b.missing = len(b.missing), append(b.missing, &missingOrder{prefix: prefix, deadline: wire.Never})
	}
	order := b.missing[index]
	if slices.Contains(order.announcers, l) {
		return
	}
	n.announcedCount++
	if order.requestedCount == len(order.announcers) {
		order.deadline = now + b.getGraftTimeout(l)
		b.deadline = min(b.deadline, order.deadline)
	}
	order.announcers = append(order.announcers, l)
}

// getGraftTimeout returns how long a push may take, with one retransmission and a body of moderate size.
func (b *Broadcaster) getGraftTimeout(l *link.Link) time.Duration {
	return 2*l.RetransmitTimeout() + link.ComputeTransmitTime(8<<10, b.config.Link.DownlinkKbit)
}

func (b *Broadcaster) findMissing(prefix uint64) int {
	return slices.IndexFunc(b.missing, func(order *missingOrder) bool { return order.prefix == prefix })
}

func (b *Broadcaster) removeMissing(index int) {
	for _, l := range b.missing[index].announcers {
		if n := b.neighbors.Get(l); n != nil {
			n.announcedCount--
		}
	}
	b.missing = slices.Delete(b.missing, index, index+1)
}

// HandleTimer requests each overdue order from its next announcer.
func (b *Broadcaster) HandleTimer(now time.Duration) {
	b.deadline = wire.Never
	for index, order := range slices.Backward(b.missing) {
		if now >= order.deadline {
			if _, held := b.config.Ledger.FindByPrefix(order.prefix); held || order.requestedCount == len(order.announcers) {
				b.removeMissing(index)
				continue
			}
			l := order.announcers[order.requestedCount]
			l.Send(link.Message{Kind: KindRequest, Body: binary.BigEndian.AppendUint64(nil, order.prefix)})
			order.deadline = now + b.getGraftTimeout(l)
			if order.requestedCount++; order.requestedCount == len(order.announcers) {
				order.deadline = now + announcementLifetime
			}
		}
		b.deadline = min(b.deadline, order.deadline)
	}
}

// NextDeadline returns the time at which to call HandleTimer.
func (b *Broadcaster) NextDeadline() time.Duration { return b.deadline }

// IsLive reports whether the order with the given ID prefix is being fetched.
func (b *Broadcaster) IsLive(prefix uint64) bool { return b.findMissing(prefix) >= 0 }
