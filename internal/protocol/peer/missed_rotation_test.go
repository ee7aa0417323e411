package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// requireRotationBeforeForgery lets the attackers push an order of removed keys for 7 s, and then brings current, which has
// the rotation, online. The station must get the rotation, and never deliver that order.
func (f *testFleet) requireRotationBeforeForgery(forged credentials.Order, station, current *testPeer, attackers []*testPeer) {
	f.t.Helper()
	f.pushUntil(7*time.Second, forged, station, attackers)
	setOffline(false, current)
	f.Run(liveDeadline)
	if generation := station.Chain().Generation(); generation != 2 || slices.Contains(station.deliveries, forged.ID) {
		f.t.Errorf("generation %d and deliveries %v, expected 2 and not the forged order %s", generation, station.deliveries, forged.ID)
	}
}

func TestBackdatedOrderIsHeldIfTheClocksAnswerAfterTheRotation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, gateway, genuine, forged := f.addBackdatedStation(0)
	station.dropsAnswers = func() bool { return station.Chain().Generation() != 2 }
	f.restart(station, gateway)
	setOffline(false, station)
	f.Run(2 * time.Minute)
	f.requireUnsealed(station, forged, true)
	f.requireUnsealed(station, genuine, false)
}

// The witness with the rotation returns 7 s after the station, which a stale witness has answered at once.
func TestStaleWitnessDoesNotEndTheComparison(t *testing.T) {
	t.Parallel()
	for name, restartStale := range map[string]func(f *testFleet, stale, current *testPeer){
		"its comparison has timed out": func(f *testFleet, stale, current *testPeer) { f.restart(stale, current) },
		"its disk is empty":            func(f *testFleet, stale, current *testPeer) { f.restore(stale, nil, current) },
		// Its head has no flags, like that of the second release.
		"it has no witness": func(f *testFleet, stale, _ *testPeer) { f.restart(stale) },
	} {
		for _, isRestarted := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/station restarted %v", name, isRestarted), func(t *testing.T) {
				t.Parallel()
				f := newTestFleet(t, 1)
				f.LossRate = 0
				current := f.addPeer(wiredClass)
				stale := f.addPeer(wiredClass, current)
				neighbor, station := f.addPeer(wiredClass, current, stale), f.addPeer(cellularClass, current, stale)
				attackers, sealed, forged := f.addPeers(1, wiredClass, station), f.newOrder(100), f.newOrder(100)
				f.requirePublication(current, sealed.File, nil)
				f.settle()
				setOffline(true, stale, neighbor, station, attackers[0])
				f.rotateAt(current, sealed)
				setOffline(true, current)
				setOffline(false, stale, neighbor)
				restartStale(f, stale, current)
				f.restart(neighbor, current, stale)
				f.Run(35 * time.Second)
				if setOffline(false, station, attackers[0]); isRestarted {
					f.restart(station, current, stale)
				}
				f.restart(attackers[0], station)
				f.requireRotationBeforeForgery(forged, station, current, attackers)
			})
		}
	}
}

// newFleetWithOfflineWitness returns a station with two witnesses and one order. The first witness has just gone offline.
func newFleetWithOfflineWitness(t *testing.T) (f *testFleet, first, second, station *testPeer) {
	f = newTestFleet(t, 1)
	f.LossRate = 0
	first = f.addPeer(wiredClass)
	second = f.addPeer(wiredClass, first)
	station = f.addPeer(cellularClass, first, second)
	f.requirePublication(first, f.newOrder(100).File, nil)
	f.settle()
	setOffline(true, first)
	return f, first, second, station
}

func TestWitnessConfirmsHeadsAgainOnceItsOwnWitnessHasReturned(t *testing.T) {
	t.Parallel()
	f, first, second, station := newFleetWithOfflineWitness(t)
	second.setWitnesses(first, second) // Only a listed witness renews its confirmation unasked.
	f.restart(second, first)
	f.settle()
	setOffline(false, first)
	f.restart(first, second)
	f.settle()
	setOffline(true, first)
	f.restart(station, first, second)
	if !f.RunUntil(8*time.Second, func() bool { isAwaiting, _ := station.chain.IsAwaitingWitness(); return !isAwaiting }) {
		t.Error("the station still awaits a witness after 8 s")
	}
}

// A witness that does not list itself renews its confirmation only on request. Without the other witness it cannot,
// so the station waits for the timeout of 10 s from its first link.
func TestUnlistedWitnessConfirmsHeadsAgainOnceItsOwnWitnessHasReturned(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isFirstListed, isFirstOffline bool
		timeout                       time.Duration
	}{{true, false, 8 * time.Second}, {false, false, 8 * time.Second}, {false, true, 11 * time.Second}} {
		f, first, second, station := newFleetWithOfflineWitness(t)
		f.restart(second, first)
		f.settle()
		setOffline(false, first)
		if test.isFirstListed {
			first.setWitnesses(first, second)
		}
		f.restart(first, second)
		f.settle()
		setOffline(test.isFirstOffline, first)
		f.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return from != station.host || to != first.host }
		f.restart(station, first, second)
		if !f.RunUntil(test.timeout, func() bool { isAwaiting, _ := station.chain.IsAwaitingWitness(); return !isAwaiting }) {
			t.Errorf("%+v: the station still awaits a witness after %v", test, test.timeout)
		}
	}
}

