package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

const testNeverRunPath = "/never-run"

// station drives a store as a daemon with one consumer does, and remembers what it was told.
type station struct {
	t          *testing.T
	fileSystem *memoryFileSystem
	store      *Store
	orderCount int
	states     map[string][]byte
	epochs     []uint64
}

func newStation(t *testing.T, seed uint64) *station {
	s := &station{t: t, fileSystem: newEnrolledFileSystem(seed)}
	s.open()
	s.writeState("chain")
	return s
}

func newEnrolledFileSystem(seed uint64) *memoryFileSystem {
	m := newMemoryFileSystem(seed)
	m.putFile(testNeverRunPath, nil, false)
	return m
}

func (s *station) open() {
	s.fileSystem.restartProcess()
	s.store = openStore(s.t, buildConfig(s.fileSystem))
	s.epochs = append(s.epochs, s.store.GetEpoch())
	var err error
	s.states, err = s.store.ReadStates()
	requireNoError(s.t, err)
}

// clone returns a station with a block-level copy of the disk.
func (s *station) clone() *station {
	copied := *s
	copied.fileSystem, copied.states, copied.epochs = s.fileSystem.clone(true), maps.Clone(s.states), slices.Clone(s.epochs)
	return &copied
}

func (s *station) writeState(name string) {
	s.states[name] = fmt.Append(nil, rand.Uint64())
	requireNoError(s.t, s.store.WriteState(name, s.states[name]))
}

func (s *station) appendOrders(count int) {
	appendRange(s.t, s.store, s.orderCount+1, s.orderCount+count)
	s.orderCount += count
}

func (s *station) consumeOrders(count int) {
	s.appendOrders(count)
	s.writeState("consumer.gate")
}

// restartAndCheck requires a new epoch if an entry or a state was lost, and that the epoch then lasts.
func (s *station) restartAndCheck(description string) (isLost bool) {
	s.t.Helper()
	entries, states, epochs := listEntries(s.store), s.states, s.epochs
	config := buildConfig(s.fileSystem)
	config.ReadOnly = true
	reader := openStore(s.t, config)
	s.open()
	isLost = !maps.EqualFunc(states, s.states, slices.Equal) || slices.ContainsFunc(entries, func(entry Entry) bool {
		_, err := s.store.ResolveCursor(entry.Cursor())
		return err != nil
	})
	s.fileSystem.cutPower()
	first := s.store
	if s.open(); s.store.GetEpoch() != first.GetEpoch() {
		s.t.Fatalf("%s: the second start changed the epoch again", description)
	}
	for _, opened := range []*Store{reader, first, s.store} {
		hasUnflaggedEntry := slices.ContainsFunc(listEntries(opened), func(entry Entry) bool { return !entry.Recovered && entry.State != StateLost })
		isOldEpoch := opened.GetEpoch() == 0 || slices.Contains(epochs, opened.GetEpoch())
		if isLost && (isOldEpoch || opened.IsNeverRun() || hasUnflaggedEntry) {
			s.t.Fatalf("%s, read-only %t: old epoch %t, never run %t, unflagged entry %t; expected none after a loss",
				description, opened.config.ReadOnly, isOldEpoch, opened.IsNeverRun(), hasUnflaggedEntry)
		}
	}
	return isLost
}

// putFile durably sets the contents of path, in the existing file if isInPlace.
func (m *memoryFileSystem) putFile(path string, contents []byte, isInPlace bool) {
	inode := m.names[path]
	if inode == nil || !isInPlace {
		m.inodeCount++
		inode = &memoryInode{birthTime: m.inodeCount}
	}
	inode.cached, inode.durable, inode.pending = slices.Clone(contents), slices.Clone(contents), nil
	m.names[path], m.durableNames[path] = inode, inode
}

func (m *memoryFileSystem) removeFiles(isSelected func(path string) bool) {
	for _, path := range m.listPaths("") {
		if isSelected(path) {
			delete(m.names, path)
			delete(m.durableNames, path)
		}
	}
}

// copyMethod is the behavior of a program that restores files.
type copyMethod struct{ isInPlace, deletesOthers bool }

var copyMethods = []copyMethod{{false, false}, {false, true}, {true, false}, {true, true}}

func (s *station) restoreFiles(backup *memoryFileSystem, method copyMethod, isSelected func(path string) bool) {
	s.fileSystem = s.fileSystem.clone(true) // completes the pending writes
	s.fileSystem.removeFiles(func(path string) bool { return method.deletesOthers && backup.names[path] == nil && isSelected(path) })
	for _, path := range backup.listPaths("") {
		if isSelected(path) {
			s.fileSystem.putFile(path, backup.names[path].cached, method.isInPlace)
			s.fileSystem.names[path].modificationTime = backup.names[path].birthTime
		}
	}
}

