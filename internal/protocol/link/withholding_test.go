package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestNeighborThatAcknowledgesOnlyEmptyPacketsCannotKeepTheUplinkBusy(t *testing.T) {
	const maxEmptyPacketSize = 80
	network := virtualnet.New(1, 0)
	victim, hostile := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	hostileEnd := connect(t, network, hostile, victim)
	network.Run(2 * verificationDelay)
	repeatedBytes := 0
	network.Filter = func(from, _ *virtualnet.Host, datagram []byte) bool {
		isWithheld := from == victim.host && len(datagram) > maxEmptyPacketSize
		if isWithheld {
			repeatedBytes += len(datagram)
		}
		return !isWithheld
	}
	for range 30 {
		victim.FindLink(hostile.getSerial()).Send(Message{Kind: testKind, Body: make([]byte, 400)})
	}
	withhold := func(duration time.Duration) {
		for end := network.Now() + duration; network.Now() < end; network.Run(10 * time.Millisecond) {
			received := hostileEnd.buildAcknowledgement(network.Now())
			hostileEnd.session.Send(network.Now(), appendAcknowledgementFrame([]byte{framePing}, received))
		}
	}
	withhold(30 * time.Second)
	repeatedBytes = 0
	if withhold(30 * time.Second); repeatedBytes > 0 {
		t.Errorf("%d bytes of repeated messages from 30 to 60 s, expected 0", repeatedBytes)
	}
}

func TestLinkSurvivesAPolicerFarBelowItsEstimatedRate(t *testing.T) {
	const bytesPerSecond = 50_000 / 8
	class := record.LinkClass{UplinkKbit: 50000, DownlinkKbit: 50000, MTU: 1280}
	network := virtualnet.New(1, 0)
	server, station := newTestNode(network, 1, class), newTestNode(network, 2, class)
	server.host.Delay, station.host.Delay = 100*time.Microsecond, 100*time.Microsecond
	connect(t, network, station, server)
	network.Run(2 * verificationDelay)
	policer := wire.NewBudget(bytesPerSecond, bytesPerSecond)
	network.Filter = func(_, to *virtualnet.Host, datagram []byte) bool {
		return to != station.host || policer.Take(network.Now(), float64(len(datagram)))
	}
	l := server.FindLink(station.getSerial())
	l.Send(Message{Kind: testKind, Priority: PriorityCatchUp, Body: make([]byte, 32<<10)})
	network.RunUntil(30*time.Second, func() bool { return l.QueuedBytes(PriorityCatchUp) == 0 })
	if !l.IsOpen() || l.QueuedBytes(PriorityCatchUp) > 0 {
		t.Errorf("open %t with %d queued bytes, expected true and 0", l.IsOpen(), l.QueuedBytes(PriorityCatchUp))
	}
}
