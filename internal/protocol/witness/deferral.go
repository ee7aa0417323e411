package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
)

// GetDialPhase says which dials of this peer a busy witness may defer. A publisher, another witness, and a peer that needs
// a witness's rotations before its wait ends never yield. Nor does a confirmed one that seeks a withheld order.
func (s *Service) GetDialPhase(now time.Duration, isSeekingOrders bool) overlay.DialPhase {
	st := &s.start
	lacksRotations := func(w *contact) bool { return w.exchange.hasHead && !s.config.Chain.HasAllOf(w.exchange.head) }
	startedAt := st.tracker.GetStartTime()
	switch {
	case s.IsNamed() || s.config.Certificate.Operator || len(s.confirmations.jobs) > 0,
		st.tracker.IsStartAwaited() && slices.ContainsFunc(s.contacts.list, lacksRotations):
		return overlay.PhaseUrgent
	case st.tracker.IsRecovering() || !s.isConfirmed():
		return overlay.PhaseStarting
	case st.busyUntil > startedAt && now < startedAt+fence.MaxDeferralTime && !isSeekingOrders:
		return overlay.PhaseSettling
	}
	return overlay.PhaseSettled
}
