package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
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

// The modem's queue has been full since before the link opened, so excess packets are dropped and add no delay.
func TestFullQueueBehindANewLinkRaisesNoPacingRate(t *testing.T) {
	const duration = 40 * time.Second
	for seed := range uint64(4) {
		network := virtualnet.New(seed, 0.2)
		station := newTestNode(network, 1, radio)
		station.host.Delay = 2 * time.Second
		meter := &station.access.uplink
		meter.limit, meter.ceiling, meter.isMeasured = initialRate, initialRate, true
		modem := newPacer(minRate, radio.MTU)
		network.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
			return from != station.host || modem.Take(network.Now(), float64(len(datagram)+getHeaderSize(to.Address)))
		}
		relay := newTestNode(network, 2, cellular)
		station.dial(t, network.Now(), relay)
		if !network.RunUntil(time.Minute, func() bool { return station.FindLink(2) != nil }) {
			t.Fatalf("seed %d: no link after a minute", seed)
		}
		meter.trainAt = wire.Never
		var peakRate Rate
		for range duration / time.Second {
			for range 8 {
				station.FindLink(2).Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 400), Unreliable: true})
			}
			network.Run(time.Second)
			peakRate = max(peakRate, station.access.getPacingRate())
		}
		if peakRate > agreementRatio*minRate {
			t.Errorf("seed %d: pacing rate of %.1f kbit/s on an uplink of %.1f", seed, peakRate.Kbit(), minRate.Kbit())
		}
	}
}

func TestReservedSlowUplinkSendsNoMTUProbe(t *testing.T) {
	network, class := virtualnet.New(1, 0), radio
	class.MTU = cellular.MTU
	station, isReserved := newTestNode(network, 1, class), true
	station.ReserveUplink(func(time.Duration) bool { return isReserved })
	connect(t, network, station, newTestNode(network, 2, cellular))
	if network.Run(2 * time.Minute); station.maxSentSize > baseMTU {
		t.Errorf("sent a packet of %d bytes during the reservation, expected at most %d", station.maxSentSize, baseMTU)
	}
	isReserved = false
	if network.Run(time.Minute); !station.GetAccessStatus().IsMTUMeasured {
		t.Error("the MTU is not measured a minute after the reservation")
	}
}
