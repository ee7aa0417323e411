package daemon

import (
	"net"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// The issue time of an order does not make it backlog, and the log records the verdict of the core.
func TestOrderPublishedDuringRecoveryIsNotRecovered(t *testing.T) {
	t.Parallel()
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer func() { requireSuccess(t, silent.Close()) }()
	startLossless := func(p *testPeer) *testPeer {
		p.LossPercent = 0
		return p.start()
	}
	relay := startLossless(enrollPeer(t, 1))
	relay.publishOrders(newOrder("siren", 0, nil))
	if relay.readLog()[0].Recovered {
		t.Error("the publication at a peer without neighbors is recovered, expected a live order")
	}
	other := startLossless(enrollPeer(t, 2, relay))
	other.waitForOrderCount(1)
	relay.waitForOrderCount(1)
	other.stop()
	relay.waitForStatus("the loss of its neighbor", func(status client.Status) bool { return status.NeighborCount == 0 })

	// With a silent bootstrap address, and only a neighbor that has no other, the recovery does not end.
	station := enrollPeer(t, 3, relay)
	station.Config.Bootstrap = append(station.Config.Bootstrap, silent.LocalAddr().String())
	startLossless(station).waitForStatus("the backlog", func(status client.Status) bool { return status.OrderCount == 1 })
	time.Sleep(3 * time.Second) // An order from the first second after the start is backlog.
	relay.waitForOrderCount(1)
	relay.publishOrders(newOrder("horn", -24*time.Hour, nil))
	station.waitForStatus("a live order", func(client.Status) bool {
		orders := station.readLog()
		return len(orders) == 2 && !orders[1].Recovered
	})
	if isRecovered := station.readLog()[0].Recovered; !isRecovered || !station.IsRecovering() {
		t.Errorf("backlog recovered %t, recovering %t, expected both", isRecovered, station.IsRecovering())
	}
}
