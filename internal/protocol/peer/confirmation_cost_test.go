package peer

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// publishUnconfirmed publishes count orders at a publisher that is cut off.
func (f *testFleet) publishUnconfirmed(publisher *testPeer, count int) {
	f.hasUniqueSubjects = true
	for index := range count {
		if publisher.Publish(f.Now(), uint64(index+1), f.newOrder(8).File); index%100 == 0 {
			f.Run(20 * time.Millisecond)
		}
	}
	f.Run(time.Second)
}

// measureConfirmationEvents returns the bytes that a publisher allocates for each event of a burst, while it has
// unconfirmedCount publications. Each pass over those allocates a list of them.
func measureConfirmationEvents(t *testing.T, unconfirmedCount int) uint64 {
	const eventCount = 500
	f := newTestFleet(t, 1)
	publisher, witnesses, neighbors := f.addPublisher(cellularClass)
	setOffline(true, append(witnesses, neighbors...)...)
	f.publishUnconfirmed(publisher, unconfirmedCount)
	if count := len(publisher.ListUnconfirmedOrders()); count != unconfirmedCount {
		t.Fatalf("%d orders are unconfirmed, expected %d", count, unconfirmedCount)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range eventCount {
		publisher.Confirm(f.Now(), uint64(unconfirmedCount+index+1), record.Hash(publisher.published[0]))
		publisher.HandleTimer(f.Now())
		f.Run(50 * time.Microsecond)
	}
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) / eventCount
}

// It is not parallel, since it counts the allocations of the process.
func TestWorkOfAnEventDoesNotGrowWithTheUnconfirmedOrders(t *testing.T) {
	few, many := measureConfirmationEvents(t, 50), measureConfirmationEvents(t, 2*maxPublicationCount)
	if many > 2*few+4096 {
		t.Errorf("an event allocates %d bytes with %d unconfirmed orders, and %d with 50", many, 2*maxPublicationCount, few)
	}
}

func TestBacklogSlowsPublishersOnlyWhileItDrains(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, witnesses, neighbors := f.addPublisher(wiredClass)
	others := slices.Concat(witnesses, neighbors)
	setOffline(true, others...)
	if f.publishUnconfirmed(publisher, maxPublicationCount+200); publisher.IsPublicationBacklogDraining(f.Now()) {
		t.Fatal("the backlog of a peer that is cut off is draining")
	}
	setOffline(false, others...)
	hasDrained := false
	for deadline := f.Now() + 2*time.Minute; f.Now() < deadline && len(publisher.ListUnconfirmedOrders()) > 0; {
		f.Run(10 * time.Millisecond)
		hasDrained = hasDrained || publisher.IsPublicationBacklogDraining(f.Now())
	}
	if isDraining := publisher.IsPublicationBacklogDraining(f.Now()); !hasDrained || isDraining {
		t.Errorf("the backlog has drained: %t, and still drains: %t; expected true and false", hasDrained, isDraining)
	}
}
