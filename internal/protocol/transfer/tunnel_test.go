package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

func TestCatchUpWaitsForLiveBodiesOnlyInATunnel(t *testing.T) {
	for _, isTunneled := range []bool{false, true} {
		f := newFixture(t, record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280}, wiredClass, wiredClass)
		f.config.Endpoint.SetTunneled(f.network.Now(), isTunneled)
		live, old := newOrder(0, 4096), newOrder(1, 4096)
		isOldRequested := func() bool {
			f.advanceTime(time.Second)
			return slices.ContainsFunc(f.requests, func(r sentRequest) bool { return r.Prefix == old.ID.Prefix() })
		}
		f.receivePush(0, live, 0)
		f.receivePush(1, old, maxLiveBodyAge+time.Second)
		if isOldRequested() == isTunneled {
			t.Errorf("tunneled %t: the old body was requested beside the live one: %t, expected the opposite", isTunneled, isTunneled)
		}
		if f.dropItem(f.network.Now(), f.missing.byPrefix[live.ID.Prefix()]); !isOldRequested() {
			t.Errorf("tunneled %t: the old body was not requested after the live one", isTunneled)
		}
	}
}
