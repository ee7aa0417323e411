package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestOrdersWithManyTargetsFitTheQuota(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relay := f.addPeer(wiredClass)
	var groups []string
	for index := range record.MaxGroupCount {
		groups = append(groups, fmt.Sprintf("%0*d", record.MaxNameSize, index))
	}
	var orders []credentials.Order
	for index := range 1000 {
		header := record.Header{Subject: fmt.Sprint("gate/", index), IssuedAt: credentials.Epoch + int64(index), TargetGroups: groups}
		orders = append(orders, f.keys.SignOrder(header, []byte("close")))
		f.publishAt(orders[index], relay)
		f.Run(time.Second)
	}
	f.settle()
	f.requireDeliveries(orders, 2*time.Minute, f.addPeer(wiredClass, relay))
}

// catchUpRepeatedly lets a station fetch the whole log of its only neighbor count times.
func catchUpRepeatedly(t *testing.T, class record.LinkClass, isPinned bool, count int) error {
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects, class.NAT = true, false
	neighbor, station := f.addPeer(class), f.addPeer(wiredClass)
	if isPinned {
		f.restart(neighbor, station)
	}
	orders := f.publishOrders(12, record.MaxPayloadSize, neighbor)
	f.settle()
	for index := range count {
		f.restore(station, nil, neighbor)
		if !f.RunUntil(2*time.Minute, func() bool { return station.orderSet.Count() == len(orders) }) {
			return fmt.Errorf("catch-up %d brought %d of %d orders in 2 minutes", index+1, station.orderSet.Count(), len(orders))
		}
	}
	return nil
}

func TestRepeatedCatchUpsFitTheQuota(t *testing.T) {
	t.Parallel()
	for name, err := range map[string]error{
		"unmetered neighbor":            catchUpRepeatedly(t, wiredClass, false, 8),
		"metered neighbor":              catchUpRepeatedly(t, meteredClass, false, 2),
		"metered neighbor that pins it": catchUpRepeatedly(t, meteredClass, true, 6),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRepeatedCatchUpsFromAMeteredNeighborFitTheQuota(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K64", catchUpRepeatedly(t, meteredClass, false, 6))
}

func TestMeteredLeafUploadsNoCatchUpThatARelayServes(t *testing.T) {
	t.Parallel()
	for _, isRelayServing := range []bool{true, false} {
		f := newTestFleet(t, 1)
		f.hasUniqueSubjects = true
		class := cellularClass
		class.NAT, class.Metered = false, true
		relay := f.addPeer(wiredClass)
		leaf := f.addPeer(class, relay)
		orders := append(f.publishOrders(600, 512, relay), f.publishOrders(30, record.MaxPayloadSize, relay)...)
		f.requireDeliveries(orders, 2*time.Minute, leaf)
		f.Run(11 * time.Minute)
		if !isRelayServing {
			relay.filterOutgoing = dropData
		}
		leafBytes, relayBytes := leaf.host.SentBytes, relay.host.SentBytes
		f.requireDeliveries(orders, 2*time.Minute, f.addPeer(class, leaf, relay))
		leafBytes, relayBytes = leaf.host.SentBytes-leafBytes, relay.host.SentBytes-relayBytes
		if isRelayServing && leafBytes > relayBytes/20 {
			t.Errorf("the leaf sent %d bytes and the relay %d, expected at most 5%% of that", leafBytes, relayBytes)
		}
	}
}

func TestSmallBodyOvertakesABacklogOfLargerOnes(t *testing.T) {
	t.Parallel()
	for size, count := range map[int]int{record.MaxPayloadSize: 50, 32 << 10: 60} {
		f := newTestFleet(t, 1)
		f.hasUniqueSubjects = true
		relays := f.addRelays(0)
		station := f.addPeer(meteredClass, relays...)
		f.settle()
		for range count {
			f.publishAt(f.newOrder(size), relays[0])
		}
		f.Run(5 * time.Second)
		order := f.newOrder(1100)
		f.publishAt(order, relays[0])
		f.requireDelivery(order, liveDeadline, station)
	}
}

// A relay fetches orders that are seconds old with proofs and margins, and a new link has no live credit for them.
func TestCatchUpRightAfterABurstFitsTheQuota(t *testing.T) {
	t.Parallel()
	const orderCount = 50
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	relay := f.addPeer(wiredClass)
	for range orderCount {
		f.publishAt(f.newOrder(60000), relay)
	}
	f.Run(time.Second)
	station := f.addPeer(wiredClass, relay)
	if !f.RunUntil(2*time.Minute, func() bool { return station.orderSet.Count() == orderCount }) {
		t.Errorf("the catch-up brought %d of %d orders in 2 minutes", station.orderSet.Count(), orderCount)
	}
}

// Losses above 30% stand in for the saturated processors that make real peers repeat their requests.
func TestCatchUpWithManyRepeatedRequestsFitsTheQuota(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	relay := f.addPeer(wiredClass)
	orders := f.publishOrders(50, 60000, relay)
	f.Run(2 * time.Minute)
	station := f.addPeer(wiredClass, relay)
	packetCount := 0
	f.LossRate, f.Filter = 0, func(_, to *virtualnet.Host, datagram []byte) bool {
		if to != station.host || len(datagram) < 400 {
			return true
		}
		packetCount++
		return packetCount%5 < 2
	}
	f.Run(2 * time.Minute)
	f.Filter = nil
	if !f.RunUntil(2*time.Minute, func() bool { return station.orderSet.Count() == len(orders) }) {
		t.Errorf("the station has %d of %d orders 2 minutes after the losses ended", station.orderSet.Count(), len(orders))
	}
}

// The neighbor's log, and with it the quota, stays at the size of one batch.
func TestNewOrdersOfACappedNeighborFitTheQuota(t *testing.T) {
	t.Parallel()
	f, class := newTestFleet(t, 1), meteredClass
	f.hasUniqueSubjects, class.NAT = true, false
	neighbor := f.addPeer(class)
	station := f.addPeer(wiredClass, neighbor)
	station.filterOutgoing = dropData // The neighbor would fetch the pruned orders again.
	for range 5 {
		setOffline(true, station)
		orders := f.publishOrders(12, record.MaxPayloadSize, neighbor)
		f.Run(2 * time.Minute)
		setOffline(false, station)
		f.restart(station, neighbor)
		f.requireDeliveries(orders, 2*time.Minute, station)
		neighbor.pruneOrders(orders...)
	}
}