func TestRestoreOfEverySubsetOfFilesIsDetected(t *testing.T) {
	for name, advance := range map[string]func(*station){
		"one order":         func(s *station) { s.appendOrders(1) },
		"a consumer's step": func(s *station) { s.writeState("consumer.gate") },
		"a new consumer":    func(s *station) { s.writeState("consumer.pump") },
		"a rotation":        func(s *station) { s.writeState("chain") },
		"a new segment":     func(s *station) { s.consumeOrders(5) },
	} {
		for _, lacksBirthTimes := range []bool{false, true} {
			original := &station{t: t, fileSystem: newEnrolledFileSystem(1)}
			original.fileSystem.lacksBirthTimes = lacksBirthTimes
			original.open()
			original.writeState("chain")
			original.consumeOrders(2)
			backup := original.fileSystem.clone(true)
			advance(original)
			paths := slices.Compact(slices.Sorted(slices.Values(append(backup.listPaths(""), original.fileSystem.listPaths("")...))))
			lossCount := 0
			for subset := range 1 << len(paths) {
				for _, method := range copyMethods {
					s := original.clone()
					s.restoreFiles(backup, method, func(path string) bool { return subset>>slices.Index(paths, path)&1 == 1 })
					if s.restartAndCheck(fmt.Sprintf("%s, %+v, subset %b of %q", name, method, subset, paths)) {
						lossCount++
					}
				}
			}
			if t.Logf("%s: %d of %d restores lost data", name, lossCount, len(copyMethods)<<len(paths)); lossCount == 0 {
				t.Errorf("%s: no restore lost data", name)
			}
		}
	}
}

// The power loss discards the marker's unsynced renames, so only the consumer's write can have made it durable.
func TestTruncationAndZeroingOfTheNewestFilesIsDetected(t *testing.T) {
	original := newStation(t, 1)
	original.consumeOrders(7)
	original.fileSystem.cutPower()
	dataPath, indexPath := original.fileSystem.listPaths(dataExtension)[1], original.fileSystem.listPaths(indexExtension)[1]
	lossCount := 0
	for dataSize := 0; dataSize < len(original.fileSystem.names[dataPath].cached); dataSize += 7 {
		for indexSize := 0; indexSize < 500; indexSize += 41 {
			for zeroedFiles := range 4 {
				s := original.clone()
				for index, path := range []string{dataPath, indexPath} {
					contents := s.fileSystem.names[path].cached
					size := min(len(contents), []int{dataSize, indexSize}[index])
					if clear(contents[size:]); zeroedFiles>>index&1 == 0 {
						contents = contents[:size]
					}
					s.fileSystem.putFile(path, contents, true)
				}
				if s.restartAndCheck(fmt.Sprintf("data size %d, index size %d, zeroed files %02b", dataSize, indexSize, zeroedFiles)) {
					lossCount++
				} else if s.store.GetEpoch() != original.store.GetEpoch() {
					t.Fatalf("data size %d, index size %d: new epoch, although no entry was lost", dataSize, indexSize)
				}
			}
		}
	}
	if lossCount == 0 {
		t.Error("no damage lost an entry")
	}
}

func TestRandomCombinationsOfLossesAreDetected(t *testing.T) {
	for seed := range uint64(getSeedCount() * 100) {
		random, s := rand.New(rand.NewPCG(seed, 2)), newStation(t, seed)
		backups := []*memoryFileSystem{newEnrolledFileSystem(0)}
		for round := range 10 {
			for range random.IntN(4) {
				backups = append(backups, s.fileSystem.clone(true))
				s.appendOrders(random.IntN(4))
				s.writeState([]string{"chain", "consumer.gate", "consumer.pump"}[random.IntN(3)])
				_, err := s.store.Prune(int64(s.orderCount-12), nil)
				requireNoError(t, err)
			}
			s.fileSystem.cutPower()
			for range 1 + random.IntN(3) {
				prefix, share := []string{"/", "/store/", "/store/log/", "/store/state/"}[random.IntN(4)], []float64{0.2, 1}[random.IntN(2)]
				s.restoreFiles(backups[random.IntN(len(backups))], copyMethods[random.IntN(len(copyMethods))], func(path string) bool {
					return strings.HasPrefix(path, prefix) && random.Float64() < share
				})
			}
			for _, path := range s.fileSystem.listPaths("") {
				if contents := s.fileSystem.names[path].cached; random.IntN(10) == 0 {
					s.fileSystem.putFile(path, contents[:random.IntN(len(contents)+1)], true)
				}
			}
			if len(s.fileSystem.listPaths("")) == 1 {
				// A directory with only this file is identical to a first enrollment.
				s.fileSystem.removeFiles(func(path string) bool { return path == testNeverRunPath })
			}
			s.restartAndCheck(fmt.Sprintf("seed %d, round %d", seed, round))
		}
	}
}

