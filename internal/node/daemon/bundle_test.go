package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func encodeBundle(orders ...credentials.Order) []byte {
	encoded := slicesx.Map(orders, func(order credentials.Order) []byte { return order.File.Encode() })
	return client.EncodeBundle(client.ChainImport{Chain: network.Chain.Encode()}, nil, encoded)
}

func (p *testPeer) getBundlePath() string { return filepath.Join(p.Directory.StorePath(), "bundle") }

func (p *testPeer) requireNoStagedBundle() {
	p.t.Helper()
	if paths, _ := filepath.Glob(p.getBundlePath() + "*"); len(paths) > 0 {
		p.t.Errorf("%q remain", paths)
	}
}

func (p *testPeer) requireFirstPayload(consumer *client.Consumer, expected string) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), liveDeadline)
	defer cancel()
	if delivery, err := consumer.Next(ctx); err != nil || string(delivery.Payload) != expected {
		p.t.Fatalf("the consumer first got %q with error %v, expected %q", delivery.Payload, err, expected)
	}
}

// startWithPartOfABundle leaves the disk of a crash: the log has "open", and only the staged bundle has its successor.
func startWithPartOfABundle(t *testing.T, editContent func([]byte) []byte, beforeOpen func(string, int) error) (*testPeer, *client.Consumer, []byte) {
	station := enrollPeer(t, 1).start()
	open := newOrder("gate", 0, []byte("open"))
	content := encodeBundle(open, newOrder("gate", time.Second, []byte("close")))
	station.storeOrders(open)
	station.stop()
	requireSuccess(t, os.WriteFile(station.getBundlePath(), editContent(content), 0o600))
	station.FileSystem = failingOpenFileSystem{beforeOpen: beforeOpen}
	station.start().waitForStatus("the bundle's problem", func(status client.Status) bool { return hasProblem(status, client.ProblemBundleIncomplete) })
	consumer, err := station.client.OpenConsumer(t.Context(), "gate", client.ConsumerOptions{})
	requireSuccess(t, err)
	station.waitForStatus("the end of the start and of the fence", func(status client.Status) bool {
		return !status.SnapshotOpen && !status.Evidence.LatestTime.IsZero() || time.Since(status.StartedAt.Time) > 3*time.Second
	})
	if awaited := station.GetStatus().Evidence.Awaited; !slices.Contains(awaited, string(client.HeldStart)) {
		t.Errorf("the status awaits %q, expected %s", awaited, client.HeldStart)
	}
	if delivery, isDue, err := station.takeNext("gate"); isDue || err != nil {
		t.Fatalf("the consumer got %q with error %v, expected nothing before the end of the bundle", delivery.Payload, err)
	}
	return station, consumer, content
}

func TestRestartFinishesABundleBeforeAnyOrderRuns(t *testing.T) {
	t.Parallel()
	var isRepaired atomic.Bool
	station, consumer, _ := startWithPartOfABundle(t, bytes.Clone, func(path string, _ int) error {
		if filepath.Base(path) == "bundle" && !isRepaired.Load() {
			return syscall.EIO
		}
		return nil
	})
	isRepaired.Store(true)
	station.requireFirstPayload(consumer, "close")
	if station.requireNoStagedBundle(); hasProblem(station.GetStatus(), client.ProblemBundleIncomplete) {
		t.Error("the problem outlasts the bundle")
	}
}

func TestDamagedBundleHoldsOrdersUntilItIsAppliedAgainOrDeleted(t *testing.T) {
	t.Parallel()
	for _, expected := range []string{"close", "open"} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			truncate := func(content []byte) []byte { return content[:len(content)-20] }
			station, consumer, content := startWithPartOfABundle(t, truncate, func(string, int) error { return nil })
			if expected == "open" {
				requireSuccess(t, os.Remove(station.getBundlePath()))
			} else {
				_, err := station.client.ApplyBundle(t.Context(), content)
				requireSuccess(t, err)
			}
			station.requireFirstPayload(consumer, expected)
		})
	}
}

// cancellingReader calls cancel at the end of its content.
type cancellingReader struct {
	io.Reader
	cancel func()
}

func (r cancellingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if errors.Is(err, io.EOF) {
		r.cancel()
	}
	return count, err
}

