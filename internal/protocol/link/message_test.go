package link

import (
	"math"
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

func TestExpiredMessageIsNotSent(t *testing.T) {
	network, l, _ := newIdleLink(t)
	for key, lifetime := range []time.Duration{-time.Millisecond, time.Minute} {
		l.Send(Message{
			Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 400), Key: uint64(key), Unreliable: true,
			ExpiresAt: network.Now() + lifetime,
		})
	}
	l.endpoint.Flush(network.Now())
	if size := l.sender.inFlightBytes; size < 400 || size >= 800 || l.QueuedBytes(PriorityOrder) != 0 {
		t.Errorf("%d bytes in flight and %d queued, expected one message of 400 bytes and 0", size, l.QueuedBytes(PriorityOrder))
	}
}

func TestMissTarget(t *testing.T) {
	for name, test := range map[string]struct {
		copyTime, timeout, timeLeft time.Duration
		expected                    float64
	}{
		"copies are cheap":      {time.Millisecond, 250 * time.Millisecond, time.Minute, 0.01},
		"copies are expensive":  {400 * time.Millisecond, 4 * time.Second, time.Minute, 0.25},
		"two attempts are left": {400 * time.Millisecond, 4 * time.Second, 8 * time.Second, 0.01},
		"past the deadline":     {400 * time.Millisecond, 4 * time.Second, -time.Second, deadlineMissTarget},
	} {
		if target := ComputeMissTarget(test.copyTime, test.timeout, test.timeLeft); math.Abs(target/test.expected-1) > 1e-6 {
			t.Errorf("%s: target %v, expected %v", name, target, test.expected)
		}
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

func TestRebuiltBodyStatesTheTimeOfTransmission(t *testing.T) {
	network, l, receiver := newIdleLink(t)
	queuedAt := network.Now()
	buildBody := func(now time.Duration) []byte { return []byte((now - queuedAt).String()) }
	l.Send(Message{Kind: testKind, Body: make([]byte, MaxMessageSize)})
	l.Send(Message{Kind: testKind, Body: buildBody(queuedAt), RebuildBody: buildBody, Unreliable: true})
	l.endpoint.Flush(queuedAt)
	network.Run(time.Minute)
	if len(receiver.messages) != 2 || l.QueuedBytes(PriorityControl) != 0 {
		t.Fatalf("%d messages received and %d bytes queued, expected 2 and 0", len(receiver.messages), l.QueuedBytes(PriorityControl))
	}
	minDelay := l.endpoint.GetAccessEstimate().Uplink.ComputeTransmitTime(MaxMessageSize / 2)
	if delay, err := time.ParseDuration(string(receiver.messages[1])); err != nil || delay < minDelay {
		t.Errorf("the body states a delay of %v (error %v), expected at least %v", delay, err, minDelay)
	}
}
