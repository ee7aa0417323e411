package store

import (
	"errors"
	"fmt"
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
	requireFreedDisk(t, true, 20, 48)
}

func TestNewDiskCapFreesAFullDiskWhoseFirstOrderIsAwaited(t *testing.T) {
	requireFreedDisk(t, false, 1, 48)
}

func TestNewDiskCapFreesAFullDiskWhoseOrdersAreMostlyAwaited(t *testing.T) {
	var numbers []int
	for number := 1; number <= 48; number++ {
		if number%8 != 2 && number <= 30 || number == 48 {
			numbers = append(numbers, number)
		}
	}
	requireFreedDisk(t, false, numbers...)
}

// requireFreedDisk injects an error, a kill and a power loss at each step of the pruning.
func requireFreedDisk(t *testing.T, lacksHoles bool, awaitedNumbers ...int) {
	t.Parallel()
	awaitedIDs := map[record.OrderID]bool{}
	for _, number := range awaitedNumbers {
		awaitedIDs[buildRecord(number).id] = true
	}
	isAwaited := func(id record.OrderID) bool { return awaitedIDs[id] }
	for attempt, wasInterrupted := 0, true; wasInterrupted; attempt++ {
		m, s := openFullStore(t)
		m.lacksHoles = lacksHoles
		epoch, faultNumber, isStopped := s.GetEpoch(), m.operationCount+1+attempt/3, attempt%3 != 0
		m.injectFault = func(number int, _ string) error {
			if isStopped && number >= faultNumber {
				return errProcessStopped
			} else if number == faultNumber {
				return syscall.EIO
			}
			return nil
		}
		_, err := s.Prune(0, isAwaited)
		if wasInterrupted, m.injectFault = m.operationCount >= faultNumber, nil; !wasInterrupted {
			requireNoError(t, err)
			appendRange(t, s, 49, 49)
		}
		if m.restartProcess(); attempt%3 != 1 {
			m.cutPower()
		}
		s = openStore(t, buildCappedConfig(m))
		_, _ = appendNumbers(s, 49) // shows whether the disk is still full
		_, pruneErr := s.Prune(0, isAwaited)
		_, appendErr := appendNumbers(s, 49)
		var readErr error
		for _, number := range awaitedNumbers {
			_, err := s.Read(uint64(number))
			readErr = errors.Join(readErr, err)
		}
		if err := errors.Join(pruneErr, appendErr, readErr); err != nil || s.LastSequence() != 49 || s.GetEpoch() != epoch {
			t.Fatalf("attempt %d: error %v, status %+v, epoch kept %t", attempt, err, s.Status(), s.GetEpoch() == epoch)
		}
	}
}

func TestNewDiskCapFreesAFullDiskWithoutHolesWhoseFirstOrderIsAwaited(t *testing.T) {
	requireFreedDisk(t, true, 1)
}

func TestNewDiskCapFreesAFullDiskWithoutHolesWhoseOrdersAreMostlyAwaited(t *testing.T) {
	var numbers []int
	for number := 1; number <= 30; number++ {
		numbers = append(numbers, number)
	}
	requireFreedDisk(t, true, numbers...)
}

func TestNewDiskCapFreesAFullDiskWithoutHolesWhoseFirstAndLastOrdersAreAwaited(t *testing.T) {
	m, s := openFullStore(t)
	m.lacksHoles = true
	_, err := s.Prune(0, func(id record.OrderID) bool { return id == buildRecord(1).id || id == buildRecord(48).id })
	requireNoError(t, err)
	_, err = s.Read(1)
	requireNoError(t, err)
	_, err = appendNumbers(s, 49)
	knownbug.ExpectFailure(t, "S20", err)
}

func TestAwaitedOldOrdersCostNoNewOrderItsPayload(t *testing.T) {
	for _, awaitsAll := range []bool{false, true} {
		m, isAwaited := newMemoryFileSystem(1), map[record.OrderID]bool{}
		s := openStore(t, buildCappedConfig(m))
		const oldCount, newCount = 60, 6
		for number := 1; number <= oldCount+newCount; number++ {
			pending := buildSizedRecord(number, []int{65536, 6, 65536}[number%3])
			isAwaited[pending.id] = number <= oldCount && (awaitsAll || pending.payloadSize == 6)
			_, appendErr := s.appendRecords([]pendingRecord{pending})
			_, pruneErr := s.Prune(0, func(id record.OrderID) bool { return isAwaited[id] })
			requireNoError(t, errors.Join(appendErr, pruneErr))
		}
		if status := s.Status(); status.IsCapUnmet != awaitsAll {
			t.Errorf("awaits all %t: status %+v", awaitsAll, status)
		}
		m.cutPower()
		restarted := openStore(t, buildCappedConfig(m))
		for entry := range s.Entries(0) {
			stored, err := restarted.Read(entry.Sequence)
			if stored.Cursor() != entry.Cursor() || err != nil && (isAwaited[entry.ID] || entry.Sequence > oldCount) {
				t.Errorf("awaits all %t: entry %d has the error %v or another cursor", awaitsAll, entry.Sequence, err)
			}
		}
	}
}

func TestSetpointsForOtherGroupsStayWithinTheDiskCap(t *testing.T) {
	s := openStore(t, buildCappedConfig(newMemoryFileSystem(1)))
	for number := 1; number <= 90; number++ {
		pending := buildSizedRecord(number, 60000)
		if pending.labels = encodeLabels("schedule", nil); number > 1 {
			pending.labels = encodeLabels("schedule", []string{fmt.Sprint("district-", number)})
		}
		_, appendErr := s.appendRecords([]pendingRecord{pending})
		_, pruneErr := s.Prune(0, func(id record.OrderID) bool { return id == buildRecord(1).id })
		_, readErr := s.Read(1)
		if requireNoError(t, errors.Join(appendErr, pruneErr, readErr)); s.Status().IsCapUnmet {
			t.Fatalf("after order %d: status %+v", number, s.Status())
		}
	}
}
