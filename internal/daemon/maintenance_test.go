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
		if actual := isBacklog(write, testnetwork.Epoch, 0); actual != test.expected {
			t.Errorf("origin %d, age %s: backlog %t, expected %t", test.origin, test.age, actual, test.expected)
		}
	}
}

// A neighbor that is catching up broadcasts orders that the lost disk held, before a slow link has listed them.
func TestBroadcastIssuedBeforeStartIsBacklog(t *testing.T) {
	for _, test := range []struct {
		age, uptime time.Duration // both relative to the newest held order
		expected    bool
	}{
		{80 * time.Second, time.Minute, true},
		{40 * time.Second, time.Minute, false},
		{-time.Second, -24 * time.Hour, false}, // a clock that is ahead does not flag the newest order
	} {
		write := ledger.Write{Order: newOrder("siren", -test.age, nil).Verified, Origin: ledger.OriginLive}
		if actual := isBacklog(write, testnetwork.Epoch, testnetwork.Epoch-test.uptime.Milliseconds()); actual != test.expected {
			t.Errorf("age %s, uptime %s: backlog %t, expected %t", test.age, test.uptime, actual, test.expected)
		}
	}
}
