package store

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

var seedsFlag = flag.Int("seeds", 8, "seeds for each fault point in the crash tests")

const burstOrderCount = 24

func getSeedCount() int {
	if testing.Short() {
		return 1
	}
	return *seedsFlag
}

// burst drives a store as the daemon does, and remembers what it was told.
type burst struct {
	fileSystem     *memoryFileSystem
	delivered      []Entry
	confirmedState int
	windowStart    int64
	epochs         []uint64 // of every start that saved its epoch
}

// run opens the store and offers every order of the burst, with state writes
// and pruning in between. It continues after errors, leaves the store open,
// and returns the first error.
func (b *burst) run() (*Store, error) {
	s, err := Open(buildConfig(b.fileSystem))
	if err != nil {
		return nil, err
	}
	if s.Status().WriteError == nil {
		b.epochs = append(b.epochs, s.GetEpoch())
	}
	// What Open shows is delivered too, even if its append never returned.
	b.delivered = append(b.delivered, listEntries(s)...)
	var failures []error
	for first, batchSize := 1, 1; first <= burstOrderCount; first, batchSize = first+batchSize, batchSize%4+1 {
		var numbers []int
		for number := first; number < first+batchSize && number <= burstOrderCount; number++ {
			numbers = append(numbers, number)
		}
		countBefore := s.LastSequence()
		entries, err := appendNumbers(s, numbers...)
		if err != nil && (s.LastSequence() != countBefore || s.Status().WriteError == nil) {
			panic(fmt.Sprintf("a failed append (%v) left status %+v after %d entries", err, s.Status(), countBefore))
		}
		if len(entries) > 0 && b.fileSystem.durableNames[testNeverRunPath] != nil {
			panic("an order was delivered before the removal of the never-run file was durable")
		}
		b.delivered = append(b.delivered, entries...)
		failures = append(failures, err)
		if batchSize == 4 {
			err := s.WriteState("chain", fmt.Append(nil, b.confirmedState+1))
			if err == nil {
				b.confirmedState++
			}
			b.windowStart = max(b.windowStart, int64(first-4))
			_, pruneErr := s.Prune(b.windowStart, nil)
			failures = append(failures, err, pruneErr, s.WriteState("consumer.gate", nil), s.RemoveState("consumer.gate"))
		}
	}
	return s, errors.Join(failures...)
}

// check opens the store and compares it with what was confirmed.
func (b *burst) check() error {
	s, err := Open(buildConfig(b.fileSystem))
	if err != nil {
		return err
	}
	defer b.fileSystem.restartProcess()
	if b.epochs = slices.Compact(append(b.epochs, s.GetEpoch())); len(b.epochs) != 1 || !s.IsNeverRun() {
		return fmt.Errorf("epochs %x, never run %t; expected only the first epoch", b.epochs, s.IsNeverRun())
	}
	states, err := s.ReadStates()
	if err != nil {
		return err
	}
	if state, _ := strconv.Atoi(string(states["chain"])); state != b.confirmedState && state != b.confirmedState+1 {
		return fmt.Errorf("state is %q, expected %d or its successor", states["chain"], b.confirmedState)
	}
	for entry := range s.Entries(0) {
		if entry.State == StatePruned && entry.IssuedAt >= b.windowStart {
			return fmt.Errorf("order %d is pruned inside the window that starts at %d", entry.IssuedAt, b.windowStart)
		}
		b.delivered = append(b.delivered, entry)
	}
	return checkDeliveries(s, b.delivered)
}

// finish checks the log, offers every order again, and checks that each is
// then present exactly once, also after one more power loss.
func (b *burst) finish() error {
	if err := b.check(); err != nil {
		return err
	}
	s, err := b.run()
	if err != nil {
		return err
	}
	if count := s.LastSequence(); count != burstOrderCount {
		return fmt.Errorf("entry count %d, expected %d", count, burstOrderCount)
	}
	b.fileSystem.cutPower()
	return b.check()
}

