package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// newIdleLink returns a link without loss or traffic.
func newIdleLink(t *testing.T) (network *virtualnet.Network, l *Link, receiver *testNode) {
	network = virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l = connect(t, network, sender, receiver)
	network.Run(time.Second)
	return network, l, receiver
}

func TestRankOrdersQueuedMessages(t *testing.T) {
	network, l, receiver := newIdleLink(t)
	for index, rank := range []uint32{5, 0, 3, 5, 1, 0} {
		l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: []byte{byte(index)}, Rank: rank})
	}
	network.Run(time.Second)
	if actual, expected := slices.Concat(receiver.messages...), []byte{4, 2, 0, 1, 3, 5}; !slices.Equal(actual, expected) {
		t.Errorf("messages arrived in the order %v, expected %v", actual, expected)
	}
}

// droppingNode drops the packets of at least minSize, and counts those of each burst.
type droppingNode struct {
	*testNode
	minSize    int
	droppedAt  time.Duration
	dropCounts []int
}

func (n *droppingNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	if len(datagram) < n.minSize {
		n.testNode.HandlePacket(now, from, datagram)
		return
	}
	if now > n.droppedAt+15*time.Millisecond {
		n.dropCounts = append(n.dropCounts, 0)
	}
	n.droppedAt = now
	n.dropCounts[len(n.dropCounts)-1]++
}

func TestRetryCopiesApplyToEachRetransmission(t *testing.T) {
	network, l, receiver := newIdleLink(t)
	dropper := &droppingNode{testNode: receiver, minSize: 400}
	receiver.host.Node = dropper
	l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, dropper.minSize), RetryCopies: RetryCopies{1, 0, 2}})
	for range 100 {
		network.Run(20 * time.Millisecond)
		l.Send(Message{Kind: testKind, Body: []byte{0}}) // keeps the link responsive
	}
	if expected := []int{1, 2, 1, 3, 3}; !slices.Equal(dropper.dropCounts[:min(len(dropper.dropCounts), len(expected))], expected) {
		t.Errorf("transmissions per attempt %v, expected to start with %v", dropper.dropCounts, expected)
	}
}

func TestMessageIsPendingUntilAcknowledgedOrCanceled(t *testing.T) {
	network, l, receiver := newIdleLink(t)
	l.Send(Message{Kind: testKind, Body: []byte{1}, Key: 1})
	l.Send(Message{Kind: testKind, Body: []byte{2}, Key: 2})
	if !l.IsPending(testKind, 1) || l.IsPending(testKind, 3) || l.IsPending(testKind+1, 1) {
		t.Error("expected IsPending for the kind and key of a queued message, and for no other")
	}
	network.RunUntil(time.Second, func() bool { return len(receiver.messages) > 0 })
	if l.Cancel(testKind, 2); !l.IsPending(testKind, 1) || l.IsPending(testKind, 2) {
		t.Error("expected IsPending for an unacknowledged message, and not for a canceled one")
	}
	if network.Run(time.Second); l.IsPending(testKind, 1) {
		t.Error("an acknowledged message is pending")
	}
}

func TestCancelKindCompletesOnlyStartedMessagesAboveMaxSize(t *testing.T) {
	for maxSize, expectedSizes := range map[int][]int{0: {1, 2000}, MaxMessageSize: {1}} {
		network := virtualnet.New(1, 0)
		sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, radio)
		l := connect(t, network, sender, receiver)
		network.Run(time.Minute)
		l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 2000), Key: 9})
		network.RunUntil(time.Minute, func() bool { return receiver.partialBytes > 0 })
		l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 1500), Key: 7})
		l.Send(Message{Kind: testKind + 1, Body: []byte{0}, Key: 8})
		if keys := l.CancelKind(testKind, maxSize); !slices.Equal(keys, []uint64{7, 9}) {
			t.Errorf("maxSize %d: keys %v, expected 7 and 9", maxSize, keys)
		}
		network.Run(time.Minute)
		var sizes []int
		for _, message := range receiver.messages {
			sizes = append(sizes, len(message))
		}
		if slices.Sort(sizes); !slices.Equal(sizes, expectedSizes) {
			t.Errorf("maxSize %d: messages of sizes %v arrived, expected %v", maxSize, sizes, expectedSizes)
		}
	}
}
