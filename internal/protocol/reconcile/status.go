package reconcile

import (
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A peer becomes synchronized when it lacks nothing that its partners hold, and either confirmationQuorum
	// partners have confirmed that or confirmationDelay has passed since the first did.
	confirmationQuorum = 3
	confirmationDelay  = 2 * time.Second

	// A synchronized peer that finds at most maxRecentOrders missing treats those within maxRecentAge
	// of its newest order as live orders that the push missed.
	maxRecentOrders = 16
	maxRecentAge    = 10 * time.Minute
)

// Gap is a span of issue times, in Unix milliseconds, that left the retention window while this peer was away.
// Orders issued after From and before Until, if there were any, may never be delivered here.
type Gap struct{ From, Until int64 }

// Status describes the progress of reconciliation.
type Status struct {
	// Synchronized is true if this peer has partners, and has everything that they are known to hold.
	Synchronized bool
	// MissingCount and MissingBytes (payloads) are estimates from the partners' unverified claims.
	MissingCount  int
	MissingBytes  int64
	TimeRemaining time.Duration
	// Gap is the latest gap, or nil.
	Gap *Gap

	// Counters since the start.
	FetchedCount, QueryCount int
	ServedBytes              int64
}

// progress tracks whether the peer is synchronized, and how fast it gets there.
type progress struct {
	isSynchronized bool
	isComparing    bool // with a partner that has not failed
	// isRecheckDue is set from a change of the chain or a seal until the comparisons that it causes have ended.
	isRecheckDue bool
	// completeUntil is the newest issue time when the peer last knew that it lacked nothing.
	completeUntil  int64
	confirmedAt    time.Duration // of the first confirmation since the peer last had none
	synchronizedAt time.Duration // when isSynchronized was last set
	gap            *Gap

	startedAt, completedCost time.Duration // of the current catch-up; see estimateCost
	fetchedCount, queryCount int
	servedBytes              int64
}

func newProgress(held *orderset.OrderSet, savedState []byte) progress {
	p := progress{completeUntil: held.NewestIssuedAt(), confirmedAt: wire.Never}
	reader := wire.NewReader(savedState)
	if gap := (Gap{From: int64(reader.Uint64()), Until: int64(reader.Uint64())}); reader.Err() == nil {
		p.gap = &gap
	}
	return p
}

func (p *progress) handleListing(now time.Duration, previousCount, listedCount int) {
	if previousCount == 0 {
		p.startedAt, p.completedCost = now, 0
	}
	if previousCount+listedCount > maxRecentOrders {
		p.isSynchronized = false
	}
}

// detectGap runs after each accepted order. A live order at a synchronized peer is no evidence of a gap,
// however far it moves the window: the network has only been quiet.
func (r *Reconciler) detectGap(origin orderset.Origin) {
	p := &r.progress
	isComplete := p.isSynchronized && origin != orderset.OriginCatchUp
	if start := r.orderSet.WindowStart(); !isComplete && p.completeUntil > 0 && start > p.completeUntil {
		if p.gap == nil || *p.gap != (Gap{p.completeUntil, start}) {
			p.gap = &Gap{From: p.completeUntil, Until: start}
			r.config.SaveState(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(p.gap.From)), uint64(start)))
			r.config.Logger.Warn("peer was away longer than the retention window; orders issued in the gap cannot be fetched",
				"gap_from", time.UnixMilli(p.gap.From).UTC(), "gap_until", time.UnixMilli(start).UTC())
		}
	}
	if p.isSynchronized {
		p.completeUntil = r.orderSet.NewestIssuedAt()
	}
}

func (r *Reconciler) updateProgress(now time.Duration) {
	state := &r.progress
	confirmedCount, isComparing := 0, false
	for _, p := range r.partners.All() {
		if p.isConfirmed {
			confirmedCount++
		}
		// A partner that has failed or used up its budget cannot keep the peer unsynchronized.
		isComparing = isComparing || p.isComparing() && p.backoff < 4*minBackoff && p.exchangeBudget.Available(now) >= 1
	}
	state.isComparing, state.isRecheckDue = isComparing, state.isRecheckDue && isComparing
	if confirmedCount == 0 {
		state.isSynchronized, state.confirmedAt = false, wire.Never
		return
	}
	state.confirmedAt = min(state.confirmedAt, now)
	if !state.isSynchronized && !isComparing && r.missing.countUndeferred() == 0 &&
		(confirmedCount >= confirmationQuorum || r.isDue(now, state.confirmedAt+confirmationDelay)) {
		state.isSynchronized, state.synchronizedAt, state.completeUntil = true, now, r.orderSet.NewestIssuedAt()
	}
}

// estimateCost returns the time for which fetching an order occupies the scarcer of downlink and processor.
func (r *Reconciler) estimateCost(payloadSize int) time.Duration {
	return max(link.ComputeTransmitTime(estimateTransferBytes(payloadSize), downlinkShare*r.config.Link.DownlinkKbit),
		time.Duration(float64(r.estimateVerificationTime())/processorShare))
}

// Status returns the current progress.
func (r *Reconciler) Status(now time.Duration) Status {
	state := &r.progress
	status := Status{
		Synchronized: state.isSynchronized && !state.isRecheckDue && r.missing.countUndeferred() == 0, Gap: state.gap,
		FetchedCount: state.fetchedCount, QueryCount: state.queryCount, ServedBytes: state.servedBytes,
	}
	listedCount := r.missing.getCount()
	if status.Synchronized || listedCount == 0 {
		return status
	}
	unlistedCount := 0
	for _, p := range r.partners.All() {
		if p.comparison != nil && p.provenCount > 0 {
			unlistedCount = max(unlistedCount, p.digest.Count-r.summarizeKnown(p.digest.getRange()).Count)
		}
	}
	var cost time.Duration
	r.missing.visit(orderset.Range{To: orderset.MaxKey}, func(order *missingOrder) { cost += r.estimateCost(order.PayloadSize) })
	// Unlisted orders are assumed to be like the listed ones, and the pace so far to continue.
	scale, slowdown := float64(listedCount+unlistedCount)/float64(listedCount), 1.0
	if state.completedCost > time.Second {
		slowdown = max(1, float64(now-state.startedAt)/float64(state.completedCost))
	}
	status.MissingCount, status.MissingBytes = listedCount+unlistedCount, int64(scale*float64(r.missing.payloadBytes))
	status.TimeRemaining = time.Duration(min(scale*slowdown*float64(cost), float64(wire.Never/2)))
	return status
}
