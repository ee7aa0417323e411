package peer

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// claimGap makes a new neighbor answer the station's probe with a clock that is an hour ahead, and runs until that has begun
// a start. It returns the station's earlier link to the relay. The Filter then still hides all other peers from the station.
func (s *site) claimGap() *link.Link {
	s.t.Helper()
	s.LossRate = 0
	links := slices.Collect(s.station.endpoint.Links())
	index := slices.IndexFunc(links, func(l *link.Link) bool { return l.Certificate().Serial == s.relay.getSerial() })
	if index < 0 {
		s.t.Fatal("the station has no link to the relay")
	}
	claimant := s.addPeer(wiredClass, s.station)
	claimant.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == witness.KindTime {
			falseTime := binary.BigEndian.Uint64(message.Body[8:]) + uint64(time.Hour.Milliseconds())
			message.Body = binary.BigEndian.AppendUint64(slices.Clone(message.Body[:8]), falseTime)
		}
		return true
	}
	s.Filter = isolateWith(s.station, claimant)
	s.publishAt(s.signOrder("dose", record.Header{Subject: "dosing", OneShot: true}), claimant)
	if !s.RunUntil(liveDeadline, func() bool { return !s.getEvidence().IsConfirmed }) {
		s.t.Fatal("the station is still confirmed, expected the neighbor's clock to begin a start")
	}
	return links[index]
}

// requireDiscardWithoutPacket lets the station reach the relay and all witnesses but hidden. It requires that l closes within
// timeout, and that the relay gets no authenticated packet on that session.
func (s *site) requireDiscardWithoutPacket(l *link.Link, timeout time.Duration, hidden ...*testPeer) {
	s.t.Helper()
	links := slices.Collect(s.relay.endpoint.Links())
	remote := links[slices.IndexFunc(links, func(l *link.Link) bool { return l.Certificate().Serial == s.station.getSerial() })]
	heardAt := remote.LastHeard()
	s.hideWitnesses(hidden...)
	l.Probe()
	remote.Probe()
	l.Session().Send(s.Now(), nil) // as a measurement does, past the scheduler
	if !s.RunUntil(timeout, func() bool { return !l.IsOpen() }) {
		s.t.Errorf("the earlier link is open after %v, expected it to be discarded", timeout)
	}
	if s.Run(time.Second); remote.LastHeard() != heardAt {
		s.t.Errorf("the relay has received a packet of the earlier session at %v, expected none", remote.LastHeard())
	}
}

func TestFalseClockOfANeighborClosesNoLinkToAnother(t *testing.T) {
	for name, isSynchronized := range map[string]bool{"synchronized clock": true, "unsynchronized clock": false} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				if isSynchronized {
					s.station.setSynchronized()
					s.restartStation()
					s.Run(time.Minute)
				}
				earlierLink := s.claimGap()
				s.Filter = nil
				s.Run(liveDeadline)
				earlierLink.Probe()
				if s.Run(time.Second); !earlierLink.IsOpen() || s.Now()-earlierLink.LastHeard() > time.Second {
					t.Errorf("open %t, last heard %v ago; expected the link to the relay to answer a probe",
						earlierLink.IsOpen(), s.Now()-earlierLink.LastHeard())
				}
			})
		})
	}
}

// The relay keeps its session and answers on it, as a neighbor does that has been resumed with the station.
func TestGapThatTheWitnessesConfirmDiscardsTheSessionsWithoutAPacket(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		earlierLink := s.claimGap()
		for _, w := range s.witnesses {
			w.setClock(time.Hour)
			s.restart(w)
		}
		s.requireDiscardWithoutPacket(earlierLink, 8*time.Second)
	})
}

// That witness may have been resumed with the station.
func TestMinorityOfTheWitnessesRefutesNoGap(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.requireDiscardWithoutPacket(s.claimGap(), 20*time.Second, s.witnesses[1:]...)
	})
}
