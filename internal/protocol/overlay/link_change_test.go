package overlay

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// trafficPattern is messageCount messages of messageSize bytes a second on each of linkCount links.
type trafficPattern struct {
	linkCount, messageCount, messageSize int
	isOutbound                           bool
}

// runTrafficUntil reports whether the estimate of n meets condition within timeout.
func (n *node) runTrafficUntil(pattern trafficPattern, timeout time.Duration, condition func(link.AccessEstimate) bool) bool {
	for end := n.fleet.now + timeout; !condition(n.endpoint.GetAccessEstimate()); n.runFor(time.Second) {
		if n.fleet.now >= end {
			return false
		}
		neighbors := n.listNeighbors()
		for _, sender := range neighbors[:min(pattern.linkCount, len(neighbors))] {
			receiver := n
			if pattern.isOutbound {
				sender, receiver = n, sender
			}
			for range pattern.messageCount {
				sender.endpoint.FindLink(receiver.device.Certificate.Serial).Send(link.Message{
					Kind: wire.KindSurvey, Priority: link.PriorityOrder, Body: make([]byte, pattern.messageSize), Unreliable: true,
				})
			}
			sender.flush()
		}
	}
	return true
}

// findUndetectedFade returns an error unless both estimates of a relay are within twice the rates of fadedLink after timeout.
func findUndetectedFade(t *testing.T, seed int64, fadedLink scenario.Link, pattern trafficPattern, timeout time.Duration) error {
	s := newUndeclaredScenario(newGroup("router", 1, 0, cellularLink))
	s.Seed = seed
	addLinkChange(s, 60, "router", fadedLink)
	f := newFleet(t, s)
	f.runUntil(time.Minute)
	router := f.listGroup("router")[0]
	isFaded := func(a link.AccessEstimate) bool {
		return a.Uplink.Kbit() < 2*fadedLink.UpKbit && a.Downlink.Kbit() < 2*fadedLink.DownKbit
	}
	if access := router.endpoint.GetAccessEstimate(); isFaded(access) || !access.IsRelay {
		t.Fatalf("seed %d: estimate %+v before the fade, expected a relay", seed, access)
	}
	if !router.runTrafficUntil(pattern, timeout, isFaded) {
		return fmt.Errorf("seed %d: estimate %+v %v after a fade to %+v", seed, router.endpoint.GetAccessEstimate(), timeout, fadedLink)
	}
	return nil
}

// Outbound traffic overflows the queue that the trains need. Inbound traffic leaves the uplink idle.
func TestFadeIntoAShortQueueIsDetectedInBothDirections(t *testing.T) {
	t.Parallel()
	fadedLink := scenario.NewLink(200, 300, 35)
	fadedLink.QueueMilliseconds = 50
	for _, isOutbound := range []bool{true, false} {
		for seed := range int64(3) {
			if err := findUndetectedFade(t, seed, fadedLink, trafficPattern{8, 10, 600, isOutbound}, time.Minute); err != nil {
				t.Errorf("outbound %t: %v", isOutbound, err)
			}
		}
	}
}

func TestSecondMTUDecreaseInAnHourIsDetected(t *testing.T) {
	t.Parallel()
	for _, isOutbound := range []bool{true, false} {
		s, mtus := newUndeclaredScenario(newGroup("station", 1, 0, lteMLink, "nat")), []int{1000, 700}
		for index, mtu := range mtus {
			access := lteMLink
			access.MTU = mtu
			addLinkChange(s, float64(100*(index+1)), "station", access)
		}
		f := newFleet(t, s)
		station := f.listGroup("station")[0]
		for index, mtu := range mtus {
			f.runUntil(time.Duration(index+1) * 100 * time.Second)
			isMeasured := func(a link.AccessEstimate) bool { return a.MTU <= mtu }
			if isMeasured(station.endpoint.GetAccessEstimate()) {
				t.Fatalf("outbound %t: the estimate is at most %d before the MTU is", isOutbound, mtu)
			}
			if !station.runTrafficUntil(trafficPattern{8, 1, 1100, isOutbound}, 30*time.Second, isMeasured) {
				t.Errorf("outbound %t: MTU %d 30 s after a decrease to %d", isOutbound, station.endpoint.GetAccessEstimate().MTU, mtu)
			}
		}
	}
}

// A single sender's losses are weak evidence, and the short queue drops the longer trains.
func TestFadeWithOneSenderIsDetectedWithin30Seconds(t *testing.T) {
	t.Parallel()
	fadedLink := scenario.NewLink(20, 25, 35)
	fadedLink.QueueMilliseconds = 100
	var violation error
	for seed := int64(0); seed < 8 && violation == nil; seed++ {
		violation = findUndetectedFade(t, seed, fadedLink, trafficPattern{1, 8, 600, false}, 30*time.Second)
	}
	knownbug.ExpectFailure(t, "K29", violation)
}
