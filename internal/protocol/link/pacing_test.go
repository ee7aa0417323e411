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

// A local address may lie behind the slow link itself.
func TestLocalLinkBypassesTheUplinkOnlyIfItsRoundTripProvesAnotherPath(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{time.Millisecond: true, 100 * time.Millisecond: false} {
		network := virtualnet.New(1, 0)
		sender, receiver, outside := newTestNode(network, 1, radio), newTestNode(network, 2, cellular), newTestNode(network, 3, radio)
		sender.host.Delay, receiver.host.Delay, sender.host.DownlinkKbit = delay, delay, cellular.DownlinkKbit
		connect(t, network, sender, outside)
		l := connect(t, network, sender, receiver)
		l.MarkLocal()
		uplinkTime := ComputeTransmitTime(32<<10, radio.UplinkKbit)
		if duration := sendBulk(t, network, l, receiver, 1); duration < uplinkTime/2 != expected {
			t.Errorf("delay %v: %v on the uplink took %v, expected a bypass: %t", delay, uplinkTime, duration, expected)
		}
	}
}
