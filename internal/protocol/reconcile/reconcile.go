// Package reconcile finds the orders that a peer lacks, whatever the reason: it was offline, it was partitioned,
// or every offer was lost. Package transfer fetches them.
//
// Peers exchange constant-size digests. After a mismatch, the peer that may lack orders narrows the difference
// with range queries, newest range first. The asking side keeps all state; the serving side only answers, within
// budgets. The package does no I/O and is not safe for concurrent use. docs/protocol.md describes
// the protocol.
package reconcile

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Config holds the dependencies of a Reconciler. Only SavedState and the fields from IsProvenExact on may be nil.
type Config struct {
	OrderSet *orderset.OrderSet
	Endpoint *link.Endpoint
	Transfer *transfer.Transfer
	Random   *rand.Rand
	Logger   *slog.Logger
	// IsBehindNAT lowers the rate of periodic digests.
	IsBehindNAT bool

	// SavedState is the last value given to SaveState. It records an open Gap.
	SavedState []byte
	SaveState  func([]byte)

	// IsBlocked reports that no orders may be taken from a link yet. Call Resynchronize when that ends.
	IsBlocked func(*link.Link) bool
	// IsChainPending reports that this peer is comparing or extending its chain, so blocked links may soon be unblocked.
	IsChainPending func() bool
	// IsWitness reports that the operator has named the remote peer of a link.
	IsWitness func(*link.Link) bool
	// IsProvenExact reports that a witness has lately held the same orders, which makes most periodic digests needless.
	IsProvenExact func(now time.Duration) bool
	// ListWitnessClaims returns the claims of witnesses that still count after the end of their links.
	ListWitnessClaims func() []*Claims
	// OnGap reports that Status.Gap has begun, which HandleHeadsRepaired ends.
	OnGap func()
	// SupportsRanks reports whether the remote peer of a link accepts tombstones.
	SupportsRanks func(*link.Link) bool
	// IsAbandoned reports that a held order is known to be in no seal of its generation, so that no peer accepts it.
	IsAbandoned func(*orderset.Entry) bool
}

// Reconciler runs the protocol on every link of a peer.
type Reconciler struct {
	timerRanAt time.Duration
	config     Config
	orderSet   *orderset.OrderSet
	transfer   *transfer.Transfer
	partners   link.Table[partner]
	progress   progress

	probeAt     time.Duration // next periodic digest
	notifyAt    time.Duration // next digest to partners that may lack what catch-up has added
	lastLiveAt  time.Duration // arrival of the last live or published order
	queriedAt   time.Duration // of the last query to any partner
	deadline    time.Duration
	dropCount   int // OrderSet.DropCount at the last digest to every partner
	warnBudget  wire.Budget
	activeQuery *query // the latest query, until its answer is applied
}

const (
	// minTime stands for the time of an event that has not happened. Adding any timeout to it cannot overflow.
	minTime = -wire.Never / 2
	// pollInterval is how often the missing set is checked while work waits for it.
	pollInterval = 500 * time.Millisecond
)

// New returns a Reconciler, and subscribes it to config.OrderSet.
func New(config Config) *Reconciler {
	r := &Reconciler{
		config: config, orderSet: config.OrderSet, transfer: config.Transfer,
		progress: newProgress(config.OrderSet, config.SavedState),
		probeAt:  wire.Never, notifyAt: wire.Never, lastLiveAt: minTime, deadline: wire.Never,
		warnBudget: wire.NewBudget(0.1, 5),
	}
	config.OrderSet.Subscribe(r.handleAccepted)
	return r
}

func (r *Reconciler) getAccess() link.AccessEstimate { return r.config.Endpoint.GetAccessEstimate() }

// HandleLinkUp starts to compare with the link's remote peer.
func (r *Reconciler) HandleLinkUp(now time.Duration, l *link.Link) {
	p := r.partners.Add(l)
	*p = partner{
		link: l, evaluateAt: wire.Never, backoffUntil: minTime, servedUntil: minTime,
		exchangeBudget: wire.NewBudget(1/r.computeProbeInterval().Seconds(), exchangeBurst),
	}
	r.sendDigest(now, p, StageProbe)
	r.sendEvictedOrders(p)
	if r.probeAt == wire.Never {
		r.scheduleProbe(now)
	}
}

// HandleLinkDown forgets l.
func (r *Reconciler) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	if p := r.partners.Get(l); p != nil {
		r.partners.Delete(l)
		r.endComparison(p)
		r.wakeAt(now)
	}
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
	case KindEvicted:
		return r.handleEvictedOrders(now, p, body)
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

// Compare starts a new exchange of digests with l, unless one is in progress.
func (r *Reconciler) Compare(now time.Duration, l *link.Link) {
	if p := r.partners.Get(l); p != nil && !p.isComparing() {
		p.residual = residual{}
		r.sendDigest(now, p, StageProbe)
	}
}

// SendDigest tells the remote peer of l what this peer holds now, even during a comparison.
func (r *Reconciler) SendDigest(now time.Duration, l *link.Link) {
	if p := r.partners.Get(l); p != nil {
		r.sendDigest(now, p, StageProbe)
	}
}

