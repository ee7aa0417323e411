package store

import (
	"errors"
	"fmt"
	"io"
	"os"

	"marrowbasin.example/quorumcast/record"
)

// readAheadSize covers an ordinary envelope, so that a record takes one read.
const readAheadSize = 1024

// Record is an entry with its contents. The caller owns the slices, which
// overlap if the payload is inline.
type Record struct {
	Entry
	Envelope []byte
	Payload  []byte // the whole payload, inline or not, without expansion

	isInline bool
}

// Read returns the entry with a sequence number, checked against its
// checksums. With ErrPruned or ErrDamaged, the Entry of the result is valid.
func (s *Store) Read(sequence uint64) (Record, error) {
	for {
		location, found := s.getMetadata(sequence)
		if !found {
			return Record{}, fmt.Errorf("read sequence number %d: %w", sequence, ErrNotFound)
		}
		result := Record{Entry: location.toEntry(sequence)}
		switch location.state {
		case StatePruned:
			return result, fmt.Errorf("read order %s: %w", location.id, ErrPruned)
		case StateLost:
			return result, fmt.Errorf("read sequence number %d: %w: no copy of its header remains", sequence, ErrDamaged)
		}
		header, body, err := s.readRecord(&location)
		if !s.updateDamageState(sequence, &location, err) {
			continue // pruned or repaired during the read
		}
		if err != nil {
			result.State = StateDamaged
			return result, fmt.Errorf("read order %s: %w: %w", location.id, ErrDamaged, err)
		}
		payloadEnd := header.payloadOffset + header.payloadSize
		result.State = StateStored
		result.Envelope = body[:header.envelopeSize:header.envelopeSize]
		result.Payload = body[header.payloadOffset:payloadEnd:payloadEnd]
		result.isInline = payloadEnd <= header.envelopeSize
		return result, nil
	}
}

// ReadExpandedPayload returns the payload for applications. It fails like Read, or with record.ErrInvalidCompression.
func (s *Store) ReadExpandedPayload(sequence uint64) ([]byte, error) {
	stored, err := s.Read(sequence)
	if err != nil || !stored.Compressed {
		return stored.Payload, err
	}
	envelope, err := record.DecodeEnvelope(s.config.Network, stored.Envelope)
	if err != nil {
		return nil, fmt.Errorf("read order %s: %w: %w", stored.ID, ErrDamaged, err)
	}
	return envelope.Header().ExpandPayload(stored.Payload)
}

// ReadOrder returns an order's envelope, and its payload unless that is inline.
func (s *Store) ReadOrder(id record.OrderID) (envelope, payload []byte, err error) {
	sequence := s.findSequence(id)
	if sequence == 0 {
		return nil, nil, fmt.Errorf("read order %s: %w", id, ErrNotFound)
	}
	result, err := s.Read(sequence)
	if result.isInline {
		result.Payload = nil
	}
	return result.Envelope, result.Payload, err
}

func (s *Store) getMetadata(sequence uint64) (metadata, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if sequence == 0 || sequence > s.table.count {
		return metadata{}, false
	}
	return *s.table.get(sequence), true
}

func (s *Store) readRecord(location *metadata) (header recordHeader, body []byte, err error) {
	path := s.buildSegmentPath(location.segment, dataExtension)
	err = useFile(s.config.FileSystem, path, os.O_RDONLY, func(file File) error {
		size := fixedHeaderSize + len(location.labels) + int(location.payloadSize) + readAheadSize
		for {
			data := make([]byte, size)
			count, readErr := file.ReadAt(data, int64(location.offset))
			var valid bool
			if header, valid = decodeRecordHeader(data[:count]); valid && header.headerSize()+header.bodySize() > size {
				size = header.headerSize() + header.bodySize()
				continue
			}
			// An error past the end of this record does not concern it.
			if header, body, valid = decodeRecord(data[:count]); valid && header.id == location.id {
				return nil
			}
			if readErr != nil && !errors.Is(readErr, io.EOF) {
				return readErr
			}
			return fmt.Errorf("checksum mismatch in %s at offset %d", path, location.offset)
		}
	})
	return header, body, err
}

// updateDamageState records the outcome of reading the record at location. It
// returns false if the entry's record is no longer there.
func (s *Store) updateDamageState(sequence uint64, location *metadata, readErr error) bool {
	state := StateStored
	if readErr != nil {
		state = StateDamaged
	} else if location.state == StateStored {
		return true
	}
	s.mutex.Lock()
	current := s.table.get(sequence)
	isCurrent := current.state != StatePruned && current.segment == location.segment && current.offset == location.offset
	isChanged := isCurrent && current.state != state
	if isChanged {
		s.setEntryState(current, state)
		s.signalChange()
	}
	entry := current.toEntry(sequence)
	s.mutex.Unlock()
	if isChanged && state == StateDamaged {
		s.config.Logger.Error("a log entry is damaged and will be fetched again",
			"sequence", sequence, "order_id", entry.ID, "error", readErr)
		if s.config.OnDamage != nil {
			s.config.OnDamage(entry)
		}
	}
	return isCurrent
}

// ListDamaged returns the sequence numbers of the entries in StateDamaged, in ascending order, without I/O.
func (s *Store) ListDamaged() (sequences []uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for sequence, entry := range s.table.iterateEntries() {
		if entry.state == StateDamaged {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}
