package reconcile

import (
	"encoding/binary"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// The second client never polls: it finds each order by a comparison while the gateway stores it for the first.
func TestBacklogOfManyQuotasReachesEveryClientOfACappedGateway(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(40, credentials.Epoch, day/24, 60000)
	gateway, clients := f.addNode(cellular, orders), []*node{f.addNode(cellular, nil), f.addNode(cellular, nil)}
	for _, order := range orders {
		gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
	gateway.dial(f.addNode(cellular, orders))
	gateway.dial(clients...)
	f.Run(10 * time.Second)
	for index, order := range orders {
		clients[0].endpoint.FindLink(gateway.serial).Send(link.Message{Kind: KindPrunedRequest, Body: binary.BigEndian.AppendUint64(nil, order.ID.Prefix())})
		f.waitUntil(time.Minute, "the request", func() bool {
			requests := gateway.prunedRequests[clients[0].serial]
			return len(requests) == 1 && requests[0].ID == order.ID
		})
		gateway.orderSet.SetDamaged(map[record.OrderID]bool{order.ID: true})
		f.waitUntil(time.Minute, "the download", func() bool { return gateway.orderSet.IsStored(order.ID) })
		for _, client := range clients {
			client.transfer.AddListing(f.Now(), client.endpoint.FindLink(gateway.serial), describeOrder(order), false)
			client.waitForOrders(index+1, time.Minute)
		}
		gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
}

func describeOrder(order credentials.Order) transfer.Listing {
	entry := orderset.NewEntry(order.Verified)
	return describeEntry(&entry)
}
