package peer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

const witnessHostName = "witnesses.example:7450"

// enrollWitness names w as the witness of p at address, from p's next start.
func (p *testPeer) enrollWitness(address string, witnesses ...*testPeer) {
	var enrolled []witness.Enrolled
	for _, w := range witnesses {
		enrolled = append(enrolled, witness.Enrolled{Address: address, Certificate: w.config.Certificate})
	}
	p.states[witness.DirectoryStateName] = witness.AddEnrolled(p.states[witness.DirectoryStateName], enrolled)
}

// resolveHostName makes witnessHostName the only bootstrap entry of p, with the addresses of hosts.
func (f *testFleet) resolveHostName(p *testPeer, hosts ...*testPeer) {
	entries := witness.Entries{Bootstrap: [][]netip.AddrPort{nil}, HostNames: map[netip.AddrPort]string{}}
	for _, host := range hosts {
		entries.Bootstrap[0], entries.HostNames[host.host.Address] = append(entries.Bootstrap[0], host.host.Address), witnessHostName
	}
	for _, address := range p.config.Pinned {
		entries.Pinned = append(entries.Pinned, []netip.AddrPort{address})
	}
	p.SetContactEntries(f.Now(), entries)
	f.settle()
}

func (f *testFleet) requireWitnessCount(publisher *testPeer, expectedCount, expectedConflictCount int) {
	f.t.Helper()
	if confirmation := f.publishAndConfirm(publisher, f.newOrder(100)); min(confirmation.WitnessCount, 1) != expectedCount {
		f.t.Errorf("confirmation %+v, expected %d witnesses", confirmation, expectedCount)
	}
	if conflicts := publisher.Status(f.Now()).Witnesses.Conflicts; len(conflicts) != expectedConflictCount {
		f.t.Errorf("conflicts %+v, expected %d", conflicts, expectedConflictCount)
	}
}

func TestEnrolledWitnessCountsAfterAnotherDeviceHasLeftItsAddress(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, genuine, station := f.addRelays(0), f.addPeer(wiredClass), f.addPeer(cellularClass)
	station.setWitnesses(genuine)
	station.enrollWitness(genuine.host.Address.String(), genuine)
	device := f.keys.NewDevice(genuine.getSerial(), wiredClass)
	device.Certificate, device.Key = genuine.config.Certificate, genuine.config.DeviceKey
	f.replaceDevice(genuine, relays...)
	f.restart(station, relays[:2]...)
	f.settle()
	f.requireWitnessCount(station, 0, 1)
	f.setIdentity(genuine, device, relays...)
	f.Run(5 * time.Minute)
	f.requireWitnessCount(station, 1, 0)
}

func TestHostNameStandsForItsWitnessesAtAnyAddressUntilOneIsRevoked(t *testing.T) {
	t.Parallel()
	for _, isEnrolled := range []bool{false, true} {
		f := newTestFleet(t, 1)
		relays := f.addRelays(0)
		hosts, station := f.addPeers(4, wiredClass, relays...), f.addPeer(cellularClass)
		genuine, spare, stranger, unused := hosts[0], hosts[1], hosts[2], hosts[3]
		if isEnrolled {
			station.enrollWitness(witnessHostName, genuine)
		}
		station.config.ContactEntries.Bootstrap = [][]netip.AddrPort{nil}
		f.restart(station, relays[:2]...)
		if !isEnrolled {
			f.resolveHostName(station, genuine)
		}
		f.resolveHostName(station, stranger)
		setOffline(true, genuine)
		f.requireWitnessCount(station, 0, 1)

		setOffline(false, genuine)
		setOffline(true, unused)
		genuine.host.Address, unused.host.Address = unused.host.Address, genuine.host.Address
		f.restart(genuine, relays...)
		f.resolveHostName(station, genuine)
		f.requireWitnessCount(station, 1, 0)

		f.revokeAt(relays[0], genuine.config.Certificate)
		f.resolveHostName(station, spare)
		f.requireWitnessCount(station, 1, 0)
		f.restoreWithDirectory(station)
		f.resolveHostName(station, stranger)
		if status := station.Status(f.Now()).Witnesses; len(status.Conflicts) != 1 {
			t.Errorf("enrolled %t: status %+v after the replacement, expected a conflict", isEnrolled, status)
		}
	}
}

func TestRecoveryCountsEachEnrolledWitnessOnce(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses, station := f.addRelays(1), f.addStation(cellularClass)
	station.setWitnesses(witnesses...)
	for _, w := range witnesses {
		silentAddress := netip.AddrPortFrom(w.host.Address.Addr(), 1)
		station.config.Bootstrap = append(station.config.Bootstrap, silentAddress)
		station.enrollWitness(w.host.Address.String(), w)
		station.enrollWitness(silentAddress.String(), w)
	}
	setOffline(true, witnesses[1:]...)
	station.config.State = map[string][]byte{witness.DirectoryStateName: station.states[witness.DirectoryStateName]}
	f.restore(station, nil, witnesses...)
	if f.settle(); !station.GetEvidence(f.Now()).IsFenceOpen {
		t.Fatal("one of three witnesses has closed the fence")
	}
	setOffline(false, witnesses[1])
	f.requireEndOfRecovery(2*time.Minute, station)
}

// Regression: the links of both devices took turns in one contact, and each turn set the timer to the present.
func TestNeighborThatIsReplacedAtItsAddressCausesNoTimerLoop(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	first := f.addPeer(wiredClass)
	replaced := f.addPeer(wiredClass, first)
	f.settle()
	f.replaceDevice(replaced, first)
	hasBothLinks := func() bool {
		return len(slices.DeleteFunc(slices.Collect(first.endpoint.Links()), func(l *link.Link) bool { return !first.overlay.IsNeighbor(l) })) == 2
	}
	if !f.RunUntil(time.Minute, hasBothLinks) {
		t.Fatal("the link of the replaced device closed before that of its successor opened")
	}
	if links := first.witnesses.ListWitnessLinks(); len(links) != 1 || links[0].Certificate().Serial != replaced.getSerial() {
		t.Errorf("%d witness links, expected only that of the new device", len(links))
	}
}
