package store

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"marrowbasin.example/quorumcast/record"
)

// State says whether an entry's envelope and payload can be read.
type State uint8

const (
	// StateStored entries are readable, as far as is known.
	StateStored State = iota
	// StateDamaged entries failed a read or a checksum. Appending the same
	// order repairs the entry under its sequence number.
	StateDamaged
	// StatePruned entries keep their metadata, but no envelope or payload.
	StatePruned
	// StateLost entries have only a sequence number: they were retired, or both copies of their
	// metadata were destroyed under an earlier version. Skip them when listing orders.
	StateLost
)

// Entry is the metadata of one delivery. Times are Unix milliseconds.
type Entry struct {
	Sequence     uint64 // from 1, without gaps
	ID           record.OrderID
	Generation   uint32
	PayloadSize  uint32
	IssuedAt     int64
	Version      int64 // as record.Header.GetVersion returns it
	ExpiresAt    int64 // 0 = none
	DeliveredAt  int64
	Subject      string
	TargetGroups []string
	OneShot      bool
	Tombstone    bool
	Compressed   bool
	Recovered    bool
	Published    bool
	State        State

	startID uint32
	// retiredTag is zero except in a result of ReadRetired.
	retiredTag [cursorTagSize]byte
}

func (m *metadata) toEntry(sequence uint64) Entry {
	if m.state == StateLost {
		return Entry{Sequence: sequence, State: StateLost}
	}
	labels, version := m.splitVersion()
	subject, targetGroups := decodeLabels(labels)
	isCritical := m.flags&flagCritical != 0
	return Entry{
		Sequence: sequence, ID: m.id, Generation: m.generation, PayloadSize: m.payloadSize,
		IssuedAt: m.issuedAt, ExpiresAt: m.expiresAt, DeliveredAt: m.deliveredAt,
		Subject: subject, TargetGroups: targetGroups, Version: version,
		Tombstone: isCritical && m.payloadSize == 0, Compressed: isCritical && m.payloadSize > 0,
		OneShot: m.flags&flagOneShot != 0, Recovered: m.flags&flagRecovered != 0, Published: m.flags&flagPublished != 0,
		State: m.state, startID: m.startID,
	}
}

// Rank returns the position of the order among those of its subject.
func (e Entry) Rank() record.Rank {
	return record.Rank{Generation: e.Generation, Version: e.Version, ID: e.ID}
}

const cursorTagSize = 8

// Cursor returns the text that Store.ResolveCursor maps back to e.Sequence, in
// this log only. It survives restarts, repair, pruning and retirement.
func (e Entry) Cursor() string { return fmt.Sprintf("%d-%x", e.Sequence, e.computeCursorTag()) }

func (e *Entry) computeCursorTag() [cursorTagSize]byte {
	if e.retiredTag != [cursorTagSize]byte{} {
		return e.retiredTag
	}
	input := byteOrder.AppendUint32(e.ID[:], e.startID)
	input = byteOrder.AppendUint64(input, e.Sequence)
	digest := sha256.Sum256(byteOrder.AppendUint64(input, uint64(e.DeliveredAt)))
	return [cursorTagSize]byte(digest[:])
}

// ResolveCursor returns the sequence number of the entry that cursor came
// from, or 0 for the empty cursor. It returns ErrCursorMismatch if this log
// does not hold that delivery, as after a wipe or a restore from a backup.
func (s *Store) ResolveCursor(cursor string) (uint64, error) {
	if cursor == "" {
		return 0, nil
	}
	sequenceText, tag, _ := strings.Cut(cursor, "-")
	sequence, err := strconv.ParseUint(sequenceText, 10, 64)
	if err != nil || len(tag) != 2*cursorTagSize || strings.Trim(tag, "0123456789abcdef") != "" {
		return 0, fmt.Errorf("%w %.64q: expected the cursor field of a log entry, such as 17-9f86d081884c7d65",
			ErrInvalidCursor, cursor)
	}
	if entry, found := s.ReadIdentity(sequence); !found || entry.Cursor() != cursor {
		return 0, fmt.Errorf("cursor %s: %w (last sequence number %d); read again from the start and skip known order IDs",
			cursor, ErrCursorMismatch, s.LastSequence())
	}
	return sequence, nil
}

// LastSequence returns the newest sequence number, which is the entry count.
func (s *Store) LastSequence() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.count
}

// CountEntries returns the number of entries that are not retired.
func (s *Store) CountEntries() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.table.kept) + int(s.table.count-s.table.retiredCount)
}

// GetEntry returns the entry with a sequence number, without I/O.
func (s *Store) GetEntry(sequence uint64) (Entry, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if sequence == 0 || sequence > s.table.count {
		return Entry{}, false
	}
	return s.table.get(sequence).toEntry(sequence), true
}

// ReadIdentity is GetEntry, but returns a retired entry as ReadRetired does.
func (s *Store) ReadIdentity(sequence uint64) (Entry, bool) {
	entry, found := s.GetEntry(sequence)
	if found && entry.State == StateLost {
		for retired := range s.ReadRetired(sequence) {
			return retired, true
		}
	}
	return entry, found
}

// FindEntry returns the entry of an order, without I/O.
func (s *Store) FindEntry(id record.OrderID) (Entry, bool) {
	return s.GetEntry(s.findSequence(id))
}

func (s *Store) findSequence(id record.OrderID) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.find(id)
}

// Entries iterates, without I/O, over the entries that follow afterSequence,
// up to the end of the log, without the retired ones. The loop body may call any method of the store.
func (s *Store) Entries(afterSequence uint64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for sequence := afterSequence; ; {
			s.mutex.RLock()
			sequence = s.table.findNext(sequence)
			s.mutex.RUnlock()
			if entry, found := s.GetEntry(sequence); !found || !yield(entry) {
				return
			}
		}
	}
}
