package broadcast

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A neighbor that owes streamCount messages must keep the downlink at minUtilization. Loss explains any gap in fewer.
	streamCount    = 4
	minUtilization = 0.7
	// A feeder fails once maxWithheldCount overdue orders wait for feed.requestBudget. Where there is room for two copies,
	// one is enough: each repair then takes so much of the budget that the second in line can miss its deadline.
	maxWithheldCount = 3
	// maxBlamedCount limits the feeders that one announcement, which may be false, can cause to fail.
	maxBlamedCount = 2
	// A link may be slower than its nominal rate, so those two failures are limited to one in each
	// rateFailureInterval, after rateFailureBurst.
	rateFailureInterval = 20 * time.Second
	rateFailureBurst    = 3
	// When two feeders in a row deliver something and fail while they are still heard, the downlink is the likely cause. The peer then divides
	// the expected rate by slowdownStep, up to maxSlowdown in all, and undoes one step after each slowdownLifetime.
	slowdownStep     = 2
	maxSlowdown      = 5
	slowdownLifetime = 5 * time.Minute
	// uselessReliability makes the announcements of a feeder that delivered nothing count for nothing.
	uselessReliability = 0.1
	// maxLostCount pieces in a row that were sent and did not arrive are too many even for a proven neighbor.
	maxLostCount = 10
	// successorProbeCount neighbors are probed while the feeder pauses.
	successorProbeCount = 4
	// maxQueueExcuse bounds how long a full downlink excuses a neighbor that delivers nothing.
	maxQueueExcuse = 8 * time.Second
)

// audit is what a slow peer needs to judge its sources.
type audit struct {
	// filledUntil is the time up to which the downlink has kept up with minUtilization. It had receivedBytes at meteredAt.
	filledUntil, meteredAt time.Duration
	receivedBytes          int64
	rateFailureBudget      wire.Budget
	// slowdown is the nominal rate over the expected one, since slowdownAt. The last feeder that delivered something failed at partialFailureAt, or 0.
	slowdown                     float64
	slowdownAt, partialFailureAt time.Duration
	failedFeeder                 *neighbor       // it delivered something, and has not been heard since its failure
	dueTimes                     []time.Duration // storage for listDueTimes
}

func newAudit() audit {
	return audit{slowdown: 1, rateFailureBudget: wire.NewBudget(1/rateFailureInterval.Seconds(), rateFailureBurst)}
}

// auditSources gives up on every neighbor that is late with what it owes, and returns the time of the next audit.
func (b *Broadcaster) auditSources(now time.Duration) time.Duration {
	a, receivedBytes := &b.feed.audit, b.config.Endpoint.CountReceivedBytes()
	b.updateSlowdown(now)
	if n := b.feed.feeder; n != nil {
		credit := b.computeServiceTime(n, int(float64(min(receivedBytes-a.receivedBytes, 1<<20))/minUtilization))
		a.filledUntil = min(now, max(a.filledUntil, a.meteredAt-b.getGapLimit(n))+credit)
	}
	a.receivedBytes, a.meteredAt = receivedBytes, now

	deadline := wire.Never
	for _, n := range b.neighbors {
		if b.hasClaimedTooManyLosses(n) {
			b.handleServiceFailure(now, n)
			deadline = now + requestTimerResolution
		}
		dueTimes := b.listDueTimes(n)
		if len(dueTimes) == 0 && b.isFeeder(n) && n.link.LastHeard() <= b.feed.chosenAt && len(b.neighbors) > 1 && n.service.failedAt < b.feed.chosenAt {
			dueTimes = append(dueTimes, b.feed.chosenAt+b.getReplyTime(n)) // the acknowledgement of the subscription
		}
		if len(dueTimes) == 0 {
			continue
		}
		if b.isFeeder(n) {
			deadline = min(deadline, b.probeSuccessors(now, dueTimes[0]))
		}
		stoppedAt := min(b.computeSilenceDeadline(now, n, dueTimes), b.computeWithholdingDeadline(n, dueTimes))
		if failAt := min(stoppedAt, max(b.computeRateDeadline(n, dueTimes), a.rateFailureBudget.ReadyAt(now, 1))); now < failAt {
			deadline = min(deadline, failAt)
			continue
		}
		if now < stoppedAt {
			a.rateFailureBudget.Charge(now, 1)
		}
		b.handleServiceFailure(now, n)
		deadline = now + requestTimerResolution
	}
	return deadline
}

