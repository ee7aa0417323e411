package transfer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Regression: the mean of the pushes was always kept free, so UHF idled for a seventh of a burst.
func TestLiveBodyTakesTheRoomOfOneEnvelopeUnlessOneIsMissing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, uhfClass, wiredClass)
	measureReserve := func(missingBytes int) int {
		p := pass{Transfer: f.Transfer, now: f.network.Now(), queueLimit: f.getQueueTarget()}
		p.headers.missingBytes, f.window.backgroundRate = missingBytes, 0
		unloadedBytes := p.forecastCreditBytes()
		f.window.backgroundRate = f.getAccess().Downlink / 4
		return unloadedBytes - p.forecastCreditBytes()
	}
	if reserve := measureReserve(0); reserve <= 0 {
		t.Errorf("without a live body, %d bytes are reserved, expected more than 0", reserve)
	}
	f.receivePush(0, newOrder(0, record.MaxPayloadSize), 0)
	f.advanceTime(time.Millisecond)
	if reserve := measureReserve(0); reserve != 0 {
		t.Errorf("with a live body, %d bytes are reserved, expected 0", reserve)
	}
	if reserve := measureReserve(typicalEnvelopeSize); reserve <= 0 {
		t.Errorf("with a missing envelope, %d bytes are reserved, expected more than 0", reserve)
	}
}
