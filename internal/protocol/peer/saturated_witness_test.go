package peer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// saturatedNode reads as many datagrams as its budget allows, and drops the others like a full socket.
type saturatedNode struct {
	*testPeer
	budget     wire.Budget
	readCount  int
	hasDropped bool
}

func (n *saturatedNode) HandlePacket(now time.Duration, from netip.AddrPort, data []byte) {
	isRead := n.budget.Take(now, 1)
	if isRead {
		n.readCount++
		n.HandleQueuedPacket(now, from, data, starts.Arrival{FollowsDrop: n.hasDropped})
	}
	n.hasDropped = !isRead
}

// recoverStations wipes all stations of a new fleet, whose witnesses each read packetRate datagrams a second.
// It returns how long they take, up to timeout, and the datagrams that the busiest witness has read meanwhile.
func recoverStations(t *testing.T, packetRate float64, timeout time.Duration) (elapsed time.Duration, readCount int) {
	const stationCount, orderCount = 40, 50
	f := newTestFleet(t, 1)
	witnesses := f.addPeers(3, wiredClass)
	stations := f.addPeers(stationCount, cellularClass)
	for _, p := range f.peers {
		p.setWitnesses(witnesses...)
		f.enrollAnew(p)
	}
	f.settle()
	f.hasUniqueSubjects = true
	f.publishOrders(orderCount, 200, witnesses[0])
	f.settle()
	var nodes []*saturatedNode
	for _, w := range witnesses {
		nodes = append(nodes, &saturatedNode{testPeer: w, budget: wire.NewBudget(packetRate, packetRate)})
		w.host.Node = nodes[len(nodes)-1]
	}
	beganAt := f.Now()
	for _, p := range stations {
		f.restore(p, nil)
	}
	for f.Now() < beganAt+timeout && slices.ContainsFunc(stations, (*testPeer).IsRecovering) {
		f.Run(time.Second)
	}
	for _, n := range nodes {
		readCount = max(readCount, n.readCount)
	}
	return f.Now() - beganAt, readCount
}

func TestSaturatedWitnessesServeAMassRecoveryAtTheirRate(t *testing.T) {
	t.Parallel()
	const packetRate, maxOverheadFactor = 20, 2
	_, neededCount := recoverStations(t, 1e6, time.Minute)
	timeout := maxOverheadFactor * time.Duration(neededCount) * time.Second / packetRate
	if elapsed, readCount := recoverStations(t, packetRate, timeout); elapsed >= timeout {
		t.Errorf("the recovery is incomplete after %v and %d datagrams, although it needs only %d", elapsed, readCount, neededCount)
	}
}
