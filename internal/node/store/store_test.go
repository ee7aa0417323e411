package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/heap"
	"marrowbasin.example/quorumcast/record"
)

func TestAppendTakesTwoSyncsAndDuplicatesTakeNone(t *testing.T) {
	m := newMemoryFileSystem(1)
	config := buildConfig(m)
	config.segmentSize = defaultSegmentSize
	s := openStore(t, config)
	appendRange(t, s, 1, 1)
	for _, testCase := range []struct {
		numbers               []int
		entryCount, syncCount int
	}{{[]int{2}, 1, 2}, {[]int{3, 4, 3, 1, 5}, 3, 2}, {[]int{5, 2}, 0, 0}} {
		m.syncCount = 0
		entries, err := appendNumbers(s, testCase.numbers...)
		if err != nil || len(entries) != testCase.entryCount || m.syncCount != testCase.syncCount {
			t.Errorf("case %+v: entry count %d, sync count %d, error %v", testCase, len(entries), m.syncCount, err)
		}
	}
	for entry := range s.Entries(0) {
		if entry.Sequence != uint64(entry.IssuedAt) {
			t.Errorf("order %d has sequence number %d", entry.IssuedAt, entry.Sequence)
		}
	}
}

func TestNothingIsVisibleBeforeTheSync(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	appendRange(t, s, 1, 1)
	changed, syncCount := s.Changed(), 0
	m.injectFault = func(_ int, operation string) error {
		if operation == "sync" {
			syncCount++
			if _, found := s.FindEntry(buildRecord(2).id); found || s.LastSequence() != 1 || isClosed(changed) {
				t.Error("order 2 is visible during its sync")
			}
		}
		return nil
	}
	appendRange(t, s, 2, 2)
	if syncCount != 1 {
		t.Fatalf("sync count %d, expected 1", syncCount)
	}
}

func TestCursorDetectsWipedAndRestoredDisks(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	appendRange(t, s, 1, 4)
	backup := m.clone(true)
	appendRange(t, s, 5, 8)
	delivered := listEntries(s)
	for name, testCase := range map[string]struct {
		fileSystem *memoryFileSystem
		validCount int
	}{"kept": {m.clone(true), 8}, "restored": {backup, 4}, "wiped": {newMemoryFileSystem(2), 0}} {
		s := openStore(t, buildConfig(testCase.fileSystem))
		for range 2 {
			for index, entry := range delivered {
				sequence, err := s.ResolveCursor(entry.Cursor())
				if index < testCase.validCount && sequence != entry.Sequence ||
					index >= testCase.validCount && !errors.Is(err, ErrCursorMismatch) {
					t.Errorf("%s disk: cursor %s resolves to %d, error %v", name, entry.Cursor(), sequence, err)
				}
			}
			// The same orders return in the same order and at the same clock reading.
			for _, entry := range delivered {
				pending := buildRecord(int(entry.IssuedAt))
				pending.deliveredAt = entry.DeliveredAt
				_, err := s.appendRecords([]pendingRecord{pending})
				requireNoError(t, err)
			}
		}
	}
	for _, cursor := range []string{"3", "x-0123456789abcdef", "3-0123", "3-0123456789ABCDEX", "-"} {
		if _, err := s.ResolveCursor(cursor); !errors.Is(err, ErrInvalidCursor) {
			t.Errorf("cursor %q: error %v, expected ErrInvalidCursor", cursor, err)
		}
	}
}

func TestPruneKeepsIDsAndEverythingInsideTheWindow(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	appendRange(t, s, 21, 40)
	appendRange(t, s, 1, 20) // catch-up delivers old orders after new ones
	appendRange(t, s, 41, 50)
	delivered := listEntries(s)
	pruned, err := s.Prune(25, nil)
	requireNoError(t, err)
	if len(pruned) < 15 || slices.ContainsFunc(pruned, func(entry Entry) bool { return entry.IssuedAt >= 25 }) {
		t.Fatalf("pruned %+v, expected most orders below 25 and no other", pruned)
	}
	m.cutPower()
	s = openStore(t, buildConfig(m))
	requireNoError(t, checkDeliveries(s, delivered))
	if _, _, err := s.ReadOrder(pruned[0].ID); !errors.Is(err, ErrPruned) {
		t.Errorf("read error %v, expected ErrPruned", err)
	}
	if entries, err := appendNumbers(s, int(pruned[0].IssuedAt)); err != nil || len(entries) != 0 {
		t.Errorf("replay of a pruned order added %d entries, error %v", len(entries), err)
	}
	logSize := m.countUsedBytes() - len(m.names[s.buildEpochPath()].cached) - len(m.names[s.buildStatePath(guardStateName)].cached)
	if status := s.Status(); status.PrunedCount != len(pruned) || status.DiskBytes != int64(logSize) {
		t.Errorf("status %+v, expected %d pruned entries and %d bytes", status, len(pruned), logSize)
	}
}

