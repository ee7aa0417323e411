// Package reconcile finds and fetches the orders that a peer lacks, whatever the reason: it was offline,
// it was partitioned, or a push was lost.
//
// Peers exchange constant-size digests. After a mismatch, the peer that may lack orders narrows the
// difference with range queries, newest range first, and then requests the orders from every partner
// that seems to hold them. The asking side keeps all state; the serving side only answers, within budgets.
// The package does no I/O and is not safe for concurrent use. docs/protocol-reconciliation.md describes
// the protocol.
package reconcile

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Config holds the dependencies of a Reconciler. Every function and Logger may be nil.
type Config struct {
	OrderSet      *orderset.OrderSet
	Endpoint      *link.Endpoint
	Link          record.LinkClass // this peer's
	Random        *rand.Rand
	PublicKeyCost time.Duration
	Logger        *slog.Logger

	StartedAt time.Duration
	// Published lists orders on disk that were published at this peer, oldest first.
	Published []record.OrderID

	// SavedState is the last value given to SaveState, or nil. It records the latest Gap.
	SavedState []byte
	SaveState  func([]byte)

	// IsBlocked reports that no orders may be taken from a link yet. Call Resynchronize when that ends.
	IsBlocked func(*link.Link) bool
	// IsChainPending reports that this peer is comparing or extending its chain, so blocked links may soon be unblocked.
	IsChainPending func() bool
	// IsSealPendingAt reports that an order with this issue time could not be accepted yet, because its
	// seal page has not arrived. Call HandleChainChanged when a page arrives.
	IsSealPendingAt func(issuedAt int64) bool
	// IsLive reports that broadcast is fetching the order whose ID has this prefix.
	IsLive func(prefix uint64) bool
	// IsResuming reports that the process has just been suspended, so the packets that arrive may be old.
	IsResuming func(now time.Duration) bool
	// GetFeeder returns the link that brings a slow peer its live orders, or nil.
	GetFeeder func() *link.Link
	// LiveBacklog returns the bytes of live bodies that broadcast awaits. Catch-up yields to them.
	LiveBacklog func() int
	// OnRecentOrder is called after the order set has accepted an order that this peer's other
	// neighbors probably lack too, so that broadcast can pass it on.
	OnRecentOrder func(now time.Duration, order *record.VerifiedOrder, payload []byte, from *link.Link)

	// EncodePieces and DecodePayload default to the methods of record.BodyCommitment.
	EncodePieces  func(*record.BodyCommitment, []byte) ([][]byte, error)
	DecodePayload func(*record.BodyCommitment, [][]byte) ([]byte, error)
}

func (c *Config) applyDefaults() {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.SaveState == nil {
		c.SaveState = func([]byte) {}
	}
	if c.IsBlocked == nil {
		c.IsBlocked = func(*link.Link) bool { return false }
	}
	if c.IsChainPending == nil {
		c.IsChainPending = func() bool { return false }
	}
	if c.IsSealPendingAt == nil {
		c.IsSealPendingAt = func(int64) bool { return false }
	}
	if c.IsLive == nil {
		c.IsLive = func(uint64) bool { return false }
	}
	if c.IsResuming == nil {
		c.IsResuming = func(time.Duration) bool { return false }
	}
	if c.GetFeeder == nil {
		c.GetFeeder = func() *link.Link { return nil }
	}
	if c.LiveBacklog == nil {
		c.LiveBacklog = func() int { return 0 }
	}
	if c.EncodePieces == nil {
		c.EncodePieces = (*record.BodyCommitment).EncodePieces
	}
	if c.DecodePayload == nil {
		c.DecodePayload = (*record.BodyCommitment).DecodePayload
	}
}

// Reconciler runs the protocol on every link of a peer.
type Reconciler struct {
	config   Config
	orderSet *orderset.OrderSet
	partners link.Table[partner]

	missing  missingSet
	refused  refusedSet
	fetcher  fetcher
	server   server
	progress progress

	outbox outbox

	probeAt     time.Duration // next periodic digest
	notifyAt    time.Duration // next digest to partners that may lack what catch-up has added
	lastLiveAt  time.Duration // arrival of the last order by broadcast or publication
	deadline    time.Duration
	dropCount   int // OrderSet.DropCount at the last digest to every partner
	warnBudget  wire.Budget
	activeQuery *query // the latest query, until its answer is applied
}

// minTime stands for the time of an event that has not happened. Adding any timeout to it cannot overflow.
const minTime = -wire.Never / 2

// New returns a Reconciler, and subscribes it to config.OrderSet.
func New(config Config) *Reconciler {
	config.applyDefaults()
	r := &Reconciler{
		config: config, orderSet: config.OrderSet,
		fetcher: newFetcher(config.Link), server: newServer(config.Link),
		progress: newProgress(config.OrderSet, config.SavedState),
		probeAt:  wire.Never, notifyAt: wire.Never, lastLiveAt: minTime, deadline: wire.Never,
		warnBudget: wire.NewBudget(0.1, 5),
	}
	for _, id := range config.Published {
		r.outbox.add(id, config.StartedAt)
	}
	r.config.Published = nil
	config.OrderSet.Subscribe(r.handleAccepted)
	return r
}

