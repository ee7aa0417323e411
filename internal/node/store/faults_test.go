package store

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
)

// unreadableFileSystem fails to open the files whose paths contain pathPart.
type unreadableFileSystem struct {
	*memoryFileSystem
	pathPart string
	err      error
}

func (u unreadableFileSystem) OpenFile(path string, flag int) (File, error) {
	if strings.Contains(path, u.pathPart) && flag&os.O_TRUNC == 0 {
		return nil, u.err
	}
	return u.memoryFileSystem.OpenFile(path, flag)
}

func TestDamagedInodeOfAnIndexPreventsNoStart(t *testing.T) {
	original, delivered := buildDamageFixture(t)
	for _, path := range original.listPaths(indexExtension) {
		s := openStore(t, buildConfig(unreadableFileSystem{original.clone(true), path, syscall.EBADMSG}))
		appendRange(t, s, 1, damageOrderCount+1)
		requireNoError(t, checkDeliveries(s, delivered))
	}
}

func TestStoreOpensWhileEveryWriteFailsAndContinuesAfterwards(t *testing.T) {
	for seed := range uint64(20) {
		original := newStation(t, seed)
		original.appendOrders(7)
		m, delivered, fault := original.fileSystem, listEntries(original.store), []error{syscall.EIO, syscall.EROFS}[seed%2]
		m.cutPower()
		m.injectFault = func(int, string) error { return fault }
		s := openStore(t, buildConfig(m))
		requireNoError(t, checkDeliveries(s, delivered))
		if _, err := appendNumbers(s, 8); !errors.Is(err, fault) || !errors.Is(s.Status().WriteError, fault) {
			t.Fatalf("seed %d: error %v, status %+v, expected %v in both", seed, err, s.Status(), fault)
		}
		m.injectFault = nil
		appendRange(t, s, 8, 8)
		m.cutPower()
		restarted := openStore(t, buildConfig(m))
		if err := checkDeliveries(restarted, listEntries(s)); err != nil || restarted.GetEpoch() != original.store.GetEpoch() {
			t.Fatalf("seed %d: error %v, or a new epoch", seed, err)
		}
	}
}

func TestSegmentThatIsUnreadableAtOneStartShowsNoOrderTwice(t *testing.T) {
	for _, pathPart := range []string{"02.", "03."} {
		m, _ := buildDamageFixture(t)
		s := openStore(t, buildConfig(unreadableFileSystem{m, pathPart, syscall.EIO}))
		for number := damageOrderCount; number > 0; number -= 2 {
			appendRange(t, s, number, number)
		}
		m.restartProcess()
		s = openStore(t, buildConfig(m))
		appendRange(t, s, 1, damageOrderCount)
		m.restartProcess()
		if err := checkEntries(openStore(t, buildConfig(m)), listEntries(s)); err != nil || s.LastSequence() != damageOrderCount {
			t.Errorf("segment %s: error %v, entry count %d, expected %d", pathPart, err, s.LastSequence(), damageOrderCount)
		}
	}
}

func TestReadErrorAtTheStartTruncatesNoDataFile(t *testing.T) {
	s := newStation(t, 1)
	s.appendOrders(2)
	for _, badOffset := range []int64{1, 0} {
		for _, path := range listSegmentPaths(s.fileSystem) {
			s.fileSystem.names[path].badOffset = badOffset
		}
		s.open()
	}
	if err := checkEntries(s.store, nil); err != nil || s.store.LastSequence() != 2 {
		t.Errorf("error %v, entry count %d, expected 2", err, s.store.LastSequence())
	}
}

func TestStateSurvivesTheLossOfAnyOneBlock(t *testing.T) {
	for _, offset := range []int{0, 4096} {
		s := newStation(t, 1)
		s.writeState("fork")
		contents := s.fileSystem.names[s.store.buildStatePath("fork")].cached
		clear(contents[min(offset, len(contents)):min(offset+4096, len(contents))])
		if s.restartAndCheck("one zeroed block") || s.store.GetEpoch() != s.epochs[0] {
			t.Errorf("offset %d: the state was lost, or the epoch changed", offset)
		}
	}
}

func TestLossOfAnyVisibleEntryStartsAnEpochAfterAPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		s := newStation(t, seed)
		s.consumeOrders(1)
		earlier := s.fileSystem.clone(true)
		s.appendOrders(1)
		s.fileSystem.cutPower()
		s.restoreFiles(earlier, copyMethod{isInPlace: true}, func(path string) bool { return strings.HasPrefix(path, s.store.logDirectory) })
		if !s.restartAndCheck("destroyed append") {
			t.Fatalf("seed %d: no entry was lost", seed)
		}
	}
}

func TestTailThatCannotBeSyncedAtTheStartIsShownOnceTheDiskWorks(t *testing.T) {
	original := newStation(t, 1)
	original.appendOrders(1)
	m := original.fileSystem
	m.injectFault = injectFaults(0, 0, m.operationCount+2) // between the write and its sync
	_, _ = appendNumbers(original.store, 2)
	m.restartProcess()
	m.injectFault = func(int, string) error { return syscall.EIO }
	s := openStore(t, buildConfig(m))
	for _, expectedCount := range []uint64{1, 2} {
		s.ProbeFailedWrites()
		if status := s.Status(); status.EntryCount != expectedCount || (status.WriteError == nil) != (m.injectFault == nil) {
			t.Fatalf("status %+v, expected %d entries, and an error only during the fault", status, expectedCount)
		}
		m.injectFault = nil
	}
	appendRange(t, s, 1, 3)
	m.cutPower()
	requireNoError(t, checkDeliveries(openStore(t, buildConfig(m)), listEntries(s)))
}

func TestLossOfTheSavedSuccessorsStartsOneEpoch(t *testing.T) {
	s := newStation(t, 1)
	s.writeState("successors")
	s.fileSystem.putFile(s.store.buildStatePath("successors"), make([]byte, 100), true)
	s.open()
	s.fileSystem.cutPower()
	if s.open(); s.epochs[1] == s.epochs[0] || s.epochs[2] != s.epochs[1] {
		t.Errorf("epochs %x, expected one change, at the second start", s.epochs)
	}
}
