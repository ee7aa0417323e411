// Package store is the durable log of delivered orders, and the journal and the named state
// files beside it. A synced append to the log is the delivery.
//
// The log is a series of segments. Each has a data file of checksummed records
// and an index file that repeats their headers. Append syncs the data
// file and then extends the index, so an index record both proves that its
// order was delivered and identifies the order if the data file is damaged.
// FORMAT.md specifies the format, and docs/storage.md the effect of each failure.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Errors that callers distinguish with errors.Is.
var (
	ErrLocked             = errors.New("the data directory is in use by another process")
	ErrUnsupportedVersion = errors.New("unsupported storage format; upgrade quorumcast")
	ErrWrongNetwork       = errors.New("the log belongs to another network; use a new data directory")
	ErrNotFound           = errors.New("no such entry in the log")
	ErrPruned             = errors.New("the order's body was pruned")
	ErrDamaged            = errors.New("stored data is damaged")
	ErrBranchUnknown      = errors.New("the record of a pin or a fork is lost")
	ErrInvalidCursor      = errors.New("invalid cursor")
	ErrCursorMismatch     = errors.New("the cursor is from another log, or the disk was wiped or restored")
	ErrRetiredUnreadable  = errors.New("cannot tell whether an old order was delivered before, so it is not stored")
	ErrNotWritable        = errors.New("the store is closed or read-only")
)

// Names inside Config.Directory.
const (
	LogDirectoryName   = "log"
	StateDirectoryName = "state"
	LockFileName       = "lock"
)

const (
	// defaultSegmentSize is the unit of pruning: six days of ordinary traffic.
	defaultSegmentSize = 4 << 20
	// minSegmentCount segments fit under a disk cap, so that pruning one
	// removes a small share of the retained orders.
	minSegmentCount = 8
	// MinDiskCap is the smallest Config.MaxDiskBytes other than 0.
	MinDiskCap = 1 << 20
)

// Config configures Open.
type Config struct {
	// Directory holds all files of the store. Open creates it; its parent must exist.
	Directory string
	Network   record.NetworkID
	// NeverRunPath, if set, names the file that a first enrollment creates. Open removes it: see IsNeverRun.
	NeverRunPath string
	// Owner, if set, identifies the device. A store that was last opened with another one starts a new epoch.
	Owner string
	// FileSystem defaults to OSFileSystem.
	FileSystem FileSystem
	// MaxDiskBytes is the size of the log above which Prune removes bodies
	// that are still inside the window. 0 means no cap.
	MaxDiskBytes int64
	// ReadOnly opens a snapshot of the log without the lock and changes no
	// file. A daemon may be running on the directory.
	ReadOnly bool
	// OnDamage, if set, is called when a read or Scrub moves an entry to
	// StateDamaged, on the goroutine of that call. It must not block. Damage
	// found by Open shows in Entry.State only.
	OnDamage func(Entry)
	// OnSynced, if set, is called during an append, between the sync of its records and that of the marker.
	OnSynced func([]record.OrderID)
	// Logger defaults to discarding.
	Logger *slog.Logger

	segmentSize int // overridden by tests
}

// Store is an open data directory. All methods are safe for concurrent use,
// and reads never wait for a write or a sync.
type Store struct {
	config           Config
	logDirectory     string
	stateDirectory   string
	startID          uint32 // see metadata.startID
	epoch            uint64
	isNeverRun       bool
	numbering        numbering
	hasLostStateFile bool
	// legacyGeneration is the generation in legacySynchronizedName, or 0.
	legacyGeneration uint32

	// writeMutex serializes changes to the log's files. It is taken before mutex.
	writeMutex   sync.Mutex
	active       *activeSegment // nil until the next append needs one
	unsyncedTail []recordHeader // see showUnsyncedTail
	// compaction is nil unless the next Prune has one to finish.
	compaction *compaction
	// retiredIssuedAt is the newest issue time of a retired entry, and failedRetirement the argument of the last Retire that failed.
	retiredIssuedAt, failedRetirement int64
	lostRetiredCount                  uint64

	// stateMutex serializes changes to state files. It is taken after writeMutex.
	stateMutex sync.Mutex
	lock       io.Closer // nil if read-only or closed; changed under both mutexes above

	journal journalFile
	// journalSequence is the value for the next marker.
	journalSequence atomic.Uint64

	// markerMutex guards the next two fields. It is taken after writeMutex or stateMutex.
	markerMutex sync.Mutex
	marker      marker
	epochWrites []func() error // see saveEpoch

	// mutex guards the fields below and is never held during I/O. Holders of
	// writeMutex may read segments without it.
	mutex                 sync.RWMutex
	table                 entryTable
	segments              []segment
	stateCounts           [StateLost + 1]int // of entries, with those in numbering; the count for StateStored is unused
	criticalStates        map[string]bool    // the names of those on disk; changed under stateMutex too
	isCapUnmet            bool
	damagedRetiredCount   uint64
	epochError            error
	appendError           error
	stateErrors           map[string]error
	stateWriteStartedAt   time.Time
	journalError          error
	journalWriteStartedAt time.Time
	changeSignal          chan struct{}
}

// Status describes the health and size of a Store.
type Status struct {
	EntryCount   uint64
	DamagedCount int
	PrunedCount  int
	LostCount    int
	// LostRetiredCount is the number of records that the end of the file of retired entries lacked at the start,
	// or that the latest Scrub has found damaged.
	LostRetiredCount uint64
	RetiredBytes     int64 // the size that it should have
	DiskBytes        int64 // of the log
	// IsCapUnmet means that the latest Prune left the log above Config.MaxDiskBytes.
	IsCapUnmet bool
	// WriteError is not nil while the latest append, or the latest write of
	// the journal or of any state file, has failed. JournalError is that of the journal.
	WriteError, JournalError error
	// These times are zero unless a write of a state, or of the journal, is in progress.
	StateWriteStartedAt, JournalWriteStartedAt time.Time

	epochError error
}

