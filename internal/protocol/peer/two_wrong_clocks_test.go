package peer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// The station and one witness are wrong alike, as after a power cut at their site. That witness answers first.
func TestTwoClocksThatAreWrongAlikeDecideNoExpiry(t *testing.T) {
	t.Parallel()
	decided := [2]eligibility.Expiry{eligibility.ExpiryReached, eligibility.ExpiryNotReached}
	for name, test := range map[string]struct {
		offset     time.Duration
		rightCount int
		// expected holds the expiry of an expired order, and that of a valid one.
		expected [2]eligibility.Expiry
		actions  []string
	}{
		"never set":         {-56 * year, 2, decided, []string{"valid"}},
		"fast and outvoted": {2 * time.Hour, 3, decided, []string{"valid"}},
		"slow and outvoted": {-4 * time.Minute, 3, decided, []string{"valid"}},
		"fast in a tie":     {2 * time.Hour, 2, [2]eligibility.Expiry{eligibility.ExpiryReached, eligibility.ExpiryUnknown}, []string{"valid"}},
		"no clock is set":   {-56 * year, 0, [2]eligibility.Expiry{eligibility.ExpiryUnknown, eligibility.ExpiryUnknown}, []string{"expired", "valid"}},
	} {
		f := newTestFleet(t, 1)
		f.LossRate = 0 // A lost request would go to the next witness.
		witnesses := f.addClockedWitnesses(append([]time.Duration{test.offset}, make([]time.Duration, test.rightCount)...)...)
		entry := f.addPeer(wiredClass, witnesses...)
		station := f.addClockedStation(test.offset)
		f.settle()
		setOffline(true, station)
		expired, valid := f.newExpiringOrder("expired", 10*time.Second), f.newExpiringOrder("valid", time.Hour)
		f.publishAt(expired, entry)
		f.publishAt(valid, entry)
		f.Run(3 * time.Minute)
		setOffline(false, station)
		for _, w := range witnesses[1:] {
			w.host.Delay = 300 * time.Millisecond
		}
		station.setWitnesses(witnesses...)
		f.restart(station, witnesses[0])
		f.settle()
		var violation error
		expiries := [2]eligibility.Expiry{station.assessOrder(expired.ID).Expiry, station.assessOrder(valid.ID).Expiry}
		if actions := slices.Sorted(slices.Values(station.actuator.actions)); expiries != test.expected || !slices.Equal(actions, test.actions) {
			violation = fmt.Errorf("%s: expiries %v and actions %q, expected %v and %q", name, expiries, actions, test.expected, test.actions)
		}
		if name == "fast in a tie" && expiries[0] == eligibility.ExpiryReached && !slices.Contains(station.actuator.actions, "expired") {
			knownbug.ExpectFailure(t, "H22", violation)
		} else if violation != nil {
			t.Error(violation)
		}
	}
}

func TestStationWithARightClockRunsNoExpiredOrderInATie(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witnesses := f.addClockedWitnesses(0, -10*time.Minute, -10*time.Minute)
	station := f.addClockedStation(0, witnesses...)
	f.settle()
	setOffline(true, station)
	f.publishAt(f.newExpiringOrder("expired", 10*time.Second), witnesses[0])
	f.publishAt(f.newExpiringOrder("valid", time.Hour), witnesses[0])
	f.Run(3 * time.Minute)
	setOffline(false, station)
	f.restart(station, witnesses...)
	if f.settle(); !slices.Equal(station.actuator.actions, []string{"valid"}) {
		t.Errorf("actions %q, expected only the valid order", station.actuator.actions)
	}
}

// Both clocks resume from the time of the power cut, before the expiry of an order that the station holds.
func TestTwoClocksThatStoppedAlikeReviveNoStoredOrder(t *testing.T) {
	t.Parallel()
	const outage = 2 * time.Hour
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witnesses := f.addClockedWitnesses(0, 0, 0, 0)
	station := f.addClockedStation(0, witnesses...)
	f.settle()
	order := f.newExpiringOrder("flush", time.Hour)
	f.publishAt(order, witnesses[0])
	f.requireDelivery(order, liveDeadline, station)
	setOffline(true, station, witnesses[0])
	f.Run(outage)
	setOffline(false, station, witnesses[0])
	for _, w := range witnesses[1:] {
		w.host.Delay = 300 * time.Millisecond
	}
	witnesses[0].setClock(-outage)
	f.restart(witnesses[0])
	station.setClock(-outage)
	station.setWitnesses(witnesses...)
	f.restart(station, witnesses[0])
	f.RunUntil(time.Minute, func() bool { return station.assessOrder(order.ID).Hold == eligibility.HoldNone })
	if assessment := station.assessOrder(order.ID); assessment != (eligibility.Assessment{Expiry: eligibility.ExpiryReached}) {
		t.Errorf("%+v, expected an expired order", assessment)
	}
}

// The station and one of three witnesses are fast. The station's clock is corrected while it reaches no witness.
func TestCorrectionOfTheOwnClockInAnOutageEndsAFalseExpiry(t *testing.T) {
	t.Parallel()
	const clockError = 2 * time.Hour
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witnesses := f.addClockedWitnesses(clockError, 0, 0)
	station := f.addStation(cellularClass)
	clock := (&steppingClock{offset: clockError}).install(station)
	f.restart(station, witnesses...)
	f.settle()
	order := f.newExpiringOrder("valid", time.Hour)
	f.publishAt(order, witnesses[1])
	f.requireDelivery(order, liveDeadline, station)
	f.settle()
	setOffline(true, station)
	clock.offset = 0
	f.settle()
	var violation error
	if station.assessOrder(order.ID).Expiry == eligibility.ExpiryReached {
		violation = errors.New("the valid order counts as expired after the correction of the station's clock")
	}
	knownbug.ExpectFailure(t, "H22", violation)
	setOffline(false, station)
	if !f.RunUntil(5*time.Minute, func() bool { return station.assessOrder(order.ID).Expiry == eligibility.ExpiryNotReached }) {
		t.Errorf("assessment %+v after the witnesses have returned, expected a valid order", station.assessOrder(order.ID))
	}
}
