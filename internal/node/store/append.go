package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"time"

	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxBatchSize bounds the envelope and payload bytes of one Append.
	MaxBatchSize = 256 << 20
	// writeBufferSize is the size at which a batch's records are written out,
	// so that a large batch is not copied in memory as a whole.
	writeBufferSize = 256 << 10
	// maxIndexSize ends a segment of small orders after about 1,800, since its entries stay in memory until the last is retired.
	maxIndexSize = defaultSegmentSize / retirementDivisor
)

// Order is the input of Append.
type Order struct {
	Order *record.VerifiedOrder
	// Payload is the whole payload, inline or not, already checked against Order.
	Payload []byte
	// Published flags an order that was handed to this peer locally.
	Published bool
	// IsAwaited flags an order that, if it is pruned, was fetched again for a consumer.
	IsAwaited bool
}

// pendingRecord is a record before it has a sequence number and a location.
type pendingRecord struct {
	recordHeader
	envelope       []byte
	payload        []byte // nil if inline
	replacesPruned bool
}

// activeSegment holds the open files of the last segment.
type activeSegment struct {
	data, index File
	// needsRollback is set while the data file may hold bytes of a failed append.
	needsRollback bool
}

// Append delivers a batch of orders, and returns the entries that it added. An order that the log already holds adds
// none, and is stored again under its sequence number if its record is damaged, or is pruned and the order is Published or IsAwaited.
// So is one with other signatures, because the stored ones may be of a branch that a pin abandoned.
// Readers see an order only after its sync. After an error they see none of the batch, or under a disk cap only the
// returned entries, and Append may be called again.
func (s *Store) Append(deliveredAt time.Time, orders []Order) ([]Entry, error) {
	records := make([]pendingRecord, len(orders))
	batchSize := 0
	for index, order := range orders {
		header := order.Order.Header()
		if len(order.Payload) != header.PayloadSize {
			return nil, fmt.Errorf("append order %s: payload size %d, expected %d",
				order.Order.ID(), len(order.Payload), header.PayloadSize)
		}
		records[index] = newPendingRecord(order.Order.ID(), header, order.Order.Encode(), order.Payload)
		records[index].deliveredAt = deliveredAt.UnixMilli()
		// A supplement can adopt an order after a recovery that left no snapshot. The lost disk may have held that order.
		if header.Generation < s.legacyGeneration {
			records[index].flags |= flagRecovered
		}
		if records[index].replacesPruned = order.Published || order.IsAwaited; order.Published {
			records[index].flags |= flagPublished
		}
		if batchSize += records[index].bodySize(); batchSize > MaxBatchSize {
			return nil, fmt.Errorf("append %d orders: batch exceeds %d bytes; split it", len(orders), MaxBatchSize)
		}
	}
	return s.appendRecords(records)
}

func newPendingRecord(id record.OrderID, header *record.Header, envelope, payload []byte) pendingRecord {
	pending := pendingRecord{envelope: envelope, payload: payload}
	pending.metadata = metadata{
		id: id, issuedAt: header.IssuedAt, expiresAt: header.ExpiresAt,
		generation: header.Generation, payloadSize: uint32(len(payload)),
		labels: encodeLabels(header.Subject, header.TargetGroups), flags: flagRanked,
	}
	pending.setVersion(header.GetVersion())
	if header.OneShot {
		pending.flags |= flagOneShot
	}
	if header.Tombstone || header.IsCompressed() {
		pending.flags |= flagCritical
	}
	pending.envelopeSize, pending.payloadOffset = uint32(len(envelope)), uint32(len(envelope))
	if header.Body == nil {
		if offset := bytes.Index(envelope, payload); offset >= 0 {
			pending.payloadOffset, pending.payload = uint32(offset), nil
		}
	}
	pending.bodyChecksum = crc32.Update(computeChecksum(envelope), castagnoli, pending.payload)
	return pending
}

func (s *Store) appendRecords(records []pendingRecord) ([]Entry, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil {
		return nil, ErrNotWritable
	}
	var delivered []Entry
	records, retiredErr := s.assignSequences(records)
	for len(records) > 0 {
		count := s.countFittingRecords(records)
		entries, err := s.appendToSegment(records[:count])
		if err != nil {
			return delivered, err
		}
		delivered, records = append(delivered, entries...), records[count:]
	}
	return delivered, retiredErr
}