// updateSlowdown counts the failure of a feeder that is heard again at once. One that has stopped says nothing about the downlink.
func (b *Broadcaster) updateSlowdown(now time.Duration) {
	a := &b.feed.audit
	for ; a.slowdown > 1 && now >= a.slowdownAt+slowdownLifetime; a.slowdownAt += slowdownLifetime {
		a.slowdown = max(1, a.slowdown/slowdownStep)
	}
	n := a.failedFeeder
	if n == nil || n.link.LastHeard() <= n.service.failedAt {
		return
	}
	if a.failedFeeder = nil; now-n.service.failedAt > b.getReplyTime(n)+b.getGapLimit(n) {
		return
	}
	if a.partialFailureAt > 0 && now-a.partialFailureAt < failureMemory {
		a.slowdown, a.slowdownAt = min(a.slowdown*slowdownStep, maxSlowdown), now
	}
	a.partialFailureAt = now
}

// probeSuccessors tests the best neighbors once the feeder owes something and has paused, so that one of them is known
// to be running if it fails. It returns the time at which to call it again.
func (b *Broadcaster) probeSuccessors(now, dueAt time.Duration) time.Duration {
	f := b.feed
	quietSince := max(f.feeder.link.LastHeard(), f.chosenAt)
	probeAt := max(dueAt, quietSince+b.getGapLimit(f.feeder)/2)
	if f.probedAt > quietSince {
		probeAt = max(probeAt, f.probedAt+b.getGapLimit(f.feeder))
	}
	if now < probeAt {
		return probeAt
	}
	f.probedAt = now
	ranked := slices.Clone(b.neighbors)
	slices.SortStableFunc(ranked, func(x, y *neighbor) int { return cmp.Compare(b.rateSource(now, y), b.rateSource(now, x)) })
	f.feeder.link.Probe()
	for _, n := range ranked[:min(len(ranked), successorProbeCount)] {
		if n.link.UnansweredSince() == wire.Never {
			n.link.Probe()
		}
	}
	return now + b.getGapLimit(f.feeder)
}

// hasClaimedTooManyLosses reports whether loss cannot explain the pieces that n has counted as sent.
func (b *Broadcaster) hasClaimedTooManyLosses(n *neighbor) bool {
	limit := maxLostCount
	if !n.service.isProven {
		limit = streamCount - 1
	}
	return n.service.lostCount >= limit
}

// listDueTimes returns the earliest times, in order, at which the envelopes and pieces that n owes were due.
func (b *Broadcaster) listDueTimes(n *neighbor) []time.Duration {
	times := b.feed.audit.dueTimes[:0]
	for _, t := range b.fetches {
		if s := t.fetch.findSource(n); s != nil {
			count := s.grantedCount - s.getAwaitedCount()
			for _, next := range s.expiries {
				for ; count < next.grantedCount; count++ {
					times = append(times, next.firstPieceAt)
				}
			}
		}
	}
	if b.isFeeder(n) {
		for _, order := range b.missing {
			if order.isOwed() {
				times = append(times, max(order.announcedAt, max(order.feederAskedAt, b.feed.chosenAt)+b.getReplyTime(n)))
			}
		}
	}
	slices.Sort(times)
	b.feed.audit.dueTimes = times
	return times
}

// getAcknowledgementTime returns the time within which n has usually acknowledged a packet. On new links,
// the least round trip rests on a single sample, and is as long as the mean.
func (b *Broadcaster) getAcknowledgementTime(n *neighbor) time.Duration {
	roundTrip := 2 * b.bestRoundTrip
	for _, other := range b.neighbors {
		roundTrip = min(roundTrip, max(other.link.RoundTrip()*4/3, b.bestRoundTrip))
	}
	return roundTrip + b.computeServiceTime(n, 3*typicalEnvelopeSize)
}

