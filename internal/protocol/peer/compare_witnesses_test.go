package peer

import (
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// compareWitnesses returns the count of the station's pending witnesses once that is 0, or after timeout.
func (s *site) compareWitnesses(timeout time.Duration) (pendingCount int) {
	for since := s.Now(); ; s.Run(100 * time.Millisecond) {
		if pendingCount = s.station.CompareWitnesses(s.Now(), since); pendingCount == 0 || s.Now() >= since+timeout {
			return pendingCount
		}
	}
}

func TestComparisonAwaitsTheOnlyWitnessThatHasAnOrder(t *testing.T) {
	runSiteAs(t, meteredClass, func(t *testing.T, s *site) {
		if count := s.compareWitnesses(liveDeadline); count != 0 {
			t.Fatalf("%d witnesses are pending without a fault, expected 0", count)
		}
		isolated := s.witnesses[2]
		s.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return from != isolated.host && to != isolated.host }
		correction := s.signOrder(strings.Repeat("half", 16_000), record.Header{})
		s.requirePublication(isolated, correction.File, nil)
		if count := s.compareWitnesses(2 * time.Minute); count != 1 || !s.station.Status(s.Now()).Synchronized {
			t.Fatalf("%d witnesses are pending, expected 1 at a synchronized peer", count)
		}
		s.Filter = nil
		count := s.compareWitnesses(2 * time.Minute)
		if isHeld := s.station.orderSet.Contains(correction.ID); count != 0 || !isHeld {
			t.Fatalf("%d witnesses are pending and the order is held: %t, expected 0 and true", count, isHeld)
		}
	})
}
