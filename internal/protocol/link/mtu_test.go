package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestBlackHoleNoticeLowersTheMTUUnlessLargePacketsArrive(t *testing.T) {
	for hasLargeArrival, expectedMTU := range map[bool]int{false: baseMTU, true: cellular.MTU} {
		network := virtualnet.New(1, 0)
		node, remote := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
		l := connect(t, network, node, remote)
		if network.Run(2 * time.Minute); hasLargeArrival {
			remote.FindLink(1).Send(Message{Kind: testKind, Body: make([]byte, 1100)})
			network.RunUntil(time.Second, func() bool { return len(node.messages) > 0 })
		}
		if l.handleBlackHole(network.Now()); node.GetAccessEstimate().MTU != expectedMTU {
			t.Errorf("large arrival %t: MTU %d, expected %d", hasLargeArrival, node.GetAccessEstimate().MTU, expectedMTU)
		}
		if network.Run(10 * time.Second); node.GetAccessEstimate().MTU != cellular.MTU {
			t.Errorf("MTU %d after a false notice, expected %d", node.GetAccessEstimate().MTU, cellular.MTU)
		}
	}
}

func TestRepeatedBlackHoleNoticesCauseOneMeasurementForEachLink(t *testing.T) {
	network := virtualnet.New(1, 0)
	node := newTestNode(network, 1, cellular)
	neighbors := []*testNode{newTestNode(network, 2, cellular), newTestNode(network, 3, cellular)}
	for _, neighbor := range neighbors {
		connect(t, network, node, neighbor)
	}
	network.Run(time.Minute)
	for _, neighbor := range neighbors {
		for index := range 3 {
			node.FindLink(neighbor.getSerial()).handleBlackHole(network.Now())
			if isMeasuring := node.access.mtu.searchAt <= network.Now(); isMeasuring != (index == 0) {
				t.Errorf("notice %d of neighbor %d: measuring %t, expected it only for notice 0", index, neighbor.getSerial(), isMeasuring)
			}
			if network.Run(time.Minute); node.GetAccessEstimate().MTU != cellular.MTU {
				t.Fatalf("MTU %d after a false notice, expected %d", node.GetAccessEstimate().MTU, cellular.MTU)
			}
		}
	}
}

// Regression: hubs found 19 black holes for each body of 64 KiB, and their clients then fetched in small shards.
func TestRandomLossIsNoBlackHoleOnAFastLink(t *testing.T) {
	t.Parallel()
	network := virtualnet.New(1, 0.2)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, sender, receiver)
	network.Run(2 * time.Minute)
	for index := range 4000 {
		l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, 1100), Unreliable: true})
		network.Run(20 * time.Millisecond)
		l.Probe()
		if network.Run(100 * time.Millisecond); l.GetPathMTU() != cellular.MTU {
			t.Fatalf("path MTU %d after %d packets, expected %d", l.GetPathMTU(), index, cellular.MTU)
		}
	}
}

// Regression: after a false black hole, a receiver asked for small shards for a minute, which cost it 8% more bytes.
func TestLargePacketEndsTheLimitThatAFragmentHasShown(t *testing.T) {
	network := virtualnet.New(1, 0)
	node, remote := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, node, remote)
	network.Run(2 * time.Minute)
	l.receiver.stride, l.receiver.strideExpiresAt = baseMTU-maxPacketOverhead-maxFragmentFrameOverhead, network.Now()+strideLifetime
	remote.FindLink(1).Send(Message{Kind: testKind, Body: make([]byte, 1100)})
	if network.Run(time.Second); l.MaxUnfragmentedIncomingSize() != l.MaxUnfragmentedSize() {
		t.Errorf("incoming size %d, expected %d", l.MaxUnfragmentedIncomingSize(), l.MaxUnfragmentedSize())
	}
}
