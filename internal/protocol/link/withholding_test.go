package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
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
