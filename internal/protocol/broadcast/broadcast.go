// Package broadcast spreads live orders.
//
// Envelopes are pushed on the links that the receiver has chosen, and announced on the others. A large body is
// erasure coded. The receiver grants each of several neighbors a share of its pieces, checks every piece against the
// signed root, and forwards it before the body is complete. A peer relays only what it has verified, and does not
// wait for its disk. docs/protocol-broadcast.md describes the protocol.
//
// The package does no I/O and is not safe for concurrent use.
package broadcast

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Config configures a Broadcaster.
type Config struct {
	Endpoint      *link.Endpoint
	OrderSet      *orderset.OrderSet
	Link          record.LinkClass
	Random        *rand.Rand
	PublicKeyCost time.Duration
	// EncodePieces and DecodePayload default to the methods of record.BodyCommitment.
	EncodePieces  func(*record.BodyCommitment, []byte) ([][]byte, error)
	DecodePayload func(*record.BodyCommitment, [][]byte) ([]byte, error)
	// OnOffered reports that a neighbor pushed or announced a verified order, and whether it was the first to.
	OnOffered func(now time.Duration, l *link.Link, first bool)
	// OnWithheld reports each neighbor that announced an order, once all of them have been asked in vain.
	OnWithheld func(now time.Duration, l *link.Link)
	// IsResuming reports that the process has just been suspended, so the packets that arrive may be old.
	IsResuming func(now time.Duration) bool
	// OnOffersDropped reports that a neighbor will not get some offers, so it needs a digest.
	OnOffersDropped func(now time.Duration, l *link.Link)
}

// neighbor is the state of one link that carries orders.
type neighbor struct {
	link    *link.Link
	class   *record.LinkClass
	isRelay bool
	// What the neighbor asked of this peer.
	pushCopies        uint8
	pushVersion       uint64
	announcementPhase time.Duration // within getAnnouncementPeriod
	announcedAt       time.Duration // when the last announcement to it was queued
	heldTags          []uint16      // from its last backfill request
	backfilledSlots   uint32        // bits of recentOrders that it has had by backfill
	requestCredit     int           // each announcement permits one request
	// refusalDebtUntil is when its budget of refused envelopes has refilled.
	refusalDebtUntil time.Duration
	// What this peer asked of the neighbor, and how the neighbor responded.
	subscription   subscription
	isAnswering    bool    // it answered the last request that ended
	pendingCount   int     // its requests that have not timed out, as of the last requestMissing
	announcedCount int     // its entries in Broadcaster.missing
	reliability    float64 // recent share of granted pieces that it delivered in time
	// hasAbandonedGrant means that it may shorten a proof by shards that this peer has discarded, which is no misbehavior.
	hasAbandonedGrant bool
	service           service
}

// Broadcaster is one peer's part of the broadcast protocol.
type Broadcaster struct {
	config    Config
	byLink    link.Table[neighbor]
	neighbors []*neighbor // fastest uplink first, which is the order in which they get an envelope

	pushBudget   wire.Budget // bytes
	encodeBudget wire.Budget // bodies
	missing      map[uint64]*missingOrder
	transfers    []*transfer // oldest first
	fetches      []*transfer // storage for getFetches
	dropCount    int         // of the order set, when transfers were last compared with it
	awaitingSeal []orderset.Write
	feed         *feed // nil unless the downlink is slow

	orderCount                 int // since the subscriptions were last reviewed
	recent                     recentOrders
	subscriptionVersion        uint64
	pushLinkCount              int // neighbors that are subscribed to
	waitingCount               int // overdue orders that requestMissing could not request
	lastPieceAt, bestRoundTrip time.Duration

	reviewAt, requestAt, grantAt, releaseAt, retrySealAt time.Duration
}