// HandleLinkUp starts to compare with the link's remote peer.
func (r *Reconciler) HandleLinkUp(now time.Duration, l *link.Link) {
	p := r.partners.Add(l)
	*p = newPartner(l, r.config.Link)
	r.sendDigest(now, p, StageProbe)
	if r.probeAt == wire.Never {
		r.scheduleProbe(now)
	}
}

// HandleLinkDown moves the link's work to other partners.
func (r *Reconciler) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	p := r.partners.Get(l)
	if p == nil {
		return
	}
	r.partners.Delete(l)
	r.saveUsage(now, p)
	r.endComparison(p)
	r.abandonTransfers(p)
	r.wakeAt(now)
}

// HandleMessage processes one message. It ignores unknown kinds.
func (r *Reconciler) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	p := r.partners.Get(l)
	if p == nil {
		return nil
	}
	switch kind {
	case KindDigest:
		return r.handleDigest(now, p, body)
	case KindQuery:
		return r.handleQuery(now, p, body)
	case KindAnswer:
		return r.handleAnswer(now, p, body)
	case KindRequest:
		return r.handleRequest(now, p, body)
	case KindOrder:
		return r.handleOrder(now, p, body)
	case KindPiece:
		return r.handlePiece(now, p, body)
	case KindRefusal:
		return r.handleRefusal(now, p, body)
	case KindCancel:
		return r.handleCancel(now, p, body)
	case KindOffer:
		return r.handleOffer(now, p, body)
	case KindOfferAnswer:
		return r.handleOfferAnswer(now, p, body)
	}
	return nil
}

// Resynchronize compares with l again, for example when it is no longer blocked or has become a neighbor.
// It sends nothing if neither side is known to have changed.
func (r *Reconciler) Resynchronize(now time.Duration, l *link.Link) {
	p := r.partners.Get(l)
	if p == nil {
		return
	}
	if p.sentCount != r.orderSet.Count() {
		r.sendDigest(now, p, StageProbe)
	}
	p.residual = residual{}
	if p.comparison == nil && !p.isConfirmed {
		r.scheduleEvaluation(p, now)
	}
	r.wakeAt(now)
}

// HandleChainChanged retries the orders that were refused under the previous chain, seals or supplements.
func (r *Reconciler) HandleChainChanged(now time.Duration) {
	r.progress.isRecheckDue = true
	r.wakeAt(now)
	if r.refused.isEmpty() {
		return
	}
	r.refused = refusedSet{}
	for _, p := range r.partners.All() {
		p.residual = residual{}
		r.scheduleEvaluation(p, now)
	}
}

// IsBusy reports whether either side of l is still comparing or fetching, so that a visit should stay open.
func (r *Reconciler) IsBusy(l *link.Link) bool {
	p := r.partners.Get(l)
	return p != nil && (!p.hasDigest || p.isComparing() || p.isFinalDue || p.listedCount > 0 || len(p.transfers) > 0 ||
		p.isServed || l.QueuedBytes(link.PriorityCatchUp) > 0)
}

// NextDeadline returns the time at which HandleTimer must be called.
func (r *Reconciler) NextDeadline() time.Duration { return r.deadline }

func (r *Reconciler) wakeAt(deadline time.Duration) { r.deadline = min(r.deadline, deadline) }

// isDue reports whether deadline has come. If not, it makes HandleTimer run then.
func (r *Reconciler) isDue(now, deadline time.Duration) bool {
	if now < deadline {
		r.wakeAt(deadline)
	}
	return now >= deadline
}

// HandleTimer takes every step that is due. Message handlers only record facts and set the deadline,
// so a batch of messages leads to one round of decisions and to batched requests.
func (r *Reconciler) HandleTimer(now time.Duration) {
	if now < r.deadline {
		return
	}
	r.deadline = wire.Never
	r.retractDigests(now)
	for _, p := range r.partners.All() {
		r.expireTransfers(now, p)
		r.applyAnswer(now, p)
		r.expireQuery(now, p)
		if p.isServed && r.isDue(now, p.servedUntil) {
			p.isServed = false
		}
		if r.isDue(now, p.evaluateAt) {
			r.evaluateDigest(now, p)
		}
	}
	r.requestOrders(now)
	r.advanceComparisons(now)
	r.sendDueDigests(now)
	r.updateProgress(now)
	r.sendOffer(now)
	r.expirePieceCache(now)
}

// handleAccepted is called for every order that the order set accepts, from any origin.
func (r *Reconciler) handleAccepted(now time.Duration, write orderset.Write) {
	if write.Origin != orderset.OriginCatchUp {
		r.lastLiveAt = now
	}
	if write.Origin == orderset.OriginPublish {
		r.outbox.add(write.Order.ID(), now+offerDelay)
		r.wakeAt(now + offerDelay)
	}
	r.detectGap(write.Origin)
	r.discardPartial(write.Order.ID())
	if order := r.missing.find(write.Order.ID()); order != nil {
		if order.IssuedAt == write.Order.Header().IssuedAt {
			order.lister.handleListedOrderAccepted(now)
		} else {
			r.suspendFalseLister(now, order.lister)
			for _, p := range order.otherListers {
				p.handleListedOrderAccepted(now)
			}
		}
		r.progress.completedCost += r.estimateCost(order.PayloadSize)
		r.missing.remove(order)
		r.wakeAt(now)
	}
}
