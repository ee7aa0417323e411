package netmodel

import (
	"math"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	baseIndex = 2
	// cellPacketSize takes cellAirTime on the channel, and 0.8 ms on the base's uplink.
	cellPacketSize = 100 - HeaderSize
	cellAirTime    = 120 * time.Millisecond
)

// newCell returns the stations 0 and 1 on a channel of 8 kbit/s, and their base.
func newCell(t *testing.T, lossPercent float64) *network {
	t.Helper()
	n := newNetwork(t, func(s *scenario.Scenario) {
		s.Groups, s.Loss = s.Groups[1:], scenario.NewLoss(lossPercent)
		s.Groups[0].Count, s.Groups[0].Link = 2, scenario.NewLink(8, 8, 10)
		s.Groups[0].Cell = &scenario.Cell{Size: 2, BaseGroup: "c", OverheadMilliseconds: 20}
	})
	ShareChannel(n.accesses[:baseIndex])
	return n
}

func TestStationsShareOneQueueInBothDirections(t *testing.T) {
	n := newCell(t, 0)
	n.carry(0, 0, n.getAddress(baseIndex), cellPacketSize)
	n.carry(0, 1, n.getAddress(baseIndex), cellPacketSize)
	if _, at, ok := n.carry(0, baseIndex, n.getAddress(0), cellPacketSize); !ok || at != 3*cellAirTime {
		t.Errorf("the third packet is carried: %t, at %v; expected at %v", ok, at, 3*cellAirTime)
	}
}

func TestLostPacketTakesAirTime(t *testing.T) {
	n := newCell(t, 100)
	_, _, isReceived := n.carry(0, baseIndex, n.getAddress(0), cellPacketSize)
	if airTime := n.accesses[0].GetTraffic().DownlinkTime; isReceived || airTime != cellAirTime {
		t.Errorf("received: %t, air time %v; expected a loss that takes %v", isReceived, airTime, cellAirTime)
	}
}

func TestBroadcastTakesAirTimeOnceAndIsLostIndependently(t *testing.T) {
	const broadcastCount = 10_000
	n := newCell(t, 20)
	var countsByReceiverCount [3]float64
	for index := range broadcastCount {
		packet, arrival, receivers, isCarried := n.accesses[baseIndex].Broadcast(time.Duration(index)*time.Second, cellPacketSize)
		if _, isQueued := n.accesses[0].EnqueueBroadcast(arrival, packet); !isCarried || !isQueued {
			t.Fatalf("broadcast %d was dropped", index)
		}
		countsByReceiverCount[len(receivers)]++
	}
	for receiverCount, expected := range []float64{0.04, 0.32, 0.64} {
		if share := countsByReceiverCount[receiverCount] / broadcastCount; math.Abs(share-expected) > 0.02 {
			t.Errorf("%d stations receive a share of %g, expected %g", receiverCount, share, expected)
		}
	}
	if airTime := n.accesses[0].GetTraffic().DownlinkTime; airTime != broadcastCount*cellAirTime {
		t.Errorf("air time is %v, expected %v", airTime, broadcastCount*cellAirTime)
	}
	if _, _, _, isCarried := n.accesses[0].Broadcast(0, cellPacketSize); isCarried {
		t.Error("a station's broadcast was carried, expected that stations do not hear each other")
	}
}
