package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestTwoWitnessesOutvoteNoStationWhileAThirdAnswers(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		for seed := range uint64(8) {
			f := newTestFleet(t, seed)
			witnesses := f.addClockedWitnesses(0, 0, 0)
			witnesses[2].host.Delay = 300 * time.Millisecond
			station := f.addClockedStation(0, witnesses...)
			f.settle()
			lifetime, wrongExpiry := time.Hour, eligibility.ExpiryReached
			if offset < 0 {
				lifetime, wrongExpiry = 20*time.Second, eligibility.ExpiryNotReached
			}
			order := f.newExpiringOrder("close", lifetime)
			f.publishAt(order, witnesses[0])
			f.settle()
			for _, w := range witnesses[:2] {
				w.setClock(offset)
				f.restart(w, witnesses[2])
			}
			if f.RunUntil(30*time.Minute, func() bool { return station.assessOrder(order.ID).Expiry == wrongExpiry }) {
				t.Errorf("offset %v, seed %d: two witnesses have decided expiry %d", offset, seed, wrongExpiry)
			} else if hold := station.assessOrder(order.ID).Hold; hold != eligibility.HoldNone {
				t.Errorf("offset %v, seed %d: hold %d, expected none", offset, seed, hold)
			}
		}
	}
}

// The station cannot learn whether the two witnesses have been corrected.
func TestStationThatTwoWitnessesOutvoteAsksAThirdOnceItServes(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, -4*time.Minute, -4*time.Minute)
	setOffline(true, witnesses[0])
	relay, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0)
	station.setWitnesses(witnesses...)
	f.restart(station, relay) // Without another neighbor, the change of witnesses would be an outage.
	f.settle()
	setOffline(false, witnesses[0])
	setOffline(true, witnesses[1:]...)
	f.Run(3 * time.Minute)
	order := f.newExpiringOrder("flush", 15*time.Second)
	f.publishAt(order, witnesses[0])
	if f.Run(30 * time.Second); station.assessOrder(order.ID).Expiry != eligibility.ExpiryReached {
		t.Errorf("%+v, expected an expired order", station.assessOrder(order.ID))
	}
}

func TestThirdWitnessThatTellsNoTimeCausesFewRoundsAndNoLastingHold(t *testing.T) {
	t.Parallel()
	f, answerCount := newTestFleet(t, 1), 0
	f.LossRate = 0
	witnesses := f.addClockedWitnesses(0, 0, 0)
	for index, w := range witnesses {
		w.filterOutgoing = func(l *link.Link, message *link.Message) bool {
			if message.Kind == witness.KindTime && index == 1 && l.Certificate().Serial > witnesses[2].getSerial() {
				answerCount++
			}
			return message.Kind != witness.KindTime || index > 0
		}
	}
	station := f.addClockedStation(year, witnesses...)
	f.Run(3 * time.Hour)
	f.publishAt(f.newExpiringOrder("close", time.Hour), witnesses[1])
	f.Run(liveDeadline)
	if f.requireActions(station, "close"); answerCount == 0 || answerCount > 20 {
		t.Errorf("%d rounds in 3 hours, expected 1 to 20", answerCount)
	}
}

func TestStepOfTheOwnClockInAnOutageRevivesNoExpiredOrder(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-8 * time.Second, 8 * time.Second, -year} {
		f, offset := newTestFleet(t, 1), time.Duration(0)
		witnesses := f.addClockedWitnesses(0, 0, 0)
		station := f.addClockedStation(0)
		readClock := station.config.WallClock
		station.config.WallClock = func(now time.Duration) int64 { return readClock(now + offset) }
		f.restart(station, witnesses...)
		f.settle()
		expiring, valid := f.newExpiringOrder("flush", 90*time.Second), f.newExpiringOrder("close", time.Hour)
		f.publishAt(expiring, witnesses[0])
		f.publishAt(valid, witnesses[0])
		f.requireDelivery(valid, liveDeadline, station)
		f.requireDelivery(expiring, liveDeadline, station)
		setOffline(true, station)
		for range 2 {
			f.settle()
			offset += step
		}
		f.settle()
		if expiry := station.assessOrder(expiring.ID).Expiry; expiry != eligibility.ExpiryReached {
			t.Errorf("step %v: expiry %d, expected an expired order", step, expiry)
		}
		if expiry := station.assessOrder(valid.ID).Expiry; expiry == eligibility.ExpiryReached {
			t.Errorf("step %v: the valid order has expired", step)
		}
	}
}