// New returns a Broadcaster without neighbors.
func New(now time.Duration, config Config) *Broadcaster {
	if config.EncodePieces == nil {
		config.EncodePieces = (*record.BodyCommitment).EncodePieces
	}
	if config.DecodePayload == nil {
		config.DecodePayload = (*record.BodyCommitment).DecodePayload
	}
	b := &Broadcaster{
		config: config, pushBudget: newPushBudget(config.Link),
		encodeBudget: newEncodeBudget(config.PublicKeyCost),
		reviewAt:     wire.Never, requestAt: wire.Never, grantAt: wire.Never, releaseAt: wire.Never, retrySealAt: wire.Never,
	}
	if link.IsSlow(config.Link) {
		b.feed = newFeed(now, config.Link)
	}
	config.OrderSet.Subscribe(b.handleAccepted)
	return b
}

// AddNeighbor makes l carry orders.
func (b *Broadcaster) AddNeighbor(now time.Duration, l *link.Link) {
	n := b.byLink.Add(l)
	if slices.Contains(b.neighbors, n) {
		return
	}
	n.link, n.class, n.isRelay = l, &l.Certificate().Link, overlay.IsRelay(l.Certificate().Link)
	n.reliability, n.subscription = 1, newSubscription()
	if period := getAnnouncementPeriod(*n.class); period > 0 {
		n.announcementPhase = time.Duration(b.config.Random.Int64N(int64(period)))
	}
	b.neighbors = append(b.neighbors, n)
	b.updateBestRoundTrip()
	if len(b.getFetches()) > 0 || b.feed != nil {
		b.grantAt = now
	}
	slices.SortStableFunc(b.neighbors, func(x, y *neighbor) int {
		return cmp.Compare(y.class.UplinkKbit, x.class.UplinkKbit)
	})
	if link.IsSlow(*n.class) { // it asks a new feeder for whatever others have announced
		n.requestCredit += recentOrderCount
	}
	b.announceRecentOrders(now, n)
	if b.scheduleReview(now); b.feed != nil && (b.feed.feeder == nil || n.isRelay && !b.feed.feeder.isRelay) {
		b.reviewAt = now
	}
}

// HandleLinkDown forgets l.
func (b *Broadcaster) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	n := b.byLink.Get(l)
	b.byLink.Delete(l)
	index := slices.Index(b.neighbors, n)
	if index < 0 {
		return
	}
	b.neighbors = slices.Delete(b.neighbors, index, index+1)
	b.forgetOffers(now, n)
	for _, t := range b.transfers {
		if t.removeNeighbor(n) {
			b.grantAt = now
		}
	}
	if n.subscription.copies > 0 {
		b.reviewAt = now
	}
}

// HandleMessage processes a message of this package.
func (b *Broadcaster) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	reader := wire.NewReader(body)
	if kind == KindSubscribe { // the remote end may regard the link as a neighbor first
		return b.handleSubscribe(now, l, reader)
	}
	n := b.byLink.Get(l)
	if n == nil || n.link == nil {
		l.ChargeWaste(len(body))
		return nil
	}
	b.removeDroppedTransfers()
	switch kind {
	case KindEnvelope, KindPartialEnvelope:
		return b.handleEnvelope(now, n, body, kind == KindEnvelope)
	case KindAnnounce, KindPartialAnnounce:
		if prefix := reader.Uint64(); reader.Finish() == nil {
			b.handleAnnouncement(now, n, prefix, kind == KindAnnounce)
		}
	case KindRequest:
		if prefix, copies := reader.Uint64(), int(reader.Byte()); reader.Finish() == nil {
			b.handleRequest(now, n, prefix, min(copies, maxRepairCopies))
		}
	case KindGrant:
		grant, err := DecodeGrant(body)
		if err == nil {
			b.restoreTransfer(now, n, grant.Prefix)
			b.handleGrant(now, n, &grant, false)
		}
		return err
	case KindPiece:
		prefix, index, sequence, piece := reader.Uint64(), int(reader.Byte()), int(reader.Byte()), reader.Rest()
		if reader.Err() == nil {
			return b.handlePiece(now, n, prefix, index, sequence, piece)
		}
	case KindPieceCount:
		if prefix, count := reader.Uint64(), int(reader.Byte()); reader.Finish() == nil {
			b.handlePieceCount(now, n, prefix, count)
		}
	default:
		return nil
	}
	return reader.Finish()
}

