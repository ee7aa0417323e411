// Package transfer is the only code that offers, requests or serves orders.
//
// A peer has one set of missing orders. Pushes, offers, listings and checkpoints add to it, and one scheduler
// empties it through one credit window for the downlink. Each request goes to the source that has lately delivered
// best, and is asked elsewhere when it times out, so a dead, slow or hostile neighbor needs no detector of its own.
// Live orders and catch-up differ in their rank only. docs/protocol.md describes the protocol, and
// journal/one-scheduler.md has the measurements behind the constants.
//
// The package does no I/O and is not safe for concurrent use.
package transfer

import (
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Observer learns what happens to offers and listings. Its methods must not add or remove missing orders.
type Observer interface {
	// HandleOrderOffered reports that l has offered a verified new order, and whether it delivered the envelope.
	HandleOrderOffered(now time.Duration, l *link.Link, isFirst bool)
	// HandleOrderWithheld reports each link that offered an order, once all of them have been asked in vain.
	HandleOrderWithheld(now time.Duration, l *link.Link)
	// HandleListingDropped reports that an order which l listed has been given up. l may be nil.
	HandleListingDropped(now time.Duration, l *link.Link, listing Listing)
	// HandleSourceStalled reports that l has lost its rank by not answering requests for catch-up in time.
	HandleSourceStalled(now time.Duration, l *link.Link)
	// HandleMisbehavior reports proof against l that has appeared after the message that it concerns.
	HandleMisbehavior(now time.Duration, l *link.Link, err error)
}

// Config holds the dependencies of a Transfer. Only the last two may be nil.
type Config struct {
	Endpoint      *link.Endpoint
	OrderSet      *orderset.OrderSet
	Serial        uint32 // of this peer
	Random        *rand.Rand
	PublicKeyCost time.Duration
	Observer      Observer
	Chain         ChainStore
	Witnesses     Witnesses

	// IsBlocked reports that no envelope may be taken from a link yet. Call HandleChainChanged when that ends.
	IsBlocked func(*link.Link) bool
	// IsSealPendingAt reports that an order with this issue time could not be verified yet, for lack of its seal page.
	IsSealPendingAt func(issuedAt int64) bool
	// IsResuming reports that the process has just been suspended, so the packets that arrive may be old.
	IsResuming func(now time.Duration) bool
	// HasBetterSources reports that this peer is a leaf which an honest client on a link does not need.
	HasBetterSources func(now time.Duration, l *link.Link) bool
	// IsPinned reports whether the operator has pinned the remote peer of a link. It may be nil.
	IsPinned func(*link.Link) bool
	// OnPrunedOrderRequested reports a request for an order that this peer has pruned. It may be nil.
	OnPrunedOrderRequested func(now time.Duration, l *link.Link, entry *orderset.Entry)
	// SendDigest starts a reconciliation on a link.
	SendDigest func(now time.Duration, l *link.Link)
	// GetHeldRange returns the range in which a client on a link claims to hold every order of this peer.
	GetHeldRange func(*link.Link) orderset.Range
	// SupportsRanks reports whether the remote peer of a link accepts tombstones. It may be nil.
	SupportsRanks func(*link.Link) bool

	// EncodePieces and DecodePayload default to the methods of record.BodyCommitment.
	EncodePieces  func(*record.BodyCommitment, []byte) ([][]byte, error)
	DecodePayload func(*record.BodyCommitment, [][]byte) ([]byte, error)
	// DecodeCompactShards defaults to the function of that name.
	DecodeCompactShards func(shards [][]byte, size int) ([]byte, error)
}

// neighbor is the state of one link.
type neighbor struct {
	link *link.Link
	// isSubscribable is set on a link of the overlay, which carries new orders. A visit carries only what is asked for.
	isSubscribable bool
	source
	subscriber
	client
	dependence
}

// Transfer is one peer's part of the protocol.
type Transfer struct {
	config    Config
	byLink    link.Table[neighbor]
	neighbors []*neighbor // fastest uplink first, which is the order in which they get a push

	missing missingSet
	recent  recentOrders
	ranking ranking
	window  window
	server  server

	// unsentSources have requests that the current pass of the scheduler has yet to send.
	unsentSources []*neighbor
	pushBudget    timeBudget
	entries       []entry // oldest first
	// hasQueuedOffers is set if any neighbor may have them.
	hasQueuedOffers bool
	// isOutpaced is hasFasterNeighbors as of the start of the last body.
	isOutpaced bool

	// offersDueAt is the earliest recentOrder.offersDueAt or dependence.compareAt.
	offersDueAt time.Duration
	// heardAt is the time of the last message, and resumedAt that of the first after a silence.
	heardAt, resumedAt time.Duration
	// disputedUntil is disputeMemory after the last invalid proof, or body that did not match its hash.
	disputedUntil                   time.Duration
	startedAt, scheduleAt, expireAt time.Duration
}

// New returns a Transfer without links, and subscribes it to config.OrderSet.
func New(now time.Duration, config Config) *Transfer {
	if config.EncodePieces == nil {
		config.EncodePieces = (*record.BodyCommitment).EncodePieces
	}
	if config.DecodePayload == nil {
		config.DecodePayload = (*record.BodyCommitment).DecodePayload
	}
	if config.DecodeCompactShards == nil {
		config.DecodeCompactShards = DecodeCompactShards
	}
	t := &Transfer{
		config: config, ranking: newRanking(), window: window{updatedAt: now}, server: newServer(config.PublicKeyCost),
		missing: missingSet{reviewedAt: now}, offersDueAt: wire.Never,
		startedAt: now, disputedUntil: now, heardAt: now, resumedAt: now, scheduleAt: wire.Never, expireAt: wire.Never,
	}
	config.OrderSet.Subscribe(t.handleAccepted)
	config.Endpoint.ReserveUplink(t.hasEntries)
	return t
}

// HandleLinkUp makes l carry requests and their responses.
func (t *Transfer) HandleLinkUp(now time.Duration, l *link.Link) {
	if t.byLink.Get(l) != nil {
		return
	}
	n := t.byLink.Add(l)
	*n = neighbor{link: l, source: newSource(now), client: t.server.admitClient(now, l, t.computeQuota())}
	n.offerPhase = t.config.Random.Float64()
	t.neighbors = append(t.neighbors, n)
	t.pushEntries(now, n)
	t.reviewAfterLinkChange(now)
}

// AddNeighbor makes l carry new orders too.
func (t *Transfer) AddNeighbor(now time.Duration, l *link.Link) {
	t.HandleLinkUp(now, l)
	if n := t.byLink.Get(l); !n.isSubscribable {
		n.isSubscribable = true
		t.offerRecentOrders(now, n)
		t.ranking.reviewAt = now
	}
}

// RemoveNeighbor undoes AddNeighbor. Both ends of l call it, so no message ends their subscriptions.
func (t *Transfer) RemoveNeighbor(now time.Duration, l *link.Link) {
	if n := t.byLink.Get(l); n != nil {
		n.isSubscribable, n.subscribedCopies, n.subscription.CopyCount = false, 0, 0
		n.pushesEndAt, t.ranking.reviewAt = now+2*t.GetAttemptTime(), now
	}
}

// HandleLinkDown moves the work of l to other links.
func (t *Transfer) HandleLinkDown(now time.Duration, l *link.Link, reason link.CloseReason) {
	n := t.byLink.Get(l)
	if n == nil {
		return
	}
	isClosed := func(other *neighbor) bool { return other == n }
	t.neighbors = slices.DeleteFunc(t.neighbors, isClosed)
	t.ranking.candidates = slices.DeleteFunc(t.ranking.candidates, isClosed)
	for len(n.requests) > 0 {
		t.removeRequest(n.requests[0])
	}
	if reason == link.ReasonBanned {
		t.discardPiecesFrom(n)
	}
	t.withdrawClaims(now, n)
	t.server.dismissClient(now, n, t.computeQuota())
	t.byLink.Delete(l)
	t.reviewAfterLinkChange(now)
}

func (t *Transfer) reviewAfterLinkChange(now time.Duration) {
	if t.scheduleReview(now); len(t.neighbors) <= link.CrowdedLinkCount {
		t.ranking.reviewAt = now
	}
}

// HandleMessage processes one message. It ignores unknown kinds.
func (t *Transfer) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	n := t.byLink.Get(l)
	if n == nil {
		return nil
	}
	if now > t.heardAt+maxOfferPeriod {
		t.resumedAt = now
	}
	t.heardAt = now
	defer t.updateWindow(now)
	switch kind {
	case KindSubscription:
		return t.handleSubscription(now, n, body)
	case KindOffer:
		return t.handleOffer(now, n, body)
	case KindRequest:
		return t.handleRequest(now, n, body)
	case KindEnvelope:
		return t.handleEnvelopePart(now, n, body)
	case KindChainPart:
		return t.handleChainPart(now, n, body)
	case KindFirstDelivery:
		return t.handleFirstDelivery(n, body)
	case KindOwnOrder:
		return t.handleOwnOrder(now, n, body)
	case KindQuotaRenewal:
		n.isRefetching = true
		return wire.NewReader(body).Finish()
	case KindPiece:
		return t.handlePiece(now, n, body)
	}
	return nil
}

