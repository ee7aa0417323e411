//go:build unported

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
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

func TestBacklogOfAFailedDiskIsWrittenWithinTheDiskCap(t *testing.T) {
	t.Parallel()
	const orderCount, capBytes = 64, 1 << 20
	var isFailing atomic.Bool
	var peakBytes atomic.Int64
	seed := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, seed)
	station.Config.Storage.MaxMiB = capBytes >> 20
	station.FileSystem = &hookedFileSystem{beforeSync: func() error {
		if isFailing.Load() {
			return syscall.ENOSPC
		}
		paths, _ := filepath.Glob(filepath.Join(station.Directory.StorePath(), store.LogDirectoryName, "*"))
		var size int64
		for _, path := range paths {
			if file, err := os.Stat(path); err == nil {
				size += file.Size()
			}
		}
		for peak := peakBytes.Load(); size > peak; peak = peakBytes.Load() {
			peakBytes.CompareAndSwap(peak, size)
		}
		return nil
	}}
	station.start().waitForOrderCount(0)
	isFailing.Store(true)
	for index := range orderCount {
		seed.storeOrders(newOrder("map", time.Duration(index)*time.Second, make([]byte, record.MaxPayloadSize)))
	}
	station.waitForStatus("the backlog", func(status client.Status) bool { return status.Storage.UnwrittenCount == orderCount })
	isFailing.Store(false)
	station.waitForStatus("all orders", func(status client.Status) bool { return status.OrderCount == orderCount })
	if peak := peakBytes.Load(); peak > capBytes*3/2 {
		t.Errorf("the log reached %d bytes, expected about the cap of %d", peak, capBytes)
	}
}

// Regression: the backlog was written in arrival order, and a consumer got the commands of its first part at once.
func TestBacklogOfAFailedDiskRunsCommandsInSequenceUnderADiskCap(t *testing.T) {
	t.Parallel()
	const commandCount, syncDuration = 8, 50 * time.Millisecond
	var isFailing atomic.Bool
	seed := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, seed)
	station.Config.Storage.MaxMiB = 1
	station.FileSystem = &hookedFileSystem{beforeSync: func() error {
		if isFailing.Load() {
			return syscall.ENOSPC
		}
		time.Sleep(syncDuration)
		return nil
	}}
	station.start().waitForOrderCount(0)
	station.openConsumer()
	seed.storeOrders(newDoseCommand(1))
	station.applyOrders(1) // ends the waits that follow a start
	isFailing.Store(true)
	expected := make([]string, commandCount)
	for index := commandCount - 1; index >= 0; index-- {
		header := record.Header{Subject: "gate", IssuedAt: credentials.Epoch + 1000 + int64(index), OneShot: true}
		seed.storeOrders(network.SignOrder(header, fmt.Appendf(nil, "%-60000d", index)))
		expected[index] = fmt.Sprintf("%-16d:1", index)
	}
	station.waitForStatus("the backlog", func(status client.Status) bool { return status.Storage.UnwrittenCount == commandCount })
	isFailing.Store(false)
	station.waitForStatus("the first part", func(status client.Status) bool { return status.OrderCount > 1 })
	if applied := station.applyOrders(commandCount); !slices.Equal(applied, expected) {
		t.Errorf("applied %q, expected %q", applied, expected)
	}
}

// The gateway cannot fetch its pruned orders again while the witness is stopped, so the later ones would stay held.
func TestBacklogHoldsEndOnceTheLogExceedsTheDiskCap(t *testing.T) {
	t.Parallel()
	const orderCount = 20
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	gateway := enrollPeer(t, 2, witness.start())
	gateway.Config.Storage.MaxMiB, gateway.LossPercent = 1, 0
	witness.storeOrders(newOrder("valve", 0, []byte("close")))
	gateway.start().waitForOrderCount(1)
	witness.storeLargeSetpoints("map/", time.Minute, orderCount, gateway)
	gateway.waitForOrderCount(1 + orderCount)
	gateway.waitForStatus("the pruning", func(status client.Status) bool { return !status.Recovering && gateway.isSubjectPruned("valve") })
	gateway.stop()
	gateway.Config.Storage.MaxMiB = 64
	witness.storeLargeSetpoints("pump/", time.Hour, orderCount, gateway.start())
	gateway.waitForStatus("all orders", func(status client.Status) bool { return status.OrderCount == 1+2*orderCount })
	witness.stop()
	gateway.stop() // After the restart, it offers no order as a new one.
	station := enrollPeer(t, 3, gateway.start())
	station.LossPercent = 0
	// The consumer is opened without a route to the gateway, so that it awaits every order.
	_, err := station.startBehindGateway(witness).consumers.Open(actuatorName, client.ConsumerOptions{IncludeRecovered: true})
	requireSuccess(t, err)
	station.stop()
	station.startBehindGateway(gateway).waitForStatus("the end of the recovery above the cap", func(status client.Status) bool {
		return status.OrderCount >= orderCount && !status.Recovering && hasProblem(status, client.ProblemDiskCapExceeded)
	})
	station.pruneLog() // The disk writer's call may not have returned yet.
	for _, order := range station.readLog() {
		if order.Held == client.HeldBacklog {
			t.Fatalf("order %q is held for the backlog, expected no such hold above storage.max_mib", order.Subject)
		}
	}
}