func TestOnlyThreeClocksWithdrawAnExpiry(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0, 0)
	relay, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0)
	setOffline(true, witnesses[2])
	station.setWitnesses(witnesses...)
	f.restart(station, relay)
	order := f.newExpiringOrder("close", time.Hour)
	f.publishAt(order, relay)
	expiresAt := order.Verified.Header().ExpiresAt
	for _, offset := range []time.Duration{2 * time.Hour, 0} {
		f.settle()
		for _, w := range witnesses[:2] {
			w.setClock(offset)
			f.restart(w, relay)
		}
		if f.Run(5 * time.Minute); station.IsCertainlyBefore(f.Now(), expiresAt) != (offset == 0) {
			t.Errorf("two witnesses with offset %v: certainty is %t, expected the opposite", offset, offset != 0)
		}
	}
	f.Run(time.Hour)
	setOffline(true, witnesses[1])
	for _, p := range []*testPeer{witnesses[0], station} {
		p.setClock(-time.Hour)
		f.restart(p, relay)
	}
	if f.settle(); station.assessOrder(order.ID).Expiry != eligibility.ExpiryNotReached || station.IsCertainlyBefore(f.Now(), expiresAt) {
		t.Errorf("%+v, expected that two slow clocks call the order valid without certainty", station.assessOrder(order.ID))
	}
}

func TestStationWithoutAClockLearnsThatTwoWitnessesWereCorrected(t *testing.T) {
	t.Parallel()
	for _, isThirdSampled := range []bool{false, true} {
		f := newTestFleet(t, 1)
		witnesses := f.addClockedWitnesses(0, -4*time.Minute, -4*time.Minute)
		setOffline(!isThirdSampled, witnesses[0])
		relay, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(-50*year)
		station.setWitnesses(witnesses...)
		f.restart(station, relay)
		f.Run(10 * time.Minute)
		setOffline(false, witnesses[0])
		setOffline(true, witnesses[1:]...)
		f.Run(3 * time.Minute)
		for _, w := range witnesses[1:] {
			w.setClock(0)
			setOffline(false, w)
			f.restart(w, relay)
		}
		f.Run(2 * time.Minute)
		order := f.newExpiringOrder("flush", 15*time.Second)
		f.publishAt(order, witnesses[0])
		if f.Run(45 * time.Second); station.assessOrder(order.ID).Expiry != eligibility.ExpiryReached {
			t.Errorf("third witness sampled %t: %+v, expected an expired order", isThirdSampled, station.assessOrder(order.ID))
		}
	}
}

func TestTwoFastWitnessesExpireNoOrderAtAStationWithoutAClockWhileOthersAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newTestFleet(t, seed)
		witnesses := f.addClockedWitnesses(0, 0, 0, 0)
		station := f.addClockedStation(-50*year, witnesses...)
		f.settle()
		order := f.newExpiringOrder("close", time.Hour)
		f.publishAt(order, witnesses[0])
		f.settle()
		for _, w := range witnesses[:2] {
			w.setClock(2 * time.Hour)
			f.restart(w, witnesses[2])
		}
		if f.RunUntil(30*time.Minute, func() bool { return station.assessOrder(order.ID).Expiry == eligibility.ExpiryReached }) {
			t.Errorf("seed %d: the valid order has expired", seed)
		}
	}
}

func TestTwoWitnessesWithDifferentErrorsOutvoteNoStationWhileAThirdAnswers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newTestFleet(t, seed)
		witnesses := f.addClockedWitnesses(0, 0, 0)
		witnesses[2].host.Delay = 300 * time.Millisecond
		station := f.addClockedStation(0, witnesses...)
		f.settle()
		order := f.newExpiringOrder("close", time.Hour)
		f.publishAt(order, witnesses[0])
		f.settle()
		for index, w := range witnesses[:2] {
			w.setClock(time.Duration(2+index) * time.Hour)
			f.restart(w, witnesses[2])
		}
		if f.RunUntil(30*time.Minute, func() bool { return station.assessOrder(order.ID).Expiry == eligibility.ExpiryReached }) {
			t.Errorf("seed %d: the valid order has expired", seed)
		}
	}
}