// HandleTimer runs the timers that are due.
func (b *Broadcaster) HandleTimer(now time.Duration) {
	if now >= b.retrySealAt {
		b.retryAwaitingSeal(now)
	}
	if now >= b.reviewAt {
		b.reviewSubscriptions(now)
	}
	if now >= b.requestAt {
		b.requestMissing(now)
	}
	if now >= b.releaseAt {
		b.releaseTransfers(now)
	}
	if now >= b.grantAt && b.feed != nil {
		b.grantFeeder(now)
	} else if now >= b.grantAt {
		b.grantPieces(now)
	}
}

// NextDeadline returns the time at which to call HandleTimer.
func (b *Broadcaster) NextDeadline() time.Duration {
	return min(b.reviewAt, b.requestAt, b.grantAt, b.releaseAt, b.retrySealAt)
}

// IsLive reports whether the order with the given ID prefix is being fetched with a prospect of success.
func (b *Broadcaster) IsLive(prefix uint64) bool {
	if t := b.findTransfer(prefix); t != nil {
		return t.fetch != nil && !t.fetch.stalled
	}
	order := b.missing[prefix]
	return order != nil && !order.exhausted
}

// LiveBacklog returns the number of bytes of live bodies that are being fetched.
func (b *Broadcaster) LiveBacklog() (byteCount int) {
	for _, t := range b.transfers {
		if t.fetch != nil && !t.fetch.stalled {
			byteCount += t.getMissingCount() * t.body.ShardLength()
		}
	}
	return byteCount
}

// isRelay reports whether this peer forwards orders between relays.
func (b *Broadcaster) isRelay() bool { return overlay.IsRelay(b.config.Link) }

func (b *Broadcaster) updateBestRoundTrip() {
	b.bestRoundTrip = time.Minute
	for _, n := range b.neighbors {
		b.bestRoundTrip = min(b.bestRoundTrip, n.link.MinRoundTrip())
	}
	// A hostile neighbor can feign a short round trip, after which every feeder would seem late.
	if b.feed != nil && b.feed.feeder != nil {
		b.bestRoundTrip = max(b.bestRoundTrip, min(b.feed.feeder.link.MinRoundTrip()/2, maxFeederRoundTrip/2))
	}
}

// getRoundTrip returns the round trip to n without queues. A hostile neighbor can inflate its own,
// so it counts only up to a multiple of what the best link achieves.
func (b *Broadcaster) getRoundTrip(n *neighbor) time.Duration {
	return min(n.link.MinRoundTrip()*5/4, 3*b.bestRoundTrip+200*time.Millisecond)
}

// getTimeout returns how long to wait for a reply from n.
func (b *Broadcaster) getTimeout(n *neighbor) time.Duration {
	return min(n.link.RetransmitTimeout(), 2*b.getRoundTrip(n)+link.ComputeTransmitTime(8<<10, b.config.Link.DownlinkKbit))
}

// sendControl sends a short message with its copies. A slow peer sends more, since a retransmission takes it seconds.
func (b *Broadcaster) sendControl(n *neighbor, message link.Message) {
	if b.feed != nil {
		message.Copies, message.RetryCopies = slowControlCopies, link.RetryCopies{slowControlCopies, slowControlCopies, slowControlCopies}
		if message.Kind == KindGrant { // the next one makes up for it
			message.Copies--
		}
	}
	n.link.Send(message)
}

// keepMisbehavior drops an error that does not prove the sender dishonest.
func keepMisbehavior(err error) error {
	if errors.Is(err, wire.ErrMisbehavior) {
		return err
	}
	return nil
}
