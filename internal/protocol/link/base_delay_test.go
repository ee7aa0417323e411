package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// Timestamps have 16 bits, so a delay of 33 to 65 s looks like a negative one.
func TestPacketThatWasDelayedForMostOfAMinuteLeavesNoFalseQueue(t *testing.T) {
	for _, delay := range []time.Duration{34 * time.Second, 50 * time.Second, 64 * time.Second} {
		network := virtualnet.New(1, 0)
		node, remote := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
		l := connect(t, network, node, remote)
		network.Run(time.Second)
		l.handleTimestamp(network.Now(), convertToTimestamp(network.Now()-delay))
		for range recentDelayCount {
			l.Probe()
			network.Run(200 * time.Millisecond)
		}
		if queueDelay := node.GetDownlinkQueueDelay(); queueDelay > 0 {
			t.Errorf("queue delay %v after a packet that took %v, expected 0", queueDelay, delay)
		}
	}
}
