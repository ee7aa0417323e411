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
