package reconcile

import (
	"encoding/binary"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestClientCanHaveAPrunedOrderFetchedOnlyAFewTimesInAnHour(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, 5000)
	id := orders[0].ID
	gateway, client := f.addNode(cellular, orders), f.addNode(cellular, orders)
	gateway.dial(f.addNode(cellular, orders))
	gateway.config.OnPrunedRequest = func() {}
	// requestOrder acts as the driver of gateway, and reports whether that was to fetch the order.
	requestOrder := func() bool {
		client.start()
		client.dial(gateway)
		gateway.orderSet.MarkPruned([]record.OrderID{id})
		f.Run(10 * time.Second)
		client.endpoint.FindLink(gateway.serial).Send(link.Message{Kind: KindPrunedRequest, Body: binary.BigEndian.AppendUint64(nil, id.Prefix())})
		f.Run(10 * time.Second)
		if len(gateway.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return false })) == 0 {
			return false
		}
		gateway.orderSet.SetDamaged(map[record.OrderID]bool{id: true})
		f.waitUntil(time.Minute, "the pruned order", func() bool { return gateway.orderSet.IsStored(id) })
		gateway.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return false })
		return true
	}
	for index := range maxRefetchCount + 2 {
		if isFetched := requestOrder(); isFetched != (index < maxRefetchCount) {
			t.Fatalf("request %d: fetched %t, expected a limit of %d", index+1, isFetched, maxRefetchCount)
		}
	}
	client.orderSet.MarkPruned([]record.OrderID{id})
	client.orderSet.SetDamaged(map[record.OrderID]bool{id: true})
	client.PollWitnesses(f.Now(), []*link.Link{client.endpoint.FindLink(gateway.serial)})
	if f.Run(10 * time.Second); client.GetAvailability(f.Now(), id) != AvailabilityPending {
		t.Errorf("availability %d above the limit, expected AvailabilityPending", client.GetAvailability(f.Now(), id))
	}
	if f.Run(downloadPeriod); !requestOrder() {
		t.Errorf("the request was still refused after %v", downloadPeriod)
	}
}

func TestOrdersThatAreFetchedForAClientCostItNoQuota(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(40, credentials.Epoch, day/24, 60000)
	gateway, client := f.addNode(cellular, orders), f.addNode(cellular, orders)
	gateway.config.OnPrunedRequest = func() {}
	for _, order := range orders {
		gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
		client.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
	gateway.dial(f.addNode(cellular, orders))
	client.dial(gateway)
	f.Run(10 * time.Second)
	for _, order := range orders { // The gateway holds one at a time.
		isDamaged := map[record.OrderID]bool{order.ID: true}
		client.orderSet.SetDamaged(isDamaged)
		for second := 0; !client.orderSet.IsStored(order.ID); second++ {
			if second == 60 {
				t.Fatalf("order %s did not arrive in a minute, after %d served bytes", order.ID, gateway.getStatus().ServedBytes)
			}
			client.PollWitnesses(f.Now(), []*link.Link{client.endpoint.FindLink(gateway.serial)})
			f.Run(time.Second)
			for _, request := range gateway.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return false }) {
				if request.ID == order.ID && !gateway.orderSet.IsStored(order.ID) {
					gateway.orderSet.SetDamaged(isDamaged)
				}
			}
		}
		gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
}
