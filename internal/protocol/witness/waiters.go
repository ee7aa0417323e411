package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// waiter is a call of Confirm that has no result yet.
type waiter struct {
	job    *job
	report func(Confirmation)
	// progressAt is the latest progress of its own batch or of an earlier call.
	calledAt, progressAt time.Duration
}

// answerWaiters ends each call once its record is confirmed or has timed out. Orders share the uplink, so the progress
// of a call's own batch and of earlier calls counts for it. That of later calls does not, or a burst would never end it.
func (s *Service) answerWaiters(now time.Duration) {
	c := &s.confirmations
	if len(c.waiters) == 0 {
		return
	}
	var remaining []waiter
	progressAt, byteCount, includedCount, minTimeout := wire.Past, 0, 0, s.findMinLinkTimeout()
	for _, w := range c.waiters {
		for ; includedCount < len(c.waiters) && c.waiters[includedCount].calledAt <= w.calledAt+batchPeriod; includedCount++ {
			j := c.waiters[includedCount].job
			progressAt, byteCount = max(progressAt, j.progressAt), byteCount+j.size
		}
		w.progressAt = max(w.progressAt, progressAt)
		deadline := w.progressAt + confirmationTimeout
		if s.isUnsealed(w.job) {
			deadline = w.calledAt + confirmationTimeout
		} else if minTimeout != wire.Never {
			deadline += transferFactor * (minTimeout + s.config.Endpoint.GetAccessEstimate().Uplink.ComputeTransmitTime(byteCount))
		}
		confirmation := s.summarizeJob(w.job)
		if now < deadline && (!confirmation.IsConfirmed || s.awaitsSuccessor(w.job) || s.awaitsTime(now, w.job)) {
			remaining = append(remaining, w)
			s.wakeAt(deadline)
			continue
		}
		w.job.waiterCount--
		if !confirmation.IsConfirmed && s.config.OrderSet.Contains(record.OrderID(w.job.id)) {
			// The caller is told that the order still spreads, although it may have come from a neighbor.
			if !w.job.isPublication {
				s.republications.addID(record.OrderID(w.job.id))
			}
			w.job.isPublication, w.job.wasConfirmed = true, false
		}
		w.report(confirmation)
	}
	c.waiters = remaining
}

// isUnsealed reports whether j's order has missed its seal, so that no upload can get it confirmed.
func (s *Service) isUnsealed(j *job) bool {
	return slices.Contains(s.config.Chain.ListUnsealedOrders(), record.OrderID(j.id))
}

// findMinLinkTimeout returns wire.Never if no link answers.
func (s *Service) findMinLinkTimeout() time.Duration {
	minTimeout := wire.Never
	for l := range s.config.Endpoint.Links() {
		if l.IsResponsive() {
			minTimeout = min(minTimeout, l.GetEstimate().Timeout)
		}
	}
	return minTimeout
}

// WakeWaiters follows the verification of a header, which a call of Confirm may await.
func (s *Service) WakeWaiters(now time.Duration) {
	if len(s.confirmations.waiters) > 0 {
		s.wakeAt(now)
	}
}

// awaitsSuccessor reports whether a witness has named a later order whose header this peer has yet to verify.
func (s *Service) awaitsSuccessor(j *job) bool {
	isUnknown := func(prefix uint64) bool { return !s.config.Successors.IsHeaderKnown(prefix) }
	return slices.ContainsFunc(j.holders, func(h *holder) bool { return slices.ContainsFunc(h.successors, isUnknown) })
}

// awaitsTime reports whether j's order can expire, and the start's wait may still bring the time that the caller needs to judge that.
func (s *Service) awaitsTime(now time.Duration, j *job) bool {
	entry, _ := s.config.OrderSet.Index().Find(record.OrderID(j.id))
	return entry.ExpiresAt != 0 && s.isTimeAwaited(now)
}