// runAtEveryOperation calls scenario for each seed and for each write, sync,
// truncation and directory change of an undisturbed burst.
func runAtEveryOperation(t *testing.T, scenario func(b *burst, faultNumber int)) {
	undisturbed := burst{fileSystem: newEnrolledFileSystem(0)}
	_, err := undisturbed.run()
	requireNoError(t, err)
	operationCount := undisturbed.fileSystem.operationCount
	t.Logf("%d fault points, %d seeds each", operationCount, getSeedCount())
	for faultNumber := 1; faultNumber <= operationCount+1; faultNumber++ {
		for seed := range getSeedCount() {
			b := &burst{fileSystem: newEnrolledFileSystem(uint64(seed<<16 + faultNumber))}
			scenario(b, faultNumber)
			if err := b.finish(); err != nil {
				t.Fatalf("fault at operation %d, seed %d: %v", faultNumber, seed, err)
			}
		}
	}
}

// injectFaults fails failureCount operations with EIO from failureNumber on,
// and stops the process at stopNumber.
func injectFaults(failureNumber, failureCount, stopNumber int) func(int, string) error {
	return func(number int, _ string) error {
		switch {
		case number >= stopNumber:
			return errProcessStopped
		case number >= failureNumber && number < failureNumber+failureCount:
			return syscall.EIO
		}
		return nil
	}
}

// Power fails during a write: a store that acknowledges before its sync loses
// an order, and one that trusts a torn record fails to restart or repeats it.
func TestPowerLossAtEveryOperationLosesAndRepeatsNothing(t *testing.T) {
	runAtEveryOperation(t, func(b *burst, faultNumber int) {
		b.fileSystem.injectFault = injectFaults(0, 0, faultNumber)
		_, _ = b.run()
		b.fileSystem.cutPower()
	})
}

// After a kill, unsynced records are still readable. Showing them without
// syncing them first loses them at the next power loss.
func TestKillAtEveryOperationThenPowerLoss(t *testing.T) {
	runAtEveryOperation(t, func(b *burst, faultNumber int) {
		m := b.fileSystem
		m.injectFault = injectFaults(0, 0, faultNumber)
		_, _ = b.run()
		m.restartProcess()
		m.injectFault = injectFaults(0, 0, m.operationCount+1+m.random.IntN(25))
		_, _ = b.run()
		m.cutPower()
	})
}

// Linux marks the pages of a failed sync clean, so a second sync succeeds
// without writing them.
func TestFailureAtEveryOperationThenPowerLoss(t *testing.T) {
	runAtEveryOperation(t, func(b *burst, faultNumber int) {
		m := b.fileSystem
		m.injectFault = injectFaults(faultNumber, 1+m.random.IntN(4), faultNumber+1+m.random.IntN(60))
		_, _ = b.run()
		m.cutPower()
	})
}

// The pages of a failed sync stay readable for the next process too.
func TestFailureAtEveryOperationThenKillThenPowerLoss(t *testing.T) {
	runAtEveryOperation(t, func(b *burst, faultNumber int) {
		m := b.fileSystem
		m.injectFault = injectFaults(faultNumber, 1, faultNumber+1)
		_, _ = b.run()
		m.restartProcess()
		m.injectFault = injectFaults(0, 0, m.operationCount+1+m.random.IntN(60))
		_, _ = b.run()
		m.cutPower()
	})
}

