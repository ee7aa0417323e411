package peer

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// A command that arrives on a new link, while no earlier one is heard, waits for the clock of a neighbor, for up to 5 s.
func TestCommandDoesNotWaitForTheClockOfASilentNeighbor(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		neighbor, requestCount := s.addPeer(wiredClass, s.station), 0
		neighbor.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != witness.KindTime }
		s.station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == witness.KindTimeRequest {
				requestCount++
			}
			return true
		}
		s.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return to != s.station.host || from == neighbor.host }
		command := s.signOrder("flush", record.Header{OneShot: true})
		s.publishAt(command, neighbor)
		s.requireDelivery(command, liveDeadline, s.station)
		s.Filter = nil
		if s.expectActions(3*time.Second, "flush"); requestCount == 0 {
			t.Error("the station has asked no neighbor for the time, expected a probe")
		}
	})
}

// frozenNode stands in for a peer whose machine is paused.
type frozenNode struct{}

func (frozenNode) HandlePacket(time.Duration, netip.AddrPort, []byte) {}
func (frozenNode) HandleTimer(time.Duration)                          {}
func (frozenNode) Flush(now time.Duration) time.Duration              { return now + time.Second }

// resumeSnapshotWithNeighbor publishes a command after a snapshot of the station and a neighbor, and later resumes both
// with their old clocks. It returns the station's actions, and the index of its first time request to the neighbor, or -1.
func (s *site) resumeSnapshotWithNeighbor() (actions []string, requestIndex int) {
	s.station.setSynchronized()
	s.restartStation()
	s.Run(time.Minute)
	neighbor := s.addPeer(wiredClass, s.station)
	s.Run(5 * time.Minute)
	snapshot, consumer, takenAt := s.station.Peer, *s.station.actuator, s.Now()
	journal, states := maps.Clone(s.station.journal), maps.Clone(s.station.states)
	setOffline(true, neighbor)
	neighbor.host.Node = frozenNode{}
	s.restartStation()
	s.Run(10 * time.Second)
	s.publishCommand("dose")
	s.Run(registrationDelay)
	consumer.actions = s.station.actuator.actions
	s.station.Peer, s.station.journal, s.station.states, *s.station.actuator = snapshot, journal, states, consumer
	lag := s.Now() - takenAt
	setOffline(false, neighbor)
	s.station.host.Node, neighbor.host.Node = laggingNode{s.station, lag}, laggingNode{neighbor, lag}
	var askedSerials []uint32
	s.station.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if message.Kind == witness.KindTimeRequest {
			askedSerials = append(askedSerials, l.Certificate().Serial)
		}
		return true
	}
	s.Run(lag)
	return s.station.actuator.actions, slices.Index(askedSerials, neighbor.getSerial())
}

// The neighbor is the newest link, and so asked first, if the station's earlier links fail before another has opened.
func TestResumedSnapshotIgnoresTheClockOfANeighborThatWasResumedWithIt(t *testing.T) {
	t.Parallel()
	var violation error
	laterRequestCount := 0
	for seed := range uint64(60) {
		actions, requestIndex := newSite(t, seed, cellularClass).resumeSnapshotWithNeighbor()
		if requestIndex > 0 {
			laterRequestCount++
		}
		switch err := fmt.Errorf("seed %d: actions %q, expected the command once", seed, actions); {
		case len(actions) == 1:
		case requestIndex == 0 && len(actions) == 2:
			violation = err
		default:
			t.Error(err)
		}
	}
	if laterRequestCount == 0 {
		t.Error("no probe has asked the neighbor after another link, expected at least one")
	}
	knownbug.AllowFailure(t, "K90", violation)
}

// meetFastNeighbor leaves the station only a new neighbor, whose clock is ahead by lead, and runs until that has begun a start.
func (s *site) meetFastNeighbor(lead time.Duration) {
	s.t.Helper()
	tablet := s.addPeer(wiredClass)
	tablet.setClock(lead)
	s.Filter = isolateWith(s.station, tablet)
	s.Run(10 * time.Minute)
	s.restart(tablet, s.station)
	if !s.RunUntil(time.Minute, func() bool { return !s.getEvidence().IsConfirmed }) {
		s.t.Fatal("the station is still confirmed, expected the neighbor's clock to begin a start")
	}
}

// Either clock may be right, so only a command that is issued after the start by both of them is new.
func TestNeighborWithAFastClockHoldsOnlyTheCommandsOfItsLead(t *testing.T) {
	const lead = 10 * time.Second
	runSite(t, func(_ *testing.T, s *site) {
		s.meetFastNeighbor(lead)
		s.publishAt(s.signOrder("dose", record.Header{Subject: "dosing", OneShot: true}), s.station)
		s.Run(2 * lead)
		s.publishAt(s.signOrder("flush", record.Header{OneShot: true}), s.station)
		s.expectActions(liveDeadline, "flush")
		s.Filter = nil
		s.expectActions(time.Minute, "flush", "dose")
	})
}

func TestNeighborWithAFarFastClockHoldsNoNewCommand(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, cellularClass)
	s.meetFastNeighbor(time.Hour)
	s.Run(time.Minute)
	s.publishAt(s.signOrder("flush", record.Header{OneShot: true}), s.station)
	var violation error
	if s.Run(liveDeadline); len(s.station.actuator.actions) == 0 {
		violation = fmt.Errorf("a new command has not run within %v", liveDeadline)
	}
	knownbug.ExpectFailure(t, "B1105", violation)
	s.Filter = nil
	s.expectActions(time.Minute, "flush")
}

// replaceEarlierLinks leaves the station two later neighbors that do not answer a probe, and returns the older one.
// That has been linked together with the earlier links.
func (s *site) replaceEarlierLinks() *testPeer {
	s.t.Helper()
	s.LossRate = 0
	earlierLinks := slices.Collect(s.station.endpoint.Links())
	var neighbors []*testPeer
	for range 2 {
		neighbor := s.addPeer(wiredClass, s.station)
		neighbor.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != witness.KindTime }
		neighbors = append(neighbors, neighbor)
		s.Run(5 * time.Second)
		s.publishSetpoint(fmt.Sprint("level ", len(neighbors)))
		s.Run(5 * time.Second)
	}
	s.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		return to != s.station.host || from == neighbors[0].host || from == neighbors[1].host
	}
	for _, l := range earlierLinks {
		l.Close(link.ReasonReset)
	}
	if !s.RunUntil(time.Second, func() bool { return s.getEvidence().IsStartAwaited }) {
		s.t.Fatal("the station awaits no probe after its earlier links have closed")
	}
	s.station.actuator.actions = nil
	return neighbors[0]
}

func TestSetpointOnAnOverlappingLinkDoesNotWaitForAProbe(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, cellularClass)
	neighbor := s.replaceEarlierLinks()
	s.publishAt(s.signOrder("open", record.Header{}), neighbor)
	s.expectActions(500*time.Millisecond, "open")
}

func TestSetpointDoesNotEndTheWaitOfACommandForAProbe(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, cellularClass)
	neighbor := s.replaceEarlierLinks()
	s.publishAt(s.signOrder("dose", record.Header{Subject: "dosing", OneShot: true}), neighbor)
	s.Run(300 * time.Millisecond)
	s.publishAt(s.signOrder("open", record.Header{}), neighbor)
	s.expectActions(2 * time.Second)
	s.Run(liveDeadline)
	if actions := s.station.actuator.actions; len(actions) != 2 {
		t.Errorf("actions %q after the probe, expected both orders", actions)
	}
}
