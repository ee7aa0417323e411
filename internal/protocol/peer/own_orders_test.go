package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// newTargetedOrder returns an order with its own subject for station, or if that is nil, for an absent device.
func (f *testFleet) newTargetedOrder(station *testPeer, payloadSize int) credentials.Order {
	name, payload := "absent", make([]byte, payloadSize)
	if station != nil {
		name = station.config.Certificate.Name
	}
	_, _ = f.random.Read(payload)
	f.subjectCount++
	return f.keys.SignOrder(record.Header{
		Subject: fmt.Sprintf("gate/%04d", f.subjectCount), IssuedAt: credentials.Epoch + f.Now().Milliseconds(),
		TargetGroups: []string{record.FormatDeviceTarget(name)},
	}, payload)
}

func invertMark(mark transfer.Mark) transfer.Mark {
	if mark == transfer.MarkOther {
		return transfer.MarkNone
	}
	return transfer.MarkOther
}

// invertMarks is a filterOutgoing that makes every mark in offers and listings false.
func invertMarks(_ *link.Link, message *link.Message) bool {
	if offer, err := transfer.DecodeOffer(message.Body); message.Kind == transfer.KindOffer && err == nil {
		offer.Mark = invertMark(offer.Mark)
		message.Body, message.RebuildBody = offer.Encode(), nil
	}
	if answer, err := reconcile.DecodeAnswer(message.Body); message.Kind == reconcile.KindAnswer && err == nil {
		for _, result := range answer.Ranges {
			for index := range result.Entries {
				result.Entries[index].Mark = invertMark(result.Entries[index].Mark)
			}
		}
		message.Body = answer.Encode()
	}
	return true
}

// The orders need about twice the downlink for a minute, and one in 30 targets the station.
func TestOwnOrdersOvertakeABacklogOfOthers(t *testing.T) {
	t.Parallel()
	const orderCount, ownInterval, interval = 300, 30, 200 * time.Millisecond
	for _, liarCount := range []int{0, 3} {
		t.Run(fmt.Sprintf("%d neighbors with false marks", liarCount), func(t *testing.T) {
			t.Parallel()
			f := newTestFleet(t, 1)
			relays := f.addPeers(6, wiredClass)
			station := f.addPeer(uhfClass, relays...)
			for _, liar := range relays[:liarCount] {
				liar.filterOutgoing = invertMarks
			}
			f.settle()
			const deadlineCount = int(liveDeadline / 2 / interval)
			orders := make([]credentials.Order, orderCount)
			for index := range orderCount + deadlineCount {
				if due := index - deadlineCount; due >= 0 && due%ownInterval == ownInterval-1 {
					f.requireDelivery(orders[due], 0, station)
				}
				if index < orderCount {
					if orders[index] = f.newTargetedOrder(nil, 128); index%ownInterval == ownInterval-1 {
						orders[index] = f.newTargetedOrder(station, 128)
					}
					f.publishAt(orders[index], relays...)
				}
				f.Run(interval)
			}
			end := f.Now() + 2*link.ConvertKbit(uhfClass.DownlinkKbit).ComputeTransmitTime(orderCount*(128+300))
			for _, order := range orders {
				f.requireDelivery(order, end-f.Now(), station)
			}
		})
	}
}

// The own orders are the oldest and the largest, which catch-up would otherwise fetch last.
func TestCatchUpFetchesOwnOrdersFirst(t *testing.T) {
	t.Parallel()
	const otherCount = 400
	var counts []int
	for seed := range uint64(8) {
		counts = append(counts, countDeliveriesUntilLastOwnOrder(t, seed, otherCount))
	}
	if slices.Min(counts) > otherCount/4 || slices.Max(counts) > otherCount/2 {
		t.Errorf("%v orders were delivered up to the last own one, expected at most %d, and %d on some seed",
			counts, otherCount/2, otherCount/4)
	}
	var violation error
	if slices.Max(counts) > otherCount/4 {
		violation = fmt.Errorf("%v orders were delivered up to the last own one, expected at most %d", counts, otherCount/4)
	}
	knownbug.ExpectFailure(t, "K122", violation)
}

func countDeliveriesUntilLastOwnOrder(t *testing.T, seed uint64, otherCount int) int {
	f := newTestFleet(t, seed)
	relays := f.addPeers(3, wiredClass)
	station := f.addPeer(uhfClass)
	var ownOrders []credentials.Order
	for _, size := range []int{4096, 128, 512} {
		ownOrders = append(ownOrders, f.newTargetedOrder(station, size))
		f.publishAt(ownOrders[len(ownOrders)-1], relays...)
	}
	for range otherCount {
		f.Run(time.Second)
		f.publishAt(f.newTargetedOrder(nil, 128), relays...)
	}
	f.settle()
	f.restart(station, relays...)
	end := f.Now() + 2*time.Minute
	for _, order := range ownOrders {
		f.requireDelivery(order, end-f.Now(), station)
	}
	count := len(station.deliveries)
	if !f.RunUntil(6*time.Minute, func() bool { return len(station.deliveries) == otherCount+len(ownOrders) }) {
		t.Errorf("%d orders were delivered, expected %d", len(station.deliveries), otherCount+len(ownOrders))
	}
	return count
}
