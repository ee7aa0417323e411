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
