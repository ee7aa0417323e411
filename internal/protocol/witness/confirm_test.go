package witness

import (
	"slices"
	"testing"
	"time"
)

// A call times out unless it or an earlier one makes progress, so a later call must not displace it.
func TestEarliestCallsAreActive(t *testing.T) {
	s := new(Service)
	for index := range time.Duration(3 * maxActiveJobCount) {
		s.confirmations.jobs = append(s.confirmations.jobs, &job{startedAt: index, calledAt: time.Second + index, waiterCount: 1})
	}
	if active := s.selectActiveJobs(); !slices.Equal(active, s.confirmations.jobs[:maxActiveJobCount]) {
		t.Errorf("the first of %d active jobs was called at %v, expected the %d earliest calls", len(active), active[0].calledAt, maxActiveJobCount)
	}
}
