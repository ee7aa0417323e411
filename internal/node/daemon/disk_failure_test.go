package daemon

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

func TestHungWriteOfTheJournalShowsInStatus(t *testing.T) {
	t.Parallel()
	var opener sync.WaitGroup
	defer opener.Wait()
	released := make(chan struct{})
	defer close(released)
	var isHanging atomic.Bool
	station := enrollPeer(t, 1)
	station.DiskStallTimeout = 50 * time.Millisecond
	station.FileSystem = &hookedFileSystem{beforeSync: func() error {
		if isHanging.Load() {
			<-released
		}
		return nil
	}}
	station.start().openConsumer()
	isHanging.Store(true)
	opener.Go(func() { _, _ = station.consumers.Open(actuatorName, client.ConsumerOptions{}) })
	station.waitForStatus("the stalled disk", func(status client.Status) bool {
		station.writer.busySince.Store(nil) // A hung write of the log or a state must not be needed.
		return hasProblem(status, client.ProblemDiskWriteFailed) && !station.store.Status().JournalWriteStartedAt.IsZero()
	})
}

func TestFailedWriteThatNobodyRepeatsIsReportedOnlyUntilTheDiskWorks(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	station := enrollPeer(t, 1)
	station.FileSystem = &hookedFileSystem{beforeSync: func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}
	station.start()
	isFull.Store(true)
	if _, err := station.consumers.Open("display", client.ConsumerOptions{}); err == nil || !hasProblem(station.GetStatus(), client.ProblemDiskWriteFailed) {
		t.Fatalf("error %v, status %+v, expected a failure and its report", err, station.GetStatus())
	}
	isFull.Store(false)
	station.waitForStatus("the end of the problem", func(status client.Status) bool { return !hasProblem(status, client.ProblemDiskWriteFailed) })
}

func TestUnavailableMetricsAddressPreventsNoStart(t *testing.T) {
	t.Parallel()
	occupant, err := net.Listen("tcp", selectListenAddress(t))
	requireSuccess(t, err)
	station := enrollPeer(t, 1)
	station.Config.Metrics.Listen = occupant.Addr().String()
	if status := station.start().GetStatus(); !hasProblem(status, "listen_failed") {
		t.Errorf("problems %v, expected the failed listener", status.Problems)
	}
	requireSuccess(t, occupant.Close())
	station.waitForStatus("the listener", func(status client.Status) bool { return !hasProblem(status, "listen_failed") })
	connection, err := net.Dial("tcp", station.Config.Metrics.Listen)
	requireSuccess(t, err)
	requireSuccess(t, connection.Close())
}

func TestPeerWithALostPinRelaysButHandsOutNothing(t *testing.T) {
	t.Parallel()
	gateway := enrollPeer(t, 1).start()
	gateway.openConsumer()
	gateway.storeOrders(newOrder("valve", 0, []byte("close")))
	gateway.stop()
	requireSuccess(t, os.WriteFile(filepath.Join(gateway.Directory.StorePath(), "state", "fork.state"), make([]byte, 80), 0o600))
	station := enrollPeer(t, 2, gateway.start()).start()
	station.waitForStatus("the relayed order", func(status client.Status) bool { return status.OrderCount == 1 })
	gateway.waitForStatus("the end of the start", func(status client.Status) bool { return len(status.Evidence.Awaited) == 0 })
	if _, isFound, err := gateway.takeNext(actuatorName); isFound || err != nil || !hasProblem(gateway.GetStatus(), "pin_damaged") {
		t.Errorf("order found %t, error %v, status %+v; expected no order and the problem", isFound, err, gateway.GetStatus())
	}
}

func TestOrderBehindAHungWriteIsFailedAndDeliveredLater(t *testing.T) {
	t.Parallel()
	var gate sync.RWMutex
	var isBlocked atomic.Bool
	station := enrollPeer(t, 2, enrollPeer(t, 1).start())
	station.DiskStallTimeout = 50 * time.Millisecond
	station.FileSystem = &hookedFileSystem{beforeSync: func() error {
		if !gate.TryRLock() {
			isBlocked.Store(true)
			gate.RLock()
		}
		gate.RUnlock()
		return nil
	}}
	station.start().waitForOrderCount(0)
	gate.Lock()
	unlock := sync.OnceFunc(gate.Unlock)
	defer unlock()
	station.writer.queueWrites(nil, []peer.StateWrite{{Name: "access", Data: []byte{0}}})
	station.waitForStatus("the hung write", func(client.Status) bool { return isBlocked.Load() })
	if _, err := station.Publish(t.Context(), newOrder("intake", 0, nil).File); err == nil || !strings.Contains(err.Error(), "a write has not returned") {
		t.Errorf("error %v, expected that of the hung write", err)
	}
	unlock()
	station.waitForOrderCount(1)
}
