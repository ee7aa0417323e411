package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestBulkPacketsToASlowDownlinkNeverLeaveBackToBack(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, radio)
	connect(t, network, receiver, sender)
	network.Run(5 * time.Minute)
	const size = 500
	var lastAt time.Duration
	network.Filter = func(from, _ *virtualnet.Host, datagram []byte) bool {
		if from == sender.host && len(datagram) >= size {
			if gap, minGap := network.Now()-lastAt, receiver.GetAccessEstimate().Downlink.ComputeTransmitTime(size)/2; gap < minGap {
				t.Errorf("gap between packets %v, expected at least %v", gap, minGap)
			}
			lastAt = network.Now()
		}
		return true
	}
	l := sender.FindLink(receiver.getSerial())
	for range 5 {
		l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, size), Unreliable: true})
	}
	if network.Run(10 * time.Second); len(receiver.messages) != 5 {
		t.Errorf("message count %d, expected 5", len(receiver.messages))
	}
}