func TestDiskCapPrunesOldestOrdersFirst(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, Config{Directory: testDirectory, FileSystem: m, MaxDiskBytes: MinDiskCap})
	for number := 1; number <= 100; number++ {
		_, err := s.appendRecords([]pendingRecord{buildSizedRecord(number, 65536)})
		requireNoError(t, err)
		_, err = s.Prune(0, nil)
		requireNoError(t, err)
		if used := m.countUsedBytes(); used > MinDiskCap || number > 20 && used < MinDiskCap*3/4 {
			t.Fatalf("after order %d the log takes %d bytes, expected just under %d", number, used, MinDiskCap)
		}
	}
	if !slices.IsSortedFunc(listEntries(s), func(a, b Entry) int { return int(b.State) - int(a.State) }) {
		t.Error("a newer order was pruned before an older one")
	}
}

func TestPruneKeepsSelectedOrdersAboveTheDiskCap(t *testing.T) {
	s := openStore(t, Config{Directory: testDirectory, FileSystem: newMemoryFileSystem(1), MaxDiskBytes: MinDiskCap})
	for number := 1; number <= 40; number++ {
		_, err := s.appendRecords([]pendingRecord{buildSizedRecord(number, 65536)})
		requireNoError(t, err)
	}
	pruned, err := s.Prune(5, func(id record.OrderID) bool {
		entry, _ := s.FindEntry(id)
		return entry.Sequence <= 20
	})
	if err != nil || len(pruned) == 0 || pruned[0].Sequence != 21 || s.Status().DiskBytes <= MinDiskCap {
		t.Fatalf("pruned %+v, error %v; expected only entries after 20, and a log above the cap", pruned, err)
	}
	if _, err := s.Prune(5, nil); err != nil || s.Status().DiskBytes > MinDiskCap {
		t.Errorf("status %+v, error %v; expected a log under the cap once no order must be kept", s.Status(), err)
	}
}

func TestSecondOpenOfADirectoryIsRefused(t *testing.T) {
	config := Config{Directory: filepath.Join(t.TempDir(), "store")}
	s := openStore(t, config)
	appendRange(t, s, 1, 3)
	if _, err := Open(config); !errors.Is(err, ErrLocked) {
		t.Fatalf("second open: error %v, expected ErrLocked", err)
	}
	reader := openStore(t, Config{Directory: config.Directory, ReadOnly: true})
	requireNoError(t, checkDeliveries(reader, listEntries(s)))
	if _, err := appendNumbers(reader, 4); !errors.Is(err, ErrNotWritable) {
		t.Errorf("read-only append: error %v, expected ErrNotWritable", err)
	}
	requireNoError(t, s.Close())
	requireNoError(t, openStore(t, config).Close())
}

func TestOpenRefusesAnotherNetworkAndANewerFormat(t *testing.T) {
	m, _ := buildDamageFixture(t)
	config := buildConfig(m)
	config.Network[0] = 1
	if _, err := Open(config); !errors.Is(err, ErrWrongNetwork) {
		t.Errorf("error %v, expected ErrWrongNetwork", err)
	}
	copy(m.names[m.listPaths(dataExtension)[1]].cached, fileHeader{version: formatVersion + 1}.encode())
	if _, err := Open(buildConfig(m)); !errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("error %v, expected ErrUnsupportedVersion", err)
	}
}

func TestStateNamesCannotLeaveTheDirectory(t *testing.T) {
	s := openStore(t, buildConfig(newMemoryFileSystem(1)))
	for _, name := range []string{"", "../chain", "a/b", ".hidden"} {
		if err := s.WriteState(name, nil); err == nil {
			t.Errorf("state name %q was accepted", name)
		}
	}
	requireNoError(t, errors.Join(s.WriteState("a", []byte("1")), s.WriteState("b", nil), s.RemoveState("a"), s.RemoveState("a")))
	if states, err := s.ReadStates(); err != nil || len(states) != 1 || states["b"] == nil {
		t.Errorf("states %q, error %v; expected only an empty b", states, err)
	}
}

