package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

// A body of 64 KiB has so much slack on UHF that it needs no queue to meet its deadline.
func TestBodyWithSlackLeavesTheQueueOfASlowDownlinkShort(t *testing.T) {
	t.Parallel()
	const orderCount, interval, maxMeanLatency = 16, 3 * time.Second, 1300 * time.Millisecond
	f := newSlowFleet(t, 1, uhfClass)
	f.LossRate = 0
	deadline := f.Now() + 2*link.ConvertKbit(uhfClass.DownlinkKbit).ComputeTransmitTime(record.MaxPayloadSize)
	large := f.publishOrders(1, record.MaxPayloadSize, f.relays...)[0]
	var sum time.Duration
	for range orderCount {
		publishedAt := f.Now()
		f.requireDelivery(f.publishOrders(1, 128, f.relays...)[0], liveDeadline, f.target)
		sum += f.Now() - publishedAt
		f.Run(max(publishedAt+interval-f.Now(), 0))
	}
	if mean := sum / orderCount; mean > maxMeanLatency {
		t.Errorf("small orders took %v on average, expected at most %v", mean, maxMeanLatency)
	}
	f.requireDelivery(large, deadline-f.Now(), f.target)
}
