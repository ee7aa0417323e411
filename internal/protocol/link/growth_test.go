package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestBackloggedUplinkGrowsHundredfoldInSeconds(t *testing.T) {
	for _, linkCount := range []uint32{1, 4, 32} {
		network := virtualnet.New(uint64(linkCount), 0.2)
		relay := newTestNode(network, 1, cellular)
		relay.access.uplink.ceiling = relay.access.uplink.limit // the virtual network does not limit an uplink
		for serial := range linkCount {
			connect(t, network, newTestNode(network, serial+2, cellular), relay)
		}
		network.Run(2 * time.Minute)
		meter := &relay.access.uplink
		meter.peak = 0
		relay.setRate(network.Now(), meter, meter.limit/100)
		lastTrainAt := meter.finishedAt
		for range 100 {
			for l := range relay.Links() {
				l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, MaxMessageSize)})
			}
			network.Run(200 * time.Millisecond)
		}
		if meter.rate < meter.limit/2 || meter.finishedAt != lastTrainAt {
			t.Errorf("%d links: estimate %.0f kbit/s and a train at %v, expected half of %.0f or more, and no train after %v",
				linkCount, meter.rate.Kbit(), meter.finishedAt, meter.limit.Kbit(), lastTrainAt)
		}
	}
}
