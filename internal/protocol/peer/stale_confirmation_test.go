package peer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// addListedWitnesses returns count witnesses that list all of them, and an order that they have delivered.
func (f *testFleet) addListedWitnesses(count int) ([]*testPeer, credentials.Order) {
	witnesses, order := f.addPeers(count, wiredClass), f.newOrder(100)
	for _, w := range witnesses {
		w.setWitnesses(witnesses...)
		f.restart(w)
	}
	f.settle()
	f.requirePublication(witnesses[0], order.File, nil)
	f.settle()
	for _, w := range witnesses {
		f.restart(w)
		f.settle()
	}
	return witnesses, order
}

// The witness with the rotation is within reach again 7 s after the two others have returned.
func TestReturningWitnessesDoNotConfirmEachOther(t *testing.T) {
	t.Parallel()
	for _, isSuspended := range []bool{true, false} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("suspended %v/seed %d", isSuspended, seed), func(t *testing.T) {
				t.Parallel()
				f := newTestFleet(t, seed)
				f.LossRate = 0
				witnesses, sealed := f.addListedWitnesses(3)
				current, stale := witnesses[0], witnesses[1:]
				attackers, forged := f.addPeers(1, wiredClass, stale[0]), f.newOrder(100)
				f.Run(time.Minute + time.Duration(seed)*2500*time.Millisecond)
				setOffline(true, stale[0], stale[1], attackers[0])
				var resumes []func()
				if isSuspended {
					resumes = []func(){f.suspend(stale[0]), f.suspend(stale[1])}
				}
				f.rotateAt(current, sealed)
				f.Run(50 * time.Second)
				setOffline(true, current)
				setOffline(false, stale[0], stale[1], attackers[0])
				for _, resume := range resumes {
					resume()
				}
				f.restart(attackers[0], stale[0])
				f.requireRotationBeforeForgery(forged, stale[0], current, attackers)
			})
		}
	}
}

// No link opens or closes at the stale witness between its last renewal and the station's handshake.
func TestConfirmationExpiresAtAWitnessWithoutEvents(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witnesses, sealed := f.addListedWitnesses(2)
	current, stale := witnesses[0], witnesses[1]
	f.addPeer(wiredClass, stale)
	station := f.addPeer(cellularClass, current, stale)
	attackers, forged := f.addPeers(1, wiredClass, station), f.newOrder(100)
	f.settle()
	setOffline(true, station, attackers[0])
	f.Run(10 * time.Minute)
	setOffline(true, current)
	f.rotateAt(current, sealed)
	f.Run(45 * time.Second)
	setOffline(false, station, attackers[0])
	f.restart(station, current, stale)
	f.restart(attackers[0], station)
	f.requireRotationBeforeForgery(forged, station, current, attackers)
}

// beginOutageWithRotation takes a station and its only pinned relay, relays[0], offline, and rotates the keys that signed forged.
func beginOutageWithRotation(t *testing.T, class record.LinkClass, seed uint64) (f *testFleet, station *testPeer, relays []*testPeer, forged credentials.Order) {
	f = newTestFleet(t, seed)
	f.LossRate = 0
	witnesses, sealed := f.addListedWitnesses(3)
	relays, station = f.addPeers(4, wiredClass, witnesses...), f.addPeer(class)
	station.setWitnesses(witnesses...)
	f.restart(station, relays[0])
	forged = f.newOrder(100)
	f.Run(3*time.Minute + time.Duration(seed)*7*time.Second)
	setOffline(true, station, relays[0])
	f.rotateAt(witnesses[0], sealed)
	return f, station, relays, forged
}

// findHiddenOutage reports a metered station that delivers an order of removed keys in the 7 s after an outage of 45 s,
// in which it has missed the rotation. failedCount is the number of its links that became unresponsive in that outage.
func findHiddenOutage(t *testing.T, class record.LinkClass, seed uint64) (failedCount int, violation error) {
	f, station, relays, forged := beginOutageWithRotation(t, class, seed)
	failed := map[*link.Link]bool{}
	f.RunUntil(45*time.Second, func() bool {
		for l := range station.endpoint.Links() {
			if !l.IsResponsive() {
				failed[l] = true
			}
		}
		return false
	})
	setOffline(true, f.peers...)
	setOffline(false, station, relays[0])
	f.pushUntil(7*time.Second, forged, station, relays[:1])
	if slices.Contains(station.deliveries, forged.ID) {
		violation = fmt.Errorf("seed %d: the station delivered a forged order after its outage", seed)
	}
	return len(failed), violation
}

func TestIdleLinkDoesNotHideAnOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		if failedCount, violation := findHiddenOutage(t, slowStationClass, seed); violation != nil {
			t.Errorf("%v, in which %d links have failed", violation, failedCount)
		}
	}
}

