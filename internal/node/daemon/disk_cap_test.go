package daemon

import (
	"errors"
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
	seed.storeOrders(station.newDoseCommand(1))
	station.applyOrders(1) // ends the waits that follow a start
	isFailing.Store(true)
	expected, issuedAt := make([]string, commandCount), time.Now().UnixMilli()
	for index := commandCount - 1; index >= 0; index-- {
		header := record.Header{Subject: "gate", IssuedAt: issuedAt + int64(index), OneShot: true}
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

// limitedFileSystem is a small disk, on which no file can grow beyond a total of maxBytes.
type limitedFileSystem struct {
	store.OSFileSystem
	directory string
	maxBytes  int64
}

type limitedFile struct {
	store.File
	fileSystem limitedFileSystem
}

func (s limitedFileSystem) OpenFile(path string, flag int) (store.File, error) {
	file, err := s.OSFileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return limitedFile{file, s}, nil
}

func (limitedFile) PunchHole(_, _ int64) error { return errors.ErrUnsupported }

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	size, _ := f.Size()
	growth := offset + int64(len(data)) - size
	paths, _ := filepath.Glob(filepath.Join(f.fileSystem.directory, "*", "*"))
	var usedBytes int64
	for _, path := range paths {
		if file, err := os.Stat(path); err == nil {
			usedBytes += file.Size()
		}
	}
	// After an order has not fitted, smaller writes would soon fill the rest.
	if growth > 0 && usedBytes+max(growth, record.MaxPayloadSize) > f.fileSystem.maxBytes {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

// A103: the acknowledgement needed free space, and pruning needed the acknowledgement.
func TestSlowConsumerThatFillsTheDiskGetsEveryOrder(t *testing.T) {
	t.Parallel()
	const orderCount = 48
	seed := enrollPeer(t, 1).start()
	station := enrollCappedStation(t, seed)
	station.FileSystem = limitedFileSystem{directory: station.Directory.StorePath(), maxBytes: 2 << 20}
	station.start().waitForOrderCount(0)
	station.openConsumer()
	for index := range orderCount {
		seed.storeOrders(newOrder(formatPumpSubject(index), time.Duration(index)*time.Second, make([]byte, record.MaxPayloadSize)))
	}
	station.waitForStatus("the full disk", func(status client.Status) bool { return hasProblem(status, client.ProblemDiskWriteFailed) })
	station.applyOrders(orderCount)
	station.waitForOrderCount(orderCount)
}
