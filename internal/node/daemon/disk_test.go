package daemon

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// hookedFileSystem is the real file system, except that beforeWrite and
// beforeSync may delay an operation or make it fail.
type hookedFileSystem struct {
	store.OSFileSystem
	beforeWrite, beforeSync func() error
	beforeRead              func()
}

type hookedFile struct {
	store.File
	fileSystem *hookedFileSystem
}

func (s *hookedFileSystem) OpenFile(path string, flag int) (store.File, error) {
	file, err := s.OSFileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return hookedFile{file, s}, nil
}

func (f hookedFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.fileSystem.beforeRead != nil {
		f.fileSystem.beforeRead()
	}
	return f.File.ReadAt(data, offset)
}

func (f hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fileSystem.beforeWrite != nil {
		if err := f.fileSystem.beforeWrite(); err != nil {
			count, _ := f.File.WriteAt(data[:len(data)/2], offset)
			return count, err
		}
	}
	return f.File.WriteAt(data, offset)
}

func (f hookedFile) Sync() error {
	if f.fileSystem.beforeSync != nil {
		if err := f.fileSystem.beforeSync(); err != nil {
			return err
		}
	}
	return f.File.Sync()
}

func TestFailedDiskDeliversNothingAndShowsInStatus(t *testing.T) {
	for name, failure := range map[string]syscall.Errno{"failed sync": syscall.EIO, "full disk": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFailing atomic.Bool
			fail := func() error {
				if isFailing.Load() {
					return failure
				}
				return nil
			}
			seed := enrollPeer(t, 1).start()
			faultyPeer := enrollPeer(t, 2, seed)
			if faultyPeer.FileSystem = (&hookedFileSystem{beforeWrite: fail}); failure == syscall.EIO {
				faultyPeer.FileSystem = &hookedFileSystem{beforeSync: fail}
			}
			faultyPeer.start().waitForOrderCount(0)

			isFailing.Store(true)
			seed.storeOrders(newOrder("remote", 0, []byte("close")))
			_, err := faultyPeer.client.Publish(t.Context(), newOrder("local", 0, []byte("close")).File.Armor())
			if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), failure.Error()) {
				t.Errorf("publish returned %v, expected a temporary error that names %q", err, failure)
			}
			faultyPeer.waitForStatus("the disk problem", func(status client.Status) bool {
				return hasProblem(status, client.ProblemDiskWriteFailed) && status.Storage.UnwrittenCount == 2 && !status.Synchronized &&
					strings.Contains(status.Problems[0].Message, failure.Error())
			})
			if orders := faultyPeer.readLog(); len(orders) != 0 {
				t.Fatalf("%d orders are visible without a successful sync", len(orders))
			}

			isFailing.Store(false)
			faultyPeer.waitForOrderCount(2)
			faultyPeer.stop()
			faultyPeer.start().waitForOrderCount(2)
		})
	}
}

func TestBlockedSyncHoldsDeliveryButNotRelaying(t *testing.T) {
	t.Parallel()
	var gate sync.RWMutex
	var syncCount atomic.Int32
	entry := enrollPeer(t, 1)
	entry.FileSystem = &hookedFileSystem{beforeSync: func() error {
		gate.RLock()
		defer gate.RUnlock()
		syncCount.Add(1)
		return nil
	}}
	neighbor := enrollPeer(t, 2, entry.start()).start()
	entry.waitForOrderCount(0)

	const orderCount = 50
	gate.Lock()
	syncCount.Store(0)
	var publishers sync.WaitGroup
	var confirmedCount atomic.Int32
	for index := range orderCount {
		publishers.Go(func() {
			if _, err := entry.Publish(t.Context(), newOrder(fmt.Sprint("valve/", index), 0, nil).File); err == nil {
				confirmedCount.Add(1)
			}
		})
	}
	unlock := sync.OnceFunc(gate.Unlock)
	defer unlock()
	neighbor.waitForOrderCount(orderCount)
	if visibleCount := len(entry.readLog()); visibleCount != 0 || confirmedCount.Load() != 0 {
		t.Errorf("%d orders are visible and %d confirmed before the sync returned", visibleCount, confirmedCount.Load())
	}
	unlock()
	publishers.Wait()
	if confirmedCount.Load() != orderCount || syncCount.Load() > 8 {
		t.Errorf("%d orders confirmed with %d syncs, expected %d with a few", confirmedCount.Load(), syncCount.Load(), orderCount)
	}
}

func TestDiskCapPrunesPayloadsWithoutFetchingThemAgain(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1).start()
	capped := enrollPeer(t, 2, seed)
	capped.Config.Storage.MaxMiB = 1
	capped.start().waitForOrderCount(0)
	const orderCount = 24
	var orders []credentials.Order
	for index := range orderCount {
		orders = append(orders, newOrder("pumps", time.Duration(index)*time.Second, make([]byte, record.MaxPayloadSize)))
		capped.publishOrders(orders[index])
	}
	seed.waitForOrderCount(orderCount)
	capped.stop()
	capped.start().waitForOrderCount(orderCount)
	checkCappedLog(t, capped, orderCount)
	capped.publishOrders(orders[0]) // stores its payload again, until it has spread and further orders need the space
	capped.waitForStatus("the cap", func(status client.Status) bool { return status.Storage.DiskBytes <= 1<<20 })
	if fetchedCount, entryCount := capped.GetStatus().Counters.CatchUpOrders, len(capped.readLog()); fetchedCount != 0 || entryCount != orderCount {
		t.Errorf("%d orders fetched and %d entries after the replay, expected 0 and %d", fetchedCount, entryCount, orderCount)
	}
	for index := orderCount; index < 2*orderCount; index++ {
		capped.storeOrders(newOrder("pumps", time.Duration(index)*time.Second, make([]byte, record.MaxPayloadSize)))
	}
	seed.waitForOrderCount(2 * orderCount)
	capped.waitForStatus("the pruning", func(status client.Status) bool {
		return status.UnconfirmedCount == 0 && status.Storage.DiskBytes <= 1<<20
	})
	checkCappedLog(t, capped, 2*orderCount)
}