// With fewer than two failed links an outage equals a quiet period; see TestStationRefusesRemovedKeysSoonAfterAnUnnoticedOutage.
func TestMeteredStationWaitsAfterAnOutageInWhichTwoLinksFailed(t *testing.T) {
	t.Parallel()
	var idleViolation error
	for seed := range uint64(8) {
		if failedCount, violation := findHiddenOutage(t, meteredClass, seed); failedCount < 2 {
			idleViolation = errors.Join(idleViolation, violation)
		} else if violation != nil {
			t.Error(violation)
		}
	}
	knownbug.AllowFailure(t, "L42", idleViolation)
}

// The monotonic clock omits the suspension, so the stale witness's confirmation has not expired. The station's handshake
// is its first packet afterwards. The witness with the rotation is within reach again 7 s later.
func TestResumedWitnessConfirmsNoHeadInItsFirstHandshake(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witnesses, sealed := f.addListedWitnesses(2)
	current, stale := witnesses[0], witnesses[1]
	clock := new(steppingClock).install(stale)
	f.restart(stale)
	station := f.addPeer(cellularClass, witnesses...)
	attackers, forged := f.addPeers(1, wiredClass, station), f.newOrder(100)
	f.settle()
	setOffline(true, stale, station, attackers[0])
	f.rotateAt(current, sealed)
	setOffline(true, current)
	f.Run(time.Second) // No packet from before the suspension is still in flight.
	clock.suspendedTime = time.Minute
	setOffline(false, stale, station, attackers[0])
	f.restart(station, witnesses...)
	f.restart(attackers[0], station)
	f.requireRotationBeforeForgery(forged, station, current, attackers)
}

// newFleetWithGateway returns a station whose only witness is a gateway, whose only witness is current.
func newFleetWithGateway(t *testing.T) (f *testFleet, current, gateway, station *testPeer) {
	f = newTestFleet(t, 1)
	f.LossRate = 0
	current = f.addPeer(wiredClass)
	gateway = f.addPeer(wiredClass, current)
	return f, current, gateway, f.addPeer(wiredClass, gateway)
}

// A site starts after a rotation, and its uplink follows 7 s later.
func TestOnlyWitnessThatDoubtsItsHeadDoesNotEndTheComparison(t *testing.T) {
	t.Parallel()
	f, current, gateway, station := newFleetWithGateway(t)
	attackers, sealed, forged := f.addPeers(1, wiredClass, station), f.newOrder(100), f.newOrder(100)
	f.requirePublication(current, sealed.File, nil)
	f.settle()
	setOffline(true, gateway, station, attackers[0])
	f.rotateAt(current, sealed)
	setOffline(true, current)
	setOffline(false, gateway, station, attackers[0])
	f.restart(gateway, current)
	f.restart(station, gateway)
	f.restart(attackers[0], station)
	f.requireRotationBeforeForgery(forged, station, current, attackers)
}

// The link between the gateway and its station survives their suspension, and the uplink follows 7 s after it.
func TestOnlyWitnessIsDoubtedAfterASuspensionUntilItConfirmsItsHead(t *testing.T) {
	t.Parallel()
	t.Run("confirmed head", func(t *testing.T) { checkSuspendedSite(t, false) })
	t.Run("head without flags", func(t *testing.T) { checkSuspendedSite(t, true) })
}

func checkSuspendedSite(t *testing.T, isLinkedBeforeFirstOrder bool) {
	f, current, gateway, station := newFleetWithGateway(t)
	attackers, sealed, forged := f.addPeers(1, wiredClass, station), f.newOrder(100), f.newOrder(100)
	f.settle()
	f.requirePublication(current, sealed.File, nil)
	f.settle()
	if !isLinkedBeforeFirstOrder {
		f.restart(gateway, current)
		f.settle()
		f.restart(station, gateway)
		f.settle()
	}
	setOffline(true, gateway, station, attackers[0])
	resumeGateway, resumeStation := f.suspend(gateway), f.suspend(station)
	f.rotateAt(current, sealed)
	f.Run(36 * time.Second)
	setOffline(true, current)
	setOffline(false, gateway, station, attackers[0])
	resumeGateway()
	resumeStation()
	f.restart(attackers[0], station)
	f.requireRotationBeforeForgery(forged, station, current, attackers)
}

// An outage without a failed link looks like a quiet network, so the station learns of the rotation from its neighbors.
func TestStationRefusesRemovedKeysSoonAfterAnUnnoticedOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f, station, relays, forged := beginOutageWithRotation(t, meteredClass, seed)
		f.Run(45 * time.Second)
		setOffline(false, station)
		if !f.RunUntil(liveDeadline, func() bool { return station.Chain().Generation() == 2 }) {
			t.Errorf("seed %d: the station lacks the rotation %v after its outage", seed, liveDeadline)
		}
		setOffline(false, relays[0])
		if f.pushUntil(7*time.Second, forged, station, relays[:1]); slices.Contains(station.deliveries, forged.ID) {
			t.Errorf("seed %d: the station delivered a forged order", seed)
		}
	}
}
