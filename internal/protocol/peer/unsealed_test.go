package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// newDatedOrder returns an order for subject that was issued dayCount days before credentials.Epoch.
func (f *testFleet) newDatedOrder(subject string, dayCount int64) credentials.Order {
	return f.keys.NewOrder(subject, credentials.Epoch-dayCount*24*time.Hour.Milliseconds(), []byte(subject))
}

func (f *testFleet) requireUnsealed(p *testPeer, order credentials.Order, expected bool) {
	f.t.Helper()
	isHeld := p.assessOrder(order.ID).Status == decision.StatusAwaitsSeal
	if isReported := slices.Contains(p.Status(f.Now()).Chain.UnsealedOrders, order.ID); isHeld != expected || isReported != expected {
		f.t.Fatalf("held %v and reported %v as unsealed, expected %v", isHeld, isReported, expected)
	}
}

func TestDeliveredOrderThatASealOmitsIsHeldUntilItIsAdopted(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addPeer(wiredClass)
	station := f.addPeer(cellularClass, witness)
	oldHead, first, omitted, last := f.newDatedOrder("a", 90), f.newDatedOrder("b", 42), f.newDatedOrder("c", 41), f.newDatedOrder("d", 40)
	for _, order := range []credentials.Order{oldHead, first, last} {
		f.requirePublication(witness, order.File, nil)
		f.requireDelivery(order, liveDeadline, station)
	}
	station.host.Offline = true
	f.rotateAt(witness, oldHead, first, last)
	f.requirePublication(station, omitted.File, nil)
	station.host.Offline = false
	f.settle()
	f.requireUnsealed(station, omitted, true)

	recent := f.newOrder(100) // The seal leaves the retention window.
	f.requirePublication(witness, recent.File, nil)
	f.requireDelivery(recent, liveDeadline, station)
	f.restart(station, witness)
	f.requireUnsealed(station, omitted, true)
	f.requireUnsealed(station, oldHead, false)
	f.requireUnsealed(station, first, false)

	f.requirePublication(witness, f.keys.Adopt(omitted.ID), nil)
	f.settle()
	f.requireUnsealed(station, omitted, false)
}

func TestSealedOrderStaysValidAfterItsSealHasLeftTheWindow(t *testing.T) {
	t.Parallel()
	for _, keepsPages := range []bool{true, false} { // The previous release deleted them.
		f := newTestFleet(t, 1)
		witness := f.addPeer(wiredClass)
		station, sealed := f.addPeer(cellularClass), f.newDatedOrder("a", 40)
		f.requirePublication(witness, sealed.File, nil)
		f.rotateAt(witness, sealed, f.newDatedOrder("b", 41))
		f.restore(station, nil, witness)
		f.requireEndOfRecovery(2*time.Minute, station)
		recent := f.newOrder(100)
		f.requirePublication(witness, recent.File, nil)
		f.requireDelivery(recent, liveDeadline, station)
		if !keepsPages {
			delete(station.states, "pages-2-0")
		}
		f.restart(station, witness)
		f.settle()
		if assessment := station.assessOrder(sealed.ID); assessment.Status.IsHeld() {
			t.Errorf("keepsPages %v: assessment %+v, expected no hold and a known history", keepsPages, assessment)
		}
	}
}

func TestRefusedPublicationSupersedesNothing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, station := f.addPeer(wiredClass), f.addStation(cellularClass)
	sealed, refused := f.newAction("close", 0), f.newAction("open", 0)
	f.requirePublication(witness, sealed.File, nil)
	f.rotateAt(witness, sealed)
	f.restart(station, witness)
	f.requirePublication(station, refused.File, chain.ErrNotSealed)
	f.requireDelivery(sealed, liveDeadline, station)
	f.requireActions(station, "close")
}

// addSuppressedStation returns a station that has a sealed order of subject "a", and only the header of its unsealed successor.
func (f *testFleet) addSuppressedStation() (station, witness *testPeer) {
	witness, station = f.addPeer(wiredClass), f.addStation(cellularClass)
	sealed, unsealed := f.newDatedOrder("a", 40), f.newDatedOrder("a", 39)
	f.requirePublication(witness, sealed.File, nil)
	f.rotateAt(witness, sealed)
	f.restart(station, witness)
	f.RunUntil(liveDeadline, func() bool { return station.Chain().Generation() == 2 })
	if _, err := station.orderSet.VerifyHeader(unsealed.Envelope); err != nil { // as for a successor that a neighbor has named
		f.t.Fatal(err)
	}
	f.requireDelivery(sealed, liveDeadline, station)
	return station, witness
}

func TestUnsealedHeaderIsNotOverdueAndDelaysNoNewOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, witness := f.addSuppressedStation()
	f.requirePublication(witness, f.newDatedOrder("b", 0).File, nil) // The header leaves the retention window.
	if f.settle(); len(station.Status(f.Now()).OverdueOrders) != 0 {
		t.Errorf("overdue orders %v, expected none", station.Status(f.Now()).OverdueOrders)
	}
	f.requirePublication(witness, f.newDatedOrder("a", 1).File, nil)
	f.settle()
	f.requireActions(station, "a", "b", "a")
}

func TestHeaderOfRemovedKeysSupersedesNoOrderOfTheCurrentGeneration(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	forged := f.newDatedOrder("a", -1000)
	station, witness := f.addSuppressedStation()
	if _, err := station.orderSet.VerifyHeader(forged.Envelope); err != nil {
		t.Fatal(err)
	}
	f.requirePublication(witness, f.newDatedOrder("a", 0).File, nil)
	f.settle()
	if f.requireActions(station, "a", "a"); len(station.Status(f.Now()).OverdueOrders) != 0 {
		t.Errorf("overdue orders %v, expected none", station.Status(f.Now()).OverdueOrders)
	}
}

func TestUnsealedOrderStaysReportedAfterItsFirstReporterIsRevoked(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator, holders, missed := f.addPeer(wiredClass), f.addPeers(2, cellularClass), f.newOrder(100)
	f.rotateAt(operator)
	for _, holder := range holders {
		f.requirePublication(holder, missed.File, nil)
		f.restart(holder, operator)
		f.settle()
	}
	f.requirePublication(operator, f.keys.Revoke(holders[0].config.Certificate.DeviceKey), nil)
	f.settle()
	if reports := operator.Status(f.Now()).Chain.Reports; len(reports) != 1 || reports[0].Reporter.Serial != holders[1].getSerial() {
		t.Errorf("reports %+v, expected that of peer %d", reports, holders[1].getSerial())
	}
}
