package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/record"
)

// Regression: each copy of a refusal doubled the backoff, so a recovery of seconds left a peer unconfirmed for minutes.
// The wait of a first start, which limits the backoff, ends with the answer of one witness.
func TestRegistrationDelayIsProportionalToTheDurationOfTheRefusals(t *testing.T) {
	t.Parallel()
	statuses := []registration.Status{registration.StatusRecovering, registration.StatusUnavailable, registration.StatusCapped}
	for _, status := range statuses {
		for seed := range uint64(12) {
			t.Run(fmt.Sprintf("status %d/seed %d", status, seed), func(t *testing.T) {
				t.Parallel()
				checkRegistrationAfterRefusals(t, seed, status, 5*time.Second<<(seed%4))
			})
		}
	}
}

func checkRegistrationAfterRefusals(t *testing.T, seed uint64, status registration.Status, refusalTime time.Duration) {
	f := newTestFleet(t, seed)
	witnesses, _ := f.addListedWitnesses(2)
	station := f.addPeer(wiredClass)
	witnesses[0].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if answer, _ := starts.DecodeAnswer(message.Body); message.Kind == starts.KindAnswer && answer.Token != nil {
			answer.Token = &registration.Answer{Status: status}
			message.Body = answer.Encode()
		}
		return true
	}
	witnesses[0].dropsDatagrams = true
	isConfirmed := func() bool { return station.GetEvidence(f.Now()).IsConfirmed }
	station.setWitnesses(witnesses...)
	if f.enrollAnew(station); f.RunUntil(refusalTime, isConfirmed) {
		t.Fatal("the station is confirmed by one of two witnesses")
	}
	witnesses[0].filterOutgoing, witnesses[0].dropsDatagrams = nil, false
	if timeout := refusalTime*3/2 + 5*time.Second; !f.RunUntil(timeout, isConfirmed) {
		t.Errorf("the station is unconfirmed %v after refusals for %v", timeout, refusalTime)
	}
}

// limitRegistration drops the station's reads and stores at all witnesses but the listed ones.
func (s *site) limitRegistration(readable, writable []*testPeer) {
	for _, w := range s.witnesses {
		w.dropsRequest = func(serial uint32, request *starts.Request) bool {
			return serial == s.station.getSerial() && request.Token != nil &&
				(!slices.Contains(readable, w) || isStore(request) && !slices.Contains(writable, w))
		}
	}
}

// The spare's majority and its predecessor's share only the first witness.
func runOverlappingRegistrations(s *site, isReadBeforeStore bool) (violation error) {
	predecessor, spare := s.station, s.addStation(cellularClass)
	device := s.keys.Enroll(record.Certificate{Serial: predecessor.getSerial(), Name: "spare", Link: cellularClass})
	spare.config.Certificate, spare.config.DeviceKey = device.Certificate, device.Key
	spare.setWitnesses(s.witnesses...)
	setOffline(true, predecessor)
	s.limitRegistration(s.witnesses, nil)
	s.station = spare
	s.enrollAnew(spare, s.relay)
	s.settle()
	s.publishCommand("dose")
	s.requireActions(spare, "dose")
	switchTo := func(unit *testPeer, witnesses ...*testPeer) {
		setOffline(true, predecessor, spare)
		setOffline(false, unit)
		s.station = unit
		s.limitRegistration(witnesses, witnesses)
	}
	if switchTo(predecessor); isReadBeforeStore {
		switchTo(predecessor, s.witnesses[0])
	}
	s.restartStation()
	s.settle()
	switchTo(spare, s.witnesses[:2]...)
	if !s.RunUntil(time.Hour, func() bool { return s.getEvidence().IsConfirmed }) {
		s.t.Fatal("the spare is not confirmed")
	}
	switchTo(predecessor, s.witnesses[0], s.witnesses[2])
	if !s.RunUntil(time.Hour, func() bool { return s.getEvidence().IsConfirmed }) {
		s.t.Fatal("the predecessor is not confirmed")
	}
	s.settle()
	return predecessor.compareActions()
}

func TestTokenThatIsStoredBeforeTheReadOfAnotherUnitFencesThatUnit(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		if err := runOverlappingRegistrations(s, false); err != nil {
			t.Error(err)
		}
	})
}

func TestTokenThatIsStoredAfterTheReadOfAnotherUnitFencesThatUnit(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		if err := runOverlappingRegistrations(s, true); err != nil {
			t.Error(err)
		}
	})
}