// Open repairs the files that show a loss, so a crash during it could hide the loss.
func TestCrashAtEveryOperationOfANewEpochKeepsTheLossVisible(t *testing.T) {
	original := newStation(t, 1)
	original.consumeOrders(2)
	backup := original.fileSystem.clone(true)
	original.consumeOrders(1)
	for _, suffix := range []string{"", "gate.state"} {
		for _, method := range copyMethods {
			for stopNumber := range 30 {
				for seed := range uint64(getSeedCount()) {
					s := original.clone()
					s.restoreFiles(backup, method, func(path string) bool { return strings.HasSuffix(path, suffix) })
					s.fileSystem.putFile(testNeverRunPath, nil, false)
					s.fileSystem.random, s.fileSystem.injectFault = rand.New(rand.NewPCG(seed, 3)), injectFaults(0, 0, stopNumber+8)
					_, _ = Open(buildConfig(s.fileSystem))
					s.fileSystem.cutPower()
					if description := fmt.Sprintf("suffix %q, %+v, operation %d", suffix, method, stopNumber); !s.restartAndCheck(description) {
						t.Fatalf("%s: the restore lost nothing", description)
					}
				}
			}
		}
	}
}

func TestRestoredDataFileOfAPrunedSegmentIsRemoved(t *testing.T) {
	s := newStation(t, 1)
	s.consumeOrders(7)
	backup := s.fileSystem.clone(true)
	_, err := s.store.Prune(7, nil)
	requireNoError(t, err)
	s.restoreFiles(backup, copyMethod{isInPlace: true}, func(string) bool { return true })
	s.restartAndCheck("after pruning")
	if paths := s.fileSystem.listPaths(dataExtension); len(paths) != 1 {
		t.Errorf("data files %q, expected only that of the last segment", paths)
	}
}

func TestFullDiskAcceptsNoWriteBeforeTheEpochIsSaved(t *testing.T) {
	s := newStation(t, 1)
	s.consumeOrders(2)
	s.fileSystem = s.fileSystem.clone(false)
	s.fileSystem.capacity = s.fileSystem.countUsedBytes()
	s.open()
	_, appendErr := appendNumbers(s.store, 3)
	for _, err := range []error{s.store.Status().WriteError, appendErr, s.store.RemoveState("chain")} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error %v, expected ENOSPC", err)
		}
	}
	s.fileSystem.capacity = 0
	s.writeState("chain")
	s.appendOrders(1)
	requireNoError(t, s.store.Status().WriteError)
	s.fileSystem.cutPower()
	if s.open(); s.epochs[1] == s.epochs[0] || s.epochs[2] != s.epochs[1] {
		t.Errorf("epochs %x, expected one change, at the second start", s.epochs)
	}
}

func TestDamagedFilePreventsAStartOnlyIfItIsIrreplaceable(t *testing.T) {
	original := newStation(t, 1)
	original.consumeOrders(7)
	for _, name := range []string{"pages-2-0", "amendments", "addresses", "snapshot", "successors", "publications", "witnesses", "fork", "abandoned"} {
		original.writeState(name)
	}
	for _, path := range original.fileSystem.listPaths("") {
		m := original.fileSystem.clone(true)
		m.putFile(path, make([]byte, 100), true)
		s, name := openStore(t, buildConfig(m)), strings.TrimSuffix(filepath.Base(path), stateExtension)
		states, err := s.ReadStates()
		if isRefused := name == "fork" || name == "abandoned"; errors.Is(err, ErrDamaged) != isRefused || states[name] != nil {
			t.Errorf("%s: data %q, error %v; expected no data, and a refusal %t", path, states[name], err, isRefused)
		}
		if isNew := s.GetEpoch() != original.store.GetEpoch(); isNew != (name == "chain" || name == "consumer.gate" || name == "successors") || isNew == s.IsNeverRun() {
			t.Errorf("%s: new epoch %t, never run %t; expected a new epoch only for the chain, the consumer and the successors", path, isNew, s.IsNeverRun())
		}
	}
}

