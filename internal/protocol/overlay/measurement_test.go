package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// newUndeclaredScenario returns 16 wired peers and the subjects, none of which states more than metered.
func newUndeclaredScenario(subjects ...scenario.Group) *scenario.Scenario {
	s := newScenario(60, append([]scenario.Group{newGroup("wired", 16, 2, wiredLink)}, subjects...)...)
	for index := range s.Groups {
		s.Groups[index].Undeclared = true
	}
	return s
}

func addLinkChange(s *scenario.Scenario, atSeconds float64, group string, access scenario.Link) {
	change := scenario.NewEvent(atSeconds, scenario.EventSetLink)
	change.Groups, change.Link = []string{group}, access
	s.Events = append(s.Events, change)
}

// runTraffic makes eight of n's neighbors send it 600 bytes a second.
func (n *node) runTraffic(duration time.Duration) {
	for range duration / time.Second {
		neighbors := n.listNeighbors()
		for _, sender := range neighbors[:min(8, len(neighbors))] {
			if l := sender.endpoint.FindLink(n.device.Certificate.Serial); l != nil {
				l.Send(link.Message{Kind: wire.KindSurvey, Priority: link.PriorityOrder, Body: make([]byte, 600), Unreliable: true})
				sender.flush()
			}
		}
		n.runFor(time.Second)
	}
}

func isWithinFactor(actual, expected, factor float64) bool {
	return actual > expected/factor && actual < expected*factor
}

func TestUndeclaredLinksAreMeasured(t *testing.T) {
	t.Parallel()
	radioLink := scenario.NewLink(9.6, 9.6, 150)
	radioLink.MTU, radioLink.JitterMilliseconds, radioLink.QueueMilliseconds = 576, 300, 4000
	tunnelLink := cellularLink
	tunnelLink.MTU = 1000
	f := newFleet(t, newUndeclaredScenario(
		newGroup("router", 3, 0, cellularLink), newGroup("cone", 3, 0, tunnelLink, "nat"),
		newGroup("lte_m", 3, 0, lteMLink, "symmetric", "metered"), newGroup("radio", 3, 0, radioLink)))
	for f.now < 5*time.Minute {
		f.runUntil(f.now + 100*time.Millisecond)
		for _, n := range f.listGroup("radio") {
			if n.Overlay != nil && n.endpoint.GetAccessEstimate().IsRelay {
				t.Fatalf("radio %d is a relay at %v", n.index, f.now)
			}
		}
	}
	for name, expected := range map[string]struct {
		stratum stratum
		nat     NATKind
	}{
		"wired": {stratumHub, NATNone}, "router": {stratumPublic, NATNone}, "cone": {stratumNAT, NATCone},
		"lte_m": {stratumLeaf, NATSymmetric}, "radio": {stratumLeaf, NATNone},
	} {
		// In a fleet this small, a peer can have contacted all others before a proof arrives.
		if !slices.ContainsFunc(f.listGroup(name), func(n *node) bool { return n.GetNATKind() != NATUnknown }) {
			t.Errorf("%s: no peer knows its NAT kind", name)
		}
		for _, n := range f.listGroup(name) {
			status, actual := n.endpoint.GetAccessStatus(), f.plan.GetGroup(n.index).Link
			// No neighbor can send faster than its own uplink.
			if !isWithinFactor(status.Uplink.Kbit(), actual.UpKbit, 1.5) || status.Downlink.Kbit() > 1.1*actual.DownKbit ||
				status.Downlink.Kbit() < 0.7*min(actual.DownKbit, wiredLink.UpKbit) || status.MTU > actual.MTU || status.MTU <= actual.MTU-64 {
				t.Errorf("%s %d: measured %+v on the link %+v", name, n.index, status, actual)
			}
			if s := getExactStratum(status.AccessEstimate); s != expected.stratum || n.GetNATKind() != expected.nat && n.GetNATKind() != NATUnknown {
				t.Errorf("%s %d: stratum %d and NAT %s, expected %+v", name, n.index, s, n.GetNATKind(), expected)
			}
		}
	}
}

func TestRestartedHubKeepsItsRole(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newUndeclaredScenario())
	f.runUntil(time.Minute)
	hub := f.nodes[5]
	hub.start()
	if status := hub.endpoint.GetAccessStatus(); !status.IsHub || status.MTU != wiredLink.MTU {
		t.Errorf("status %+v right after a restart, expected a hub with MTU %d", status, wiredLink.MTU)
	}
}

