package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestUnacknowledgedMessageCostsOnePacket(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, sender, receiver)
	network.Run(5 * time.Second)
	heardAt := l.LastHeard()
	l.Send(Message{Kind: testKind, Priority: PrioritySurvey, Body: []byte("poll"), Unacknowledged: true})
	network.Run(10 * time.Second)
	if len(receiver.messages) != 1 || l.LastHeard() != heardAt || len(l.sender.packets) != 0 || sender.queuedBytes != 0 {
		t.Fatalf("%d messages arrived, last reply at %v, %d tracked packets, %d queued bytes; expected 1, %v, 0 and 0",
			len(receiver.messages), l.LastHeard(), len(l.sender.packets), sender.queuedBytes, heardAt)
	}
}

func TestOverloadedUplinkAsksForFewAcknowledgements(t *testing.T) {
	t.Parallel()
	const pieceCount = 40
	network := virtualnet.New(1, 0)
	sender, receivers := newTestNode(network, 1, cellular), map[*Link]*testNode{}
	for index := range uint32(2 * overloadLinkCount) {
		receiver := newTestNode(network, 2+index, cellular)
		receivers[connect(t, network, sender, receiver)] = receiver
	}
	network.Run(2 * time.Minute)
	initialRate, receivedCount := sender.GetAccessEstimate().Uplink, 0
	network.Filter = func(_, to *virtualnet.Host, _ []byte) bool {
		if to == sender.host {
			receivedCount++
		}
		return true
	}
	for l := range sender.Links() {
		for range pieceCount {
			l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, 1036), Unreliable: true, OrderPrefix: 1})
		}
	}
	network.Run(30 * time.Second)
	for l, receiver := range receivers {
		if len(receiver.messages) != pieceCount || l.sender.inFlightBytes != 0 {
			t.Fatalf("%d messages and %d bytes in flight, expected %d and 0", len(receiver.messages), l.sender.inFlightBytes, pieceCount)
		}
	}
	if limit := len(receivers) * pieceCount / 2; receivedCount > limit || sender.GetAccessEstimate().Uplink < initialRate {
		t.Errorf("%d packets and an uplink of %v, expected at most %d and at least %v",
			receivedCount, sender.GetAccessEstimate().Uplink, limit, initialRate)
	}
}
