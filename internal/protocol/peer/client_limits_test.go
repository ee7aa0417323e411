package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/record"
)

func TestRepeatedSubscriptionsDrawNoOrderAgain(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{narrowbandClass, cellularClass} {
		f := newTestFleet(t, 1)
		f.hasUniqueSubjects = true // The subscriber would request a named successor.
		relay := f.addPeer(wiredClass)
		subscriber := f.addPeer(class, relay)
		f.settle()
		f.LossRate = 0
		ignoreOrders(subscriber)
		subscriber.ignoresCheckpoints = true
		f.publishOrders(3, 128, relay)
		f.Run(5 * time.Second)
		relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if carriesData(message.Kind) {
				t.Errorf("%v kbit: a repeated subscription drew order %x again", class.DownlinkKbit, message.Key)
			}
			return true
		}
		for index := range 6 {
			subscriber.sendTo(relay, newSubscriptionMessage(1000+uint64(index), index%2))
			f.Run(2 * time.Second)
		}
	}
}

// A leaf is a full source for another leaf, so only the quota of that identity limits the upload.
func TestSlowNeighborCannotDrawMoreThanItsQuotaFromALeaf(t *testing.T) {
	t.Parallel()
	const orderCount = 8
	f := newTestFleet(t, 1)
	leafClass, hostileClass := meteredClass, narrowbandClass
	leafClass.NAT, hostileClass.DownlinkKbit = false, 99
	relays := f.addRelays(0)
	leaf := f.addPeer(leafClass, relays...)
	f.settle()
	orders := f.publishOrders(orderCount, record.MaxPayloadSize, relays[0])
	f.requireDeliveries(orders, 2*time.Minute, leaf)
	f.Run(11 * time.Minute)
	hostile := f.addPeer(hostileClass, leaf)
	ignoreOrders(hostile)
	f.settle()
	before := leaf.host.SentBytes
	for index := range 300 {
		hostile.sendTo(leaf, newPieceRequest(orders[index%orderCount], 0, 255))
		f.Run(time.Second)
	}
	if sent, limit := leaf.host.SentBytes-before, 4*orderCount*record.MaxPayloadSize; sent > limit { // Fragments add 45% to the quota.
		t.Errorf("the leaf sent %d bytes, expected at most %d", sent, limit)
	}
}

// Each body that is not cached costs its server a disk read, signature checks and an encoding.
func TestRequestsWithoutPiecesCauseBoundedDiskReads(t *testing.T) {
	t.Parallel()
	const orderCount, roundCount = 120, 50
	f := newTestFleet(t, 1)
	relay := f.addPeer(wiredClass)
	orders := f.publishOrders(orderCount, record.MaxPayloadSize, relay)
	f.Run(time.Second)
	f.restart(relay)
	hostile := f.addPeer(cellularClass, relay)
	ignoreOrders(hostile)
	f.settle()
	request := transfer.Request{Lifetime: transfer.MaxLifetime}
	for _, order := range orders {
		request.Items = append(request.Items, transfer.RequestItem{Prefix: order.ID.Prefix(), Form: transfer.FormShards})
	}
	items := request.Items
	for index := range 4 * roundCount {
		request.FirstTag, request.Items = uint16(index+1), items[index%4*orderCount/4:][:orderCount/4]
		hostile.sendTo(relay, link.Message{Kind: transfer.KindRequest, Body: request.Encode()})
		f.Run(100 * time.Millisecond)
	}
	if relay.readCount > 3*orderCount {
		t.Errorf("%d disk reads of %d bodies in 20 s, expected at most 3 of each", relay.readCount, orderCount)
	}
}
