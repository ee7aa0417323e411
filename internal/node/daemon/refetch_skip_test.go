package daemon

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// skipUnavailableSetpoints acts as reportDamage for a consumer that awaits setpointCount pruned setpoints without a source.
func skipUnavailableSetpoints(setpointCount int) error {
	r := refetcher{diskCap: 1 << 20}
	var candidates []delivery.RefetchCandidate
	for index := range setpointCount {
		candidates = append(candidates, delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{byte(index)}, PayloadSize: 60000, State: store.StatePruned}})
	}
	var elapsed time.Duration
	for startedAt := time.Now(); len(candidates) > 0 && elapsed < time.Hour; elapsed += damageCheckInterval {
		now, availabilities := startedAt.Add(elapsed), map[record.OrderID]reconcile.Availability{}
		for _, id := range r.requestOrders(now, [][]delivery.RefetchCandidate{slices.Clone(candidates)}) {
			availabilities[id] = reconcile.AvailabilityNone
		}
		r.recordAvailabilities(now, availabilities)
		candidates = slices.DeleteFunc(candidates, func(candidate delivery.RefetchCandidate) bool { return r.hasFailed(candidate.ID) })
	}
	if elapsed > 2*unavailableTimeout {
		return fmt.Errorf("%d of %d setpoints were skipped in %v, expected all in %v", setpointCount-len(candidates), setpointCount, elapsed, 2*unavailableTimeout)
	}
	return nil
}

func TestManySetpointsWithoutASourceAreSkippedAfterOneTimeout(t *testing.T) {
	t.Parallel()
	if err := skipUnavailableSetpoints(4); err != nil {
		t.Fatalf("within the consumer's share of the cap: %v", err)
	}
	knownbug.ExpectFailure(t, "J62", skipUnavailableSetpoints(20))
}
