package peer

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// starvedNode runs a peer once in each period, as a host does whose processors or disk are saturated.
// Like the daemon, it dates the waiting datagrams before the flush.
type starvedNode struct {
	*testPeer
	period, runsAt time.Duration
	events         []func(now time.Duration)
}

func (n *starvedNode) HandlePacket(_ time.Duration, from netip.AddrPort, datagram []byte) {
	datagram = bytes.Clone(datagram)
	n.events = append(n.events, func(now time.Duration) { n.testPeer.HandlePacket(now, from, datagram) })
}

func (n *starvedNode) HandleTimer(time.Duration) {}

func (n *starvedNode) Flush(now time.Duration) time.Duration {
	if now >= n.runsAt {
		for _, handle := range n.events {
			handle(now - 2*link.MaxBatchDelay)
		}
		n.testPeer.Flush(now)
		n.testPeer.HandleTimer(now)
		n.testPeer.Flush(now)
		n.events, n.runsAt = nil, now+n.period
	}
	return n.runsAt
}

// addWiredRelays adds count relays that have learned the short response time of each other.
func (f *testFleet) addWiredRelays(count int) {
	for range count {
		f.addPeer(wiredClass, f.peers...).host.Delay = 2 * time.Millisecond
	}
	f.settle()
	for range 20 {
		f.publishAt(f.newOrder(4096), f.peers[1])
		f.Run(time.Second)
	}
}

// The lifetime of a response between wired peers is shorter than the time for which its request waits in the socket.
func TestStarvedPublisherServesItsBody(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		f.addWiredRelays(8)
		const period = 500 * time.Millisecond
		order, publisher := f.newOrder(4096), f.peers[0]
		publisher.host.Node = &starvedNode{testPeer: publisher, period: period, runsAt: f.Now() + period}
		f.publishAt(order, publisher)
		f.requireDelivery(order, 8*period, f.peers...)
	}
}

// Regression: the pacers admitted a few pieces in each time slice, and the others had expired by the next.
func TestStarvedPublisherKeepsUpWithABurst(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newTestFleet(t, seed)
		f.hasUniqueSubjects = true
		f.addWiredRelays(6)
		const period = 300 * time.Millisecond
		publisher := f.peers[0]
		publisher.host.Node = &starvedNode{testPeer: publisher, period: period, runsAt: f.Now() + period}
		var orders []credentials.Order
		for index := range 12 {
			orders = append(orders, f.newOrder(record.MaxPayloadSize))
			f.publishAt(orders[index], publisher)
			f.Run(time.Minute / 50)
		}
		f.requireDeliveries(orders, 8*period, f.peers[1])
	}
}