func TestFadedRelayShedsItsLinksAndRecovers(t *testing.T) {
	t.Parallel()
	s, fadedLink := newUndeclaredScenario(newGroup("router", 1, 0, cellularLink), newGroup("leaf", 60, 0, lteMLink, "symmetric")), scenario.NewLink(20, 25, 150)
	fadedLink.QueueMilliseconds = 6000
	addLinkChange(s, 200, "router", fadedLink)
	addLinkChange(s, 260, "router", cellularLink)
	f := newFleet(t, s)
	f.runUntil(200 * time.Second)
	router := f.listGroup("router")[0]
	inboundCount := router.neighborCount - len(router.chosen)
	router.runTraffic(15 * time.Second)
	router.runFor(15 * time.Second)
	if access := router.endpoint.GetAccessEstimate(); access.IsRelay || !isWithinFactor(access.Downlink.Kbit(), fadedLink.DownKbit, 1.3) {
		t.Errorf("estimate %+v 30 s after a fade to %+v", access, fadedLink)
	}
	if count := router.neighborCount - len(router.chosen); inboundCount < 10 || count > inboundCount/2 {
		t.Errorf("inbound link count %d before the fade and %d after it, expected at least 10 and at most half", inboundCount, count)
	}
	for _, neighbor := range router.listNeighbors() {
		if remote := neighbor.endpoint.FindLink(router.device.Certificate.Serial).GetRemoteAccess(); !remote.IsSlow() {
			t.Fatalf("neighbor %d has the estimate %+v, expected a slow one", neighbor.index, remote)
		}
	}
	if f.runUntil(290 * time.Second); !router.endpoint.GetAccessEstimate().IsRelay {
		t.Errorf("estimate %+v 30 s after the fade, expected a relay", router.endpoint.GetAccessEstimate())
	}
}

func TestNATTimeoutIsMeasured(t *testing.T) {
	t.Parallel()
	var groups []scenario.Group
	for _, seconds := range []float64{10, 25, 60, 150} {
		group := newGroup(fmt.Sprint("nat_", seconds), 3, 0, lteMLink, "symmetric", "metered")
		group.NATTimeoutSeconds, group.LossBeforeNAT = seconds, true
		groups = append(groups, group)
	}
	f := newFleet(t, newUndeclaredScenario(groups...))
	f.runUntil(30 * time.Minute)
	for _, group := range groups {
		for _, n := range f.listGroup(group.Name) {
			if seconds := n.endpoint.GetAccessStatus().NATTimeout.Seconds(); seconds > group.NATTimeoutSeconds || seconds < 0.75*group.NATTimeoutSeconds {
				t.Errorf("node %d: measured NAT timeout %.1f s, expected just below %.0f s", n.index, seconds, group.NATTimeoutSeconds)
			}
		}
	}
}

func TestPeerJoinsAtLongRoundTrips(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2500 * time.Millisecond, 6 * time.Second, 15 * time.Second} {
		delayed := scenario.NewLink(2000, 8000, float64(roundTrip.Milliseconds())/2)
		s := newUndeclaredScenario(newGroup("undeclared", 5, 0, delayed, "nat"))
		s.Groups = append(s.Groups, newGroup("declared", 5, 0, delayed, "nat"))
		f := newFleet(t, s)
		f.runUntil(12 * roundTrip)
		for _, n := range f.nodes {
			if count := len(n.listNeighbors()); count < minLinkCount {
				t.Errorf("round trip %v: node %d has %d neighbors, expected at least %d", roundTrip, n.index, count, minLinkCount)
			}
		}
	}
}

func TestClonesAreReportedAndSettleOnDifferentNeighbors(t *testing.T) {
	t.Parallel()
	for _, wiredCount := range []int{4, 16} {
		s := newUndeclaredScenario(newGroup("clone", 2, 0, lteMLink, "nat", "metered"), newGroup("control", 1, 0, lteMLink, "nat", "metered"))
		s.Groups[0].Count = wiredCount
		f := newFleet(t, s)
		clones, control := f.listGroup("clone"), f.listGroup("control")[0]
		clones[1].device = clones[0].device
		f.runUntil(time.Hour)
		countBytes := func(n *node) int64 { return n.access.GetTraffic().SentBytes + n.access.GetTraffic().ReceivedBytes }
		for _, n := range clones {
			if n.NeighborCount() == 0 || countBytes(n) > 2*countBytes(control) {
				t.Errorf("%d wired peers: a clone has %d neighbors and used %d bytes, against %d", wiredCount, n.NeighborCount(), countBytes(n), countBytes(control))
			}
		}
		now := f.getTime()
		if clones[0].ListCloneReporters(now) == nil && clones[1].ListCloneReporters(now) == nil || control.ListCloneReporters(now) != nil {
			t.Errorf("%d wired peers: expected an alarm at a clone, and none at the other peer", wiredCount)
		}
	}
}

// Former neighbors reach a restarted peer through the mappings of its last run.
func TestRestartedPeerBehindNATDoesNotBecomePublic(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newUndeclaredScenario(newGroup("cone", 20, 0, cellularLink, "nat")))
	f.runUntil(10 * time.Minute)
	for _, n := range f.listGroup("cone")[:8] {
		n.start()
		if n.runFor(time.Minute); n.endpoint.GetAccessEstimate().IsPublic {
			t.Errorf("node %d is public after a restart", n.index)
		}
	}
}

func TestLongerRouteIsNotTakenForAFade(t *testing.T) {
	t.Parallel()
	s, longerLink := newUndeclaredScenario(newGroup("distant", 1, 0, cellularLink)), cellularLink
	longerLink.DelayMilliseconds = 700
	addLinkChange(s, 200, "distant", longerLink)
	f := newFleet(t, s)
	f.runUntil(200 * time.Second)
	distant := f.listGroup("distant")[0]
	for range 15 {
		if distant.runTraffic(time.Second); distant.endpoint.GetAccessEstimate().IsSlow() {
			t.Fatalf("estimate %+v after a change to %+v, expected no slow link", distant.endpoint.GetAccessEstimate(), longerLink)
		}
	}
}
