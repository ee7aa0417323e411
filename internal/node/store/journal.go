package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/node/journal"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// JournalDirectoryName is inside Config.Directory. It holds only the journal, so that it can be renamed if that inode is damaged.
	JournalDirectoryName = "journal"
	journalFileName      = "values"

	// journalStampKey holds a journalStamp.
	journalStampKey       = ""
	journalStampFixedSize = 32
	// maxJournalReadCount bounds the reads of a read-only store, whose daemon may compact the journal at any time.
	maxJournalReadCount = 10
)

// journalStamp is written with each batch, and binds the journal to its file, its device and its log.
type journalStamp struct {
	epoch, entryCount uint64
	identity          fileIdentity
	owner             string
}

func (s journalStamp) encode() (encoded []byte) {
	for _, field := range []uint64{s.epoch, s.entryCount, s.identity.birthTime, s.identity.inode} {
		encoded = byteOrder.AppendUint64(encoded, field)
	}
	return append(encoded, s.owner...)
}

func decodeJournalStamp(encoded []byte) journalStamp {
	if len(encoded) < journalStampFixedSize {
		return journalStamp{}
	}
	return journalStamp{
		epoch: byteOrder.Uint64(encoded), entryCount: byteOrder.Uint64(encoded[8:]), owner: string(encoded[journalStampFixedSize:]),
		identity: fileIdentity{birthTime: byteOrder.Uint64(encoded[16:]), inode: byteOrder.Uint64(encoded[24:])},
	}
}

// journalFile is the journal of a Store. Its mutex is taken before Store.markerMutex, and no append or pruning holds it.
type journalFile struct {
	mutex    sync.Mutex
	contents *journal.Journal
	file     File // nil until the first write
	identity fileIdentity
	// hasDamagedInode means that the directory must be renamed before the file can be created.
	hasDamagedInode bool
	// isRecorded means that the marker on disk has a journal sequence number, which exposes the loss of the whole file.
	isRecorded bool
	isWritable bool
}

// journalEvidence is what Open found in the journal.
type journalEvidence struct {
	sequence uint64
	stamp    journalStamp
	isCopy   bool
}

func (s *Store) buildJournalPath() string {
	return filepath.Join(s.config.Directory, JournalDirectoryName, journalFileName)
}

// loadJournal must follow the listing of the markers and precede loadLog, so that a running daemon looks like no loss.
func (s *Store) loadJournal(minSequence uint64) (evidence journalEvidence, err error) {
	for range maxJournalReadCount {
		if evidence, err = s.readJournal(); err != nil || evidence.sequence >= minSequence || !s.config.ReadOnly {
			break
		}
	}
	if err == nil && s.config.Owner != "" && evidence.sequence > 0 && evidence.stamp.owner != s.config.Owner {
		s.journal.contents.DeleteValues() // What its consumers have acknowledged never reached this device's equipment.
	}
	return evidence, err
}

func (s *Store) readJournal() (journalEvidence, error) {
	var contents []byte
	var identity fileIdentity
	path := s.buildJournalPath()
	err := useFile(s.config.FileSystem, path, os.O_RDONLY, func(file File) (err error) {
		identity = getFileIdentity(file)
		contents, err = readContents(file, path)
		return err
	})
	if err != nil && !isUnreadable(err) && !errors.Is(err, fs.ErrNotExist) {
		return journalEvidence{}, err
	}
	s.journal.hasDamagedInode = isUnreadable(err) && contents == nil
	if s.journal.contents, err = journal.Load(contents); err != nil {
		return journalEvidence{}, fmt.Errorf("%s: %w", path, err)
	}
	stamp := decodeJournalStamp(s.journal.contents.CopyValues()[journalStampKey])
	return journalEvidence{sequence: s.journal.contents.GetSequence(), stamp: stamp, isCopy: !stamp.identity.isSameFile(identity)}, nil
}

// findJournalLoss is findLoss for the journal. An epoch inherits the journal of its predecessor until its first commit.
func (s *Store) findJournalLoss(found journalEvidence, newest marker) string {
	isOfEpoch := found.sequence > 0 && found.stamp.epoch == newest.epoch
	switch {
	case found.sequence < newest.journalSequence:
		return fmt.Sprintf("the journal ends at batch %d, expected at least %d", found.sequence, newest.journalSequence)
	case !isOfEpoch && newest.journalSequence > 0:
		return "the journal belongs to another epoch"
	case isOfEpoch && found.isCopy:
		return "the journal was restored from a copy"
	case isOfEpoch && s.config.Owner != "" && found.stamp.owner != s.config.Owner:
		return "the journal belongs to another device"
	case isOfEpoch && found.stamp.entryCount > s.table.count:
		return fmt.Sprintf("the log has %d entries, but had %d at the journal's last batch", s.table.count, found.stamp.entryCount)
	}
	return ""
}

