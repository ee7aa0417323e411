package daemon

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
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

func TestSmallPublicationsOvertakeALargeOneOnAHungDiskUpToALimit(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ orderCount, payloadSize int }{
		"limit of bytes": {16, 60000}, "limit of records": {64, 8},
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
			subjectCount := 0
			createFiles := func(count, payloadSize int) (files []*record.File) {
				for range count {
					subjectCount++
					files = append(files, network.NewOrder(fmt.Sprint("gate/", subjectCount), time.Now().UnixMilli(), make([]byte, payloadSize)).File)
				}
				return files
			}
			admitFiles := func(files []*record.File, timeout time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := station.admitPublications(ctx, files, func(now time.Duration, core *peer.Peer, token uint64, index int) {
					core.Publish(now, token, files[index])
				})
				return err
			}
			if _, err := station.Publish(t.Context(), createFiles(1, 8)[0]); err != nil {
				t.Fatal(err)
			}
			diskLock.Lock()
			resumeDisk := sync.OnceFunc(diskLock.Unlock)
			defer resumeDisk()
			largeFiles := createFiles(load.orderCount, load.payloadSize)
			for ; !station.mustDelayPublications(largeFiles, time.Hour); largeFiles = createFiles(load.orderCount, load.payloadSize) {
				if err := admitFiles(largeFiles, time.Minute); err != nil {
					t.Fatal(err)
				}
			}
			largeResult := make(chan error, 1)
			go func() { largeResult <- admitFiles(largeFiles, time.Minute) }()
			for len(station.publishers.largeSlot) == 0 && len(largeResult) == 0 {
				time.Sleep(time.Millisecond)
			}
			for index := range maxOvertakingCount {
				if err := admitFiles(createFiles(1, 8), 10*time.Second); err != nil {
					t.Fatalf("small request %d: %v, expected its admission during the hang", index, err)
				}
			}
			if err := admitFiles(createFiles(1, 8), 100*time.Millisecond); err == nil {
				t.Errorf("over %d small requests have overtaken the large one", maxOvertakingCount)
			}
			resumeDisk()
			if err := errors.Join(<-largeResult, admitFiles(createFiles(1, 8), time.Minute)); err != nil {
				t.Errorf("after the hang: %v, expected the admission of both requests", err)
			}
		})
	}
}
