package peer

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// replaceDevice runs another enrolled device at the address of p, and returns the certificate of the earlier one.
func (f *testFleet) replaceDevice(p *testPeer, pinned ...*testPeer) *record.Certificate {
	earlier := p.config.Certificate
	f.setIdentity(p, f.keys.NewDevice(100+p.getSerial(), wiredClass), pinned...)
	return earlier
}

func (f *testFleet) revokeAt(p *testPeer, certificate *record.Certificate) {
	f.t.Helper()
	f.requirePublication(p, f.keys.Revoke(certificate.DeviceKey), nil)
}

func TestRevokedWitnessKeepsNoStationCurrent(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 1, func(_ *testing.T, f *surroundedFleet) {
		f.revokeAt(f.station, f.witnesses[0].config.Certificate)
		f.requireUnchanged(5*time.Minute, false)
	})
}

func TestReplacementOfARevokedWitnessIsAcceptedAtOnce(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 1, func(_ *testing.T, f *surroundedFleet) {
		earlier := f.replaceDevice(f.witnesses[0], f.relays...)
		f.Run(5 * time.Minute)
		f.requireCurrent(0, false)
		f.revokeAt(f.relays[0], earlier)
		f.requireCurrent(time.Minute, true)
	})
}

func TestAnotherDeviceAtTheAddressOfAWitnessConfirmsNothing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, witnesses, _ := f.addPublisher(cellularClass)
	for _, w := range witnesses {
		f.replaceDevice(w)
	}
	f.Run(time.Hour)
	if confirmation := f.publishAndConfirm(publisher, f.newOrder(100)); confirmation.IsConfirmed || confirmation.WitnessCount != 0 {
		t.Errorf("confirmation %+v, expected no witness", confirmation)
	}
}

// restoreWithDirectory restarts p with an empty log, and with the certificates of its witnesses, which a wipe of the store keeps.
func (f *testFleet) restoreWithDirectory(p *testPeer) {
	p.config.State = map[string][]byte{"witnesses": p.states["witnesses"]}
	f.restore(p, nil)
}

func TestAnotherDeviceAtTheAddressOfAWitnessClosesNoFence(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(1), f.addStation(cellularClass)
	station.setWitnesses(relays[0])
	f.restart(station)
	f.settle()
	earlier := f.replaceDevice(relays[0], relays[1:]...)
	f.restoreWithDirectory(station)
	f.Run(time.Hour)
	f.requireOpenFence(station, 1)
	f.revokeAt(relays[1], earlier)
	if !f.RunUntil(time.Minute, func() bool { return !station.IsRecovering() }) {
		t.Errorf("evidence %+v a minute after the revocation, expected the end of the recovery", station.GetEvidence(f.Now()))
	}
}

func TestAnswerOfARevokedWitnessLeavesTheQuorum(t *testing.T) {
	t.Parallel()
	f, station, witnesses := newWipedStation(t, 1)
	setOffline(false, witnesses[:2]...)
	f.Run(5 * time.Minute)
	f.requireOpenFence(station, 2)
	f.revokeAt(witnesses[1], witnesses[0].config.Certificate)
	f.settle()
	setOffline(false, witnesses[2])
	f.Run(5 * time.Minute)
	f.requireOpenFence(station, 2)
}

func TestClocksOfRevokedWitnessesExpireNothing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(0), f.addStation(cellularClass)
	for _, w := range relays[:2] {
		w.setClock(year)
		f.restart(w, relays[2])
	}
	station.setSynchronized()
	station.setWitnesses(relays[:2]...)
	f.restart(station, relays[2])
	f.settle()
	for _, w := range relays[:2] {
		f.revokeAt(relays[2], w.config.Certificate)
	}
	f.settle()
	f.publishAt(f.newExpiringOrder("valid", time.Hour), relays[2])
	f.settle()
	f.requireActions(station, "valid")
}

func TestLeafRemembersItsWitnessAcrossARetirement(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 1, func(_ *testing.T, f *surroundedFleet) {
		f.retireEnrollmentKey(f.witnesses[0], f.peers)
		f.settle()
		f.replaceDevice(f.witnesses[0], f.relays...)
		f.restart(f.station, f.relays...)
		f.requireUnchanged(5*time.Minute, false)
	})
}

