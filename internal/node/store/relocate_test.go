package store

import (
	"errors"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func TestFailedCompactionFreesTheDiskWithoutARestart(t *testing.T) {
	isAwaited := func(id record.OrderID) bool { return id == buildRecord(20).id }
	for offset, wasInterrupted := 1, true; wasInterrupted; offset++ {
		m, s := openFullStore(t)
		faultNumber := m.operationCount + offset
		m.injectFault = func(number int, _ string) error {
			if number == faultNumber {
				return syscall.EIO
			}
			return nil
		}
		_, _ = s.Prune(0, isAwaited) // meets the fault
		wasInterrupted, m.injectFault = m.operationCount >= faultNumber, nil
		_, _ = appendNumbers(s, 49) // shows whether the disk is still full
		_, pruneErr := s.Prune(0, isAwaited)
		_, appendErr := appendNumbers(s, 49)
		usedBytes := m.countUsedBytes()
		m.cutPower()
		s = openStore(t, buildCappedConfig(m))
		_, awaitedErr := s.Read(20)
		_, appendedErr := s.Read(49)
		if err := errors.Join(pruneErr, appendErr, awaitedErr, appendedErr); err != nil || usedBytes > MinDiskCap {
			t.Errorf("fault at operation %d: error %v, %d bytes used", offset, err, usedBytes)
		}
	}
}

func TestKeptOrdersOutlastTheWindowWithoutKeepingTheirSegments(t *testing.T) {
	m := newMemoryFileSystem(1)
	config := buildConfig(m)
	config.segmentSize = 100_000
	s, callCount := openStore(t, config), 0
	appendRange(t, s, 1, 1500)
	mustKeep := func(id record.OrderID) bool {
		callCount++
		entry, _ := s.FindEntry(id)
		return entry.IssuedAt == 1 || entry.IssuedAt > 500 && entry.IssuedAt < 700
	}
	for range 2 { // The second call examines no segment, although one has remained.
		callCount = 0
		_, err := s.Prune(1400, mustKeep)
		requireNoError(t, err)
	}
	m.cutPower()
	s = openStore(t, config)
	for sequence, expected := range map[uint64]State{1: StateStored, 2: StatePruned, 600: StateStored, 900: StatePruned} {
		if stored, _ := s.Read(sequence); stored.State != expected || callCount != 0 {
			t.Errorf("entry %d has state %d, expected %d; %d calls of mustKeep, expected 0", sequence, stored.State, expected, callCount)
		}
	}
}
