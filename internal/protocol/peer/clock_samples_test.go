package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestOrderThatExpiredDuringSiteOutageIsSkipped(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newTestFleet(t, seed)
		witnesses := f.addClockedWitnesses(0, 0)
		gateway, station := f.addPeer(wiredClass), f.addStation(cellularClass)
		setOffline(true, witnesses...)
		station.setClock(0)
		station.setWitnesses(witnesses...)
		f.restart(station, gateway)
		expired, valid := f.newExpiringOrder("expired", time.Minute), f.newExpiringOrder("valid", time.Hour)
		f.Run(20 * time.Minute)
		setOffline(false, witnesses...)
		f.publishAt(expired, gateway)
		f.publishAt(valid, gateway)
		f.Run(liveDeadline)
		f.requireActions(station, "valid")
	}
}

func TestEachOrderHasItsOwnWaitForDeadWitnesses(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, dead, station := f.addPeer(wiredClass), f.addPeer(wiredClass), f.addStation(cellularClass)
	setOffline(true, dead)
	station.setClock(0)
	station.setWitnesses(dead)
	f.restart(station, gateway)
	f.settle()
	texts := []string{"a", "b", "c", "d", "e"}
	for index, text := range texts {
		f.publishAt(f.newExpiringOrder(text, time.Hour), gateway)
		f.Run(7 * time.Second)
		f.requireActions(station, texts[:index]...)
	}
}

// The witnesses' clocks are corrected after the order has arrived, by a step or with a restart.
func TestCorrectedWitnessClocksAreAskedAgain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		witnessCount     int
		offset, lifetime time.Duration
		restarts         bool
		expected         eligibility.Expiry
	}{
		"only witness slow":  {1, -24 * time.Hour, 30 * time.Second, false, eligibility.ExpiryReached},
		"two witnesses slow": {2, -2 * time.Hour, 30 * time.Second, true, eligibility.ExpiryReached},
		"two witnesses fast": {2, 2 * time.Hour, time.Hour, true, eligibility.ExpiryNotReached},
	} {
		f, offset := newTestFleet(t, 1), test.offset
		witnesses := f.addPeers(test.witnessCount, wiredClass)
		restartWitnesses := func() {
			for index, w := range witnesses {
				w.config.WallClock = func(now time.Duration) int64 { return credentials.Epoch + (now + offset).Milliseconds() }
				f.restart(w, witnesses[:index]...)
			}
		}
		restartWitnesses()
		entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
		f.settle()
		order := f.newExpiringOrder("flush", test.lifetime)
		f.publishAt(order, entry)
		f.settle()
		if offset = 0; test.restarts {
			restartWitnesses()
		}
		f.settle()
		if assessment := station.assessOrder(order.ID); assessment != (eligibility.Assessment{Expiry: test.expected}) {
			t.Errorf("%s: %+v, expected expiry %d", name, assessment, test.expected)
		}
		if newest := station.orderSet.NewestIssuedAt(); newest != order.File.IssuedAt() {
			t.Errorf("%s: newest issue time %d, expected %d", name, newest, order.File.IssuedAt())
		}
	}
}

func TestValidLiveOrderCausesNoTimeRequest(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, -56 * year, -time.Hour, year} {
		f, requestCount := newTestFleet(t, 1), 0
		witnesses := f.addClockedWitnesses(0, 0, 0)
		station := f.addClockedStation(offset, witnesses...)
		f.settle()
		station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == witness.KindTimeRequest {
				requestCount++
			}
			return true
		}
		f.publishAt(f.newExpiringOrder("flush", time.Hour), witnesses[1])
		f.settle()
		if f.requireActions(station, "flush"); requestCount != 0 {
			t.Errorf("clock offset %v: %d time requests, expected 0", offset, requestCount)
		}
		wallTime, isKnown := station.EstimateWallTime(f.Now())
		if lag := credentials.Epoch + f.Now().Milliseconds() - wallTime; !isKnown || lag < 0 || lag > 1000 {
			t.Errorf("clock offset %v: the estimate lags by %d ms (known %t), expected 0 to 1000", offset, lag, isKnown)
		}
	}
}