func TestKilledCourierLeavesAllOfABundleOrNothing(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1).start()
	consumer, err := station.client.OpenConsumer(t.Context(), "gate", client.ConsumerOptions{})
	requireSuccess(t, err)
	content := encodeBundle(newOrder("gate", 0, []byte("open")), newOrder("gate", time.Second, []byte("close")))
	lastLineOffset := bytes.LastIndexByte(content[:len(content)-1], '\n') + 1
	for _, size := range []int{0, 10, lastLineOffset, len(content) - 20} {
		if _, err := station.client.ApplyBundle(t.Context(), content[:size]); !client.HasCode(err, client.CodeInvalidRequest) {
			t.Errorf("%d of %d bytes: error %v, expected %s", size, len(content), err, client.CodeInvalidRequest)
		}
	}
	if _, err := os.Stat(station.getBundlePath()); !errors.Is(err, fs.ErrNotExist) || station.GetStatus().OrderCount != 0 {
		t.Fatalf("a part of the bundle is stored: %d orders, error %v for the staged file", station.GetStatus().OrderCount, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if result, err := station.ApplyBundle(ctx, cancellingReader{bytes.NewReader(content), cancel}); err != nil || result.AddedCount != 2 {
		t.Fatalf("result %+v with error %v, expected 2 new orders", result, err)
	}
	station.requireFirstPayload(consumer, "close")
	station.requireNoStagedBundle()
}

// quotaFileSystem fails each write after which the files in directory would have over capacity bytes.
type quotaFileSystem struct {
	store.OSFileSystem
	directory string
	capacity  *atomic.Int64
}

func (s quotaFileSystem) measureUsedSize() (size int64) {
	_ = filepath.Walk(s.directory, func(_ string, info fs.FileInfo, err error) error { // A file may be removed meanwhile.
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return nil
	})
	return size
}

func (s quotaFileSystem) OpenFile(path string, flag int) (store.File, error) {
	file, err := s.OSFileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return quotaFile{file, s}, nil
}

type quotaFile struct {
	store.File
	fileSystem quotaFileSystem
}

func (f quotaFile) WriteAt(content []byte, offset int64) (int, error) {
	size, err := f.Size()
	if growth := offset + int64(len(content)) - size; err == nil && growth > 0 && f.fileSystem.measureUsedSize()+growth > f.fileSystem.capacity.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(content, offset)
}

func TestBundleWithoutSpaceForItsOrdersIsRefusedAndHoldsNothing(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1)
	fileSystem := quotaFileSystem{directory: station.Directory.StorePath(), capacity: new(atomic.Int64)}
	fileSystem.capacity.Store(1 << 30)
	station.FileSystem = fileSystem
	consumer, err := station.start().client.OpenConsumer(t.Context(), "gate", client.ConsumerOptions{})
	requireSuccess(t, err)
	orders := make([]credentials.Order, 40)
	for index := range orders {
		orders[index] = newOrder(fmt.Sprint("table/", index), 0, make([]byte, 60000))
	}
	content := encodeBundle(orders...)
	setFreeSize := func(size int) { fileSystem.capacity.Store(fileSystem.measureUsedSize() + int64(size)) }

	setFreeSize(len(content) + 1<<20)
	_, err = station.client.ApplyBundle(t.Context(), content)
	if !client.HasCode(err, client.CodeRefused) || !strings.Contains(err.Error(), "free disk space") || station.GetStatus().OrderCount != 0 {
		t.Fatalf("error %v and %d orders, expected a refusal for disk space and no order", err, station.GetStatus().OrderCount)
	}
	station.requireNoStagedBundle()
	station.storeOrders(newOrder("gate", 0, []byte("close")))
	station.requireFirstPayload(consumer, "close")

	for _, testCase := range []struct{ freeSize, addedCount int }{{2 * len(content), len(orders)}, {len(content) + 1<<20, 0}} {
		setFreeSize(testCase.freeSize)
		if result, err := station.client.ApplyBundle(t.Context(), content); err != nil || result.AddedCount != testCase.addedCount {
			t.Fatalf("%d free bytes: result %+v with error %v, expected %d new orders", testCase.freeSize, result, err, testCase.addedCount)
		}
	}
}
