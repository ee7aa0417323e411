package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

func TestBacklogOfASlowDownlinkLimitsHedges(t *testing.T) {
	for _, test := range []struct{ failureCount, sourceCount int }{{0, 1}, {1, 1}, {2, 2}, {6, 2}} {
		f := newFixture(t, uhfClass, slices.Repeat([]record.LinkClass{wiredClass}, 6)...)
		f.window.backlogUntil = f.network.Now() + time.Second
		for index := range f.links {
			f.receiveOffer(index, 7, headerDeadline)
			f.missing.byPrefix[7].failureCount = test.failureCount
		}
		f.advanceTime(10 * time.Millisecond)
		if count := f.missing.byPrefix[7].countDueRequests(); count != test.sourceCount {
			t.Errorf("%d requests after %d failures, expected %d", count, test.failureCount, test.sourceCount)
		}
	}
}
