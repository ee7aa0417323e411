package peer

import (
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// addClockedWitnesses returns connected peers whose clocks are wrong by offsets.
func (f *testFleet) addClockedWitnesses(offsets ...time.Duration) []*testPeer {
	witnesses := f.addPeers(len(offsets), wiredClass)
	for index, w := range witnesses {
		w.setClock(offsets[index])
		f.restart(w, witnesses[:index]...)
	}
	return witnesses
}

func (f *testFleet) addClockedStation(offset time.Duration, witnesses ...*testPeer) *testPeer {
	station := f.addStation(cellularClass)
	station.setClock(offset)
	f.restart(station, witnesses...)
	return station
}

// newDatedAction returns an order for intake 14 whose issue time is offset from the present.
func (f *testFleet) newDatedAction(text string, offset time.Duration) credentials.Order {
	return f.keys.NewOrder("intake/14", credentials.Epoch+(f.Now()+offset).Milliseconds(), []byte(text))
}

func TestPostdatedOrderIsRefusedByMostClocksOnly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lead, ownOffset time.Duration
		witnessOffsets  []time.Duration
		isRefused       bool
	}{
		"a year ahead":            {year, 0, []time.Duration{0, 0}, true},
		"61 minutes ahead":        {61 * time.Minute, 0, []time.Duration{0}, true},
		"publisher fast too":      {year, year, []time.Duration{0, 0}, true},
		"59 minutes ahead":        {59 * time.Minute, 0, []time.Duration{0, 0}, false},
		"publisher slow":          {0, -year, []time.Duration{0}, false},
		"two of four clocks slow": {0, -year, []time.Duration{-year, 0, 0}, false},
		"every clock in 1970":     {0, -56 * year, []time.Duration{-56 * year}, false},
	} {
		f := newTestFleet(t, 1)
		publisher := f.addClockedStation(test.ownOffset, f.addClockedWitnesses(test.witnessOffsets...)...)
		f.settle()
		order := f.newDatedAction("open", test.lead)
		f.publishAt(order, publisher)
		f.Run(liveDeadline)
		err := publisher.results[0].Err
		if isRefused := err != nil && strings.Contains(err.Error(), "in the future"); isRefused != test.isRefused || publisher.orderSet.Contains(order.ID) == isRefused {
			t.Errorf("%s: error %v, expected refusal %t", name, err, test.isRefused)
		}
	}
}

// A peer without a clock lets the order in. One station is online, one returns afterward, and one returns in 1970.
func TestPostdatedOrderMovesNoWindowAndSupersedesNoLaterOrder(t *testing.T) {
	t.Parallel()
	for seed, lead := range []time.Duration{2 * time.Hour, 2 * time.Hour, year, year} {
		f := newTestFleet(t, uint64(seed))
		witnesses := f.addClockedWitnesses(0, 0)
		entry := f.addPeer(wiredClass, witnesses...)
		online := f.addClockedStation(0, witnesses...)
		returning := []*testPeer{f.addClockedStation(0, witnesses...), f.addClockedStation(-56*year, witnesses...)}
		f.settle()
		setOffline(true, returning...)
		var orders []credentials.Order
		for index, text := range []string{"before", "postdated", "after"} {
			orders = append(orders, f.newDatedAction(text, time.Duration(index%2)*lead))
			f.publishAt(orders[index], []*testPeer{entry, entry, witnesses[1]}[index])
			f.settle()
		}
		f.requireActions(online, "before", "postdated", "after")
		setOffline(true, entry)
		for _, station := range returning {
			setOffline(false, station)
			f.restart(station, witnesses...)
			for _, order := range orders {
				f.requireDelivery(order, 2*time.Minute, station)
			}
			f.requireActions(station, "after")
		}
		f.Run(3 * time.Hour)
		f.restart(online, witnesses...)
		f.settle()
		for _, station := range append(returning, online) {
			after, _ := station.orderSet.Index().Find(orders[2].ID)
			for successor := range station.orderSet.Index().Successors(&after, nil) {
				t.Errorf("lead %v, peer %d: order %s supersedes the last one", lead, station.getSerial(), successor.ID)
			}
			if status := station.Status(f.Now()); !status.Synchronized || station.orderSet.NewestIssuedAt() != after.IssuedAt {
				t.Errorf("lead %v, peer %d: synchronized %t, newest issue time %d, expected %d",
					lead, station.getSerial(), status.Synchronized, station.orderSet.NewestIssuedAt(), after.IssuedAt)
			}
		}
	}
}
