package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Regression: each new link let a neighbor's unproven listings clear the flag again.
func TestReconnectingListerDoesNotClearSynchronized(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{wiredClass, cellularClass, narrowbandClass} {
		const linkCount, sampleCount = 150, 8
		f := newTestFleet(t, 1)
		unsynchronizedCount := f.countUnsynchronizedSamples(f.addPeer(class, f.addRelays(20)...), 4, linkCount, sampleCount, 500*time.Millisecond)
		t.Logf("%v kbit/s: %d of %d samples are unsynchronized", class.DownlinkKbit, unsynchronizedCount, linkCount*sampleCount)
		if unsynchronizedCount > linkCount*sampleCount/10 {
			t.Error("expected at most a tenth")
		}
	}
}

func TestStolenKeyDoesNotUseUpTheQuotaOfItsReplacement(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	orders := f.publishOrders(64, 16384, relays...)
	f.Run(time.Hour)
	stolen, replacement := f.addPeer(wiredClass), f.addPeer(cellularClass)
	for range 2 {
		for _, relay := range relays {
			f.restore(stolen, nil, relay)
			f.Run(20 * time.Second)
		}
	}
	stolen.host.Offline = true
	for _, relay := range relays {
		f.RunUntil(time.Hour, func() bool { return !hasLink(relay, stolen) })
	}
	f.setIdentity(replacement, f.keys.Enroll(record.Certificate{Serial: stolen.getSerial(), Name: "replacement", Link: cellularClass}), relays...)
	start := f.Now()
	f.requireDeliveries(orders, 2*time.Hour, replacement)
	if duration := f.Now() - start; duration > liveDeadline {
		t.Errorf("the catch-up took %v, expected at most %v", duration, liveDeadline)
	}
}
