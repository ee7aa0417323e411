package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// The station only visits its witnesses, so their listings must outlast the link.
func TestOrdersThatAVisitedWitnessHasPrunedStayUnavailable(t *testing.T) {
	t.Parallel()
	for _, prunedCount := range []int{1, 6} {
		f := newSurroundedFleet(t, 1, meteredClass, 0, 2)
		f.hasUniqueSubjects = true
		absent := append([]*testPeer{f.station}, f.relays...)
		setOffline(true, absent...)
		pruned := f.publishOrders(prunedCount, 3000, f.witnesses...)
		f.Run(time.Minute)
		f.publishOrders(1, 100, f.witnesses...)
		f.Run(10 * time.Minute)
		for _, w := range f.witnesses {
			for _, order := range pruned {
				w.orderSet.MarkPruned([]record.OrderID{order.ID})
			}
		}
		setOffline(false, absent...)
		f.requireCurrent(2*time.Minute, true)
		isSynchronized := func() bool { return f.station.Status(f.Now()).Synchronized }
		for _, order := range pruned {
			if f.RunUntil(2*time.Minute, isSynchronized) || f.station.Status(f.Now()).CatchUp.UnavailableCount == 0 {
				t.Fatalf("%d pruned: synchronized %t with %+v, expected an unavailable order", prunedCount, isSynchronized(), f.station.Status(f.Now()).CatchUp)
			}
			f.publishAt(order, f.relays[0])
		}
		if !f.RunUntil(2*time.Minute, isSynchronized) {
			t.Errorf("%d pruned: %+v after all were published again, expected synchronized", prunedCount, f.station.Status(f.Now()).CatchUp)
		}
	}
}

func TestCheckpointNamesNoOrderThatItsWitnessHasPruned(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	station := f.addClockedStation(0, witnesses...)
	f.settle()
	setOffline(true, station)
	old := f.newDatedOrder("old", 40)
	f.publishAt(old, witnesses...)
	f.Run(3 * time.Second)
	f.publishOrders(1, 100, witnesses...) // moves the window past old
	f.settle()
	for _, w := range witnesses {
		w.orderSet.MarkPruned([]record.OrderID{old.ID})
	}
	setOffline(false, station)
	f.restart(station, witnesses...)
	if !f.RunUntil(liveDeadline, func() bool { return station.Status(f.Now()).Synchronized }) {
		t.Errorf("checkpoint %+v, expected synchronized", station.Status(f.Now()).Checkpoint)
	}
}
