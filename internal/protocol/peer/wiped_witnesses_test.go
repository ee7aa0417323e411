package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// Regression: when every witness lost its disk at once, their empty answers brought each old command back as a later attempt.
func TestLossOfEveryWitnessDiskRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isStationOffline, isCommandPushed bool }{
		"catch-up": {}, "station asks afterwards": {isStationOffline: true}, "command still spreads": {isCommandPushed: true},
	} {
		f := newTestFleet(t, 1)
		holder, witnesses := f.addPeer(wiredClass), []*testPeer{f.addStation(wiredClass), f.addStation(wiredClass)}
		station := f.addStation(cellularClass)
		wiped := []*testPeer{witnesses[0], witnesses[1], station}
		for _, p := range wiped {
			p.setClock(0)
			p.setWitnesses(witnesses...)
			f.restart(p, holder)
		}
		command := f.newCommand(0)
		f.publishAt(command, holder)
		f.settle()
		setOffline(true, holder)
		setOffline(test.isStationOffline, station)
		for _, p := range wiped {
			f.restore(p, nil, holder)
		}
		if f.Run(5 * time.Second); test.isCommandPushed {
			f.publishAt(command, witnesses[0])
		}
		f.settle()
		setOffline(false, holder)
		f.requireEndOfRecovery(3*time.Minute, witnesses...)
		setOffline(false, station)
		f.requireEndOfRecovery(3*time.Minute, station)
		f.Run(2 * time.Minute)
		for _, p := range wiped {
			if err := p.checkSingleAction("sound"); err != nil {
				t.Errorf("%s, peer %d: %v", name, p.getSerial(), err)
			}
		}
		f.publishAt(f.newCommand(0), holder)
		f.settle()
		f.requireActions(station, "sound", "sound")
		setOffline(true, station)
		f.publishAt(f.newCommand(-time.Hour), witnesses[0]) // Both witnesses can date this early draft.
		f.Run(3 * time.Minute)
		setOffline(false, station)
		f.Run(3 * time.Minute)
		if actions := station.actuator.actions; len(actions) != 3 {
			t.Errorf("%s: actions %q, expected the early draft too", name, actions)
		}
	}
}

// Regression: a new station whose first answer came from a recovering witness doubted every early draft that it caught up on.
func TestNewStationAsksAgainIfOnlyARecoveringWitnessAnswered(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(1), f.addStation(cellularClass)
	relays[0].setWitnesses(relays[1:]...)
	setOffline(true, relays[1:]...)
	f.restore(relays[0], nil)
	station.setClock(0)
	station.config.BootID = "first"
	f.enrollAnew(station, relays[0])
	f.settle()
	setOffline(false, relays...)
	f.Run(3 * time.Minute)
	f.requireEndOfRecovery(time.Minute, relays[0], station)
	f.publishWhileOff(station, -time.Hour, relays)
	f.requireActions(station, "sound")
}

func TestIntactStationIsSynchronizedWhenAllWitnessesAreWipedAndOneNeverReturns(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	holder, witnesses, station := f.addPeer(wiredClass), f.addPeers(3, wiredClass), f.addStation(cellularClass)
	for _, p := range append([]*testPeer{station}, witnesses...) {
		p.setClock(0)
		p.setWitnesses(witnesses...)
		f.restart(p, holder)
	}
	f.publishOrders(3, 100, holder)
	f.settle()
	setOffline(true, witnesses[0])
	for _, w := range witnesses[1:] {
		f.restore(w, nil, holder)
	}
	f.Run(10 * time.Minute)
	f.publishAt(f.newCommand(0), holder)
	f.Run(liveDeadline)
	f.requireActions(station, "sound")
	var violation error
	if !station.Status(f.Now()).Synchronized {
		violation = fmt.Errorf("the station has all %d orders, and is not synchronized after 10 minutes", len(station.deliveries))
	}
	knownbug.ExpectFailure(t, "H26", violation)
	for _, w := range witnesses[1:] {
		if err := w.CloseSnapshot(f.Now()); err != nil {
			t.Fatal(err)
		}
	}
	f.requireEndOfRecovery(2*time.Minute, witnesses[1], witnesses[2], station)
}

// The wiped witnesses and the station see the same as in the test above, but the absent witness is only cut off.
func TestWipedWitnessesVouchForNoLogThatLacksAnOrderOfTheAbsentOne(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	holder, witnesses, station := f.addPeer(wiredClass), f.addPeers(3, wiredClass), f.addStation(cellularClass)
	for _, p := range append([]*testPeer{station}, witnesses...) {
		p.setClock(0)
		p.setWitnesses(witnesses...)
		f.restart(p, holder)
	}
	f.publishOrders(3, 100, holder)
	f.settle()
	setOffline(true, holder, station)
	order := f.newAction("close", 0)
	f.publishAt(order, witnesses[0])
	f.requireDelivery(order, liveDeadline, witnesses...)
	setOffline(true, witnesses[0])
	for _, w := range witnesses[1:] {
		f.restore(w, nil, holder)
	}
	f.settle()
	setOffline(false, holder, station)
	if f.Run(10 * time.Minute); station.Status(f.Now()).Synchronized || len(station.deliveries) != 3 {
		t.Fatalf("synchronized %t with %d orders, expected false with 3 of 4", station.Status(f.Now()).Synchronized, len(station.deliveries))
	}
	setOffline(false, witnesses[0])
	f.requireDelivery(order, 2*time.Minute, station)
}

// Regression: the queries had backed off, and half went to the witness that was down. Synchronization took up to 5 minutes.
func TestPeersSynchronizeSoonAfterALongRecoveryOfTheirWitnesses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := newTestFleet(t, seed)
		holder, witnesses, station := f.addPeer(wiredClass), f.addPeers(3, wiredClass), f.addStation(cellularClass)
		for _, p := range append([]*testPeer{station}, witnesses...) {
			p.setClock(0)
			p.setWitnesses(witnesses...)
			f.restart(p, holder)
		}
		f.publishOrders(3, 100, holder)
		f.settle()
		setOffline(true, witnesses[0])
		for _, w := range witnesses[1:] {
			f.restore(w, nil, holder)
		}
		f.Run(10 * time.Minute)
		f.publishAt(f.newCommand(0), holder)
		f.Run(liveDeadline)
		for _, w := range witnesses[1:] {
			if err := w.CloseSnapshot(f.Now()); err != nil {
				t.Fatal(err)
			}
		}
		f.requireEndOfRecovery(2*time.Minute, witnesses[1], witnesses[2], station)
	}
}
