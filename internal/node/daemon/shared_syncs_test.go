package daemon

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

// gatedDirectories blocks the sync of a directory while gate is locked.
type gatedDirectories struct {
	store.OSFileSystem
	gate sync.RWMutex
}

func (s *gatedDirectories) SyncDirectory(path string) error {
	s.gate.RLock()
	defer s.gate.RUnlock()
	return s.OSFileSystem.SyncDirectory(path)
}

func TestCursorIsSyncedDuringTheSyncOfTheMarkerAndReleasedAfterIt(t *testing.T) {
	t.Parallel()
	fileSystem, witness := &gatedDirectories{}, enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, witness)
	station.FileSystem = fileSystem
	station.start().waitForEvidence()
	consumer := station.connectConsumer("valve", client.ConsumerOptions{})
	witness.issueOrder(record.Header{Subject: "intake"}, "open")
	station.applyNext(consumer, "open", 1)
	fileSystem.gate.Lock()
	unlock := sync.OnceFunc(fileSystem.gate.Unlock)
	defer unlock()
	witness.storeOrders(network.NewOrder("siren", time.Now().UnixMilli(), []byte("sound")))
	deliveries := make(chan client.Delivery, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), liveDeadline)
		defer cancel()
		delivery, _ := consumer.Next(ctx)
		deliveries <- delivery
	}()
	station.waitForStatus("the cursor", func(client.Status) bool { return station.store.ReadJournal()["c/valve/siren"] != nil })
	select {
	case delivery := <-deliveries:
		t.Fatalf("delivery %+v before the sync of the marker", delivery)
	case <-time.After(100 * time.Millisecond):
	}
	unlock()
	if delivery := <-deliveries; string(delivery.Payload) != "sound" || delivery.Attempt != 1 {
		t.Errorf("delivery %+v, expected the first attempt at the order", delivery)
	}
}

func TestQueuedResultsSurviveTheLossOfTheirWrites(t *testing.T) {
	t.Parallel()
	for _, isObserver := range []bool{false, true} {
		var gate sync.RWMutex
		station := startStation(t, func(p *testPeer) {
			p.FileSystem = &hookedFileSystem{beforeWrite: func() error {
				if !gate.TryRLock() {
					return store.ErrNotWritable
				}
				gate.RUnlock()
				return nil
			}}
		})
		consumer := station.connectConsumer("valve", client.ConsumerOptions{IncludeSuperseded: isObserver})
		for index := range 4 {
			station.issueOrder(record.Header{Subject: fmt.Sprint("gate/", index)}, fmt.Sprint(index))
		}
		consumer.QueueApplied(station.requireNext(consumer, "0", 1))
		consumer.QueueApplied(station.requireNext(consumer, "1", 1))
		if !isObserver {
			gate.Lock()
		}
		delivery := station.requireNext(consumer, "2", 1)
		if consumer.QueueApplied(delivery); delivery.Unsynced == isObserver {
			t.Errorf("delivery %+v, expected a reservation only for an actuator", delivery)
		}
		if station.stop(); !isObserver {
			gate.Unlock()
		}
		station.start()
		consumer.QueueApplied(station.requireNext(consumer, "3", map[bool]uint32{false: 2, true: 1}[isObserver]))
		station.connectConsumer("valve", client.ConsumerOptions{IncludeSuperseded: isObserver})
		requireSuccess(t, consumer.Flush(t.Context()))
		station.requireNoOrder("valve")
		station.requireMetrics(`consumer_results_total{consumer="valve",result="applied"} 4`)
	}
}

func TestMalformedResultInARequestForAnOrderIsRefused(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1).start()
	station.connectConsumer("valve", client.ConsumerOptions{})
	err := station.client.Call(t.Context(), "POST", "/v1/consumers/valve/next?wait_s=0", []byte(`{"applied": [{"id": "gate"}]}`), nil)
	if !client.HasCode(err, client.CodeInvalidRequest) || !strings.Contains(err.Error(), "hexadecimal") {
		t.Errorf("error %v, expected %s for the ID", err, client.CodeInvalidRequest)
	}
}