// Open locks the directory, creates the log if there is none, and recovers it
// from any crash. Damage does not make it fail: see Status and Entry.State.
func Open(config Config) (*Store, error) {
	if config.MaxDiskBytes != 0 && config.MaxDiskBytes < MinDiskCap {
		return nil, fmt.Errorf("disk cap of %d bytes is below the minimum of %d; raise it, or use 0 for no cap",
			config.MaxDiskBytes, MinDiskCap)
	}
	if config.FileSystem == nil {
		config.FileSystem = OSFileSystem{}
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.segmentSize == 0 {
		config.segmentSize = defaultSegmentSize
		if config.MaxDiskBytes != 0 {
			config.segmentSize = int(min(defaultSegmentSize, config.MaxDiskBytes/minSegmentCount))
		}
	}
	s := &Store{
		config:         config,
		logDirectory:   filepath.Join(config.Directory, LogDirectoryName),
		startID:        rand.Uint32(),
		stateDirectory: filepath.Join(config.Directory, StateDirectoryName),
		criticalStates: map[string]bool{},
		stateErrors:    map[string]error{},
		changeSignal:   make(chan struct{}),
	}
	err := s.prepareDirectory()
	if err == nil {
		err = s.load()
	}
	if errors.Is(err, errManifestChanged) {
		return Open(config)
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("open the log in %s: %w", config.Directory, err), s.Close())
	}
	return s, nil
}

// prepareDirectory takes the lock, and makes durable whatever names a killed
// predecessor created or renamed without syncing.
func (s *Store) prepareDirectory() error {
	if s.config.ReadOnly {
		return nil
	}
	lock, err := s.lockDirectory()
	if IsDiskFault(err) && s.isUnused() { // The store is empty, and saveEpoch takes the lock before any other write.
		deferred := new(deferredLock)
		lock, s.epochWrites = deferred, append(s.epochWrites, func() error { return s.takeDeferredLock(deferred) })
	} else if err != nil {
		return err
	}
	s.lock, s.journal.isWritable = lock, true
	if err := s.finishStateDirectoryReplacement(); err != nil {
		return err
	}
	if len(s.epochWrites) > 0 {
		s.epochWrites = append(s.epochWrites, s.syncDirectories)
		return nil
	}
	_, err = s.writeOrDefer(s.syncDirectories)
	return err
}

func (s *Store) syncDirectories() error {
	fileSystem := s.config.FileSystem
	for _, name := range []string{LogDirectoryName, StateDirectoryName} {
		path := filepath.Join(s.config.Directory, name)
		if err := fileSystem.MakeDirectory(path); err != nil {
			return err
		}
		if err := fileSystem.SyncDirectory(path); err != nil {
			return err
		}
	}
	if err := fileSystem.SyncDirectory(s.config.Directory); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(s.config.Directory))
}

// Close releases the files and the lock. Every delivery is already durable.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.lock == nil {
		return nil
	}
	err := errors.Join(s.closeJournal(), s.closeActiveSegment(), s.lock.Close())
	s.lock = nil
	return err
}

// Status returns the current health and size.
func (s *Store) Status() Status {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	status := Status{
		EntryCount:            s.table.count,
		RetiredBytes:          int64(s.table.retiredCount) * retiredRecordSize,
		DamagedCount:          s.stateCounts[StateDamaged],
		PrunedCount:           s.stateCounts[StatePruned],
		LostCount:             s.stateCounts[StateLost],
		LostRetiredCount:      s.lostRetiredCount + s.damagedRetiredCount,
		StateWriteStartedAt:   s.stateWriteStartedAt,
		IsCapUnmet:            s.isCapUnmet,
		WriteError:            cmp.Or(s.appendError, s.epochError, s.journalError),
		JournalError:          s.journalError,
		JournalWriteStartedAt: s.journalWriteStartedAt,
		epochError:            s.epochError,
	}
	status.DiskBytes = status.RetiredBytes
	for _, segment := range s.segments {
		status.DiskBytes += int64(segment.dataSize + segment.indexSize)
	}
	for _, err := range s.stateErrors {
		if status.WriteError == nil {
			status.WriteError = err
		}
	}
	return status
}

// Changed returns a channel that is closed when an entry is next delivered or
// changes its State. Call it before reading, so that no change is missed.
func (s *Store) Changed() <-chan struct{} {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.changeSignal
}

// signalChange requires s.mutex.
func (s *Store) signalChange() {
	close(s.changeSignal)
	s.changeSignal = make(chan struct{})
}

// setEntryState requires s.mutex.
func (s *Store) setEntryState(entry *metadata, state State) {
	s.stateCounts[entry.state]--
	s.stateCounts[state]++
	entry.state = state
}

// applyRecord adds a durable record to the table: a new entry, or the new
// location of a repaired one. It requires s.mutex.
func (s *Store) applyRecord(header *recordHeader) {
	sequence, _ := s.numbering.findSequence(header.entryNumber)
	if sequence > s.table.count {
		s.stateCounts[StateLost] += int(sequence - s.table.count - 1)
	} else if state := s.table.get(sequence).state; state != StateLost || sequence > s.table.retiredCount {
		s.stateCounts[state]--
	}
	s.stateCounts[header.state]++
	s.table.set(sequence, header.metadata)
}
