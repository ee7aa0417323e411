package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Neither desk knows the other's order, and the relay passes on the command before it has the setpoint.
func TestCommandWaitsForALowerOrderThatIsPublishedAtTheSameTime(t *testing.T) {
	t.Parallel()
	for _, lifetime := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("lifetime ", lifetime), func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.LossRate = 0
				lower := s.signOrder("open", record.Header{})
				s.publishAt(s.signOrder("dose", record.Header{OneShot: true, ExpiresAt: lifetime.Milliseconds()}), s.relay)
				s.Run(60 * time.Millisecond)
				s.publishAt(lower, s.witnesses[0])
				s.expectActions(time.Second, "open", "dose")
			})
		})
	}
}
