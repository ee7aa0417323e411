package peer

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func (f *testFleet) requireRanking(t *testing.T, p *testPeer, earlier, later credentials.Order) {
	t.Helper()
	f.requireDelivery(earlier, 2*time.Minute, p)
	f.requireDelivery(later, 2*time.Minute, p)
	index := p.orderSet.Index()
	earlierEntry, _ := index.Find(earlier.ID)
	laterEntry, _ := index.Find(later.ID)
	if discounts := index.GetDiscounts(); !discounts.IsLater(&laterEntry, &earlierEntry) {
		t.Errorf("peer %d: the later order has effective time %d, expected at least %d",
			p.getSerial(), discounts.GetEffectiveTime(&laterEntry), discounts.GetEffectiveTime(&earlierEntry))
	}
}

// restartWithDeliveryTimes restarts p with a log whose delivery times come from getDeliveryTime.
func (f *testFleet) restartWithDeliveryTimes(p *testPeer, witnesses []*testPeer, getDeliveryTime func(*orderset.Entry) int64) {
	var entries []orderset.Entry
	for held := range p.reloadIndex(p.orderSet.Index()).Descending(orderset.Range{To: orderset.MaxKey}) {
		held.ArrivedAt = getDeliveryTime(held)
		entries = append(entries, *held)
	}
	config := p.config
	config.State, config.Index, config.Pinned = maps.Clone(p.states), orderset.NewIndex(entries), nil
	f.startCore(p, config, witnesses)
	f.settle()
}

func TestRestartWithSlowWitnessesKeepsTheSignedSequence(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(-2*time.Hour, -2*time.Hour)
	entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
	f.settle()
	predecessor := f.newDatedAction("open", 0)
	f.publishAt(predecessor, entry)
	f.Run(70 * time.Minute)
	successor := f.newDatedAction("close", 0)
	f.publishAt(successor, entry)
	f.settle()
	f.restartWithDeliveryTimes(station, witnesses, func(held *orderset.Entry) int64 { return held.IssuedAt })
	f.requireRanking(t, station, predecessor, successor)
}

func TestPostdatedOrderSupersedesItsPredecessorAfterAPartition(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0, 0)
	entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
	f.settle()
	predecessor, postdated := f.newDatedAction("open", 0), f.newDatedAction("close", 24*time.Hour)
	f.publishAt(predecessor, entry)
	f.Run(5 * time.Second)
	setOffline(true, entry)
	f.publishAt(postdated, entry)
	f.Run(45 * time.Second)
	setOffline(false, entry)
	f.restart(entry, witnesses...)
	f.settle()
	for _, p := range append(witnesses, station) {
		f.requireRanking(t, p, predecessor, postdated)
	}
}

func TestManyPostdatedOrdersSupersedeTheirPredecessorsInACatchUp(t *testing.T) {
	t.Parallel()
	const subjectCount = 12
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	entry := f.addPeer(wiredClass, witnesses...)
	var orders []credentials.Order
	for _, lead := range []time.Duration{0, 24 * time.Hour} {
		for index := range subjectCount {
			orders = append(orders, f.keys.NewOrder(fmt.Sprint("intake/", index), credentials.Epoch+(f.Now()+lead).Milliseconds(), nil))
			f.publishAt(orders[len(orders)-1], entry)
		}
		f.settle()
	}
	setOffline(true, entry)
	station := f.addClockedStation(0, witnesses...)
	f.settle()
	for index := range subjectCount {
		f.requireRanking(t, station, orders[index], orders[subjectCount+index])
	}
}

func TestFirstDiscountOfAStoredOrderIgnoresTheDeliverySequence(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addPeer(wiredClass)
	station := f.addPeer(wiredClass, witness)
	predecessor, postdated := f.newDatedAction("open", 0), f.newDatedAction("close", 24*time.Hour)
	f.publishAt(predecessor, witness) // Without clocks, no peer discounts an order.
	f.publishAt(postdated, witness)
	f.settle()
	witness.setClock(0)
	station.setClock(0)
	f.restart(witness)
	deliveryTime := credentials.Epoch + f.Now().Milliseconds() - 1000
	f.restartWithDeliveryTimes(station, []*testPeer{witness}, func(*orderset.Entry) int64 { deliveryTime++; return deliveryTime })
	if f.requireRanking(t, station, predecessor, postdated); station.GetDiscounts()[postdated.ID] == 0 {
		t.Error("the postdated order has no discount")
	}
}

func TestCorrectionStaysCurrentInTheLastHourBeforeThePostdatedTime(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	entry, restarted := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
	f.settle()
	postdated := f.newDatedAction("open", 70*time.Minute)
	f.publishAt(postdated, entry)
	f.settle()
	correction := f.newDatedAction("close", 0)
	f.publishAt(correction, entry)
	f.Run(20 * time.Minute)
	setOffline(true, entry)
	f.restartWithDeliveryTimes(restarted, witnesses, func(held *orderset.Entry) int64 { return held.IssuedAt })
	f.requireRanking(t, restarted, postdated, correction)
	added := f.addClockedStation(0, witnesses...)
	f.settle()
	f.requireActions(added, "close")
}

func TestThreeSlowClocksKeepTheSignedSequenceAfterTheirCorrection(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(-2*time.Hour, -2*time.Hour)
	entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(-2*time.Hour, witnesses...)
	f.settle()
	predecessor, successor := f.newDatedAction("open", -time.Second), f.newDatedAction("close", 0)
	f.publishAt(successor, entry)
	f.settle()
	for index, w := range witnesses {
		w.setClock(0)
		f.restart(w, witnesses[:index]...)
	}
	station.setClock(0)
	f.restartWithDeliveryTimes(station, witnesses, func(held *orderset.Entry) int64 { return held.IssuedAt - (2 * time.Hour).Milliseconds() })
	f.publishAt(predecessor, entry)
	f.requireRanking(t, station, predecessor, successor)
}