// buildLegacyDisk returns the files of a version without epochs: three recovered entries, of which the first came
// from a copy, and the first two have live marks.
func buildLegacyDisk(t *testing.T, hasFinishedRecovery bool) *memoryFileSystem {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	var liveMarks []byte
	for number := 1; number <= 3; number++ {
		pending := buildRecord(number)
		pending.flags |= flagRecovered
		_, err := s.appendRecords([]pendingRecord{pending})
		requireNoError(t, err)
		liveMarks = byteOrder.AppendUint64(byteOrder.AppendUint64(liveMarks, uint64(number)), uint64(pending.deliveredAt))
	}
	m.removeFiles(func(path string) bool { return filepath.Dir(path) != s.logDirectory })
	files := map[string][]byte{"log/live": liveMarks[:2*liveMarkSize], "log/restored": byteOrder.AppendUint64(nil, 1), "state/chain.state": []byte("four")}
	if hasFinishedRecovery {
		files["log/synchronized"] = byteOrder.AppendUint32(nil, 2)
	}
	for name, data := range files {
		withoutTrailer := encodeState(data, fileIdentity{})[:stateHeaderSize+len(data)+checksumSize]
		m.putFile(filepath.Join(testDirectory, name), slices.Repeat(withoutTrailer, 2), false)
	}
	return m.clone(true)
}

func TestUpgradeKeepsEpochZeroThroughACrashAtEveryOperation(t *testing.T) {
	for stopNumber := range 40 {
		for seed := range uint64(getSeedCount()) {
			m := buildLegacyDisk(t, true)
			m.random, m.injectFault = rand.New(rand.NewPCG(seed, 4)), injectFaults(0, 0, stopNumber)
			_, _ = Open(buildConfig(m))
			for range 2 {
				m.cutPower()
				s := openStore(t, buildConfig(m))
				states, err := s.ReadStates()
				if entries := listEntries(s); s.GetEpoch() != 0 || s.IsNeverRun() || err != nil || string(states["chain"]) != "four" ||
					!entries[0].Recovered || entries[1].Recovered || !entries[2].Recovered {
					t.Fatalf("operation %d: epoch %x, states %q, error %v, entries %+v; expected epoch 0 and only entry 2 live",
						stopNumber, s.GetEpoch(), states, err, entries)
				}
			}
		}
	}
}

func TestUpgradeStartsAnEpochUnlessTheLogIsIntactAndSynchronized(t *testing.T) {
	zeroed := buildLegacyDisk(t, true)
	for _, path := range listSegmentPaths(zeroed) {
		zeroed.putFile(path, make([]byte, 500), true)
	}
	for name, m := range map[string]*memoryFileSystem{
		"recovering": buildLegacyDisk(t, false), "copied": buildLegacyDisk(t, true).clone(false), "zeroed": zeroed,
	} {
		if s := openStore(t, buildConfig(m)); s.GetEpoch() == 0 || s.IsNeverRun() {
			t.Errorf("%s: epoch %x, never run %t; expected a recovery", name, s.GetEpoch(), s.IsNeverRun())
		}
	}
}

func TestBackupFromBeforeTheUpgradeIsDetected(t *testing.T) {
	for _, prefix := range []string{"/", "/store/", "/store/log/", "/store/state/"} {
		for _, method := range copyMethods {
			backup := buildLegacyDisk(t, true)
			s := &station{t: t, fileSystem: backup.clone(true), orderCount: 3}
			s.open()
			s.appendOrders(1)
			s.writeState("chain")
			s.restoreFiles(backup, method, func(path string) bool { return strings.HasPrefix(path, prefix) })
			if description := fmt.Sprintf("%s, %+v", prefix, method); !s.restartAndCheck(description) {
				t.Errorf("%s: the restore lost nothing", description)
			}
		}
	}
}

func TestStoreThatIsMovedAwayAndBackStartsAnEpoch(t *testing.T) {
	config := Config{Directory: filepath.Join(t.TempDir(), "store")}
	readEpoch := func() uint64 {
		s := openStore(t, config)
		requireNoError(t, s.Close())
		return s.GetEpoch()
	}
	first := readEpoch()
	requireNoError(t, os.Rename(config.Directory, config.Directory+".old"))
	second := readEpoch()
	requireNoError(t, errors.Join(os.RemoveAll(config.Directory), os.Rename(config.Directory+".old", config.Directory)))
	if third := readEpoch(); third == first || third == second || readEpoch() != third {
		t.Errorf("epochs %x, %x and %x, expected three, of which the last remains", first, second, third)
	}
}

func TestReadOnlyStoreHasTheEpochOfARunningWriter(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "store")
	s := openStore(t, Config{Directory: directory, segmentSize: testSegmentSize})
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ctx.Err() == nil {
			if opened, err := Open(Config{Directory: directory, ReadOnly: true}); err != nil || opened.GetEpoch() != s.GetEpoch() {
				t.Errorf("read-only store: error %v, or another epoch than the writer's", err)
				return
			}
		}
	})
	for number := 1; number <= 300; number++ {
		_, appendErr := appendNumbers(s, number)
		_, pruneErr := s.Prune(int64(number-8), nil)
		if err := errors.Join(appendErr, pruneErr, s.WriteState("consumer.gate", []byte("position"))); err != nil {
			t.Error(err)
		}
	}
	cancel()
	reader.Wait()
	requireNoError(t, s.Close())
}