// countFittingRecords returns how many of records go into the next segment. A segment is pruned as a whole,
// so under a disk cap a batch must not make one much larger than its share of the cap.
func (s *Store) countFittingRecords(records []pendingRecord) (count int) {
	if s.config.MaxDiskBytes == 0 {
		return len(records)
	}
	size := 0
	if s.hasRoomInActiveSegment() {
		size = s.segments[len(s.segments)-1].dataSize
	}
	for ; count < len(records) && size < s.config.segmentSize; count++ {
		size += records[count].headerSize() + records[count].bodySize()
	}
	return count
}

func (s *Store) hasRoomInActiveSegment() bool {
	return s.active != nil && s.segments[len(s.segments)-1].dataSize < s.config.segmentSize && s.segments[len(s.segments)-1].indexSize < maxIndexSize
}

// appendToSegment delivers all of records or none.
func (s *Store) appendToSegment(records []pendingRecord) ([]Entry, error) {
	if err := s.writeRecords(records); err != nil {
		err = fmt.Errorf("append %d orders to the log: %w; check the disk and its free space", len(records), err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.appendError = err
		return nil, err
	}
	// The index is written before readers see the batch, so that after a kill
	// every visible entry has both copies of its header.
	var indexRecords []byte
	ids := make([]record.OrderID, len(records))
	for index := range records {
		indexRecords, ids[index] = records[index].appendEncoded(indexRecords), records[index].id
	}
	summary := &s.segments[len(s.segments)-1]
	_, err := s.active.index.WriteAt(indexRecords, int64(summary.indexSize))
	if s.logIndexError(err); s.config.OnSynced != nil {
		s.config.OnSynced(ids)
	}
	// So is the marker, so that the loss of any visible entry starts a new epoch.
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	if err := cmp.Or(s.renameMarker(records), s.config.FileSystem.SyncDirectory(s.stateDirectory)); err != nil {
		s.config.Logger.Warn("cannot save the epoch marker; the next write tries again", "error", err)
	}
	return s.commitRecords(summary, records, len(indexRecords)), nil
}

// commitRecords shows synced records to readers, and returns the new entries.
func (s *Store) commitRecords(summary *segment, records []pendingRecord, addedIndexSize int) []Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary.indexSize += addedIndexSize
	summary.dataSize = records[len(records)-1].endOffset()
	var delivered []Entry
	for index := range records {
		header := &records[index].recordHeader
		if sequence, _ := s.numbering.findSequence(header.entryNumber); sequence > s.table.count {
			delivered = append(delivered, header.toEntry(sequence))
		} else {
			s.config.Logger.Debug("stored a log entry again, to repair it or to keep it from pruning", "sequence", sequence, "order_id", header.id)
		}
		summary.newestIssuedAt = max(summary.newestIssuedAt, header.issuedAt)
		s.applyRecord(header)
	}
	s.appendError = nil
	s.signalChange()
	return delivered
}

// assignSequences returns the records that must be written: new orders, with
// the next sequence numbers, and repairs, with the identity of their entry.
// With an error, it omits the records that may belong to a retired entry.
func (s *Store) assignSequences(records []pendingRecord) ([]pendingRecord, error) {
	selected := records[:0]
	batchIDs := make(map[record.OrderID]bool, len(records))
	lastSequence := s.LastSequence()
	retired, retiredErr := s.findRetired(records)
	for _, pending := range records {
		if batchIDs[pending.id] {
			continue
		}
		batchIDs[pending.id] = true
		sequence := s.findSequence(pending.id)
		original, isRetired := retired[pending.id]
		switch {
		case isRetired:
			sequence, pending.startID, pending.deliveredAt = original.Sequence, original.startID, original.DeliveredAt
		case retiredErr != nil && s.mayBeRetired(&pending):
			continue
		case sequence == 0:
			lastSequence++
			sequence, pending.startID = lastSequence, s.startID
		default:
			if envelope, _, err := s.ReadOrder(pending.id); err == nil && bytes.Equal(envelope, pending.envelope) || errors.Is(err, ErrPruned) && !pending.replacesPruned {
				continue
			}
			original, _ := s.getMetadata(sequence)
			pending.startID, pending.deliveredAt = original.startID, original.deliveredAt
			pending.flags = original.flags&^(flagBatchStart|rankFlags) | pending.flags&rankFlags
		}
		pending.entryNumber = s.numbering.findEntryNumber(sequence)
		selected = append(selected, pending)
	}
	return selected, retiredErr
}

