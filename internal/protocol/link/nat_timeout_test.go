package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestInboundTrafficDoesNotInflateTheNATTimeout(t *testing.T) {
	const natTimeout = 30 * time.Second
	network := virtualnet.New(1, 0)
	leaf := newTestNode(network, 1, cellular)
	leaf.SetPublic(0, false)
	renewedAt := map[*virtualnet.Host]time.Duration{}
	network.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		if from == leaf.host {
			from = to
		} else if network.Now()-renewedAt[from] > natTimeout {
			return false
		}
		renewedAt[from] = network.Now()
		return true
	}
	var feeds []*Link
	for serial := range uint32(4) {
		relay := newTestNode(network, 2+serial, cellular)
		connect(t, network, leaf, relay)
		feeds = append(feeds, relay.FindLink(leaf.getSerial()))
	}
	for range 360 {
		for _, feed := range feeds[1:] {
			feed.Send(Message{Kind: testKind, Unacknowledged: true})
		}
		network.Run(10 * time.Second)
	}
	if measured := leaf.GetAccessStatus().NATTimeout; measured == 0 || measured > natTimeout {
		t.Errorf("measured NAT timeout %v, expected just below %v", measured, natTimeout)
	}
}
