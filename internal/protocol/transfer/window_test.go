package transfer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// countRequestedBytes returns the size of the pieces that have been requested for order.
func (f *fixture) countRequestedBytes(order credentials.Order) (byteCount int) {
	for _, request := range f.requests {
		if request.Prefix == order.ID.Prefix() {
			byteCount += request.Count * computePieceLength(order.Verified.Header().Body, request.Form)
		}
	}
	return byteCount
}

// Regression: each timeout returned credit for time in which the downlink had idled, and the next responses overfilled it.
func TestTimeoutsDoNotRaiseTheRateOfRequests(t *testing.T) {
	const duration = 20 * time.Second
	f, order := newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass), newOrder(0, record.MaxPayloadSize)
	for index := range f.links {
		f.receivePush(index, order, 0)
	}
	f.advanceTime(duration)
	limit := int(probeGain / minDeliveryRate * float64(f.getAccess().Downlink.ComputeBytesIn(duration)))
	if byteCount := f.countRequestedBytes(order); byteCount == 0 || byteCount > limit {
		t.Errorf("%d bytes were requested, expected 1 to %d", byteCount, limit)
	}
}

func TestOnlyRecentBackgroundTrafficTakesCredit(t *testing.T) {
	measureFirstPass := func(backgroundBytes int64, idleTime time.Duration) int {
		f, order := newFixture(t, meteredClass, wiredClass), newOrder(0, 60000)
		f.updateWindow(f.network.Now())
		f.window.accountedBytes -= backgroundBytes
		f.network.Run(idleTime)
		f.receivePush(0, order, 0)
		f.advanceTime(time.Millisecond)
		return f.countRequestedBytes(order)
	}
	unloaded, loaded, recovered := measureFirstPass(0, 0), measureFirstPass(20000, 0), measureFirstPass(20000, 10*time.Minute)
	if loaded == 0 || loaded >= unloaded || recovered < unloaded {
		t.Errorf("%d bytes were requested under load and %d long after it, expected fewer than %d, but some, and then at least as many",
			loaded, recovered, unloaded)
	}
}

// countRequestsWithoutHosts returns the number of requests for one unserved order in 8 s, while some hosts are offline.
func countRequestsWithoutHosts(t *testing.T, hostIndexes ...int) int {
	f := newFixture(t, wiredClass, wiredClass, wiredClass, wiredClass, wiredClass)
	for _, index := range hostIndexes {
		f.hosts[index].Offline = true
	}
	f.config.Endpoint.ProbeAll()
	f.advanceTime(time.Second)
	f.receiveOffer(0, newOrder(0, 100).ID.Prefix(), 0)
	f.advanceTime(8 * time.Second)
	return len(f.requests)
}

// Regression: hundreds of repeated requests waited in the queue of a faded uplink, and all were answered.
func TestRequestsAreNotRepeatedIntoAStalledUplink(t *testing.T) {
	if requestCount := countRequestsWithoutHosts(t, 0); requestCount > 4 {
		t.Errorf("%d requests while no link acknowledges, expected at most one for each of 4 neighbors", requestCount)
	}
	if requestCount := countRequestsWithoutHosts(t, 2, 3, 4); requestCount <= 4 {
		t.Errorf("%d requests while the source acknowledges and 3 other links are dead, expected more than 4", requestCount)
	}
}

func TestOnlyABodyThatNeedsMostOfItsTimeIsUrgent(t *testing.T) {
	for payloadSize, expected := range map[int]bool{2 << 10: false, 16 << 10: true} {
		f := newFixture(t, uhfClass, wiredClass)
		f.receivePush(0, newOrder(0, payloadSize), 5*time.Second)
		if f.waitForRequests(1); f.window.urgency > 1 != expected {
			t.Errorf("a body of %d bytes has the urgency %.2f, expected above 1: %t", payloadSize, f.window.urgency, expected)
		}
	}
}
