package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

func TestReturningPeerWaitsForTheHeadOfAWitness(t *testing.T) {
	t.Parallel()
	outages := map[string]func(f *testFleet, station, witness, attacker *testPeer){
		"restart": func(f *testFleet, station, witness, attacker *testPeer) {
			f.restart(station, witness)
			f.restart(attacker, station)
		},
		"suspension that the links survive": func(f *testFleet, station, _, attacker *testPeer) {
			defer f.suspend(station)()
			defer f.suspend(attacker)()
			f.Run(time.Minute)
		},
	}
	for name, runOutage := range outages {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			f.LossRate = 0
			witness := f.addPeer(wiredClass)
			station := f.addPeer(cellularClass, witness)
			attackers, forged := f.addPeers(1, wiredClass, station), f.newOrder(100)
			f.settle()
			station.host.Offline = true
			f.rotateAt(witness)
			runOutage(f, station, witness, attackers[0])
			station.host.Offline, witness.host.Offline = false, true
			f.pushUntil(7*time.Second, forged, station, attackers)
			witness.host.Offline = false
			f.Run(liveDeadline)
			if generation := station.Chain().Generation(); generation != 2 || slices.Contains(station.deliveries, forged.ID) {
				t.Errorf("generation %d and deliveries %v, expected 2 and none", generation, station.deliveries)
			}
		})
	}
}

func TestReconnectionsDoNotExtendTheWaitForADeadWitness(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witness, neighbor, station := f.addPeer(wiredClass), f.addPeer(wiredClass), f.addPeer(cellularClass)
	order := f.newOrder(100)
	f.requirePublication(neighbor, order.File, nil)
	witness.host.Offline = true
	f.restart(station, witness)
	for range 14 {
		for l := range station.endpoint.Links() {
			l.Close(link.ReasonFinished)
		}
		f.restart(neighbor, station)
		f.Run(800 * time.Millisecond)
	}
	if !station.orderSet.IsDurable(order.ID) {
		t.Error("the order is not delivered 11.2 s after the start")
	}
}

func TestSavedRoundTripExtendsTheWaitForAWitness(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witness := f.addPeer(wiredClass)
	witness.host.Delay = time.Second
	station := f.addPeer(cellularClass, witness)
	attackers, forged := f.addRollbackPeers(1)
	f.settle()
	station.host.Offline = true
	f.rotateAt(witness)
	station.host.Offline, witness.host.Offline = false, true
	f.restart(station, witness)
	f.restart(attackers[0], station)
	f.pushUntil(11*time.Second, forged, station, attackers)
	witness.host.Offline = false
	if f.Run(liveDeadline); station.Chain().Generation() != 2 || len(station.deliveries) > 0 {
		t.Errorf("generation %d and deliveries %v, expected 2 and none", station.Chain().Generation(), station.deliveries)
	}
}
