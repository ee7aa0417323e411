package daemon

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestDiskCapKeepsOrdersUntilTheConsumerHasAcknowledgedThem(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, seed)
	station.Config.Storage.MaxMiB = 1
	station.start().waitForOrderCount(0)
	station.openConsumer()
	const orderCount = 24
	for index := range orderCount {
		seed.storeOrders(newOrder(fmt.Sprint("pump/", index), time.Duration(index)*time.Second, make([]byte, record.MaxPayloadSize)))
	}
	station.waitForStatus("all orders and the report of the cap", func(status client.Status) bool {
		return status.OrderCount == orderCount && hasProblem(status, "disk_cap_exceeded")
	})
	station.applyOrders(orderCount)
	station.waitForStatus("the pruning", func(status client.Status) bool { return status.Healthy && status.Storage.DiskBytes <= 1<<20 })
}