// ReadJournal returns the last value of each key of the journal, without I/O. The caller must not modify the values.
// After a loss they can be older than the last successful WriteJournal, and GetEpoch then shows a new epoch.
func (s *Store) ReadJournal() map[string][]byte {
	s.journal.mutex.Lock()
	defer s.journal.mutex.Unlock()
	values := s.journal.contents.CopyValues()
	delete(values, journalStampKey)
	return values
}

// WriteJournal makes writes durable, all or none, with one sync. It waits for no append, and needs no free space unless the keys
// and values outgrow journal.ReservedSize. After an error they may or may not be on disk, and the next call includes them.
// Call AdvanceMarker afterwards.
func (s *Store) WriteJournal(writes []wire.JournalWrite) error {
	j := &s.journal
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if !j.isWritable {
		return ErrNotWritable
	}
	s.setJournalStatus(time.Now(), s.Status().JournalError)
	err := s.commitJournal(writes)
	if err != nil {
		err = fmt.Errorf("write the journal of cursors and results: %w; check the disk and its free space", err)
	}
	s.setJournalStatus(time.Time{}, err)
	return err
}

func (s *Store) setJournalStatus(writeStartedAt time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.journalWriteStartedAt, s.journalError = writeStartedAt, err
}

func (s *Store) commitJournal(writes []wire.JournalWrite) error {
	j := &s.journal
	if j.file == nil {
		if err := s.openJournalFile(); err != nil {
			j.contents.DeferWrites(writes)
			return err
		}
	}
	stamp := journalStamp{epoch: s.epoch, entryCount: s.LastSequence(), identity: j.identity, owner: s.config.Owner}
	writes = append(slices.Clip(writes), wire.JournalWrite{Key: journalStampKey, Value: stamp.encode()})
	if err := j.contents.Commit(dataSyncer{j.file}, writes); err != nil {
		return err
	}
	s.journalSequence.Store(j.contents.GetSequence())
	if j.isRecorded {
		return nil
	}
	err := s.advanceAndSyncMarker()
	j.isRecorded = err == nil
	return err
}

func (s *Store) openJournalFile() error {
	fileSystem, path := s.config.FileSystem, s.buildJournalPath()
	directory := filepath.Dir(path)
	if s.Status().epochError != nil {
		if err := s.saveEpoch(); err != nil {
			return err
		}
	}
	if s.journal.hasDamagedInode {
		if err := fileSystem.Rename(directory, fmt.Sprintf("%s%s%08x", directory, damagedDirectoryInfix, s.startID)); err != nil {
			return err
		}
		s.journal.hasDamagedInode = false
	}
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	if !s.journal.isRecorded {
		if err := cmp.Or(fileSystem.SyncDirectory(directory), fileSystem.SyncDirectory(s.config.Directory)); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	s.journal.file, s.journal.identity = file, getFileIdentity(file)
	return nil
}

// AdvanceMarker makes the marker cover the last batch of the journal, so that its loss or an older copy starts a new epoch.
// It does not sync, but can wait for an append, so a handout should not wait for it.
func (s *Store) AdvanceMarker() error {
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	if s.journalSequence.Load() == s.marker.journalSequence {
		return nil
	}
	return s.renameMarker(nil)
}

func (s *Store) closeJournal() error {
	j := &s.journal
	j.mutex.Lock()
	defer j.mutex.Unlock()
	file := j.file
	if j.file, j.isWritable = nil, false; file == nil {
		return nil
	}
	_ = s.AdvanceMarker() // Every batch is durable without it.
	return file.Close()
}

// dataSyncer adapts a File to package journal.
type dataSyncer struct{ File }

// SyncData omits the file's times if it can. Syncing those waits for the data of every append in progress on ext4.
func (d dataSyncer) SyncData() error {
	if file, canSyncData := d.File.(journal.File); canSyncData {
		return file.SyncData()
	}
	return d.Sync()
}
