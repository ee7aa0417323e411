package chain

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// The rotation and its seal page take two and a half round trips if nothing has to be retransmitted.
func TestMostSlowPeersGetRotationAndSealWithoutRetransmission(t *testing.T) {
	const peerCount, minCompleteCount = 100, 75
	f := newTestFleet(t)
	orders := signOrders(f.genesis, 3)
	_, file := sealOrders(f.genesis, orders...)
	entry := f.addNode(f.genesis)
	var peers []*testNode
	for range peerCount {
		n := f.addDevice(f.genesis, f.genesis.NewDevice(f.nodeCount+1, record.LinkClass{UplinkKbit: 20, DownlinkKbit: 25, MTU: 1280}))
		n.host.Delay = 500 * time.Millisecond
		n.connect(entry)
		peers = append(peers, n)
	}
	entry.publish(file)
	f.Run(3600 * time.Millisecond)
	completeCount := 0
	for _, n := range peers {
		if n.Chain().Generation() == 2 && n.checkSealed(orders[0]) == nil {
			completeCount++
		}
	}
	t.Logf("%d of %d peers are complete", completeCount, peerCount)
	if completeCount < minCompleteCount {
		t.Errorf("%d of %d peers have the seal page, expected at least %d", completeCount, peerCount, minCompleteCount)
	}
}
