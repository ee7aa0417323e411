package chain

import (
	"fmt"
	"maps"
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const oldSealCount = 4

// agedStation holds the first and the last order of each of oldSealCount seals before its window, and one that a seal omits.
type agedStation struct {
	*testNode
	network *credentials.Network
	// sealed and rotations have the orders and the file of each seal.
	sealed    [][]credentials.Order
	rotations []*record.File
	omitted   credentials.Order
	heads     []credentials.Order
}

func newAgedStation(t *testing.T) *agedStation {
	f := newTestFleet(t)
	a := &agedStation{network: f.genesis, omitted: f.genesis.NewOrder("omitted", credentials.Epoch+1, nil)}
	a.testNode = f.addNode(f.genesis)
	for sealIndex := range int64(oldSealCount) {
		var orders []credentials.Order
		for index := range int64(32) { // pages of 16, 8 and 8
			orders = append(orders, a.network.NewOrder(fmt.Sprint("gate/", sealIndex, "/", index), credentials.Epoch+1000*sealIndex+index, nil))
		}
		a.sealed, a.heads = append(a.sealed, orders), append(a.heads, orders[0], orders[31])
		a.index.Insert(orderset.NewEntry(orders[0].Verified))
		a.index.Insert(orderset.NewEntry(orders[31].Verified))
		var file *record.File
		a.network, file = sealOrders(a.network, orders...)
		a.rotations = append(a.rotations, file)
		a.publish(file)
	}
	var file *record.File
	a.network, file = sealOrders(a.network)
	a.publish(file)
	a.envelopes[a.omitted.ID] = a.omitted.Envelope
	a.index.Insert(orderset.NewEntry(a.omitted.Verified))
	a.index.Insert(orderset.NewEntry(a.network.NewOrder("new", credentials.Epoch+40*24*time.Hour.Milliseconds(), nil).Verified))
	f.Run(time.Hour)
	a.connect(f.addNode(a.network))
	a.connect(f.addNode(a.network))
	f.Run(time.Minute)
	return a
}

func (a *agedStation) getValidity(order credentials.Order) orderset.Validity {
	return a.GetValidity(new(orderset.NewEntry(order.Verified)))
}

// expectKept checks the number of pages in memory, and that the held orders have their validity without a read.
func (a *agedStation) expectKept(pageCount int) {
	a.fleet.t.Helper()
	for _, head := range a.heads {
		if validity := a.getValidity(head); validity != orderset.Valid {
			a.fleet.t.Errorf("head %s has validity %d, expected Valid", head.ID, validity)
		}
	}
	if validity, count := a.getValidity(a.omitted), len(a.ListSealPages()); validity != orderset.Invalid || count != pageCount || len(a.pendingReads) > 0 {
		a.fleet.t.Errorf("validity %d of the omitted order, %d pages in memory, reads %v; expected Invalid, %d and none", validity, count, a.pendingReads, pageCount)
	}
}

func TestStationKeepsOneVerdictAndNoPageForEachOldOrder(t *testing.T) {
	a := newAgedStation(t)
	for range 2 {
		a.expectKept(0)
		verdictCount := 0
		for _, set := range a.sets {
			verdictCount += len(set.verdicts)
		}
		if verdictCount != len(a.heads)+1 {
			t.Errorf("%d verdicts, expected %d", verdictCount, len(a.heads)+1)
		}
		a.restart()
	}
	a.readCount = 0
	if a.fleet.Run(time.Hour); a.readCount != 0 {
		t.Errorf("%d reads while idle, expected 0", a.readCount)
	}
}

func TestEvictedPageDecidesAboutAnotherOrderWithoutANeighbor(t *testing.T) {
	a := newAgedStation(t)
	listed, forged := a.sealed[1][1], a.fleet.genesis.NewOrder("forged", credentials.Epoch+2001, nil)
	a.restart()
	a.expectKept(0)
	a.fleet.expectError(a.checkSealed(a.sealed[0][1]), nil) // before the first event
	a.fleet.Run(time.Second)
	changeCount := 0
	a.config.OnSealChanged = func(time.Duration) { changeCount++ }
	a.fleet.expectError(a.checkSealed(listed), orderset.ErrSealPending)
	if validity := a.getValidity(forged); validity != orderset.SealAwaited {
		t.Errorf("validity %d before the read, expected SealAwaited", validity)
	}
	a.Flush(a.fleet.Now())
	for _, duration := range []time.Duration{0, 2 * oldSealTimeout} {
		a.fleet.Run(duration)
		a.fleet.expectError(a.checkSealed(listed), nil)
		a.fleet.expectError(a.checkSealed(forged), ErrNotSealed)
	}
	if a.expectKept(0); changeCount != 2 {
		t.Errorf("%d calls of OnSealChanged, expected 2", changeCount)
	}
}

func TestEvictedPagesAreServedAtTheFirstRequest(t *testing.T) {
	a := newAgedStation(t)
	wiped := a.fleet.addNode(a.network)
	wiped.index.Insert(orderset.NewEntry(a.network.NewOrder("new", credentials.Epoch+40*24*time.Hour.Milliseconds(), nil).Verified))
	wiped.connect(a.testNode)
	for _, head := range a.heads {
		a.fleet.waitUntil("the page", func() bool { return wiped.checkSealed(head) == nil })
		if delay := wiped.links.Get(wiped.findLink(a.testNode)).pageSource.retryDelay; delay > minPageRetryDelay {
			t.Errorf("retry delay %s, expected no unanswered request", delay)
		}
	}
	a.expectKept(0)
}

func TestRewriteOfASetKeepsItsEvictedPages(t *testing.T) {
	a := newAgedStation(t)
	middle := a.sealed[2][20]
	a.index.Insert(orderset.NewEntry(middle.Verified))
	a.fleet.expectError(a.Import(a.fleet.Now(), &Import{Chain: a.network.Chain, Pages: a.rotations[2].Pages()[record.SetSeal][1:2]}), nil)
	if a.IsSaved() {
		t.Error("IsSaved is true before the read")
	}
	a.Flush(a.fleet.Now())
	a.fleet.waitUntil("the save", a.IsSaved)
	a.heads = append(a.heads, middle)
	a.restart()
	a.expectKept(0)
}

func TestEvictedPageLeavesTheDiskWithItsOrder(t *testing.T) {
	for _, failsReads := range []bool{false, true} {
		a := newAgedStation(t)
		previous := maps.Clone(a.disk)
		a.index.Remove(a.heads[len(a.heads)-1].ID)
		a.heads, a.failsReads = a.heads[:len(a.heads)-1], failsReads
		a.filter = dropKind(KindPageRequest)
		a.connect(a.fleet.addNode(a.network))
		a.fleet.waitUntil("the save", a.IsSaved)
		a.fleet.Run(time.Minute)
		if a.expectKept(0); reflect.DeepEqual(previous, a.disk) != failsReads {
			t.Errorf("failsReads %t: expected a rewritten state only after a successful read", failsReads)
		}
		a.restart()
		a.expectKept(0)
	}
}

func TestUnreadablePagesKeepTheirVerdictsAndAreFetchedAgain(t *testing.T) {
	a := newAgedStation(t)
	name := a.sets[1].getStateName()
	expected := a.disk[name]
	delete(a.disk, name)
	a.fleet.expectError(a.checkSealed(a.sealed[1][1]), orderset.ErrSealPending)
	a.Flush(a.fleet.Now())
	a.expectKept(0)
	source := a.fleet.addNode(a.network)
	source.publish(a.rotations[1])
	a.connect(source)
	a.fleet.waitUntil("the rewritten state", func() bool { return reflect.DeepEqual(a.disk[name], expected) })
	a.fleet.expectError(a.checkSealed(a.sealed[1][1]), nil)
}

func TestSupplementOverridesTheVerdictOfAnEvictedPage(t *testing.T) {
	a := newAgedStation(t)
	a.publish(a.network.Adopt(a.omitted.ID))
	for range 2 {
		if validity := a.getValidity(a.omitted); validity != orderset.Valid {
			t.Errorf("validity %d, expected Valid", validity)
		}
		a.restart()
	}
}

func TestPinKeepsOnlyTheVerdictsOfCommonSeals(t *testing.T) {
	a := newAgedStation(t)
	common, _ := sealOrders(a.fleet.genesis, a.sealed[0]...)
	pinned, rotation := sealOrders(common, a.sealed[1][1:]...) // omits a head that the abandoned seal lists
	pinned, _ = sealOrders(pinned)
	a.fleet.expectError(a.Pin(a.fleet.Now(), pinned.Chain), nil)
	a.fleet.waitUntil("the save", a.IsSaved)
	a.publish(rotation)
	for range 2 {
		a.fleet.Run(time.Hour)
		for index, expected := range []orderset.Validity{orderset.Valid, orderset.Valid, orderset.Invalid, orderset.Valid} {
			if validity := a.getValidity(a.heads[index]); validity != expected {
				t.Errorf("head %d has validity %d, expected %d", index, validity, expected)
			}
		}
		a.restart()
	}
}

func TestPeerThatKeepsAllHeadsHoldsItsPagesInMemory(t *testing.T) {
	a := newAgedStation(t)
	a.restart()
	a.SetKeptScope(func() orderset.Scope { return orderset.Scope{IsAll: true} })
	a.fleet.Run(time.Hour)
	a.expectKept(2 * oldSealCount)
}