// HandleTimer takes every step that is due. Message handlers only record facts, so a batch of messages
// leads to one pass of the scheduler.
func (t *Transfer) HandleTimer(now time.Duration) {
	if now >= t.expireAt {
		t.expireRequests(now)
	}
	if now >= t.ranking.reviewAt {
		t.reviewSources(now)
	}
	if now >= t.scheduleAt {
		t.schedule(now)
	}
	if now >= t.offersDueAt {
		t.offerToSilentRelays(now)
	}
	t.server.cache.evict(now)
}

// NextDeadline returns the time at which to call HandleTimer.
func (t *Transfer) NextDeadline() time.Duration {
	return min(t.expireAt, t.ranking.reviewAt, t.scheduleAt, t.offersDueAt, t.server.cache.getDeadline())
}

// wakeAt makes the scheduler run no later than deadline.
func (t *Transfer) wakeAt(deadline time.Duration) { t.scheduleAt = min(t.scheduleAt, deadline) }

func (t *Transfer) getAccess() link.AccessEstimate { return t.config.Endpoint.GetAccessEstimate() }

// timeBudget limits the use of a resource whose rate changes. It holds the time until which the resource is spent.
type timeBudget struct{ spentUntil time.Duration }

func (b *timeBudget) getDebt(now time.Duration) time.Duration { return max(b.spentUntil-now, 0) }

func (b *timeBudget) charge(now, cost time.Duration) { b.spentUntil = max(b.spentUntil, now) + cost }
