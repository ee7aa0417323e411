package store

import (
	"bytes"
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
	"time"

	"marrowbasin.example/quorumcast/internal/node/journal"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const testJournalPath = testDirectory + "/" + JournalDirectoryName + "/" + journalFileName

func areValuesEqual(a, b map[string][]byte) bool { return maps.EqualFunc(a, b, bytes.Equal) }

// journalClient drives a journal as the daemon does, and remembers what it was told.
type journalClient struct {
	fileSystem *memoryFileSystem
	store      *Store
	batchCount int
	epoch      uint64
	// current has the values after the last write. allowed has those after the last confirmed write, and after each later one.
	current map[string][]byte
	allowed []map[string][]byte
}

func newJournalClient(seed uint64) *journalClient {
	return &journalClient{fileSystem: newEnrolledFileSystem(seed), allowed: []map[string][]byte{{}}}
}

// open fails unless the store has kept its epoch and every confirmed batch, and has no partial one.
func (c *journalClient) open() (err error) {
	if c.store, err = Open(buildConfig(c.fileSystem)); err != nil {
		return err
	}
	if c.epoch != 0 && c.store.GetEpoch() != c.epoch {
		return fmt.Errorf("epoch %x, expected %x", c.store.GetEpoch(), c.epoch)
	} else if c.store.Status().WriteError == nil {
		c.epoch = c.store.GetEpoch()
	}
	c.current = c.store.ReadJournal()
	if !slices.ContainsFunc(c.allowed, func(values map[string][]byte) bool { return areValuesEqual(values, c.current) }) {
		return fmt.Errorf("the journal has batch %q, which is not among the %d allowed states", c.current["last"], len(c.allowed))
	}
	return nil
}

// writeBatch sets two keys, and deletes one.
func (c *journalClient) writeBatch(valueSize int) error {
	c.batchCount++
	writes := []wire.JournalWrite{
		{Key: fmt.Sprint("c/", c.batchCount%5), Value: bytes.Repeat([]byte{byte(c.batchCount)}, valueSize)},
		{Key: fmt.Sprint("c/", (c.batchCount+2)%5)},
		{Key: "last", Value: fmt.Append(nil, c.batchCount)},
	}
	c.current = maps.Clone(c.current)
	for _, write := range writes {
		if c.current[write.Key] = write.Value; write.Value == nil {
			delete(c.current, write.Key)
		}
	}
	c.allowed = append(c.allowed, c.current)
	if err := c.store.WriteJournal(writes); err != nil {
		return err
	}
	c.allowed = []map[string][]byte{c.current}
	return c.store.AdvanceMarker()
}

// runBatches continues after failed writes. Its sizes make the journal grow once and compact twice.
func (c *journalClient) runBatches(t *testing.T) {
	if err := c.open(); err != nil {
		if c.store != nil {
			t.Fatal(err)
		}
		return
	}
	for _, valueSize := range []int{10, 200, 30000, 30000, 30000, 30000, 30000, 10, 30000, 30000, 30000, 30000, 100} {
		_ = c.writeBatch(valueSize)
	}
}

func TestJournalKeepsEveryConfirmedBatchThroughAFaultAtEveryOperation(t *testing.T) {
	undisturbed := newJournalClient(0)
	undisturbed.runBatches(t)
	for name, scenario := range map[string]func(t *testing.T, c *journalClient, faultNumber int){
		"power loss": func(t *testing.T, c *journalClient, faultNumber int) {
			c.fileSystem.injectFault = injectFaults(0, 0, faultNumber)
			c.runBatches(t)
		},
		"failures, then power loss": func(t *testing.T, c *journalClient, faultNumber int) {
			m := c.fileSystem
			m.injectFault = injectFaults(faultNumber, 1+m.random.IntN(4), faultNumber+1+m.random.IntN(20))
			c.runBatches(t)
		},
		"kill, then power loss": func(t *testing.T, c *journalClient, faultNumber int) {
			c.runUntilKill(t, injectFaults(0, 0, faultNumber))
		},
		"failure, then kill, then power loss": func(t *testing.T, c *journalClient, faultNumber int) {
			c.runUntilKill(t, injectFaults(faultNumber, 1, faultNumber+1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for faultNumber := 1; faultNumber <= undisturbed.fileSystem.operationCount+1; faultNumber++ {
				for seed := range getSeedCount() {
					c := newJournalClient(uint64(seed<<16 + faultNumber))
					scenario(t, c, faultNumber)
					for range 2 {
						c.fileSystem.cutPower()
						if err := errors.Join(c.open(), c.writeBatch(10)); err != nil {
							t.Fatalf("fault at operation %d, seed %d: %v", faultNumber, seed, err)
						}
					}
				}
			}
		})
	}
}

// runUntilKill restarts the process after fault, and stops it again within its first writes to the journal.
func (c *journalClient) runUntilKill(t *testing.T, fault func(int, string) error) {
	m := c.fileSystem
	m.injectFault = fault
	c.runBatches(t)
	m.restartProcess()
	requireNoError(t, c.open())
	m.injectFault = injectFaults(0, 0, m.operationCount+1+m.random.IntN(12))
	for range 3 {
		_ = c.writeBatch([]int{10, 30000}[m.random.IntN(2)])
	}
}

// startJournalClient returns a client that has appended two orders, and has confirmed batchCount small batches.
func startJournalClient(t *testing.T, batchCount int) *journalClient {
	c := newJournalClient(1)
	requireNoError(t, c.open())
	appendRange(t, c.store, 1, 2)
	for range batchCount {
		requireNoError(t, c.writeBatch(20))
	}
	return c
}

// openCopy opens a block-level copy of the disk after change, and reports whether it has lost a value or has a new epoch.
func (c *journalClient) openCopy(t *testing.T, change func(m *memoryFileSystem)) (isLost, isEpochNew bool) {
	m := c.fileSystem.clone(true)
	change(m)
	s := openStore(t, buildConfig(m))
	values, epoch := s.ReadJournal(), s.GetEpoch()
	requireNoError(t, s.WriteJournal(nil))
	m.cutPower()
	if s = openStore(t, buildConfig(m)); s.GetEpoch() != epoch || !areValuesEqual(s.ReadJournal(), values) {
		t.Fatal("the second start has changed the epoch or the values again")
	}
	return !areValuesEqual(values, c.current), epoch != c.epoch
}

func TestDamageToEveryByteOfTheJournalIsRepairedOrStartsAnEpoch(t *testing.T) {
	const secondCopyOffset = 32 << 10
	c := startJournalClient(t, 4)
	usedSize := len(bytes.TrimRight(c.fileSystem.names[testJournalPath].cached[:secondCopyOffset], "\x00"))
	for offset := range usedSize {
		for _, offsets := range [][]int{{offset}, {secondCopyOffset + offset}, {offset, secondCopyOffset + offset}} {
			isLost, isEpochNew := c.openCopy(t, func(m *memoryFileSystem) {
				contents := m.names[testJournalPath].cached
				for _, damagedOffset := range offsets {
					contents[damagedOffset] ^= 0x10
				}
				m.putFile(testJournalPath, contents, true)
			})
			if isExpected := len(offsets) == 2; isLost != isExpected || isEpochNew != isExpected {
				t.Fatalf("damage at %v: lost %t, new epoch %t, expected %t", offsets, isLost, isEpochNew, isExpected)
			}
		}
	}
}

func TestJournalIsRedundantAgainAfterDamageToOneCopy(t *testing.T) {
	c := startJournalClient(t, 4)
	for _, offset := range []int{100, 32<<10 + 100, 100} {
		contents := c.fileSystem.names[testJournalPath].cached
		contents[offset] ^= 1
		c.fileSystem.putFile(testJournalPath, contents, true)
		c.fileSystem.restartProcess()
		requireNoError(t, errors.Join(c.open(), c.writeBatch(20)))
	}
}

func TestLossOfTheJournalStartsAnEpoch(t *testing.T) {
	c := startJournalClient(t, 2)
	older := slices.Clone(c.fileSystem.names[testJournalPath].cached)
	requireNoError(t, c.writeBatch(20))
	current, other := c.fileSystem.names[testJournalPath].cached, startJournalClient(t, 9).fileSystem.names[testJournalPath]
	for name, change := range map[string]func(m *memoryFileSystem){
		"removed":             func(m *memoryFileSystem) { m.removeFiles(func(path string) bool { return path == testJournalPath }) },
		"truncated":           func(m *memoryFileSystem) { m.putFile(testJournalPath, current[:100], true) },
		"zeroed":              func(m *memoryFileSystem) { m.putFile(testJournalPath, make([]byte, len(current)), true) },
		"older copy in place": func(m *memoryFileSystem) { m.putFile(testJournalPath, older, true) },
		"older copy":          func(m *memoryFileSystem) { m.putFile(testJournalPath, older, false) },
		"equal copy":          func(m *memoryFileSystem) { m.putFile(testJournalPath, current, false) },
		"of another store":    func(m *memoryFileSystem) { m.names[testJournalPath], m.durableNames[testJournalPath] = other, other },
	} {
		if _, isEpochNew := c.openCopy(t, change); !isEpochNew {
			t.Errorf("%s: the epoch continues", name)
		}
	}
}

func TestFirstBatchOfTheJournalIsRecordedThroughAPowerLoss(t *testing.T) {
	for seed := range uint64(8) {
		c := newJournalClient(seed)
		requireNoError(t, errors.Join(c.open(), c.writeBatch(20)))
		c.fileSystem.cutPower()
		c.fileSystem.removeFiles(func(path string) bool { return path == testJournalPath })
		if openStore(t, buildConfig(c.fileSystem)).GetEpoch() == c.epoch {
			t.Fatalf("seed %d: the epoch continues without the journal", seed)
		}
	}
}

func TestJournalThatIsNewerThanTheLogStartsAnEpoch(t *testing.T) {
	c := startJournalClient(t, 2)
	older := c.fileSystem.clone(true)
	appendRange(t, c.store, 3, 3)
	requireNoError(t, c.writeBatch(20))
	older.putFile(testJournalPath, c.fileSystem.names[testJournalPath].cached, true)
	if openStore(t, buildConfig(older)).GetEpoch() == c.epoch {
		t.Error("the epoch continues, although the journal knew more entries than the log has")
	}
}

func TestRestoreOfEveryDirectoryWithAnOlderJournalIsDetected(t *testing.T) {
	c := startJournalClient(t, 2)
	backup := c.fileSystem.clone(true)
	requireNoError(t, c.writeBatch(20)) // Nothing else changes after the backup.
	for _, prefix := range []string{"/", "/store/", "/store/journal/"} {
		for _, method := range copyMethods {
			isLost, isEpochNew := c.openCopy(t, func(m *memoryFileSystem) {
				restored := station{fileSystem: m}
				restored.restoreFiles(backup, method, func(path string) bool { return strings.HasPrefix(path, prefix) })
				m.names, m.durableNames = restored.fileSystem.names, restored.fileSystem.durableNames
				m.inodeCount = restored.fileSystem.inodeCount
			})
			if !isLost || !isEpochNew {
				t.Errorf("%s, %+v: lost %t, new epoch %t, expected both", prefix, method, isLost, isEpochNew)
			}
		}
	}
}

func TestJournalWithADamagedInodeIsReplaced(t *testing.T) {
	config := Config{Directory: t.TempDir() + "/store"}
	s := openStore(t, config)
	requireNoError(t, errors.Join(s.WriteJournal([]wire.JournalWrite{{Key: "a", Value: []byte{1}}}), s.Close()))
	info, err := os.Stat(s.buildJournalPath())
	requireNoError(t, err)
	config.FileSystem = damagedFileSystem{damaged: info}
	epochs := []uint64{s.GetEpoch()}
	for index := range 2 {
		s = openStore(t, config)
		if epochs = append(epochs, s.GetEpoch()); len(s.ReadJournal()) != index {
			t.Errorf("start %d: values %v, expected %d", index, s.ReadJournal(), index)
		}
		requireNoError(t, errors.Join(s.WriteJournal([]wire.JournalWrite{{Key: "b", Value: []byte{1}}}), s.Close()))
	}
	if epochs[0] == epochs[1] || epochs[1] != epochs[2] {
		t.Errorf("epochs %x, expected exactly one change", epochs)
	}
}

// damagedFileSystem cannot open one file, under any name.
type damagedFileSystem struct {
	OSFileSystem
	damaged os.FileInfo
}

func (d damagedFileSystem) OpenFile(path string, flag int) (File, error) {
	if info, err := os.Stat(path); err == nil && os.SameFile(info, d.damaged) {
		return nil, syscall.EIO
	}
	return d.OSFileSystem.OpenFile(path, flag)
}

func TestAnotherOwnerInheritsNoJournal(t *testing.T) {
	config := buildConfig(newMemoryFileSystem(1))
	for index, owner := range []string{"15", "15", "14", "14"} {
		config.Owner = owner
		s := openStore(t, config)
		if _, exists := s.ReadJournal()["a/valve"]; exists != (index == 1) {
			t.Errorf("start %d with owner %s: the actuator exists: %t", index, owner, exists)
		}
		if owner == "15" {
			requireNoError(t, s.WriteJournal([]wire.JournalWrite{{Key: "a/valve", Value: []byte{1}}}))
		}
		requireNoError(t, s.Close())
	}
}

func TestJournalTakesAnyNumberOfBatchesOnAFullDisk(t *testing.T) {
	c := startJournalClient(t, 1)
	c.fileSystem.capacity = c.fileSystem.countUsedBytes()
	if _, err := appendNumbers(c.store, 3); !isDiskFull(err) {
		t.Fatalf("append error %v, expected a full disk", err)
	}
	for range 300 {
		requireNoError(t, c.writeBatch(journal.ReservedSize/4))
	}
	if err := c.writeBatch(2 * journal.ReservedSize); !isDiskFull(err) || c.store.Status().JournalError == nil {
		t.Fatalf("error %v beyond the reserve, status %+v; expected a full disk", err, c.store.Status())
	}
	c.fileSystem.capacity = 0
	requireNoError(t, c.store.WriteJournal(nil)) // includes the failed batch
	c.allowed = c.allowed[1:]
	c.fileSystem.cutPower()
	requireNoError(t, c.open())
}

// countingFileSystem counts the bytes that are written.
type countingFileSystem struct {
	*memoryFileSystem
	writtenSize *int
}

type countingFile struct {
	File
	writtenSize *int
}

func (c countingFileSystem) OpenFile(path string, flag int) (File, error) {
	file, err := c.memoryFileSystem.OpenFile(path, flag)
	return countingFile{file, c.writtenSize}, err
}

func (c countingFile) WriteAt(data []byte, offset int64) (int, error) {
	*c.writtenSize += len(data)
	return c.File.WriteAt(data, offset)
}

func buildCursorWrite(subjectIndex int) wire.JournalWrite {
	return wire.JournalWrite{Key: fmt.Sprint("c/valve/pump/", subjectIndex), Value: fmt.Appendf(nil, "%070d", rand.Uint64())}
}

func writeCursors(t testing.TB, s *Store, subjectCount int) {
	var writes []wire.JournalWrite
	for index := range subjectCount {
		writes = append(writes, buildCursorWrite(index))
	}
	requireNoError(t, s.WriteJournal(writes))
}

func TestCostOfAJournalBatchDoesNotGrowWithHistory(t *testing.T) {
	const batchCount, maxBytesPerBatch = 20000, 800
	for _, subjectCount := range []int{10, 10000} {
		m, writtenSize := newMemoryFileSystem(1), 0
		s := openStore(t, buildConfig(countingFileSystem{m, &writtenSize}))
		writeCursors(t, s, subjectCount)
		writtenSize, m.syncCount = 0, 0
		usedSize := m.countUsedBytes()
		for index := range batchCount {
			requireNoError(t, s.WriteJournal([]wire.JournalWrite{buildCursorWrite(index % subjectCount)}))
		}
		if writtenSize > batchCount*maxBytesPerBatch || m.syncCount > batchCount*101/100 || m.countUsedBytes() != usedSize {
			t.Errorf("%d subjects: %d bytes and %d syncs for %d batches, and growth from %d to %d bytes",
				subjectCount, writtenSize, m.syncCount, batchCount, usedSize, m.countUsedBytes())
		}
	}
}

func TestJournalBatchWaitsForNoAppend(t *testing.T) {
	fileSystem := &blockingFileSystem{isBlocked: make(chan struct{}), release: make(chan struct{})}
	s := openStore(t, Config{Directory: t.TempDir() + "/store", FileSystem: fileSystem})
	writeCursors(t, s, 1)
	fileSystem.blockOnce = sync.OnceFunc(func() { close(fileSystem.isBlocked); <-fileSystem.release })
	var appending sync.WaitGroup
	appending.Go(func() { _, _ = appendNumbers(s, 1) })
	<-fileSystem.isBlocked
	writeCursors(t, s, 2)
	close(fileSystem.release)
	appending.Wait()
	requireNoError(t, s.Close())
}

// blockingFileSystem calls blockOnce, if set, when an append syncs its marker.
type blockingFileSystem struct {
	OSFileSystem
	blockOnce          func()
	isBlocked, release chan struct{}
}

func (b *blockingFileSystem) SyncDirectory(path string) error {
	if b.blockOnce != nil && filepath.Base(path) == StateDirectoryName {
		b.blockOnce()
	}
	return b.OSFileSystem.SyncDirectory(path)
}

func TestEarlierReleasesRefuseADirectoryWithAJournal(t *testing.T) {
	m := buildLegacyDisk(t, true)
	s := openStore(t, buildConfig(m))
	m.cutPower()
	// Each of them fails on this error for a state whose name starts with "consumer".
	if _, _, err := readStateFile(m, testDirectory+"/state/consumer._journal2.state"); !errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("error %v, expected ErrUnsupportedVersion", err)
	}
	if states, err := s.ReadStates(); err != nil || states[guardStateName] != nil {
		t.Errorf("states %q, error %v, expected neither the guard nor an error", states, err)
	}
}

func TestFourthReleaseRefusesADirectoryThatThisOneHasOpened(t *testing.T) {
	m := buildLegacyDisk(t, true)
	first := openStore(t, buildConfig(m))
	requireNoError(t, m.Rename(first.buildStatePath(guardStateName), first.buildStatePath(previousGuardStateName)))
	m.restartProcess()
	second := openStore(t, buildConfig(m))
	m.cutPower()
	// That release exempts only its own guard from the check of the consumers' states.
	if err := second.readGuard(guardStateName); !errors.Is(err, ErrUnsupportedVersion) || second.GetEpoch() != first.GetEpoch() {
		t.Errorf("error %v, expected ErrUnsupportedVersion and the same epoch", err)
	}
}

// runDuringAppends appends batches of 4 MiB until the benchmark ends.
func runDuringAppends(b *testing.B, s *Store) {
	var appending sync.WaitGroup
	appending.Go(func() {
		for number := 1; b.Context().Err() == nil; {
			var records []pendingRecord
			for ; len(records) < 64; number++ {
				records = append(records, buildSizedRecord(3*number, 65536))
			}
			_, _ = s.appendRecords(records)
			_, _ = s.Prune(int64(3*number-1000), nil)
		}
	})
	b.Cleanup(appending.Wait)
}

// BenchmarkAcknowledgement compares one batch of the journal with the replacement of a state file of the same contents.
func BenchmarkAcknowledgement(b *testing.B) {
	for _, condition := range []string{"idle", "catch-up"} {
		for _, subjectCount := range []int{10, 2000} {
			for _, method := range []string{"journal", "state"} {
				b.Run(fmt.Sprintf("%s/subjects=%d/%s", condition, subjectCount, method), func(b *testing.B) {
					s := openStore(b, Config{Directory: b.TempDir()})
					b.Cleanup(func() { requireNoError(b, s.Close()) })
					if writeCursors(b, s, subjectCount); condition == "catch-up" {
						runDuringAppends(b, s)
					}
					state := make([]byte, 94*subjectCount)
					measureLatency(b, func() error {
						if method == "state" {
							return s.WriteState("consumer.valve", state)
						}
						return s.WriteJournal([]wire.JournalWrite{buildCursorWrite(rand.IntN(subjectCount))})
					})
				})
			}
		}
	}
}

func measureLatency(b *testing.B, write func() error) {
	var latencies []time.Duration
	for b.Loop() {
		startTime := time.Now()
		requireNoError(b, write())
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "median-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}
