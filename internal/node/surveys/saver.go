package surveys

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"marrowbasin.example/quorumcast/internal/node/journal"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The record is a journal. A key is a stationID, the number of a page of the indexTable, or summaryKey.
const (
	recordFileName = "results"
	pageKeySize    = 4
	// summaryKey has Store.Epoch and Store.lostUntil.
	summaryKey = "s"
	// unsavedMarkerName is an empty file, so that it needs no space on a full disk. It exists while the journal lacks results.
	unsavedMarkerName = "unsaved"
	// sequenceSuffix follows Store.Directory in the path of a file with the sequence number of the latest batch that was begun.
	// It is outside that directory, so it reveals a journal that is missing, truncated or could not be written.
	sequenceSuffix = ".sequence"
	sequenceSize   = 8
	directoryMode  = 0o750
	fileMode       = 0o640
	// saveTimeout is the longest time for which the disk delays a survey.
	saveTimeout = 5 * time.Second
	// saveRetryInterval follows a failed write, since each retry writes the whole journal.
	saveRetryInterval = time.Second
)

var errSaveTimeout = fmt.Errorf("the disk has not finished a write within %v", saveTimeout)

// saver is the part of a Store that writes it, in one goroutine at a time.
type saver struct {
	// contents and legacyPaths belong to that goroutine. Those files are deleted once the journal has their results.
	contents    *journal.Journal
	legacyPaths []string
	// commit, if set, replaces writeJournal.
	commit func([]wire.JournalWrite) error

	unsavedStations  map[*station]bool
	unsavedPages     map[uint32]bool
	isSummaryUnsaved bool
	// written is closed when the write that began at writtenAt has ended. It is nil while none runs.
	written   chan struct{}
	writtenAt time.Time
	// startedCount writes have begun. saveError is that of the last one that has ended.
	startedCount int
	saveError    error
}

type journalFile struct{ *os.File }

func (f journalFile) SyncData() error { return f.Sync() }

// loadJournal takes a missing file as empty. hasLoss means that both copies are damaged.
func loadJournal(path string) (contents *journal.Journal, hasLoss bool, err error) {
	content, err := os.ReadFile(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		contents, err = journal.Load(content)
	}
	return contents, err == nil && len(content) > 0 && contents.GetSequence() == 0, err
}

// readExpectedSequence returns 0 if no write has begun, or the file is lost.
func (s *Store) readExpectedSequence() uint64 {
	content, err := os.ReadFile(s.Directory + sequenceSuffix)
	if err != nil || len(content) != sequenceSize {
		return 0
	}
	return binary.BigEndian.Uint64(content)
}

// writeExpectedSequence ignores errors, since the results must be saved even if their loss could not be detected.
func (s *Store) writeExpectedSequence(sequence uint64, isSynced bool) {
	output, err := os.OpenFile(s.Directory+sequenceSuffix, os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return
	}
	if _, err := output.Write(binary.BigEndian.AppendUint64(nil, sequence)); err == nil && isSynced {
		_ = output.Sync()
		_ = safefile.SyncDirectory(filepath.Dir(s.Directory))
	}
	_ = output.Close()
}

// loadRecord requires s.mutex, as do the remaining methods of this file except saveChanges and writeJournal.
func (s *Store) loadRecord() error {
	contents, hasLoss, err := loadJournal(filepath.Join(s.Directory, recordFileName))
	if err != nil {
		return fmt.Errorf("read the saved results: %w", err)
	}
	hasLoss = hasLoss || contents.GetSequence() < s.readExpectedSequence()
	s.contents, s.stations, s.indexes, s.log, s.unmatched = contents, map[stationID]*station{}, newIndexTable(), headLog{}, map[*station]int64{}
	s.unsavedStations, s.unsavedPages, s.assigned, s.changes = map[*station]bool{}, map[uint32]bool{}, nil, nil
	s.firstCursor = uint64(time.Now().UnixNano())
	s.lastCursor = s.firstCursor
	values := contents.CopyValues()
	for key, value := range values {
		switch len(key) {
		case pageKeySize:
			s.indexes.loadPage(binary.BigEndian.Uint32([]byte(key)), value)
		case stationIDSize:
			if t, err := decodeStation(stationID([]byte(key)), value); err == nil {
				s.stations[t.id] = t
				s.advanceCursor(t)
			} else {
				hasLoss = true
				contents.DeferWrites([]wire.JournalWrite{{Key: key}})
			}
		}
	}
	summary := wire.NewReader(values[summaryKey])
	savedEpoch, lostUntil := summary.Uint64(), int64(summary.Uvarint())
	if lostUntil != 0 {
		s.lostUntil = time.UnixMilli(lostUntil)
	}
	s.readLog()
	if err := s.importLegacyFiles(); err != nil {
		s.stations = nil
		return fmt.Errorf("import the results of an earlier release: %w", err)
	}
	if _, err := os.Stat(filepath.Join(s.Directory, unsavedMarkerName)); err == nil || hasLoss {
		s.recordLoss(time.Now())
	}
	// The files of an earlier release have no epoch, so only GetRestoreTime tells whether they were restored.
	if hasEpoch := summary.Err() == nil; hasEpoch && savedEpoch != s.Epoch || !hasEpoch && s.legacyPaths == nil && s.Epoch != 0 && !s.IsFirstEpoch {
		s.recordLoss(s.OpenedAt)
		s.isSummaryUnsaved = true
	}
	s.isSummaryUnsaved = s.isSummaryUnsaved || s.legacyPaths != nil
	return nil
}

