package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Neither desk knows the other's order, and the relay passes on the command before it has the setpoint.
func TestCommandWaitsForALowerOrderThatIsPublishedAtTheSameTime(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.LossRate = 0
		lower, higher := s.signOrder("open", record.Header{}), s.signOrder("dose", record.Header{OneShot: true})
		s.publishAt(higher, s.relay)
		s.Run(60 * time.Millisecond)
		s.publishAt(lower, s.witnesses[0])
		s.expectActions(time.Second, "open", "dose")
	})
}
