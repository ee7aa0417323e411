package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// siteSeedCount is the number of loss patterns under which runSite repeats a test.
const siteSeedCount = 3

// site is a network that has run since its enrollment: three witnesses that name each other, a relay that is no witness,
// and a station behind that relay.
type site struct {
	*testFleet
	witnesses      []*testPeer
	relay, station *testPeer
}

func newSite(t *testing.T, seed uint64, class record.LinkClass) *site {
	s := &site{testFleet: newTestFleet(t, seed)}
	s.witnesses, s.relay, s.station = s.addPeers(3, wiredClass), s.addPeer(wiredClass), s.addStation(class)
	for _, p := range s.peers {
		p.setWitnesses(s.witnesses...)
	}
	for _, w := range s.witnesses {
		s.enrollAnew(w)
	}
	s.enrollAnew(s.relay, s.witnesses...)
	s.enrollAnew(s.station, s.relay)
	s.Run(2 * time.Minute)
	s.requireEndOfRecovery(time.Minute, s.peers...)
	return s
}

func runSite(t *testing.T, test func(t *testing.T, s *site)) { runSiteAs(t, cellularClass, test) }

func runSiteAs(t *testing.T, class record.LinkClass, test func(t *testing.T, s *site)) {
	t.Parallel()
	for seed := range uint64(siteSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, newSite(t, seed, class)) })
	}
}

// signOrder returns an order of the subject "gate", unless header has another. Its times are milliseconds from the present.
func (s *site) signOrder(text string, header record.Header) credentials.Order {
	s.Run(time.Millisecond)
	now := credentials.Epoch + s.Now().Milliseconds()
	if header.IssuedAt += now; header.ExpiresAt != 0 {
		header.ExpiresAt += now
	}
	if header.Subject == "" {
		header.Subject = "gate"
	}
	return s.keys.SignOrder(header, []byte(text))
}

// publish hands order to the relay, and runs until its deadline.
func (s *site) publish(order credentials.Order) credentials.Order {
	s.t.Helper()
	s.requirePublication(s.relay, order.File, nil)
	s.Run(liveDeadline)
	return order
}

// publishUnchecked lets order in at a peer whose trusted clock is fast.
func (s *site) publishUnchecked(order credentials.Order) credentials.Order {
	s.t.Helper()
	entry := s.addPeer(wiredClass)
	entry.setClock(2 * year)
	entry.config.IsWallClockTrusted = true
	s.restart(entry, s.relay)
	s.requirePublication(entry, order.File, nil)
	s.requireDelivery(order, liveDeadline, s.relay)
	s.Run(liveDeadline)
	setOffline(true, entry)
	return order
}

func (s *site) publishSetpoint(text string) credentials.Order {
	s.t.Helper()
	return s.publish(s.signOrder(text, record.Header{}))
}

func (s *site) publishCommand(text string) credentials.Order {
	s.t.Helper()
	return s.publish(s.signOrder(text, record.Header{OneShot: true}))
}

// publishWhileOff publishes order while the station is cut off.
func (s *site) publishWhileOff(order credentials.Order) credentials.Order {
	s.t.Helper()
	setOffline(true, s.station)
	defer setOffline(false, s.station)
	return s.publish(order)
}

func (s *site) wipeStation()    { s.restore(s.station, nil, s.relay) }
func (s *site) restartStation() { s.restart(s.station, s.relay) }

// hideWitnesses cuts only the paths between the station and hidden.
func (s *site) hideWitnesses(hidden ...*testPeer) {
	s.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		isHidden := func(w *testPeer) bool { return w.host == from || w.host == to }
		return from != s.station.host && to != s.station.host || !slices.ContainsFunc(hidden, isHidden)
	}
}

// expectActions runs for duration, and then compares all actions of the station.
func (s *site) expectActions(duration time.Duration, expected ...string) {
	s.t.Helper()
	s.Run(duration)
	s.requireActions(s.station, expected...)
}

func (s *site) getEvidence() decision.Evidence { return s.station.GetEvidence(s.Now()) }

func (s *site) getActuatorStatus() actuator.Status {
	s.t.Helper()
	status, err := s.station.Actuators().GetStatus(s.Now(), testActuatorName)
	if err != nil {
		s.t.Fatal(err)
	}
	return status
}

func (s *site) requireHeld(expected decision.Status) {
	s.t.Helper()
	if counts := s.getActuatorStatus().HeldCounts; counts[expected] == 0 {
		s.t.Fatalf("held orders %v, expected one with %v; evidence %+v", counts, expected, s.getEvidence())
	}
}

// requireFencedReport fails the test unless the station reports order, and only that, as fenced.
func (s *site) requireFencedReport(order credentials.Order) {
	s.t.Helper()
	unresolved := s.getActuatorStatus().Unresolved
	if len(unresolved) != 1 || unresolved[0].ID != order.ID || unresolved[0].Reason != actuator.ReasonFenced {
		s.t.Fatalf("unresolved orders %+v, expected %s as fenced", unresolved, order.ID)
	}
}

func (s *site) closeRecovery(p *testPeer) {
	s.t.Helper()
	var results []error
	err := p.CloseRecovery(s.Now(), func(err error) { results = append(results, err) })
	if s.Run(0); err != nil || !slices.Equal(results, []error{nil}) {
		s.t.Fatalf("close the recovery of peer %d: error %v and write results %v, expected one success", p.getSerial(), err, results)
	}
}

// isolateWith returns a filter that lets isolated talk only to partner.
func isolateWith(isolated, partner *testPeer) func(from, to *virtualnet.Host, _ []byte) bool {
	return func(from, to *virtualnet.Host, _ []byte) bool {
		return from != isolated.host && to != isolated.host || from == partner.host || to == partner.host
	}
}
