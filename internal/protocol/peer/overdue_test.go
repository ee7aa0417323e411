package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestOverdueHeaderStaysReportedAfterItHasLeftTheWindow(t *testing.T) {
	t.Parallel()
	const age = 40 * 24 * time.Hour
	f := newTestFleet(t, 1)
	current, stale := f.addPeer(wiredClass), f.addPeer(wiredClass)
	station := f.addStation(narrowbandClass, current)
	f.settle()
	open := f.newDatedAction("open", -age)
	closing := f.newDatedAction("close"+string(make([]byte, 60_000)), time.Minute-age)
	f.publishAt(open, stale)
	f.publishAt(closing, current)
	f.Run(5 * time.Second)
	current.host.Offline = true
	f.restart(station, stale)
	f.requireDelivery(open, liveDeadline, station)
	today := f.keys.NewOrder("pump", credentials.Epoch+f.Now().Milliseconds(), []byte("today"))
	f.publishAt(today, stale)
	f.requireDelivery(today, liveDeadline, station)
	f.restart(station, stale)
	f.Run(10 * time.Minute)
	f.requireActions(station, "today")
	if overdue := station.Status(f.Now()).OverdueOrders; !slices.Equal(overdue, []record.OrderID{closing.ID}) {
		t.Errorf("overdue orders %v, expected %s", overdue, closing.ID)
	}
	f.publishAt(f.newAction("half", 0), stale)
	f.Run(2 * time.Minute)
	f.requireActions(station, "today", "half")
	if overdue := station.Status(f.Now()).OverdueOrders; len(overdue) > 0 {
		t.Errorf("overdue orders %v after a higher setpoint, expected none", overdue)
	}
}