// writeRecords sets the records' locations, writes them and syncs.
func (s *Store) writeRecords(records []pendingRecord) (err error) {
	if err := s.saveEpoch(); err != nil {
		return err
	}
	if len(s.unsyncedTail) > 0 {
		return errUnsyncedTail
	}
	if err := s.prepareActiveSegment(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			s.active.needsRollback = true
			_ = s.rollBackFailedAppend() // on failure, the next append tries again first
		}
	}()
	summary := s.segments[len(s.segments)-1]
	records[0].flags |= flagBatchStart
	offset := summary.dataSize
	var buffer []byte
	for index := range records {
		pending := &records[index]
		pending.segment, pending.offset = summary.number, uint32(offset+len(buffer))
		buffer = append(append(pending.appendEncoded(buffer), pending.envelope...), pending.payload...)
		if len(buffer) >= writeBufferSize || index == len(records)-1 {
			if _, err := s.active.data.WriteAt(buffer, int64(offset)); err != nil {
				return err
			}
			offset, buffer = offset+len(buffer), buffer[:0]
		}
	}
	return s.active.data.Sync()
}

// rollBackFailedAppend durably removes the bytes of a failed append. A failed
// sync is never retried: the kernel may have dropped the pages, and a second
// sync would then succeed without writing them.
func (s *Store) rollBackFailedAppend() error {
	if s.active == nil || !s.active.needsRollback {
		return nil
	}
	if err := s.active.data.Truncate(int64(s.segments[len(s.segments)-1].dataSize)); err != nil {
		return err
	}
	if err := s.active.data.Sync(); err != nil {
		return err
	}
	s.active.needsRollback = false
	return nil
}

// CreateFirstSegment spares the first Append to a new log two syncs. It does nothing if the log has a segment.
func (s *Store) CreateFirstSegment() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil {
		return ErrNotWritable
	}
	if len(s.segments) > 0 {
		return nil
	}
	if err := s.saveEpoch(); err != nil {
		return err
	}
	return s.prepareActiveSegment()
}

// prepareActiveSegment ensures an active segment below the size limit that
// holds synced bytes only.
func (s *Store) prepareActiveSegment() error {
	if err := s.rollBackFailedAppend(); err != nil {
		return err
	}
	if s.hasRoomInActiveSegment() {
		return nil
	}
	summary := newSegment(1)
	if len(s.segments) > 0 {
		summary.number = s.segments[len(s.segments)-1].number + 1
	}
	s.logIndexError(s.closeActiveSegment())
	active, err := s.openSegmentFiles(summary.number, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	header := fileHeader{version: formatVersion, network: s.config.Network, birthTime: active.data.BirthTime()}.encode()
	if _, err = active.data.WriteAt(header, 0); err == nil {
		_, err = active.index.WriteAt(header, 0)
	}
	if err == nil {
		err = active.data.Sync()
	}
	if err == nil {
		err = s.config.FileSystem.SyncDirectory(s.logDirectory)
	}
	if err != nil {
		return errors.Join(err, active.data.Close(), active.index.Close())
	}
	summary.dataSize, summary.indexSize = len(header), len(header)
	s.active = active
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, summary)
	return nil
}

func (s *Store) openSegmentFiles(number uint32, flag int) (*activeSegment, error) {
	data, err := s.config.FileSystem.OpenFile(s.buildSegmentPath(number, dataExtension), os.O_WRONLY|flag)
	if err != nil {
		return nil, err
	}
	index, err := s.config.FileSystem.OpenFile(s.buildSegmentPath(number, indexExtension), os.O_WRONLY|os.O_CREATE|flag)
	if err != nil {
		return nil, errors.Join(err, data.Close())
	}
	return &activeSegment{data: data, index: index}, nil
}

// sealSegment makes later appends go to a new segment, if number is that of the last one.
func (s *Store) sealSegment(number uint32) error {
	if number != s.segments[len(s.segments)-1].number {
		return nil
	}
	if err := s.rollBackFailedAppend(); err != nil {
		return err
	}
	s.logIndexError(s.closeActiveSegment())
	return nil
}

func (s *Store) closeActiveSegment() error {
	if s.active == nil {
		return nil
	}
	err := errors.Join(s.rollBackFailedAppend(), s.active.index.Sync(), s.active.index.Close(), s.active.data.Close())
	s.active = nil
	return err
}
