package overlay

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The leaves are near, numerous, and enrolled with a hundred times their rates.
func TestHubsAmongOverstatedLeavesMeasureTheirUplinks(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		wired, leaves := newGroup("wired", 3, 3, wiredLink), newGroup("leaf", 60, 0, scenario.NewLink(80, 130, 5), "nat")
		wired.Undeclared, leaves.DeclaredRateFactor = true, 100
		s := newScenario(120, wired, leaves)
		s.Seed = seed
		f := newFleet(t, s)
		f.runUntil(0)
		for _, n := range f.listGroup("wired") {
			if kbit := n.endpoint.GetAccessEstimate().Uplink.Kbit(); kbit < wiredLink.UpKbit/2 {
				t.Errorf("seed %d: node %d measured %.0f kbit/s of %.0f", seed, n.index, kbit, wiredLink.UpKbit)
			}
		}
	}
}

func TestBackloggedUplinkStaysNearItsRate(t *testing.T) {
	t.Parallel()
	for _, queueMilliseconds := range []float64{5, 100, 2000} {
		access := cellularLink
		access.QueueMilliseconds = queueMilliseconds
		f := newFleet(t, newUndeclaredScenario(newGroup("router", 1, 0, access)))
		f.runUntil(0)
		router := f.listGroup("router")[0]
		for range 40 {
			for l := range router.endpoint.Links() {
				l.Send(link.Message{Kind: wire.KindSurvey, Priority: link.PriorityBody, Body: make([]byte, 64<<10)})
			}
			router.flush()
			router.runFor(time.Second)
		}
		if kbit := router.endpoint.GetAccessEstimate().Uplink.Kbit(); !isWithinFactor(kbit, access.UpKbit, 1.3) {
			t.Errorf("queue of %.0f ms: estimate %.0f kbit/s, expected about %.0f", queueMilliseconds, kbit, access.UpKbit)
		}
	}
}

// The faded link's full queue is shorter than the delay that it has lost, so no packet seems late.
func TestFadeWithoutAddedDelayIsDetected(t *testing.T) {
	t.Parallel()
	s, fadedLink := newUndeclaredScenario(newGroup("router", 4, 0, scenario.NewLink(2000, 8000, 400))), scenario.NewLink(15, 20, 10)
	fadedLink.QueueMilliseconds = 200
	addLinkChange(s, 200, "router", fadedLink)
	f := newFleet(t, s)
	f.runUntil(200 * time.Second)
	for _, router := range f.listGroup("router") {
		router.runTraffic(20 * time.Second)
		if access := router.endpoint.GetAccessEstimate(); !isWithinFactor(access.Downlink.Kbit(), fadedLink.DownKbit, 1.3) || access.Uplink.Kbit() > 2*fadedLink.UpKbit {
			t.Errorf("node %d: estimate %+v after 20 s of traffic on %+v", router.index, access, fadedLink)
		}
	}
}

func TestHeavyRandomLossDemotesNoHub(t *testing.T) {
	t.Parallel()
	for _, percent := range []float64{60, 100} {
		s := newUndeclaredScenario()
		start, end := scenario.NewEvent(100, scenario.EventSetLoss), scenario.NewEvent(108, scenario.EventSetLoss)
		start.Percent, end.Percent = percent, s.Loss.Percent
		s.Events = append(s.Events, start, end)
		f := newFleet(t, s)
		f.runUntil(99 * time.Second)
		for hub := f.nodes[5]; f.now < 140*time.Second; hub.runTraffic(time.Second) {
			if access := hub.endpoint.GetAccessEstimate(); !access.IsHub {
				t.Fatalf("%.0f%% loss: estimate %+v at %v, expected a hub", percent, access, f.now)
			}
		}
	}
}
