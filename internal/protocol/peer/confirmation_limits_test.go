package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// publishMany returns the ID of the first of count orders.
func (f *testFleet) publishMany(publisher *testPeer, count int) record.Hash {
	f.hasUniqueSubjects = true
	for range count {
		f.publishAt(f.newOrder(8), publisher)
		f.Run(20 * time.Millisecond)
	}
	f.settle()
	return record.Hash(publisher.published[0])
}

func TestWitnessThatLostItsDiskNoLongerConfirms(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Minute} {
		f := newTestFleet(t, 1)
		publisher, witnesses, neighbors := f.addPublisher(cellularClass)
		setOffline(true, witnesses[1], witnesses[2], neighbors[0], neighbors[1])
		order := f.newOrder(100)
		if confirmation := f.publishAndConfirm(publisher, order); confirmation.IsConfirmed || confirmation.WitnessCount != 1 {
			t.Fatalf("%+v, expected only one witness", confirmation)
		}
		setOffline(true, witnesses[0])
		setOffline(false, neighbors[0])
		f.restart(neighbors[0], publisher)
		f.Run(delay)
		if confirmation := f.confirmRecord(publisher, record.Hash(order.ID)); confirmation.WitnessCount > 0 || len(publisher.ListUnconfirmedOrders()) != 1 {
			t.Errorf("after %v: %+v, unconfirmed orders %v, expected no witness and one order", delay, confirmation, publisher.ListUnconfirmedOrders())
		}
	}
}

func TestLaterPublicationsDoNotProlongACall(t *testing.T) {
	t.Parallel()
	for _, isCutOff := range []bool{true, false} {
		f := newTestFleet(t, 1)
		publisher, witnesses, neighbors := f.addPublisher(cellularClass)
		setOffline(true, witnesses...)
		setOffline(isCutOff, neighbors...)
		isFirstAnswered := false
		for index := range uint64(4) {
			order := f.newOrder(100)
			f.publishAt(order, publisher)
			f.requireDelivery(order, liveDeadline, publisher)
			publisher.Confirm(f.Now(), index+1, record.Hash(order.ID))
			f.Run(5 * time.Second)
		}
		for _, result := range publisher.results {
			isFirstAnswered = isFirstAnswered || result.Token == 1
		}
		if !isFirstAnswered {
			t.Errorf("cut off %t: the first call has no result after 20 s", isCutOff)
		}
	}
}

func TestDeadWitnessLeavesNoPublicationUnconfirmed(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, publisher := f.addRelays(0), f.addPeer(wiredClass)
	publisher.setWitnesses(relays[:2]...)
	setOffline(true, relays[1])
	f.restart(publisher, relays[0], relays[2])
	first := f.publishMany(publisher, 1025)
	f.restart(publisher, relays[0], relays[2])
	f.settle()
	if count, confirmation := len(publisher.ListUnconfirmedOrders()), f.confirmRecord(publisher, first); count > 0 || !confirmation.IsConfirmed {
		t.Fatalf("%d unconfirmed orders and %+v for the first, expected none and a confirmation", count, confirmation)
	}
	f.Run(30 * time.Minute)
	if f.restart(publisher, relays[0], relays[2]); len(publisher.ListUnconfirmedOrders()) > 0 {
		t.Errorf("%d unconfirmed orders after a restart, expected none", len(publisher.ListUnconfirmedOrders()))
	}
}

func TestWitnessWithUnfinishedPublicationsVouchesForASpur(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, gateway := f.addRelays(0), f.addPeer(wiredClass)
	gateway.setWitnesses(relays[:2]...)
	setOffline(true, relays[1])
	f.restart(gateway, relays[0], relays[2])
	spur := f.addPeer(cellularClass, gateway)
	f.publishMany(gateway, 513)
	if confirmation := f.publishAndConfirm(spur, f.newOrder(100)); !confirmation.IsConfirmed {
		t.Errorf("%+v, expected a confirmation", confirmation)
	}
}

// The publisher's link returns while it waits, and the witnesses answer before the later order would arrive.
func TestConfirmationWaitsForASuccessorThatAWitnessHolds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		publisher := f.addPeer(cellularClass, relays...)
		f.settle()
		newOrder := func(text string) credentials.Order {
			f.Run(time.Millisecond)
			header := record.Header{Subject: "gate", IssuedAt: credentials.Epoch + f.Now().Milliseconds(), TargetGroups: []string{"intakes"}}
			return f.keys.SignOrder(header, []byte(text))
		}
		earlier, later := newOrder("close"), newOrder("open")
		setOffline(true, publisher)
		f.publishAt(later, relays...)
		f.Run(4 * time.Second)
		setOffline(false, publisher)
		if confirmation := f.publishAndConfirm(publisher, earlier); !confirmation.IsConfirmed || !publisher.orderSet.Contains(later.ID) {
			t.Errorf("seed %d: %+v, expected a confirmation after the later order has arrived", seed, confirmation)
		}
	}
}

func TestUnconfirmedOrderFromANeighborKeepsSpreading(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, witnesses, neighbors := f.addPublisher(cellularClass)
	setOffline(true, witnesses...)
	order := f.newOrder(100)
	f.publishAt(order, neighbors[0])
	f.requireDelivery(order, liveDeadline, publisher)
	if f.publishAndConfirm(publisher, order); len(publisher.ListUnconfirmedOrders()) != 1 {
		t.Errorf("unconfirmed orders %v, expected %s", publisher.ListUnconfirmedOrders(), order.ID)
	}
}
