package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const year = 365 * 24 * time.Hour

func (f *testFleet) newExpiringOrder(text string, lifetime time.Duration) credentials.Order {
	issuedAt := credentials.Epoch + f.Now().Milliseconds()
	return f.keys.SignOrder(record.Header{Subject: "intake/" + text, IssuedAt: issuedAt, ExpiresAt: issuedAt + lifetime.Milliseconds()}, []byte(text))
}

func TestOrderThatExpiredWhileStationWasOffIsSkipped(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		class                                    record.LinkClass
		stationOffset, witnessOffset, linkOutage time.Duration
	}{
		"right clocks":            {class: cellularClass},
		"station in 1970":         {class: cellularClass, stationOffset: -57 * year},
		"station ahead":           {class: cellularClass, stationOffset: year},
		"one witness behind":      {class: cellularClass, witnessOffset: -year},
		"one witness ahead":       {class: cellularClass, witnessOffset: year},
		"slow link":               {class: uhfClass, stationOffset: -57 * year},
		"link comes up afterward": {class: cellularClass, stationOffset: -57 * year, linkOutage: 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				f := newTestFleet(t, seed)
				witnesses := f.addPeers(3, wiredClass)
				for index, w := range witnesses {
					if w.setClock(0); index == 0 {
						w.setClock(test.witnessOffset)
					}
					f.restart(w, witnesses[:index]...)
				}
				neighbor := f.addPeer(wiredClass, witnesses...)
				expired, valid := f.newExpiringOrder("expired", time.Minute), f.newExpiringOrder("valid", time.Hour)
				f.publishAt(expired, neighbor)
				f.publishAt(valid, neighbor)
				f.Run(2 * time.Minute)
				station := f.addStation(test.class)
				station.setClock(test.stationOffset)
				station.setWitnesses(witnesses...)
				f.restart(station, neighbor)
				station.host.Offline = true
				f.Run(test.linkOutage)
				station.host.Offline = false
				f.requireDelivery(expired, 2*time.Minute, station)
				f.requireLive(valid, liveDeadline, station)
				f.settle()
				f.requireActions(station, "valid")
			}
		})
	}
}

func TestOrderIsHandedOutWithUnknownExpiryIfNoWitnessAnswers(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	neighbor, dead, station := f.addPeer(wiredClass), f.addPeer(wiredClass), f.addStation(cellularClass)
	dead.host.Offline = true
	order := f.newExpiringOrder("close", time.Hour)
	f.publishAt(order, neighbor)
	station.setClock(year)
	station.setWitnesses(dead)
	f.restart(station, neighbor)
	f.Run(9 * time.Second)
	f.requireActions(station)
	f.Run(6 * time.Second)
	f.requireActions(station, "close")
	if expiry := station.assessOrder(order.ID).Expiry; expiry != eligibility.ExpiryUnknown {
		t.Errorf("expiry %d, expected ExpiryUnknown", expiry)
	}
}

// The monotonic clock does not count a suspension, so the witnesses' times from before it are too low.
func TestOrderThatExpiredDuringSuspensionIsSkipped(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	var suspension time.Duration
	neighbor, station := f.addPeer(wiredClass), f.addStation(cellularClass)
	for _, p := range f.peers {
		p.config.WallClock = func(now time.Duration) int64 { return credentials.Epoch + (now + suspension).Milliseconds() }
	}
	f.restart(neighbor)
	f.restart(station, neighbor)
	f.settle()
	order := f.newExpiringOrder("close", time.Hour)
	suspension = 2 * time.Hour
	f.publishAt(order, station)
	f.settle()
	if f.requireActions(station); station.assessOrder(order.ID).Expiry != eligibility.ExpiryReached {
		t.Errorf("%+v, expected ExpiryReached", station.assessOrder(order.ID))
	}
}

// The station and one of its three witnesses have different wrong clocks. The other two answer 2 s later.
func TestExpiryWaitsWhileClocksDisagree(t *testing.T) {
	t.Parallel()
	for _, sign := range []time.Duration{-1, 1} {
		f := newTestFleet(t, 1)
		witnesses := f.addPeers(3, wiredClass)
		for index, w := range witnesses {
			if w.setClock(0); index == 0 {
				w.setClock(sign * year)
			}
			f.restart(w, witnesses[:index]...)
		}
		order := f.newExpiringOrder("order", 31*time.Minute+sign*30*time.Minute)
		f.publishAt(order, witnesses...)
		f.Run(2 * time.Minute)
		station := f.addStation(cellularClass)
		station.setClock(sign * 50 * year)
		setOffline(true, witnesses[1:]...)
		f.restart(station, witnesses...)
		f.Run(8 * time.Second)
		if a := station.assessOrder(order.ID); a.Expiry != eligibility.ExpiryUnknown {
			t.Errorf("sign %d: %+v, actions %q, expected HoldClock", sign, a, station.actuator.actions)
		}
	}
}
