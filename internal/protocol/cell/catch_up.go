package cell

import (
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A station catches up by the replay that follows its join. It then reconciles with its base like any neighbor, but only
// for a reason, and when that would not fetch the orders that are about to be broadcast.
const (
	// A comparison waits for joins and broadcasts to end, but for no more than maxComparisonDelay.
	maxComparisonDelay = 3 * time.Minute
	// A proof that is unsatisfied after gapTimeout, although the channel is idle, shows a gap.
	gapTimeout = 10 * time.Second
	// noReplay is the completeUntil of a join that asks only for the orders that it names.
	noReplay = math.MaxInt64 - 1
)

// catchUp is the state of a station's search for the orders that it has missed.
type catchUp struct {
	// completeUntil is the newest issue time as of when the station last knew that it lacked no order.
	completeUntil int64
	// isReplaying means that the base may still broadcast orders for the latest join, which isJoinPending until its welcome.
	isReplaying, isJoinPending bool
	// isReconciling means that the reconciler knows the link.
	isReconciling bool
	// neededAt is when a comparison became necessary, or wire.Never. isForced means that the one at comparedAt was overdue.
	neededAt, comparedAt time.Duration
	isForced             bool
	// gapAt is when a gap needs a comparison, or wire.Never.
	gapAt time.Duration
	// hasRefusedItem means that a broadcast order was refused under the present chain, seals and supplements.
	hasRefusedItem bool
	// dropCount is the latest result of OrderSet.DropCount.
	dropCount int
}

func newCatchUp(orders *orderset.OrderSet) catchUp {
	return catchUp{
		completeUntil: orders.NewestIssuedAt(), dropCount: orders.DropCount(),
		neededAt: wire.Never, comparedAt: wire.Past, gapAt: wire.Never,
	}
}

func (s *Station) requireComparison(now time.Duration) {
	s.catchUp.neededAt = min(s.catchUp.neededAt, now)
	s.wakeAt(now)
}

// handleAccepted tells the base of an order that has not come from it, such as a publication or a courier's.
func (s *Station) handleAccepted(now time.Duration, write orderset.Write) {
	s.wakeHeldItems(now)
	switch id := write.Order.ID(); {
	case s.link == nil || id == s.held.acceptedID:
	case write.Origin == orderset.OriginCatchUp:
		s.requireComparison(now)
	default:
		s.config.Offer(now, s.link, id)
	}
}

// requestReplay asks for the orders that a proof names, and for those that were issued after completeUntil.
func (s *Station) requestReplay(now time.Duration, completeUntil int64) {
	s.catchUp.isReplaying, s.catchUp.isJoinPending = true, true
	if s.link != nil {
		s.sendJoin(now, s.link, s.base, completeUntil)
		return
	}
	s.beginListenerJoin(now, completeUntil)
	s.joinAt = now + joinInterval
}

// repairGap first asks for a broadcast, which the whole cell may need, and then compares at a random time.
func (s *Station) repairGap(now time.Duration) {
	c := &s.catchUp
	switch hasGap := s.config.Checkpoints.HasUnsatisfiedProof(now, gapTimeout); {
	case !hasGap:
		c.gapAt = wire.Never
	case !s.isIdle() || len(s.held.items) > 0 || now < s.shardAt+beaconInterval/2:
	case c.gapAt == wire.Never:
		if c.gapAt = now + gapTimeout + drawDelay(s.config.Random, 4*s.getCellWindow()); len(s.config.Checkpoints.ListMissingOrders()) > 0 {
			s.requestReplay(now, noReplay)
		}
	case now >= c.gapAt:
		c.gapAt = wire.Never
		s.requireComparison(now)
	}
}

func (s *Station) advanceCatchUp(now time.Duration) {
	c, r := &s.catchUp, &s.receiver
	if !s.hasLiveBase(now) || s.link != nil && s.dialer.dialAt != wire.Never { // It is leaving this base.
		return
	}
	if r.hasLostBlocks && s.isDue(now, s.joinAt) {
		r.hasLostBlocks = false
		s.requireComparison(now)
		s.requestReplay(now, c.completeUntil)
	}
	mayBeReplay := func(p *partial) bool { return p.isReplay || p.shards == nil }
	c.isReplaying = c.isReplaying && (c.isJoinPending && now < s.joinAt || r.hasReplay || slices.ContainsFunc(r.partials, mayBeReplay))
	if c.dropCount != s.config.OrderSet.DropCount() {
		c.dropCount, c.neededAt = s.config.OrderSet.DropCount(), min(c.neededAt, now)
	}
	if s.repairGap(now); s.link == nil || c.neededAt == wire.Never || c.isReplaying || now < c.comparedAt+comparisonDuration {
		return
	}
	isOverdue := now > c.neededAt+maxComparisonDelay
	if !isOverdue && (!s.isIdle() || s.getDialLoad(s.base) > minDialLoad/2) {
		return
	}
	if c.neededAt, c.comparedAt, c.isForced = wire.Never, now, isOverdue; c.isReconciling {
		s.config.Reconciler.Compare(now, s.link)
	} else {
		c.isReconciling = true
		s.config.Reconciler.HandleLinkUp(now, s.link)
	}
}

// IsOnChannel reports whether the packets of l take air time.
func (s *Station) IsOnChannel(l *link.Link) bool {
	return IsCellLink(l) || !s.config.IsOnSite(l.Address())
}

// MayReconcile reports whether the station exchanges digests on l now. With a witness it does so only as a fallback.
func (s *Station) MayReconcile(now time.Duration, l *link.Link) bool {
	if l == s.link {
		return now < s.catchUp.comparedAt+comparisonDuration
	}
	return !s.IsOnChannel(l) || s.isInFallback(now)
}

// FilterIncoming returns false for a digest that would start a needless comparison.
func (s *Station) FilterIncoming(now time.Duration, l *link.Link, kind wire.Kind) bool {
	switch {
	case kind != reconcile.KindDigest:
		return true
	case l != s.link:
		return s.MayReconcile(now, l)
	case s.dialer.dialAt != wire.Never:
		return false
	case !s.catchUp.isForced && !s.isIdle():
		s.requireComparison(now)
		return false
	}
	return true
}

// IsWithheld reports whether a message must not be sent on l.
func (s *Station) IsWithheld(now time.Duration, l *link.Link, kind wire.Kind) bool {
	return kind == reconcile.KindDigest && !s.MayReconcile(now, l)
}