// addBackdatedStation returns an offline station with the given clock error, which has got a genuine order before
// the gateway's rotation, and a backdated one after it.
func (f *testFleet) addBackdatedStation(clockOffset time.Duration) (station, gateway *testPeer, genuine, forged credentials.Order) {
	gateway = f.addClockedWitnesses(0)[0]
	station = f.addClockedStation(clockOffset, gateway)
	genuine, forged = f.newDatedOrder("mode", 32), f.newDatedOrder("intake", 31)
	sealed := f.newOrder(100)
	f.requirePublication(gateway, genuine.File, nil)
	f.settle()
	setOffline(true, station)
	f.requirePublication(gateway, sealed.File, nil)
	draft := record.RotationDraft{SealedOrders: credentials.ListSealEntries(genuine, sealed), IssuedAt: credentials.Epoch + f.Now().Milliseconds()}
	_, rotation := f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: draft})
	f.requirePublication(gateway, rotation, nil)
	f.settle()
	f.requirePublication(station, forged.File, nil)
	return station, gateway, genuine, forged
}

func TestBackdatedOrderIsHeldWithoutTheClocksOfWitnesses(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, gateway, genuine, forged := f.addBackdatedStation(0)
	station.dropsAnswers = dropAllAnswers
	f.restart(station, gateway)
	setOffline(false, station)
	for range 2 {
		f.settle()
		f.requireUnsealed(station, forged, true)
		f.requireUnsealed(station, genuine, false)
		f.restart(station, gateway)
	}
}

func TestSlowStationHoldsABackdatedOrderWhileTheClocksDisagree(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, gateway, _, forged := f.addBackdatedStation(-24 * time.Hour)
	setOffline(false, station)
	for range 2 {
		f.settle()
		f.requireUnsealed(station, forged, true)
		f.restart(station, gateway)
	}
}

func TestOrderIsHeldWhileItsRotationIsNotInUse(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	dead, neighbor, station := f.addPeer(wiredClass), f.addPeer(wiredClass), f.addPeer(cellularClass)
	forged := f.newOrder(100)
	f.requirePublication(station, forged.File, nil)
	f.rotateAt(neighbor)
	setOffline(true, dead)
	station.setWitnesses(dead)
	f.restart(station, neighbor)
	f.Run(5 * time.Second)
	if hold := station.assessOrder(forged.ID).Status; hold != decision.StatusAwaitsSeal || station.Chain().Generation() != 1 {
		t.Errorf("hold %v at generation %d, expected HoldUnsealed during the comparison", hold, station.Chain().Generation())
	}
}

func TestClockThatStoodStillDuringAnOutageHoldsNoGenuineOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway := f.addClockedWitnesses(0, 0, 0)[0]
	station := f.addClockedStation(0, f.peers[:3]...)
	genuine, sealed := f.newDatedOrder("mode", 32), f.newOrder(100)
	f.requirePublication(gateway, genuine.File, nil)
	f.settle()
	setOffline(true, station)
	f.requirePublication(gateway, sealed.File, nil)
	draft := record.RotationDraft{SealedOrders: credentials.ListSealEntries(genuine, sealed), IssuedAt: credentials.Epoch + f.Now().Milliseconds()}
	_, rotation := f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: draft})
	f.requirePublication(gateway, rotation, nil)
	const outageDuration = 20 * time.Minute
	f.Run(outageDuration)
	station.setClock(-outageDuration)
	f.restart(station, f.peers[:3]...)
	setOffline(false, station)
	f.settle()
	f.requireUnsealed(station, genuine, false)
}

// The witness with the rotation is within reach again 7 s after the station's start.
func TestWitnessThatIsCutOffFromTheOthersDoesNotEndTheComparison(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	current := f.addPeer(wiredClass)
	stale := f.addPeer(wiredClass, current)
	f.addPeer(wiredClass, current, stale)
	station := f.addPeer(cellularClass, current, stale)
	attackers, sealed, forged := f.addPeers(1, wiredClass, station), f.newOrder(100), f.newOrder(100)
	f.requirePublication(current, sealed.File, nil)
	f.settle()
	f.restart(stale, current)
	f.settle()
	setOffline(true, current, station, attackers[0])
	f.rotateAt(current, sealed)
	f.Run(time.Minute)
	setOffline(false, station, attackers[0])
	f.restart(station, current, stale)
	f.restart(attackers[0], station)
	f.requireRotationBeforeForgery(forged, station, current, attackers)
}
