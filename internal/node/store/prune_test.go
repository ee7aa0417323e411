package store

import (
	"errors"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func buildCappedConfig(m *memoryFileSystem) Config {
	return Config{Directory: testDirectory, FileSystem: m, MaxDiskBytes: MinDiskCap}
}

// appendAndPrune delivers count orders as one batch. Their issue times begin at first and change by step.
func appendAndPrune(t *testing.T, s *Store, first, step, count, payloadSize int) {
	t.Helper()
	records := make([]pendingRecord, count)
	for index := range records {
		records[index] = buildSizedRecord(first+index*step, payloadSize)
	}
	_, appendErr := s.appendRecords(records)
	_, pruneErr := s.Prune(0, nil)
	requireNoError(t, errors.Join(appendErr, pruneErr))
}

func TestDiskCapKeepsTheNewestOrdersOfABatch(t *testing.T) {
	s := openStore(t, buildCappedConfig(newMemoryFileSystem(1)))
	appendAndPrune(t, s, 100, -1, 50, 65536)
	appendAndPrune(t, s, 50, -1, 50, 65536)
	for entry := range s.Entries(0) {
		if entry.IssuedAt > 90 && entry.State != StateStored {
			t.Fatalf("order %d of 100 is pruned", entry.IssuedAt)
		}
	}
	if status := s.Status(); status.DiskBytes > MinDiskCap || status.EntryCount != 100 {
		t.Errorf("status %+v, expected 100 entries within the cap", status)
	}
}

func TestMetadataAboveTheDiskCapLeavesRoomForNewOrders(t *testing.T) {
	s := openStore(t, buildCappedConfig(newMemoryFileSystem(1)))
	const oldCount, newCount = 5000, 6
	appendAndPrune(t, s, 1, 1, oldCount, 20)
	for number := oldCount + 1; number <= oldCount+newCount; number++ {
		appendAndPrune(t, s, number, 1, 1, 50000)
	}
	for entry := range s.Entries(oldCount) {
		if entry.State != StateStored {
			t.Errorf("order %d of %d is pruned", entry.IssuedAt, oldCount+newCount)
		}
	}
}

// openFullStore returns a store with a new cap and 48 large orders in one segment, after a failed append.
func openFullStore(t *testing.T) (*memoryFileSystem, *Store) {
	m := newMemoryFileSystem(1)
	appendAndPrune(t, openStore(t, Config{Directory: testDirectory, FileSystem: m}), 1, 1, 48, 65536)
	m.restartProcess()
	m.capacity = m.countUsedBytes()
	s := openStore(t, buildCappedConfig(m))
	if _, err := appendNumbers(s, 49); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error %v, expected ENOSPC", err)
	}
	return m, s
}

func TestNewDiskCapFreesAFullDiskWithOneSegment(t *testing.T) {
	m, s := openFullStore(t)
	_, err := s.Prune(0, nil)
	requireNoError(t, err)
	appendRange(t, s, 49, 49)
	m.cutPower()
	requireNoError(t, checkDeliveries(openStore(t, buildCappedConfig(m)), listEntries(s)))
}

func TestNewDiskCapFreesAFullDiskWhoseOnlySegmentHasAnAwaitedOrder(t *testing.T) {
	_, s := openFullStore(t)
	_, err := s.Prune(0, func(id record.OrderID) bool { return id == buildRecord(48).id })
	requireNoError(t, err)
	_, err = s.Read(48)
	requireNoError(t, err)
	_, err = appendNumbers(s, 49)
	knownbug.ExpectFailure(t, "S20", err)
}