func TestReadsDuringAppendAndPruneReportNoDamage(t *testing.T) {
	config := Config{Directory: t.TempDir(), segmentSize: testSegmentSize}
	config.OnDamage = func(entry Entry) { t.Errorf("sequence number %d reported damaged", entry.Sequence) }
	s := openStore(t, config)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	readers.Go(func() {
		for ctx.Err() == nil {
			if err := s.Scrub(ctx, 0); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		}
	})
	readers.Go(func() {
		for ctx.Err() == nil {
			if err := checkDeliveries(s, nil); err != nil && !errors.Is(err, ErrPruned) {
				t.Error(err)
			}
		}
	})
	for number := 1; number <= 100; number++ {
		_, appendErr := appendNumbers(s, number)
		if _, err := s.Prune(int64(number-8), nil); err != nil || appendErr != nil {
			t.Error(err, appendErr)
		}
	}
	cancel()
	readers.Wait()
	requireNoError(t, s.Close())
}

// writeLargeLog writes orderCount orders, of which every 40th has 64 KiB.
func writeLargeLog(t testing.TB, orderCount int) Config {
	config := Config{Directory: t.TempDir()}
	s := openStore(t, config)
	var batch []pendingRecord
	for number := 1; number <= orderCount; number++ {
		size := 256
		if number%40 == 0 {
			size = 65536
		}
		if batch = append(batch, buildSizedRecord(number, size)); len(batch) == 200 || number == orderCount {
			_, err := s.appendRecords(batch)
			requireNoError(t, err)
			batch = nil
		}
	}
	requireNoError(t, s.Close())
	return config
}

// An Open that reads bodies, or keeps them, grows with the size of the history.
func TestOpenReadsOnlyTheIndexOfSealedSegments(t *testing.T) {
	const orderCount = 9000
	config := writeLargeLog(t, orderCount)
	paths, err := filepath.Glob(filepath.Join(config.Directory, LogDirectoryName, "*"+dataExtension))
	requireNoError(t, err)
	contents, err := os.ReadFile(paths[0])
	requireNoError(t, errors.Join(err, os.WriteFile(paths[0], make([]byte, len(contents)), fileMode)))
	heapBefore := heap.MeasureLiveBytes()
	s := openStore(t, config)
	if size := (heap.MeasureLiveBytes() - heapBefore) / orderCount; size > 150 {
		t.Errorf("an entry takes %d bytes of memory, expected at most 150", size)
	}
	if status := s.Status(); status.EntryCount != orderCount || status.DamagedCount != 0 {
		t.Errorf("status after Open is %+v, expected %d entries and no body read", status, orderCount)
	}
	requireNoError(t, s.Scrub(t.Context(), 0))
	if s.Status().DamagedCount == 0 {
		t.Error("Scrub did not find the zeroed data file")
	}
	requireNoError(t, s.Close())
}

func BenchmarkOpen(b *testing.B) {
	const orderCount = 90000
	config := writeLargeLog(b, orderCount)
	for b.Loop() {
		requireNoError(b, openStore(b, config).Close())
	}
	heapBefore := heap.MeasureLiveBytes()
	s := openStore(b, config)
	b.ReportMetric(float64(heap.MeasureLiveBytes()-heapBefore)/orderCount, "live-B/entry")
	requireNoError(b, s.Close())
}

func BenchmarkAppend(b *testing.B) {
	for _, testCase := range []struct {
		name                   string
		payloadSize, batchSize int
	}{{"256B", 256, 1}, {"64KiB", 65536, 1}, {"64KiB-batch-of-32", 65536, 32}} {
		b.Run(testCase.name, func(b *testing.B) {
			s := openStore(b, Config{Directory: b.TempDir()})
			template, number := buildSizedRecord(3, testCase.payloadSize), uint64(0)
			b.SetBytes(int64(testCase.payloadSize * testCase.batchSize))
			for b.Loop() {
				batch := slices.Repeat([]pendingRecord{template}, testCase.batchSize)
				for index := range batch {
					number++
					byteOrder.PutUint64(batch[index].id[:], number)
					batch[index].deliveredAt = time.Now().UnixMilli()
				}
				_, err := s.appendRecords(batch)
				requireNoError(b, err)
			}
			requireNoError(b, s.Close())
		})
	}
}

func BenchmarkRead(b *testing.B) {
	s := openStore(b, writeLargeLog(b, 1000))
	for b.Loop() {
		_, err := s.Read(501)
		requireNoError(b, err)
	}
	requireNoError(b, s.Close())
}
