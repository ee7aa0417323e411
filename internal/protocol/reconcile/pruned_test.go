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
	if f.Run(downloadPeriod); !requestOrder() {
		t.Errorf("the request was still refused after %v", downloadPeriod)
	}
}
