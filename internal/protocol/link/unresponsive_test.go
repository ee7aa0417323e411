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