// computeSilenceDeadline returns when n counts as stopped because no packet comes from it.
func (b *Broadcaster) computeSilenceDeadline(now time.Duration, n *neighbor, dueTimes []time.Duration) time.Duration {
	gapLimit, lastHeard := b.getGapLimit(n), n.link.LastHeard()
	// The loss of one envelope is too common to condemn a neighbor that was heard lately.
	deadline := dueTimes[0] + 2*gapLimit
	if lastHeard < dueTimes[0]-2*gapLimit {
		deadline = dueTimes[0] + gapLimit*3/5
	} else if len(dueTimes) > 1 {
		deadline = min(deadline, dueTimes[1]+gapLimit*3/5)
	}
	deadline = max(deadline, lastHeard+gapLimit)
	if f := b.feed; b.isFeeder(n) && lastHeard <= max(f.chosenAt, f.probedAt) { // it has not acknowledged a subscription or a probe
		sentAt := max(f.probedAt, dueTimes[0])
		if lastHeard <= f.chosenAt {
			sentAt = f.chosenAt
		}
		sentAt = max(sentAt, min(max(f.audit.filledUntil, b.lastPieceAt)-b.bestRoundTrip, sentAt+maxQueueExcuse))
		deadline = min(deadline, sentAt+b.getAcknowledgementTime(n))
	}
	// A successor that has stopped too would cost a whole round trip, so it is worth waiting for a sign of one that has not.
	isSuccessor := func(other *neighbor) bool { return other.isReliable() && b.hasOutlivedFeeder(other) }
	if now >= deadline && now < deadline+gapLimit && !slices.ContainsFunc(b.neighbors, isSuccessor) {
		return now + gapLimit/16
	}
	return deadline
}

// computeWithholdingDeadline returns when n counts as stopped because it delivers nothing, although it may be heard.
func (b *Broadcaster) computeWithholdingDeadline(n *neighbor, dueTimes []time.Duration) time.Duration {
	if f := b.feed; b.isFeeder(n) && n.service.servedAt < f.chosenAt {
		// A new feeder fails sooner: once it owes more than loss explains, or anything while a proven successor is at hand.
		hasSuccessor := slices.ContainsFunc(b.neighbors, func(other *neighbor) bool { return other.service.isProven && other.service.servedAt > f.chosenAt })
		if hasSuccessor && !n.service.isProven {
			f.streamDueAt = min(f.streamDueAt, dueTimes[0])
		} else if len(dueTimes) >= streamCount {
			f.streamDueAt = min(f.streamDueAt, dueTimes[streamCount-1])
		}
		if f.streamDueAt != wire.Never {
			return max(f.streamDueAt, min(max(b.lastPieceAt, f.audit.filledUntil), f.streamDueAt+maxQueueExcuse)) + b.getGapLimit(n)*4/5
		}
	}
	deadline := max(n.service.servedAt, dueTimes[0]) + b.getGapLimit(n) + b.getTimeout(n)
	return max(deadline, min(b.feed.audit.filledUntil+b.getGapLimit(n), deadline+maxQueueExcuse))
}

// computeRateDeadline returns when n counts as too slow. No neighbor is, while others fill the downlink.
func (b *Broadcaster) computeRateDeadline(n *neighbor, dueTimes []time.Duration) time.Duration {
	switch {
	case b.isFeeder(n) && (b.waitingCount >= maxWithheldCount || b.waitingCount > 0 && !isSingleCopy(b.config.Link)):
		return b.feed.chosenAt + 2*b.getRequestTimeout(n)
	case len(dueTimes) >= streamCount:
		return max(b.feed.audit.filledUntil, dueTimes[streamCount-1]) + b.getGapLimit(n)
	}
	return wire.Never
}

func (b *Broadcaster) handleServiceFailure(now time.Duration, n *neighbor) {
	b.settleGrants(n)
	if n.updateReliability(0); b.isFeeder(n) && n.service.servedAt < b.feed.chosenAt && now-b.feed.audit.filledUntil > b.getGapLimit(n)/2 {
		n.reliability = min(n.reliability, uselessReliability) // it has delivered nothing to an idle downlink
	}
	n.service.failedAt, n.service.isProven, n.service.lostCount = now, false, 0
	if b.isFeeder(n) {
		if n.service.servedAt > b.feed.chosenAt {
			b.feed.audit.failedFeeder = n
		}
		for _, order := range b.missing {
			if order.announcedAt+b.getReplyTime(n) < now {
				order.blamedCount++
			}
		}
		b.feed.chosenAt, b.feed.streamDueAt = now, wire.Never // in case there is no other
		b.chooseFeeder(now)
	}
}

// settleGrants stops counting on any piece from n.
func (b *Broadcaster) settleGrants(n *neighbor) {
	for _, t := range b.getFetches() {
		if s := t.fetch.findSource(n); s != nil {
			s.settledCount, s.expiries = s.grantedCount, nil
			n.link.Cancel(KindGrant, t.prefix)
		}
	}
}
