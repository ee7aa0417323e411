package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestComputeBatchDelay(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	fiber := record.LinkClass{UplinkKbit: 100_000, DownlinkKbit: 100_000, MTU: 1280}
	for name, test := range map[string]struct {
		class                         record.LinkClass
		roundTrip, minDelay, expected time.Duration
		isSending                     bool
	}{
		"quarter of the round trip": {class: cellular, roundTrip: 40 * ms, expected: 10 * ms},
		"long round trip":           {class: cellular, roundTrip: 400 * ms, expected: MaxBatchDelay},
		"socket buffer":             {class: fiber, roundTrip: 400 * ms, expected: 5 * ms},
		"flood":                     {class: cellular, roundTrip: 4 * ms, minDelay: 8 * ms, expected: 8 * ms},
		"busy uplink under a flood": {class: fiber, roundTrip: 400 * ms, minDelay: 8 * ms, expected: 3 * ms, isSending: true},
	} {
		network := virtualnet.New(1, 0)
		sender, receiver := newTestNode(network, 1, test.class), newTestNode(network, 2, test.class)
		sender.host.Delay, receiver.host.Delay = test.roundTrip/4, test.roundTrip/4
		if l := connect(t, network, sender, receiver); test.isSending {
			l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, MaxMessageSize)})
		}
		sender.Flush(network.Now())
		if delay := sender.ComputeBatchDelay(test.minDelay); (delay - test.expected).Abs() > ms {
			t.Errorf("%s: delay %s, expected %s", name, delay, test.expected)
		}
	}
}

func TestBatchScanFollowsTheFastestOfManyLinks(t *testing.T) {
	const roundLength = 4 // calls
	var scan batchScan
	links := make([]*Link, roundLength*batchScanLength)
	for index := range links {
		links[index] = &Link{path: path{minRoundTrip: time.Second}}
	}
	requireDelay := func(expected time.Duration) {
		t.Helper()
		for call := range 3 * roundLength {
			if delay := scan.advance(links); call >= 2*roundLength && delay != expected {
				t.Fatalf("call %d: delay %v, expected %v", call, delay, expected)
			}
		}
	}
	requireDelay(MaxBatchDelay)
	links[2*batchScanLength].path.minRoundTrip = 8 * time.Millisecond
	requireDelay(2 * time.Millisecond)
	links[2*batchScanLength] = nil
	requireDelay(MaxBatchDelay)
}
