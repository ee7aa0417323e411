package chain

import (
	"maps"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// adoptOrders returns as many supplements as orders need.
func adoptOrders(network *credentials.Network, orders ...credentials.Order) (supplements []*record.File) {
	for chunk := range slices.Chunk(orders, record.MaxListLength) {
		var ids []record.OrderID
		for _, order := range chunk {
			ids = append(ids, order.ID)
		}
		supplements = append(supplements, network.Adopt(ids...))
	}
	return supplements
}

func TestRotationThatStrandsOrdersNeedsTheirSupplement(t *testing.T) {
	f := newTestFleet(t)
	orders := signOrders(f.genesis, 3)
	second, rotation := sealOrders(f.genesis, orders[0])
	n, complete := f.addNode(f.genesis, orders...), adoptOrders(second, orders[1:]...)
	f.Run(comparisonTimeout)
	for _, test := range []struct {
		supplements []*record.File
		expected    error
	}{
		{nil, ErrStrandsOrders},
		{adoptOrders(second, orders[1]), ErrStrandsOrders},
		{[]*record.File{second.Sign(complete[0], 0, 1)}, record.ErrBelowThreshold},
		{[]*record.File{f.genesis.Sign(complete[0])}, record.ErrUnknownSigner},
	} {
		_, err := n.Publish(f.Now(), rotation, RotationOptions{Supplements: test.supplements})
		f.expectError(err, test.expected)
	}
	if f.Run(time.Second); len(n.disk) > 0 {
		t.Fatalf("refused rotations wrote %d states, expected 0", len(n.disk))
	}

	_, err := n.Publish(f.Now(), rotation, RotationOptions{Supplements: complete})
	f.expectError(err, nil)
	for n.pendingName != "" { // A crash after any write leaves every order acceptable.
		name := n.pendingName
		n.disk[name], n.pendingName = n.pendingData, ""
		crashed := f.addNode(f.genesis)
		crashed.disk = maps.Clone(n.disk)
		crashed.restart()
		for _, order := range orders {
			f.expectError(crashed.checkSealed(order), nil)
		}
		n.HandleSaved(f.Now(), name, nil)
	}
	if !n.HoldsRecord(rotation.ID()) || !n.HoldsRecord(complete[0].ID()) {
		t.Fatalf("status %+v, expected the rotation and its supplement on disk", n.Status())
	}

	_, omitsSupplement := sealOrders(second)
	_, err = n.Publish(f.Now(), omitsSupplement, RotationOptions{})
	f.expectError(err, ErrStrandsOrders)
	_, err = n.Publish(f.Now(), omitsSupplement, RotationOptions{AbandonsOrders: true})
	f.expectError(err, nil)
	f.waitUntil("two unsealed orders", func() bool { return len(n.Status().UnsealedOrders) == 2 })
}

func TestMonthOfOrdersIsAdoptedAndOutlivesTheNextRotation(t *testing.T) {
	t.Parallel()
	const orderCount = 9000
	f := newTestFleet(t)
	orders := signOrders(f.genesis, orderCount)
	second, _ := sealOrders(f.genesis)
	sources := []*testNode{f.addNode(second, orders...), f.addNode(second), f.addNode(second), f.addNode(second)}
	sources[0].connect(sources[1:]...)
	for _, supplement := range adoptOrders(second, orders...) {
		sources[0].publish(supplement)
	}
	f.Run(time.Minute)
	sources[1].filter = dropKind(KindFetchedAmendment)
	slowClass := record.LinkClass{UplinkKbit: 20, DownlinkKbit: 25, MTU: 1280}
	var holders []*testNode
	for _, class := range []record.LinkClass{cellularClass, slowClass} {
		n, startedAt := f.addDevice(second, f.genesis.NewDevice(f.nodeCount+1, class), orders...), f.Now()
		n.connect(sources[1])
		n.connect(sources[0], sources[2], sources[3])
		isComplete := f.RunUntil(10*time.Minute, func() bool { return n.amendments.digest == sources[0].amendments.digest })
		t.Logf("%v kbit/s: %d bytes of supplements in %v", class.DownlinkKbit, n.receivedBytes[KindFetchedAmendment], f.Now()-startedAt)
		if f.Run(time.Minute); !isComplete || n.HasUnsealedOrders() || n.receivedBytes[KindFetchedAmendment] > orderCount*len(record.OrderID{})*3/2 {
			t.Fatalf("%d supplements for %d bytes, expected all for at most 1.5 copies", len(n.amendments.current), n.receivedBytes[KindFetchedAmendment])
		}
		holders = append(holders, n)
	}

	third, rotation := sealOrders(second, orders...)
	sources[0].publish(rotation)
	fresh := f.addNode(f.genesis)
	fresh.connect(sources[0])
	f.waitForChain(third, append(holders, fresh)...)
	if size := holders[0].receivedBytes[KindPages]; size > 0 {
		t.Errorf("a holder fetched %d bytes of pages, expected it to rebuild them", size)
	}
	fresh.restart()
	for _, order := range orders {
		f.expectError(fresh.checkSealed(order), nil)
	}
	f.expectError(fresh.checkSealed(f.genesis.NewOrder("back-dated", credentials.Epoch+1, nil)), ErrNotSealed)
}
