package store

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

// The orders 2 and 9 are heads, and a cursor refers to the order 5 after its pruning.
var (
	isTestHead       = selectNumbers(2, 9)
	isTestReferenced = selectNumbers(5)
)

func selectNumbers(numbers ...int) KeepRule {
	return func(id record.OrderID) bool {
		return slices.ContainsFunc(numbers, func(number int) bool { return buildRecord(number).id == id })
	}
}

// agingLog appends, prunes and retires, and remembers the cursor of each delivery.
type agingLog struct {
	fileSystem *memoryFileSystem
	cursors    map[record.OrderID]string
	epoch      uint64
}

func newAgingLog(t *testing.T, seed uint64) *agingLog {
	l := &agingLog{fileSystem: newEnrolledFileSystem(seed), cursors: map[record.OrderID]string{}}
	s := openStore(t, buildConfig(l.fileSystem))
	l.epoch = s.GetEpoch()
	requireNoError(t, s.Close())
	return l
}

// run offers the orders from 1 to last, also those that are retired by now. It continues after errors.
func (l *agingLog) run(last int) (s *Store, err error) {
	if s, err = Open(buildConfig(l.fileSystem)); err != nil {
		return nil, err
	}
	for number := 1; number <= last; number++ {
		pending := buildRecord(number)
		pending.deliveredAt %= 1 << 47
		entries, appendErr := s.appendRecords([]pendingRecord{pending})
		for _, entry := range entries {
			if l.cursors[entry.ID] != "" {
				panic(fmt.Sprintf("order %d is delivered again as %s", number, entry.Cursor()))
			}
			l.cursors[entry.ID] = entry.Cursor()
		}
		if err = errors.Join(err, appendErr); number%10 == 0 {
			_, pruneErr := s.Prune(int64(number-3), isTestHead)
			_, retireErr := s.Retire(int64(number-3), isTestReferenced)
			err = errors.Join(err, pruneErr, retireErr)
		}
	}
	return s, err
}

func (l *agingLog) check(s *Store, expectedCount uint64) error {
	for id, cursor := range l.cursors {
		if _, err := s.ResolveCursor(cursor); err != nil {
			return err
		}
		entry, isFound := s.FindEntry(id)
		if isFound && entry.Cursor() != cursor || !isFound && isTestReferenced(id) || isTestHead(id) && (!isFound || entry.State != StateStored) {
			return fmt.Errorf("entry %+v, found %t, expected the cursor %s", entry, isFound, cursor)
		}
	}
	prunedCount := len(slices.DeleteFunc(listEntries(s), func(entry Entry) bool { return entry.State != StatePruned }))
	if status := s.Status(); s.GetEpoch() != l.epoch || status.EntryCount != expectedCount || status.PrunedCount != prunedCount {
		return fmt.Errorf("epoch %x with %+v, expected %x with %d entries, %d of them pruned", s.GetEpoch(), status, l.epoch, expectedCount, prunedCount)
	}
	return checkDeliveries(s, nil)
}

func (l *agingLog) mustRun(t *testing.T, last int) *Store {
	t.Helper()
	s, err := l.run(last)
	requireNoError(t, err)
	return s
}

func (l *agingLog) reopen(t *testing.T) *Store {
	t.Helper()
	l.fileSystem.cutPower()
	return openStore(t, buildConfig(l.fileSystem))
}

func TestRetirementBoundsTheEntriesAndKeepsTheirCursors(t *testing.T) {
	const orderCount = 1200
	l := newAgingLog(t, 1)
	s := l.mustRun(t, orderCount)
	readOnly := buildConfig(l.fileSystem)
	readOnly.ReadOnly = true
	for _, s := range []*Store{s, openStore(t, readOnly)} {
		requireNoError(t, l.check(s, orderCount))
		if entryCount, size := len(listEntries(s)), l.fileSystem.countUsedBytes(); entryCount > 30 || size > 32*orderCount+64<<10 {
			t.Errorf("%d entries in %d bytes, expected about 10, and 32 bytes for each other order", entryCount, size)
		}
	}
	if _, err := s.ResolveCursor("20-0123456789abcdef"); !errors.Is(err, ErrCursorMismatch) {
		t.Errorf("error %v for the cursor of another log, expected %v", err, ErrCursorMismatch)
	}
	entries, err := appendNumbers(s, 20, 1100, orderCount+1)
	if requireNoError(t, err); len(entries) != 1 || entries[0].Sequence != orderCount+1 {
		t.Errorf("deliveries %+v, expected only the new order", entries)
	}
	s = l.reopen(t)
	requireNoError(t, l.check(s, orderCount+1))
	if _, _, err := s.ReadOrder(buildRecord(20).id); err != nil {
		t.Errorf("error %v for a retired order that was stored again", err)
	}
}