// HasReconciled reports whether a comparison with the set of l that has the given size and newest issue time
// has ended, and has left nothing to fetch.
func (r *Reconciler) HasReconciled(l *link.Link, count int, newestIssuedAt int64) bool {
	p := r.partners.Get(l)
	if p == nil || !p.isConfirmed || p.isComparing() || r.transfer.CountListed() > 0 || p.compared.Until < newestIssuedAt {
		return false
	}
	// A digest also covers the postdated orders beyond newestIssuedAt.
	postdated := Digest{From: newestIssuedAt + 1, Until: p.compared.Until}
	return p.compared.Count == count+r.orderSet.HeldIndex().Summarize(postdated.getRange()).Count &&
		(p.compared.Until == newestIssuedAt || p.compared.Until > newestIssuedAt+orderset.MaxIssueLead.Milliseconds())
}

// HandleChainChanged looks again for the orders that were refused under the previous chain, seals or supplements.
// Call it before transfer.Transfer.HandleChainChanged, which forgets them.
func (r *Reconciler) HandleChainChanged(now time.Duration) {
	r.progress.isRecheckDue = true
	r.wakeAt(now)
	for _, p := range r.partners.All() {
		// A partner does not list an abandoned order that it has pruned, so a residual may stand for one without a refusal.
		if p.residual = (residual{}); r.transfer.HasRefusals() {
			r.scheduleEvaluation(p, now)
		}
	}
}

// HandleListingDropped follows transfer.Observer.HandleListingDropped. Comparisons that counted the order as known
// are repeated, so if it exists and some partner can serve it, it is listed again.
func (r *Reconciler) HandleListingDropped(now time.Duration, l *link.Link, listing transfer.Listing) {
	if p := r.partners.Get(l); p != nil && l.IsOpen() {
		r.addUnavailable(p, ListedEntry{Listing: listing})
		p.isProvisional, p.compared = true, Digest{}
		r.backOff(now, p, "listed orders are not served")
	}
	for _, p := range r.partners.All() {
		if p.isProvisional {
			p.isProvisional, p.residual = false, residual{}
			r.scheduleEvaluation(p, now)
		}
	}
}

// IsBusy reports whether either side of l is still comparing or fetching, so that a visit should stay open.
func (r *Reconciler) IsBusy(now time.Duration, l *link.Link) bool {
	p := r.partners.Get(l)
	return p != nil && (!p.hasDigest || p.isComparing() || p.isFinalDue || now < p.servedUntil) || r.transfer.IsBusy(now, l)
}

// NextDeadline returns the time at which HandleTimer must be called.
func (r *Reconciler) NextDeadline() time.Duration {
	if r.dropCount != r.orderSet.DropCount() {
		return wire.Past
	}
	return r.deadline
}

func (r *Reconciler) wakeAt(deadline time.Duration) { r.deadline = min(r.deadline, deadline) }

// wakeAfter is wakeAt for a deadline that matters only while it lies ahead.
func (r *Reconciler) wakeAfter(now, deadline time.Duration) {
	if deadline > now {
		r.wakeAt(deadline)
	}
}

// HandleTimer takes every step that is due. Message handlers only record facts and set the deadline,
// so a batch of messages leads to one round of decisions.
func (r *Reconciler) HandleTimer(now time.Duration) {
	r.deadline, r.timerRanAt = wire.Never, now
	r.retractDigests(now)
	for _, p := range r.partners.All() {
		r.applyAnswer(now, p)
		r.expireQuery(now, p)
		r.refetchEvictedOrders(now, p)
		if now >= p.evaluateAt {
			r.evaluateDigest(now, p)
		}
		r.wakeAfter(now, p.evaluateAt)
	}
	r.advanceComparisons(now)
	r.sendDueDigests(now)
	r.updateProgress(now)
	if r.transfer.CountListed() > 0 {
		r.wakeAt(now + pollInterval)
	}
}

// handleAccepted is called for every order that the order set accepts, from any origin.
func (r *Reconciler) handleAccepted(now time.Duration, write orderset.Write) {
	r.detectGap(write.Origin)
	if write.Origin != orderset.OriginCatchUp {
		r.lastLiveAt = now
		return
	}
	r.progress.fetchedCount++
	r.scheduleNotification(now)
	if r.transfer.CountListed()%minEntryLimit == 0 {
		r.wakeAt(now)
	}
	r.wakeAt(now + pollInterval)
}

// summarizeKnown summarizes the known orders: those that are held or missing. Comparisons use the known
// orders, so that a second partner does not list what the first has listed.
func (r *Reconciler) summarizeKnown(keys orderset.Range) orderset.Summary {
	summary := r.orderSet.HeldIndex().Summarize(keys)
	for listing := range r.transfer.Listings(keys) {
		summary.Add(&listing.ID)
	}
	return summary
}

// findKnownSplitKey returns a key with about count known orders, and at least that many, from it up to end.
func (r *Reconciler) findKnownSplitKey(end orderset.Key, count int) (orderset.Key, bool) {
	key, found := r.orderSet.HeldIndex().FindSplitKey(end, count)
	for listing := range r.transfer.Listings(orderset.Range{From: key, To: end}) {
		count--
		if count == 0 {
			return listing.Key(), true
		}
	}
	return key, found
}
