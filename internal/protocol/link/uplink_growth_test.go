package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// Receivers of trains that overstate their downlinks make a round conclusive at a fraction of the uplink's rate.
func TestFullUplinkWithManyLinksGrowsAfterAConclusiveRound(t *testing.T) {
	network := virtualnet.New(1, 0)
	relay := newTestNode(network, 1, cellular)
	for serial := range uint32(minAggregateLinkCount) {
		connect(t, network, newTestNode(network, serial+2, cellular), relay)
	}
	network.Run(2 * time.Minute)
	meter := &relay.access.uplink
	meter.peak, meter.partnerLimit = meter.limit/10, 0
	relay.setRate(network.Now(), meter, meter.peak)
	for l := range relay.Links() {
		l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, MaxMessageSize)})
	}
	relay.Flush(network.Now())
	if network.Run(20 * time.Second); meter.rate < meter.limit/2 {
		t.Errorf("uplink estimate %.0f kbit/s, expected at least half of %.0f", meter.rate.Kbit(), meter.limit.Kbit())
	}
}