// recoverWithRepeatedWitnesses starts a spare, which knows no witness's key, that lists three witnesses under two addresses each, while one is down.
func recoverWithRepeatedWitnesses(t *testing.T, hasPins bool) error {
	f := newTestFleet(t, 1)
	witnesses, station := f.addRelays(1), f.addStation(cellularClass)
	station.setWitnesses(witnesses...)
	for _, w := range witnesses {
		station.config.Bootstrap = append(station.config.Bootstrap, netip.AddrPortFrom(w.host.Address.Addr(), 1))
		if hasPins {
			station.config.WitnessPins = append(station.config.WitnessPins, w.config.Certificate.ComputeFingerprint())
		}
	}
	setOffline(true, witnesses[2])
	f.restore(station, nil, witnesses...)
	if !f.RunUntil(time.Minute, func() bool { return !station.IsRecovering() }) {
		return errors.New("the recovery has not ended after 1 minute, although two of three witnesses answer")
	}
	return nil
}

func TestPinsLimitTheQuorumOfWitnessesWithSeveralAddresses(t *testing.T) {
	t.Parallel()
	if err := recoverWithRepeatedWitnesses(t, true); err != nil {
		t.Error(err)
	}
}

func TestRecoveryEndsWithoutPinsIfWitnessesHaveSeveralAddresses(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "X2", recoverWithRepeatedWitnesses(t, false))
}

func TestWitnessThatWasDownAtTheStartIsQueriedOnItsFirstLink(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witnesses := f.addRelays(0)
	setOffline(true, witnesses[1])
	station := f.addPeer(meteredClass, witnesses[:2]...)
	f.Run(3 * time.Minute)
	wasQueried := false
	witnesses[1].filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
		wasQueried = wasQueried || kind == checkpoint.KindQuery && l.Certificate().Serial == station.getSerial()
		return true
	}
	setOffline(false, witnesses[1])
	if !f.RunUntil(10*time.Minute, func() bool { return hasLink(station, witnesses[1]) }) {
		t.Fatal("the station did not link to its second witness")
	}
	if f.Run(time.Second); !wasQueried {
		t.Error("the station sent no query on its first link to the witness")
	}
}

func TestDeviceThatLeftTheAddressOfAWitnessIsReportedAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, genuine := f.addRelays(0), f.addPeer(wiredClass)
	swapAddresses := func() {
		relays[2].host.Address, genuine.host.Address = genuine.host.Address, relays[2].host.Address
		f.restart(relays[2], relays[0], relays[1], f.peers[len(f.peers)-1])
	}
	station := f.addPeer(cellularClass)
	station.setWitnesses(genuine)
	setOffline(true, genuine)
	swapAddresses()
	f.restart(station, relays[:2]...)
	f.settle()
	swapAddresses()
	f.settle()
	setOffline(false, genuine)
	f.restart(genuine, relays[0])
	if !f.RunUntil(2*time.Hour, func() bool { return len(station.Status(f.Now()).Witnesses.Conflicts) == 1 }) {
		t.Fatal("the station reports no conflict")
	}
	setOffline(true, genuine)
	if confirmation := f.publishAndConfirm(station, f.newOrder(100)); confirmation.IsConfirmed {
		t.Errorf("confirmation %+v without the witness, expected none", confirmation)
	}
	setOffline(false, genuine)
	// The station would have seen the same if its witness had moved, and the returning device were the stranger.
	if confirmation := f.publishAndConfirm(station, f.newOrder(100)); confirmation.IsConfirmed {
		t.Errorf("confirmation %+v during the conflict, expected none", confirmation)
	}
}

func TestSpareThatThePinsRefuseIsReportedUntilItIsPinned(t *testing.T) {
	t.Parallel()
	for _, isRevoked := range []bool{false, true} {
		f := newTestFleet(t, 1)
		relays := f.addRelays(0)
		station := f.addPeer(cellularClass)
		station.setWitnesses(relays[:3]...) // The pins exclude the last one on purpose.
		pinWitnesses := func() {
			station.config.WitnessPins = []record.DeviceFingerprint{relays[0].config.Certificate.ComputeFingerprint(), relays[1].config.Certificate.ComputeFingerprint()}
			f.restart(station, relays[1])
		}
		requireConflictCount := func(expected int) {
			t.Helper()
			if f.Run(time.Hour); len(station.Status(f.Now()).Witnesses.Conflicts) != expected {
				t.Fatalf("revoked %t: conflicts %+v, expected %d", isRevoked, station.Status(f.Now()).Witnesses.Conflicts, expected)
			}
		}
		pinWitnesses()
		requireConflictCount(0)
		if earlier := f.replaceDevice(relays[0], relays[1]); isRevoked {
			f.revokeAt(relays[1], earlier)
		}
		requireConflictCount(1)
		pinWitnesses()
		requireConflictCount(0)
	}
}
