package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// The queue of the virtual downlink stands for the socket of a process that lacks CPU time.
func TestBacklogInTheSocketLowersNoRate(t *testing.T) {
	for _, isInSocket := range []bool{false, true} {
		network := virtualnet.New(1, 0.2)
		node := newTestNode(network, 1, cellular)
		var links []*Link
		for index := range uint32(8) {
			links = append(links, connect(t, network, newTestNode(network, 2+index, cellular), node))
		}
		network.Run(time.Minute)
		initial, lowest := node.GetAccessEstimate(), node.GetAccessEstimate()
		node.host.DownlinkKbit = 200
		for end := network.Now() + time.Minute; network.Now() < end; network.Run(100 * time.Millisecond) {
			if isInSocket {
				node.RecordSocketDelay(network.Now(), minStandingDelay, false)
			}
			for _, l := range links {
				l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 600), Unreliable: true})
			}
			lowest.Uplink, lowest.Downlink = min(lowest.Uplink, node.access.uplink.rate), min(lowest.Downlink, node.access.downlink.rate)
		}
		if isKept := lowest.Uplink == initial.Uplink && lowest.Downlink == initial.Downlink; isKept != isInSocket {
			t.Errorf("isInSocket %t: the lowest rates are %.0f and %.0f kbit/s, from %.0f and %.0f; expected a fall only outside it",
				isInSocket, lowest.Uplink.Kbit(), lowest.Downlink.Kbit(), initial.Uplink.Kbit(), initial.Downlink.Kbit())
		}
	}
}
