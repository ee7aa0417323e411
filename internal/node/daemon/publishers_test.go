package daemon

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestConcurrentPublishersWaitForASlowDisk(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ publisherCount, orderCount, payloadSize int }{
		"over 1,024 orders": {22, client.MaxStoreCount, 8},
		"over 12 MiB":       {200, 1, record.MaxPayloadSize},
		"over 256 requests": {270, 1, 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var diskLock sync.RWMutex
			station := startStation(t, func(p *testPeer) {
				p.FileSystem = &hookedFileSystem{beforeSync: func() error {
					diskLock.RLock()
					defer diskLock.RUnlock()
					return nil
				}}
			})
			requests := make([]client.StoreRequest, load.publisherCount)
			for index := range load.publisherCount * load.orderCount {
				order := network.NewOrder(fmt.Sprint("gate/", index), time.Now().UnixMilli(), make([]byte, load.payloadSize))
				request := &requests[index%len(requests)]
				request.Orders = append(request.Orders, string(order.File.Armor()))
			}
			diskLock.Lock()
			time.AfterFunc(3*time.Second, diskLock.Unlock) // Other kinds of requests wait 2 s for a slot.
			var publishers sync.WaitGroup
			for _, request := range requests {
				publishers.Go(func() {
					results, err := station.client.StoreOrders(t.Context(), request)
					for _, result := range results {
						if result.Failure != nil {
							err = result.Failure
						}
					}
					if err != nil {
						t.Errorf("a publisher has failed: %v", err)
					}
				})
			}
			publishers.Wait()
			if count, expected := station.store.LastSequence(), uint64(load.publisherCount*load.orderCount); count != expected {
				t.Errorf("the log has %d orders, expected %d", count, expected)
			}
		})
	}
}
