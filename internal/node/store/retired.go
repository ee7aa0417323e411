package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"marrowbasin.example/quorumcast/record"
)

// The file retiredName, in the log directory, has a short record for each sequence number up to entryTable.retiredCount.
// It keeps a cursor valid, and an order from a second delivery, after the entry has left the table.
const (
	retiredName = "retired"
	// RetiredIDSize is the number of bytes that remain of the ID of a retired entry.
	RetiredIDSize     = 10
	retiredRecordSize = RetiredIDSize + cursorTagSize + 4 + 6 + 2
	// retiredBufferSize is the unit in which the file is read and written.
	retiredBufferSize = 1024 * retiredRecordSize
)

func (s *Store) buildRetiredPath() string { return filepath.Join(s.logDirectory, retiredName) }

func appendRetiredRecord(buffer []byte, entry Entry) []byte {
	start, tag := len(buffer), entry.computeCursorTag()
	buffer = append(append(buffer, entry.ID[:RetiredIDSize]...), tag[:]...)
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint32(buffer, entry.startID), uint64(entry.DeliveredAt)<<16)
	byteOrder.PutUint16(buffer[len(buffer)-2:], computeRetiredChecksum(buffer[start:], entry.Sequence))
	return buffer
}

func computeRetiredChecksum(encoded []byte, sequence uint64) uint16 {
	return uint16(computeChecksum(encoded[:retiredRecordSize-2])) ^ uint16(sequence)
}

func isRetiredRecordIntact(encoded []byte, sequence uint64) bool {
	return byteOrder.Uint16(encoded[retiredRecordSize-2:]) == computeRetiredChecksum(encoded, sequence)
}

// decodeRetiredRecord returns only the sequence number for a damaged record.
func decodeRetiredRecord(encoded []byte, sequence uint64) Entry {
	entry := Entry{Sequence: sequence, State: StateLost}
	if isRetiredRecordIntact(encoded, sequence) {
		copy(entry.ID[:], encoded[:RetiredIDSize])
		fields := encoded[RetiredIDSize+copy(entry.retiredTag[:], encoded[RetiredIDSize:]):]
		entry.startID, entry.DeliveredAt = byteOrder.Uint32(fields), int64(byteOrder.Uint64(fields[4:]))>>16
	}
	return entry
}

// writeRetiredRecords extends the file to the sequence number last. It requires s.writeMutex.
func (s *Store) writeRetiredRecords(last uint64) error {
	err := useFile(s.config.FileSystem, s.buildRetiredPath(), os.O_WRONLY|os.O_CREATE, func(file File) error {
		var buffer []byte
		for sequence := s.table.retiredCount + 1; sequence <= last; sequence++ {
			entry, _ := s.GetEntry(sequence)
			if buffer = appendRetiredRecord(buffer, entry); len(buffer) == retiredBufferSize || sequence == last {
				if _, err := file.WriteAt(buffer, int64(sequence)*retiredRecordSize-int64(len(buffer))); err != nil {
					return err
				}
				buffer = buffer[:0]
			}
		}
		return file.Sync()
	})
	if err != nil {
		return err
	}
	return s.config.FileSystem.SyncDirectory(s.logDirectory)
}

// CountRetired returns the highest sequence number that Retire may have removed.
func (s *Store) CountRetired() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.retiredCount
}

// ReadRetired iterates from the sequence number first to CountRetired. Each entry has StateLost, its cursor, its
// DeliveredAt and RetiredIDSize bytes of its ID, or only its sequence number if its record is unreadable.
func (s *Store) ReadRetired(first uint64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		err := s.scanRetired(first, func(sequence uint64, encoded []byte) bool { return yield(decodeRetiredRecord(encoded, sequence)) })
		if err != nil {
			s.config.Logger.Warn("cannot read the records of retired entries", "error", err)
		}
	}
}

// scanRetired passes each record to visit until that returns false. A record that the file lacks or that cannot be read is zero.
// It returns the first failure of a read, which says nothing about the records.
func (s *Store) scanRetired(first uint64, visit func(sequence uint64, encoded []byte) bool) (firstErr error) {
	buffer, unread := make([]byte, retiredBufferSize), []byte(nil)
	for sequence, last := first, s.CountRetired(); sequence <= last; sequence, unread = sequence+1, unread[retiredRecordSize:] {
		if len(unread) == 0 {
			unread = buffer[:min(last-sequence+1, retiredBufferSize/retiredRecordSize)*retiredRecordSize]
			clear(unread)
			err := useFile(s.config.FileSystem, s.buildRetiredPath(), os.O_RDONLY, func(file File) error {
				_, err := file.ReadAt(unread, int64(sequence-1)*retiredRecordSize)
				return err
			})
			if !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
				firstErr = cmp.Or(firstErr, err)
			}
		}
		if !visit(sequence, unread[:retiredRecordSize]) {
			break
		}
	}
	return firstErr
}

// scrubRetired adds the damaged records to Status.LostRetiredCount. One that an operator has set to zeros is an accepted loss.
func (s *Store) scrubRetired() error {
	var damagedCount uint64
	err := s.scanRetired(1, func(sequence uint64, encoded []byte) bool {
		if !isRetiredRecordIntact(encoded, sequence) && [retiredRecordSize]byte(encoded) != [retiredRecordSize]byte{} {
			damagedCount++
		}
		return true
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damagedRetiredCount = damagedCount
	return err
}

// mayBeRetired reports whether the table lacks an order that is old enough, as a head is that the device has begun to need.
func (s *Store) mayBeRetired(pending *pendingRecord) bool {
	return pending.issuedAt <= s.retiredIssuedAt && s.findSequence(pending.id) == 0
}

// findRetired returns the retired entries of records. It reads the whole file if mayBeRetired holds for one.
// With an error, any such record that the result lacks may be retired too.
func (s *Store) findRetired(records []pendingRecord) (map[record.OrderID]Entry, error) {
	ids, entries := map[[RetiredIDSize]byte]record.OrderID{}, map[record.OrderID]Entry{}
	for index := range records {
		if id := records[index].id; s.mayBeRetired(&records[index]) {
			ids[[RetiredIDSize]byte(id[:])] = id
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	err := s.scanRetired(1, func(sequence uint64, encoded []byte) bool {
		entry := decodeRetiredRecord(encoded, sequence)
		if id, isSought := ids[[RetiredIDSize]byte(entry.ID[:])]; isSought {
			entries[id] = entry
		}
		return true
	})
	if err != nil && len(entries) < len(ids) {
		return entries, fmt.Errorf("%w: %w; if this lasts, restore or delete %s", ErrRetiredUnreadable, err, s.buildRetiredPath())
	}
	return entries, nil
}
