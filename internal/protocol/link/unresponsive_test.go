package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// Regression: a request for pieces waited 0.6 s behind two probes, although its source had just pushed the envelope.
func TestRequestPassesAnUnresponsiveLinkThatHasBeenHeard(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, sender, receiver)
	network.Run(2 * time.Minute)
	l.sender.timeoutCount, l.sender.lastTimeoutAt = unresponsiveTimeoutCount, l.LastHeard()-1
	l.ExpectResponse()
	l.Send(Message{Kind: testKind, Body: make([]byte, 2*maxProbeSize), Unacknowledged: true})
	if network.Run(60 * time.Millisecond); len(receiver.messages) != 1 {
		t.Errorf("%d messages arrived within the one-way delay, expected 1", len(receiver.messages))
	}
}

// newLinkWithSpentProbes returns an unresponsive link that has sent all the probes that its backoff allows.
func newLinkWithSpentProbes(t *testing.T) (network *virtualnet.Network, sender, receiver *testNode, l *Link) {
	network = virtualnet.New(1, 0)
	sender, receiver = newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l = connect(t, network, sender, receiver)
	network.Run(2 * time.Minute)
	l.sender.timeoutCount = unresponsiveTimeoutCount
	for range probePacketCount {
		l.Probe()
		sender.Flush(network.Now())
	}
	return network, sender, receiver, l
}

// Regression: a response waited for a short ping, which waited for two probes, and empty packets filled the uplink meanwhile.
func TestResponseBehindAShortPingCausesNoEmptyPackets(t *testing.T) {
	const maxSentBytes = 2000
	network, sender, receiver, l := newLinkWithSpentProbes(t)
	l.mtu.needsShortPing, sender.host.SentBytes = true, 0
	l.RecordRequest()
	l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, 500), Unreliable: true})
	if network.Run(60 * time.Millisecond); len(receiver.messages) != 1 || sender.host.SentBytes > maxSentBytes {
		t.Errorf("%d messages for %d bytes, expected 1 for at most %d", len(receiver.messages), sender.host.SentBytes, maxSentBytes)
	}
}

// Regression: a witness's answers waited for the backoff of its link to a slow station that kept asking.
func TestControlResponsePassesAnUnresponsiveLink(t *testing.T) {
	network, _, receiver, l := newLinkWithSpentProbes(t)
	l.RecordRequest()
	l.Send(Message{Kind: testKind, Body: make([]byte, 16), Unacknowledged: true})
	if network.Run(60 * time.Millisecond); len(receiver.messages) != 1 {
		t.Errorf("%d messages arrived within the one-way delay, expected 1", len(receiver.messages))
	}
}

// Regression: former neighbors took a third of a restarted station's downlink with offers for sessions that it had lost.
func TestProbesToASilentSlowPeerCarryLittleData(t *testing.T) {
	const messageCount, maxPacketSize = 30, 100
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, radio)
	l := connect(t, network, sender, receiver)
	network.Run(2 * time.Minute)
	receiver.host.Offline = true
	for range messageCount {
		l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 9)})
	}
	for l.IsResponsive() {
		network.Run(10 * time.Millisecond)
	}
	sender.maxSentSize = 0
	if network.Run(20 * time.Second); sender.maxSentSize == 0 || sender.maxSentSize > maxPacketSize {
		t.Errorf("the largest probe has %d bytes, expected 1 to %d", sender.maxSentSize, maxPacketSize)
	}
	receiver.host.Offline = false
	if network.Run(20 * time.Second); len(receiver.messages) != messageCount {
		t.Errorf("%d messages arrived after the outage, expected %d", len(receiver.messages), messageCount)
	}
}
