package witness

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// lowerFutureFence undoes the date that a fast clock has given a fence. That clock may be right, and the witnesses slow by an
// outage. So unless all clocks agree, the device first gets every order that it can have run, and keeps the fence above them.
func (s *Service) lowerFutureFence(now time.Duration) {
	st := &s.start
	switch dismissalAt := st.clock.FindLeadDismissalTime(now); {
	case st.clock.IsUnanimous(now):
		st.tracker.LowerFutureFence(now, 0)
	case dismissalAt == wire.Never:
	case now < dismissalAt || st.tracker.IsDating() || st.tracker.GetState().IsRecovering || !s.isConfirmed() || !s.config.IsCaughtUp(now):
		s.wakeAt(max(dismissalAt, now+maxRecoveryPollInterval))
	default:
		st.clock.DismissLead()
		st.tracker.LowerFutureFence(now, s.config.OrderSet.Index().FindHighestIssuedAt())
	}
}
