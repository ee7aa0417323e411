package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// The station's first link is to a metered leaf, and its first train to the wired relay is lost.
func TestUplinkIsMeasuredAgainAfterALostTrain(t *testing.T) {
	t.Parallel()
	const minTrainPacketSize = 500
	f := newTestFleet(t, 0)
	f.LossRate = 0
	relay := f.addPeer(wiredClass)
	f.addPeer(wiredClass, relay)
	f.settle()
	station := f.addPeer(wiredClass, relay)
	f.addPeer(meteredClass, station)
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return from != station.host || to != relay.host }
	f.Run(2 * time.Second)
	f.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
		return from != station.host || to != relay.host || len(datagram) < minTrainPacketSize
	}
	f.Run(10 * time.Second)
	f.Filter = nil
	isRelay := func() bool { return station.endpoint.GetAccessEstimate().IsRelay }
	if !f.RunUntil(time.Minute, isRelay) {
		t.Errorf("the uplink is %.0f kbit/s after a minute, expected %.0f", station.endpoint.GetAccessEstimate().Uplink.Kbit(), wiredClass.UplinkKbit)
	}
}