func checkCappedLog(t *testing.T, capped *testPeer, orderCount int) {
	t.Helper()
	status, log := capped.GetStatus(), capped.readLog()
	if status.Storage.DiskBytes > 1<<20 || status.Counters.CatchUpOrders != 0 || len(log) != orderCount {
		t.Errorf("storage %+v, %d orders fetched, %d entries", status.Storage, status.Counters.CatchUpOrders, len(log))
	}
	if log[0].Unavailable != client.PayloadPruned || log[orderCount-1].Unavailable != "" {
		t.Errorf("oldest payload is %q and newest is %q, expected only the oldest pruned", log[0].Unavailable, log[orderCount-1].Unavailable)
	}
}

func TestBacklogAfterEmptyOrRestoredDiskIsRecovered(t *testing.T) {
	for _, disk := range []string{"kept", "empty", "restored"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			seed := enrollPeer(t, 1).start()
			station := enrollPeer(t, 2, seed).start()
			station.waitForOrderCount(0)
			seed.publishOrders(station.newCommand("intake/13", "close"))
			station.waitForOrderCount(1)
			station.stop()
			storePath, backupPath := station.Directory.StorePath(), t.TempDir()
			requireSuccess(t, os.CopyFS(backupPath, os.DirFS(storePath)))
			offset := time.Since(time.UnixMilli(credentials.Epoch))
			seed.storeOrders(newOrder("intake/14", offset-time.Millisecond, []byte("open")), newOrder("intake/14", offset, []byte("close")),
				network.SignOrder(record.Header{Subject: "siren", IssuedAt: time.Now().UnixMilli(), OneShot: true}, []byte("sound")))
			if disk != "kept" {
				requireSuccess(t, os.RemoveAll(storePath))
			}
			if disk == "restored" {
				requireSuccess(t, os.CopyFS(storePath, os.DirFS(backupPath)))
			}
			if status := station.start().GetStatus(); disk == "restored" && !status.Recovering && !hasBirthTime(t, storePath) {
				t.Skip("the file system records no birth times")
			}
			station.waitForOrderCount(4)
			seed.publishOrders(station.newCommand("intake/15", "close"))
			station.waitForOrderCount(5)
			for _, order := range station.readLog() {
				expected := disk != "kept" && order.Sequence <= 4
				if order.Recovered != expected {
					t.Errorf("entry %d (%s): recovered %t, expected %t", order.Sequence, order.Subject, order.Recovered, expected)
				}
			}
		})
	}
}

func hasBirthTime(t *testing.T, path string) bool {
	file, err := store.OSFileSystem{}.OpenFile(path, os.O_RDONLY)
	requireSuccess(t, err)
	defer func() { requireSuccess(t, file.Close()) }()
	return file.BirthTime() != 0
}

func TestDiskThatIsFullFromFirstStartShowsInStatus(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	isFull.Store(true)
	station := enrollPeer(t, 2, enrollPeer(t, 1).start())
	station.FileSystem = &hookedFileSystem{beforeWrite: func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}
	station.start().waitForStatus("the failed start of the log", func(status client.Status) bool {
		return hasProblem(status, client.ProblemDiskWriteFailed) && strings.Contains(status.Problems[0].Message, "epoch of the log")
	})
	station.writer.queueWrites(nil, []peer.StateWrite{{Name: "access", Data: []byte{0}}, {Name: "successors", Data: []byte{0}}})
	station.waitForStatus("the failed state writes", func(client.Status) bool {
		station.writer.mutex.Lock()
		defer station.writer.mutex.Unlock()
		return len(station.writer.queued.states) == 0 && station.writer.busySince.Load() == nil && station.store.Status().WriteError != nil
	})
	isFull.Store(false)
	station.waitForOrderCount(0) // Healthy again without any new order.
}

func TestWriteThatNeverReturnsShowsInStatus(t *testing.T) {
	t.Parallel()
	released := make(chan struct{})
	defer close(released)
	var isStarted atomic.Bool
	station := enrollPeer(t, 1)
	station.FileSystem = &hookedFileSystem{beforeSync: func() error {
		if isStarted.Load() {
			<-released
		}
		return nil
	}}
	station.start().client.SkipsConfirmation = true
	station.publishOrders(newOrder("pump", 0, nil)) // Otherwise the creation of the log could block, instead of an append.
	isStarted.Store(true)
	station.Call(func(now time.Duration, core *peer.Peer) { core.Publish(now, 0, newOrder("intake", 0, nil).File) })
	// The journal's writer syncs too, so a blocked sync does not prove that the disk writer has begun.
	station.waitForStatus("the start of the write", func(client.Status) bool { return station.writer.busySince.Load() != nil })
	if status := station.GetStatus(); hasProblem(status, client.ProblemDiskWriteFailed) {
		t.Errorf("a write that has just begun is reported: %v", status.Problems)
	}
	var status client.Status
	station.waitForStatus("work that outlasts a status request", func(client.Status) bool {
		startTime, stalledSince := station.writer.busySince.Load(), new(time.Now().Add(-diskStallTimeout))
		if startTime == nil || !station.writer.busySince.CompareAndSwap(startTime, stalledSince) {
			return false
		}
		status = station.GetStatus()
		return station.writer.busySince.Load() == stalledSince
	})
	if !hasProblem(status, client.ProblemDiskWriteFailed) {
		t.Errorf("problems %v, expected the stalled disk", status.Problems)
	}
}
