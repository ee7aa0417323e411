package peer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/starts"
)

const stallDuration, stallPeriod = time.Second, 2500 * time.Millisecond

// stallingNode is stopped for the first stallDuration of each stallPeriod, and otherwise reads its socket without delay.
type stallingNode struct {
	*testPeer
	queue []backloggedDatagram
}

func (n *stallingNode) HandlePacket(now time.Duration, from netip.AddrPort, data []byte) {
	n.queue = append(n.queue, backloggedDatagram{now, from, slices.Clone(data)})
}

func (n *stallingNode) Flush(now time.Duration) time.Duration {
	if phase := now % stallPeriod; phase < stallDuration {
		return now - phase + stallDuration
	}
	for _, queued := range n.queue {
		n.HandleQueuedPacket(now, queued.from, queued.data, starts.Arrival{Delay: now - queued.dueAt})
	}
	n.queue = nil
	return n.testPeer.Flush(now)
}

func TestBriefStallsOfIdleWitnessesDoNotLimitARecovery(t *testing.T) {
	t.Parallel()
	const stationCount, timeout = 60, 25 * time.Second
	f := newTestFleet(t, 1)
	witnesses := f.addPeers(3, wiredClass)
	stations := f.addPeers(stationCount, cellularClass)
	for _, p := range f.peers {
		p.setWitnesses(witnesses...)
		f.enrollAnew(p)
	}
	f.settle()
	f.publishOrders(1, 200, witnesses[0])
	f.settle()
	for _, w := range witnesses {
		w.host.Node = &stallingNode{testPeer: w}
	}
	for _, p := range stations {
		f.restore(p, nil)
		f.Run(100 * time.Millisecond)
	}
	f.Run(timeout)
	recovering := slices.DeleteFunc(stations, func(p *testPeer) bool { return !p.IsRecovering() })
	if len(recovering) > 0 {
		t.Errorf("%d of %d stations are recovering after %v, expected none", len(recovering), stationCount, timeout)
	}
}