// startContestedExpiry returns a station without a clock that polls only the first witness, and an order that expires in 5 minutes.
// The other two witnesses are 4 minutes slow until the call of correctClocks.
func (f *testFleet) startContestedExpiry() (station *testPeer, order credentials.Order, slowWitnesses []*testPeer, correctClocks func()) {
	witnesses := f.addClockedWitnesses(0, -4*time.Minute, -4*time.Minute)
	relay, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(-50*year)
	station.setWitnesses(witnesses...)
	f.restart(station, relay)
	f.Run(10 * time.Minute)
	setOffline(true, witnesses[1:]...)
	f.Run(3 * time.Minute) // The station now polls only the first witness.
	setOffline(false, witnesses[1:]...)
	f.Run(2 * time.Minute)
	order = f.newExpiringOrder("flush", 5*time.Minute)
	f.publishAt(order, witnesses[0])
	f.requireDelivery(order, liveDeadline, station)
	return station, order, witnesses[1:], func() {
		for _, w := range witnesses[1:] {
			w.setClock(0)
			f.restart(w, relay)
		}
	}
}

func TestStationWithoutAClockLearnsOfACorrectionAfterTheArrivalOfAnOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, order, _, correctClocks := f.startContestedExpiry()
	f.Run(2 * time.Minute)
	correctClocks()
	f.Run(4 * time.Minute)
	if assessment := station.assessOrder(order.ID); assessment.Expiry != eligibility.ExpiryReached {
		t.Errorf("%+v a minute after the expiry, although all witnesses have right clocks", assessment)
	}
}

func TestHandoutOfAContestedOrderWaitsForNewSamples(t *testing.T) {
	t.Parallel()
	for isCorrected, expected := range map[bool]eligibility.Expiry{true: eligibility.ExpiryReached, false: eligibility.ExpiryNotReached} {
		f := newTestFleet(t, 1)
		station, order, _, correctClocks := f.startContestedExpiry()
		renewClocks := func() bool { return station.RenewClocks(f.Now(), order.Verified.Header().ExpiresAt) }
		if f.Run(3 * time.Minute); renewClocks() {
			t.Error("an order that no clock calls expired waits for a round")
		}
		if f.Run(3 * time.Minute); isCorrected {
			correctClocks()
		}
		if f.Run(time.Minute); station.assessOrder(order.ID).Expiry != eligibility.ExpiryUnknown {
			t.Errorf("corrected %t: %+v, expected that old samples deny no expiry", isCorrected, station.assessOrder(order.ID))
		}
		if !renewClocks() || station.assessOrder(order.ID).Hold != eligibility.HoldClock {
			t.Errorf("corrected %t: %+v, expected a hold for the clocks", isCorrected, station.assessOrder(order.ID))
		}
		f.Run(20 * time.Second)
		if assessment := station.assessOrder(order.ID); assessment.Expiry != expected || assessment.Hold != eligibility.HoldNone || renewClocks() {
			t.Errorf("corrected %t: %+v, expected expiry %d and no further wait", isCorrected, assessment, expected)
		}
	}
}

func TestUnansweredRoundLeavesAContestedExpiryUnknown(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, order, slowWitnesses, _ := f.startContestedExpiry()
	setOffline(true, slowWitnesses...)
	f.Run(7 * time.Minute)
	station.RenewClocks(f.Now(), order.Verified.Header().ExpiresAt)
	f.Run(20 * time.Second)
	if assessment := station.assessOrder(order.ID); assessment.Expiry != eligibility.ExpiryUnknown || assessment.Hold != eligibility.HoldNone {
		t.Errorf("%+v, expected an unknown expiry without a hold", assessment)
	}
	if wallTime, isKnown := station.EstimateDeliveryTime(f.Now()); isKnown {
		t.Errorf("wall time %d, expected none, since it would end the report of a suspect handout", wallTime)
	}
}