// hasUnsavedChanges ignores new indexes, which matter only beside a result.
func (s *Store) hasUnsavedChanges() bool { return len(s.unsavedStations) > 0 || s.isSummaryUnsaved }

// startSaving does nothing while a write runs, since the next one follows that.
func (s *Store) startSaving() {
	isRetryDue := s.saveError != nil && time.Since(s.writtenAt) >= saveRetryInterval
	if s.written != nil || !s.hasUnsavedChanges() && !isRetryDue {
		return
	}
	for s.computeResultSize() > s.MaxSize {
		s.deleteOldestResults()
	}
	summary := binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, s.Epoch), uint64(max(s.lostUntil.UnixMilli(), 0)))
	writes := []wire.JournalWrite{{Key: summaryKey, Value: summary}}
	for number := range s.unsavedPages {
		writes = append(writes, wire.JournalWrite{Key: string(binary.BigEndian.AppendUint32(nil, number)), Value: s.indexes.pages[number]})
	}
	for t := range s.unsavedStations {
		writes = append(writes, wire.JournalWrite{Key: string(t.id[:]), Value: t.encode()})
	}
	s.unsavedStations, s.unsavedPages, s.isSummaryUnsaved = map[*station]bool{}, map[uint32]bool{}, false
	s.written, s.writtenAt, s.startedCount = make(chan struct{}), time.Now(), s.startedCount+1
	go s.saveChanges(writes)
}

func (s *Store) computeResultSize() (size int64) {
	for _, t := range s.stations {
		size += int64(len(t.ranges))
	}
	return size
}

func (s *Store) saveChanges(writes []wire.JournalWrite) {
	commit := s.commit
	if commit == nil {
		commit = s.writeJournal
	}
	err := commit(writes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.written)
	if s.written, s.saveError = nil, err; s.hasUnsavedChanges() {
		s.startSaving()
	}
}

// writeJournal leaves writes in the journal's memory after an error.
func (s *Store) writeJournal(writes []wire.JournalWrite) error {
	// A sync is not needed for each batch: a number that lags after a power loss still reveals the loss of the file.
	sequence, isNew := s.contents.GetSequence()+1, s.contents.GetSequence() == 0
	s.writeExpectedSequence(sequence, isNew)
	err := safefile.MakeDirectory(s.Directory, directoryMode)
	output, openErr := os.OpenFile(filepath.Join(s.Directory, recordFileName), os.O_WRONLY|os.O_CREATE, fileMode)
	if err = errors.Join(err, openErr); err != nil {
		s.contents.DeferWrites(writes)
	} else if err = s.contents.Commit(journalFile{output}, writes); isNew {
		err = errors.Join(err, safefile.SyncDirectory(s.Directory))
	}
	if output != nil {
		err = errors.Join(err, output.Close())
	}
	markerPath := filepath.Join(s.Directory, unsavedMarkerName)
	if err != nil {
		// If both of these fail too, the loss is reported only until the process ends.
		s.writeExpectedSequence(sequence, true)
		_ = os.WriteFile(markerPath, nil, fileMode)
		return err
	}
	for _, path := range append(s.legacyPaths, markerPath) {
		_ = os.Remove(path) // A file that remains is merged again, or raises the alarm.
	}
	s.legacyPaths = nil
	return nil
}

// waitUntilSaved follows startSaving, and releases s.mutex meanwhile. It returns at once while a write is overdue.
func (s *Store) waitUntilSaved() error {
	lastCount := s.startedCount
	if s.hasUnsavedChanges() {
		lastCount++
	}
	for s.written != nil && s.startedCount <= lastCount && time.Since(s.writtenAt) < saveTimeout {
		written, delay := s.written, saveTimeout-time.Since(s.writtenAt)
		s.mutex.Unlock()
		select {
		case <-written:
		case <-time.After(delay):
		}
		s.mutex.Lock()
	}
	return s.getSaveError()
}

func (s *Store) getSaveError() error {
	if s.written != nil && time.Since(s.writtenAt) >= saveTimeout {
		return errSaveTimeout
	}
	return s.saveError
}

// Flush waits up to saveTimeout for the changes that are not on disk yet.
func (s *Store) Flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stations == nil { // A failed import has left changes that lack some results of its files.
		return nil
	}
	s.startSaving()
	return s.waitUntilSaved()
}
