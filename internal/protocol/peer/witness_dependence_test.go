package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestOrderThatAHostileWitnessConfirmsIsOnAnotherDisk(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway := f.addPeer(wiredClass)
	publisher := f.addPeer(cellularClass, gateway)
	f.settle()
	gateway.filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
		confirmStorageFalsely(l, kind, body)
		return kind != witness.KindStorageRequest && hidesOrders(&link.Message{Kind: kind})
	}
	order := f.newOrder(100)
	var violation error
	if confirmation := f.publishAndConfirm(publisher, order); confirmation.IsConfirmed && countHolders(order, gateway) == 0 {
		violation = fmt.Errorf("%+v, but no other peer has the order", confirmation)
	}
	knownbug.ExpectFailure(t, "K39", violation)
}

func TestWipedStationCatchesUpWithoutBootstrapPeers(t *testing.T) {
	t.Parallel()
	const catchUpDeadline = 2 * time.Minute
	f := newTestFleet(t, 1)
	bootstrap := f.addPeer(wiredClass)
	relay, station := f.addPeer(wiredClass, bootstrap), f.addPeer(cellularClass)
	order := f.newOrder(100)
	f.settle()
	f.publishAt(order, relay)
	f.requireDelivery(order, liveDeadline, relay, bootstrap)
	setOffline(true, bootstrap)
	station.setWitnesses(bootstrap)
	f.restore(station, nil)
	var violation error
	if !f.RunUntil(catchUpDeadline, func() bool { return station.orderSet.IsDurable(order.ID) }) {
		violation = fmt.Errorf("the station lacks order %s after %v", order.ID, catchUpDeadline)
	}
	knownbug.ExpectFailure(t, "K33", violation)
	setOffline(false, bootstrap)
	f.requireDelivery(order, catchUpDeadline, station)
}

// The fleet starts with the result of the attack: its identities are all of the station's neighbors.
func TestStationAmongMintedIdentitiesGetsAnOrderWithoutWitnesses(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 2, func(t *testing.T, f *surroundedFleet) {
		f.filterRelays(hidesOrders)
		setOffline(true, f.witnesses...)
		publisher := f.addPeer(wiredClass, f.relays...)
		f.settle()
		order := f.publishOrders(1, 128, publisher)[0]
		f.requireDelivery(order, liveDeadline, publisher)
		var violation error
		if !f.RunUntil(liveDeadline, func() bool { return f.station.orderSet.IsDurable(order.ID) }) {
			violation = fmt.Errorf("the station lacks order %s after %v", order.ID, liveDeadline)
		}
		knownbug.ExpectFailure(t, "K42", violation)
	})
}
