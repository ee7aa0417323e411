package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// The transfer of each order takes 50 s, and none may lose its pieces to a later request.
func TestRefetchOnASlowLinkKeepsItsProgress(t *testing.T) {
	t.Parallel()
	const orderCount, payloadSize = 8, 60_000
	const transmitTime = orderCount * payloadSize * 8 * time.Second / 9600
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witness, station := f.addOldSite(uhfClass)
	var orders []credentials.Order
	for index := range orderCount {
		header := otherSetpoint
		header.Subject = fmt.Sprint("pump/", index)
		orders = append(orders, f.newAgedOrder(header, 90*day, "run", payloadSize))
		f.requirePublications(witness, orders[index])
		f.requireDelivery(orders[index], 5*time.Minute, station)
	}
	f.requirePublications(witness, f.keys.SignOrder(record.Header{Subject: "mode", IssuedAt: credentials.Epoch + f.Now().Milliseconds()}, nil))
	if f.settle(); station.applyRetention(f.Now()) != orderCount {
		t.Fatal("the station has kept the heads of another group")
	}
	station.config.HasDiskCap = true
	f.setGroups(station, []string{"pumps"}, witness)
	countStored := func() (count int) {
		for _, order := range orders {
			if station.orderSet.IsStored(order.ID) {
				count++
			}
		}
		return count
	}
	if !f.RunUntil(2*transmitTime, func() bool { return countStored() == orderCount }) {
		t.Errorf("%d of %d orders arrived within twice their transmit time of %v", countStored(), orderCount, transmitTime)
	}
}
