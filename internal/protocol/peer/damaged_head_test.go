package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Neighbors reconcile only the retention window, so such a head must come from a witness.
func TestHeadFromBeforeTheWindowIsRepairedWheneverItsDamageIsFound(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{wiredClass, cellularClass} {
		for delay := 10 * time.Millisecond; delay < 5*time.Minute; delay *= 2 {
			f := newTestFleet(t, 1)
			witness, station := f.addOldSite(class)
			head := f.newAgedOrder(record.Header{Subject: "gate"}, 34*24*time.Hour, "close", 5000)
			f.requirePublications(witness, head, f.newOrder(100)) // The window ends at the newest order.
			f.requireDelivery(head, 5*time.Minute, station)
			f.settle()
			f.restart(station, witness)
			f.Run(delay)
			delete(station.stored, head.ID)
			station.SetDamagedOrders(f.Now(), map[record.OrderID]bool{head.ID: true})
			if f.Run(liveDeadline); !station.orderSet.IsStored(head.ID) {
				t.Errorf("%v kbit: damage found %v after the start is not repaired within %v", class.DownlinkKbit, delay, liveDeadline)
			}
		}
	}
}
