package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// Sending an acknowledgement costs more CPU than receiving a packet, so a flood of short packets must not draw one each.
func TestFloodOfShortPacketsDrawsFewAcknowledgements(t *testing.T) {
	const flooderCount, packetRate, seconds = 100, 20, 10
	network := virtualnet.New(1, 0)
	victim, quiet := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	quietLink := connect(t, network, quiet, victim)
	var floodLinks []*Link
	for index := range uint32(flooderCount) {
		floodLinks = append(floodLinks, connect(t, network, newTestNode(network, 3+index, cellular), victim))
	}
	network.Run(2 * verificationDelay)
	sentCount := 0
	network.Filter = func(from, _ *virtualnet.Host, _ []byte) bool {
		if from == victim.host {
			sentCount++
		}
		return true
	}
	for step := range seconds * packetRate {
		if step == seconds*packetRate/2 { // The bursts are spent.
			sentCount = 0
		}
		for _, l := range floodLinks {
			l.session.Send(network.Now(), []byte{framePing})
		}
		network.Run(time.Second / packetRate)
	}
	if rate, limit := sentCount/(seconds/2), sharedAcknowledgementRate+2*flooderCount; rate > limit {
		t.Errorf("%d acknowledgements a second for %d packets, limit %d", rate, flooderCount*packetRate, limit)
	}
	quietLink.Send(Message{Kind: testKind})
	if !network.RunUntil(2*quietLink.RoundTrip(), func() bool { return quietLink.QueuedBytes(PriorityControl) == 0 }) {
		t.Error("a quiet link's message was not acknowledged within two round trips")
	}
}

// A neighbor acknowledges a packet number that was never sent, and leaves. Every later packet then counts as
// overtaken, so it is retransmitted each round trip without a backoff, and the link never times out.
func TestAcknowledgementOfUnsentPacketClosesTheLink(t *testing.T) {
	network := virtualnet.New(1, 0)
	victim, hostile := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, victim, hostile)
	hostile.FindLink(victim.getSerial()).session.Send(network.Now(),
		appendAcknowledgementFrame(nil, acknowledgement{largest: 1 << 40}))
	network.Run(time.Second)
	hostile.host.Offline, victim.host.SentBytes = true, 0
	l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 8<<10)})
	if network.Run(time.Minute); l.IsOpen() || victim.host.SentBytes > 0 {
		t.Errorf("link open %t and %d bytes sent in a minute, expected a closed link and none", l.IsOpen(), victim.host.SentBytes)
	}
}
