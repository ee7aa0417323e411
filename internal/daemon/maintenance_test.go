package daemon

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/ledger"
	"marrowbasin.example/quorumcast/internal/testnetwork"
)

func TestOldOrderPresentedAsLiveIsBacklog(t *testing.T) {
	for _, test := range []struct {
		origin   ledger.Origin
		age      time.Duration
		expected bool
	}{
		{ledger.OriginCatchUp, 0, true},
		{ledger.OriginLive, maxLiveOrderAge, false},
		{ledger.OriginLive, maxLiveOrderAge + time.Second, true},
		{ledger.OriginPublish, 24 * time.Hour, false},
	} {
		write := ledger.Write{Order: newOrder("siren", -test.age, nil).Verified, Origin: test.origin}
		if actual := isBacklog(write, testnetwork.Epoch); actual != test.expected {
			t.Errorf("origin %d, age %s: backlog %t, expected %t", test.origin, test.age, actual, test.expected)
		}
	}
}