func TestRandomSeriesOfFaults(t *testing.T) {
	for seed := range uint64(getSeedCount() * 100) {
		random := rand.New(rand.NewPCG(seed, 1))
		b := &burst{fileSystem: newEnrolledFileSystem(seed)}
		for range 8 {
			start := b.fileSystem.operationCount
			b.fileSystem.injectFault = injectFaults(start+random.IntN(40), random.IntN(3), start+random.IntN(50))
			_, _ = b.run()
			if random.IntN(2) == 0 {
				b.fileSystem.cutPower()
			}
			b.fileSystem.restartProcess()
		}
		if err := b.finish(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// While a segment is pruned its index is the only copy of its IDs, and an
// index whose sync failed is readable without being on the disk.
func TestPowerLossDuringPruningKeepsIDsWhoseIndexSyncFailed(t *testing.T) {
	for seed := range uint64(getSeedCount() * 100) {
		m := newMemoryFileSystem(seed)
		s := openStore(t, buildConfig(m))
		appendRange(t, s, 1, 4) // fills the first segment
		m.writeBackPartially(m.names[m.listPaths(indexExtension)[0]])
		appendRange(t, s, 5, 6)
		m.injectFault = injectFaults(0, 0, m.operationCount+1+int(seed%10))
		_, _ = s.Prune(5, nil)
		m.cutPower()
		if err := checkDeliveries(openStore(t, buildConfig(m)), listEntries(s)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestFailedSyncDeliversNothingAndShowsInStatus(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	appendRange(t, s, 1, 2)
	changed := s.Changed()
	m.injectFault = func(_ int, operation string) error {
		if operation == "sync" {
			return syscall.EIO
		}
		return nil
	}
	for range 3 {
		if entries, err := appendNumbers(s, 3); !errors.Is(err, syscall.EIO) || len(entries) != 0 {
			t.Fatalf("append returned %d entries and error %v, expected none and EIO", len(entries), err)
		}
	}
	if status := s.Status(); status.EntryCount != 2 || !errors.Is(status.WriteError, syscall.EIO) || isClosed(changed) {
		t.Fatalf("status is %+v, expected 2 entries, EIO and no change signal", status)
	}
	m.injectFault = nil
	entries, err := appendNumbers(s, 4, 3)
	if err != nil || entries[0].Sequence != 3 || s.Status().WriteError != nil || !isClosed(changed) {
		t.Fatalf("after the fault: entries %+v, error %v, status %+v", entries, err, s.Status())
	}
}

func TestFullDiskDeliversNothingUntilPruningFreesSpace(t *testing.T) {
	const epochFileSize = 4 * blockSize // with the guard
	for capacity := epochFileSize + 4000; capacity < epochFileSize+6000; capacity += 23 {
		m := newMemoryFileSystem(1)
		m.capacity = capacity
		s := openStore(t, buildConfig(m))
		number := 0
		var err error
		for err == nil {
			number++
			_, err = appendNumbers(s, number)
		}
		if status := s.Status(); !errors.Is(status.WriteError, syscall.ENOSPC) || status.EntryCount != uint64(number-1) {
			t.Fatalf("capacity %d: status is %+v, expected ENOSPC and %d entries", capacity, status, number-1)
		}
		delivered := listEntries(s)
		m.cutPower()
		s = openStore(t, buildConfig(m)) // a full disk must not prevent a start
		m.capacity = max(capacity, m.countUsedBytes())
		_, err = s.Prune(int64(number), nil)
		requireNoError(t, err)
		appendRange(t, s, number, number)
		if err := checkDeliveries(s, delivered); err != nil || s.LastSequence() != uint64(number) {
			t.Fatalf("capacity %d: entry count %d, expected %d; error %v", capacity, s.LastSequence(), number, err)
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestFirstAppendTakesTwoSyncs(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		m := newMemoryFileSystem(1)
		s := openStore(t, buildConfig(m))
		epoch, syncCount := s.GetEpoch(), 0
		if requireNoError(t, s.CreateFirstSegment()); losesPower {
			m.cutPower()
			s = openStore(t, buildConfig(m))
		}
		m.injectFault = func(_ int, operation string) error {
			if strings.HasPrefix(operation, "sync") {
				syncCount++
			}
			return nil
		}
		requireNoError(t, s.CreateFirstSegment())
		if appendRange(t, s, 1, 1); syncCount != 2 || s.GetEpoch() != epoch {
			t.Errorf("power loss %t: %d syncs and epoch %x, expected 2 and %x", losesPower, syncCount, s.GetEpoch(), epoch)
		}
	}
}