func TestFaultAtEveryOperationOfRetirementLosesAndRepeatsNothing(t *testing.T) {
	const orderCount = 30
	undisturbed := newAgingLog(t, 0)
	firstNumber := undisturbed.fileSystem.operationCount + 1
	if s := undisturbed.mustRun(t, orderCount); s.CountRetired() < orderCount/2 {
		t.Fatalf("%d retired entries, expected at least %d", s.CountRetired(), orderCount/2)
	}
	for faultNumber := firstNumber; faultNumber <= undisturbed.fileSystem.operationCount; faultNumber++ {
		for kind, injectFault := range []func(int, string) error{
			injectFaults(0, 0, faultNumber), injectFaults(0, 0, faultNumber), injectFaults(faultNumber, 1, math.MaxInt),
		} {
			l := newAgingLog(t, uint64(kind<<16+faultNumber))
			l.fileSystem.injectFault = injectFault
			if _, _ = l.run(orderCount); kind == 0 { // A kill precedes the power loss.
				l.fileSystem.restartProcess()
				openStore(t, buildConfig(l.fileSystem))
			}
			s := l.reopen(t)
			err := l.check(s, s.LastSequence())
			l.fileSystem.cutPower()
			l.mustRun(t, orderCount)
			if err := errors.Join(err, l.check(l.reopen(t), orderCount)); err != nil {
				t.Fatalf("fault of kind %d at operation %d: %v", kind, faultNumber, err)
			}
		}
	}
}

func TestLossAfterRetirementStartsOneEpoch(t *testing.T) {
	const orderCount = 60
	for name, listLostPaths := range map[string]func(*Store) []string{
		"manifest": func(s *Store) []string { return []string{filepath.Join(s.logDirectory, manifestName)} },
		"segment of a head": func(s *Store) []string {
			number := s.table.get(2).segment
			return []string{s.buildSegmentPath(number, dataExtension), s.buildSegmentPath(number, indexExtension)}
		},
	} {
		l := newAgingLog(t, 1)
		s := l.mustRun(t, orderCount)
		for _, path := range listLostPaths(s) {
			requireNoError(t, l.fileSystem.Remove(path))
		}
		requireNoError(t, l.fileSystem.SyncDirectory(s.logDirectory))
		s = l.reopen(t)
		epoch, lostCount := s.GetEpoch(), s.Status().LostCount
		appendRange(t, s, orderCount+1, 2*orderCount)
		_, pruneErr := s.Prune(2*orderCount, nil)
		_, retireErr := s.Retire(2*orderCount, isTestReferenced)
		requireNoError(t, errors.Join(pruneErr, retireErr))
		expected := listEntries(s)
		if s = l.reopen(t); epoch == l.epoch || s.GetEpoch() != epoch || s.Status().LostCount != lostCount || s.CountRetired() <= orderCount {
			t.Errorf("%s: epochs %x, %x and %x with %+v, expected one change and %d lost entries", name, l.epoch, epoch, s.GetEpoch(), s.Status(), lostCount)
		}
		requireNoError(t, checkEntries(s, expected))
	}
}

func TestLossOfOnlyAKeptEntryStartsAnEpoch(t *testing.T) {
	l := newAgingLog(t, 1)
	s := l.mustRun(t, 60)
	s.table.set(20, metadata{id: buildRecord(20).id}) // No segment has its record.
	requireNoError(t, s.replaceManifest())
	if first, second := l.reopen(t).GetEpoch(), l.reopen(t).GetEpoch(); first == l.epoch || second != first {
		t.Errorf("epochs %x, %x and %x, expected one change", l.epoch, first, second)
	}
}

func TestDamagedRetiredRecordRefusesOnlyItsCursor(t *testing.T) {
	l := newAgingLog(t, 1)
	s := l.mustRun(t, 60)
	l.fileSystem.names[s.buildRetiredPath()].cached[19*retiredRecordSize+RetiredIDSize+cursorTagSize]++
	if _, err := s.ResolveCursor(l.cursors[buildRecord(20).id]); !errors.Is(err, ErrCursorMismatch) {
		t.Errorf("error %v, expected %v", err, ErrCursorMismatch)
	}
	delete(l.cursors, buildRecord(20).id)
	requireNoError(t, l.check(s, 60))
}

func FuzzManifest(f *testing.F) {
	f.Add((&Store{table: newEntryTable(0, 0)}).encodeManifest(0, nil, nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		s := openStore(t, buildConfig(newEnrolledFileSystem(1)))
		requireNoError(t, s.writeManifest(encoded))
		_, _, _ = s.loadManifest()
	})
}

func TestTruncatedFileOfRetiredRecordsShowsInStatus(t *testing.T) {
	const remainingCount = 10
	l := newAgingLog(t, 1)
	l.mustRun(t, 60)
	s := l.reopen(t)
	if s.Status().LostRetiredCount != 0 {
		t.Fatalf("status %+v, expected no lost record in an intact file", s.Status())
	}
	file := l.fileSystem.names[s.buildRetiredPath()]
	file.cached = file.cached[:remainingCount*retiredRecordSize+1]
	requireNoError(t, s.Close())
	s = openStore(t, buildConfig(l.fileSystem))
	if count, expected := s.Status().LostRetiredCount, s.CountRetired()-remainingCount; count != expected {
		t.Errorf("%d lost records, expected %d", count, expected)
	}
}
