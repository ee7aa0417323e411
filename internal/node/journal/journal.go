// Package journal is a key-value store in one file, with atomic batches that cost one sync each.
//
// The file holds two copies of a log. Each starts with a snapshot, which the later batches follow. A batch is written to
// both copies, so damage to one loses nothing. Compaction overwrites one copy at a time with a new snapshot, and
// therefore needs no free space. The file is allocated in advance, so a commit changes no metadata of the file system.
// internal/node/store/FORMAT.md specifies the format.
package journal

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// ReservedSize is the least number of bytes by which the keys and values can grow after the disk has filled up.
	ReservedSize = 96 << 10
	// MaxFileSize bounds the file, and so the memory that loading it takes.
	MaxFileSize = 1 << 29
)

// File is the open file of a journal.
type File interface {
	io.WriterAt
	Truncate(size int64) error
	// SyncData makes the contents and the size durable. After an error, the writes since the last successful call may be
	// readable and yet never reach the disk.
	SyncData() error
}

// Journal holds the last value of each key. It is not safe for concurrent use.
type Journal struct {
	values map[string][]byte
	// liveSize is the encoded size of values.
	liveSize int
	fileSize int
	tail     logTail
	// intactCopy is the index of a copy that has every committed batch.
	intactCopy int
	// canAppend means that both copies end at tail, and contain every element of values.
	canAppend bool
	// unsyncedLog is the intact copy as Load found it, until that is known to be on the disk. A sync that failed in an
	// earlier process leaves its bytes readable, marked clean, and absent from the disk.
	unsyncedLog []byte
}

// Load decodes the contents of a journal's file, which may be empty. It uses the copy with the most batches, up to its first
// incomplete one. Only a record of GetSequence outside the file can tell whether both copies have lost a committed batch.
func Load(contents []byte) (*Journal, error) {
	var logs [copyCount]decodedLog
	for index := range logs {
		var err error
		if logs[index], err = decodeLog(extractCopy(contents, index)); err != nil {
			return nil, err
		}
	}
	j := &Journal{values: map[string][]byte{}, fileSize: len(contents)}
	if logs[1].tail.sequence > logs[0].tail.sequence {
		j.intactCopy = 1
	}
	intact := logs[j.intactCopy]
	j.tail, j.unsyncedLog = intact.tail, intact.encoded
	j.canAppend = intact.tail.sequence != 0 && logs[0].tail == logs[1].tail
	for _, payload := range intact.payloads {
		j.applyWrites(decodeWrites(payload))
	}
	return j, nil
}

// GetSequence returns the number of the last batch, or 0 for an empty journal. Each successful Commit raises it.
func (j *Journal) GetSequence() uint64 { return j.tail.sequence }

// CopyValues returns the last value of each key. The caller must not modify the values.
func (j *Journal) CopyValues() map[string][]byte { return maps.Clone(j.values) }

// DeleteValues deletes every key. The next successful Commit makes that durable.
func (j *Journal) DeleteValues() {
	j.values, j.liveSize, j.canAppend = map[string][]byte{}, 0, false
}

// DeferWrites applies writes in memory. The next successful Commit makes them durable.
func (j *Journal) DeferWrites(writes []wire.JournalWrite) {
	j.applyWrites(writes)
	j.canAppend = false
}

func (j *Journal) applyWrites(writes []wire.JournalWrite) {
	for _, write := range writes {
		if previous, exists := j.values[write.Key]; exists {
			j.liveSize -= computeWriteSize(write.Key, previous)
			delete(j.values, write.Key)
		}
		if len(write.Value) > 0 {
			j.values[write.Key] = slices.Clone(write.Value)
			j.liveSize += computeWriteSize(write.Key, write.Value)
		}
	}
}

// Commit makes writes durable, all or none. After an error they may or may not be on the disk, and the next Commit includes them.
func (j *Journal) Commit(file File, writes []wire.JournalWrite) error {
	j.applyWrites(writes)
	canAppend := j.canAppend
	j.canAppend = false
	if err := j.reserveSpace(file); err != nil && j.computeSnapshotSize() > j.getCapacity() {
		return fmt.Errorf("extend the journal from %d bytes: %w", j.fileSize, err)
	}
	var err error
	if batch, tail := encodeBatch(j.tail, writes); canAppend && tail.offset <= j.getCapacity() {
		err = j.appendBatch(file, batch, tail)
	} else {
		err = j.compact(file)
	}
	j.canAppend = err == nil
	return err
}

func (j *Journal) computeSnapshotSize() int { return logHeaderSize + batchHeaderSize + j.liveSize }

// getCapacity returns the size of each copy.
func (j *Journal) getCapacity() int { return j.fileSize / (copyCount * stripeSize) * stripeSize }

// reserveSpace keeps the free part of a copy proportional to its snapshot, so that compaction has a constant cost for each
// appended byte. It writes zeros, because the first write to a range from fallocate(2) would change metadata.
func (j *Journal) reserveSpace(file File) error {
	snapshotSize := j.computeSnapshotSize()
	if j.getCapacity() >= snapshotSize+max(snapshotSize/2, ReservedSize) {
		return nil
	}
	const stepSize = copyCount * stripeSize
	zeros := make([]byte, stepSize)
	for j.getCapacity() < 2*snapshotSize+ReservedSize {
		if j.fileSize+stepSize > MaxFileSize {
			return fmt.Errorf("%d bytes of keys and values exceed its limit of %d bytes", j.liveSize, MaxFileSize)
		}
		count, err := file.WriteAt(zeros[j.fileSize%stepSize:], int64(j.fileSize))
		if err != nil {
			_ = file.Truncate(int64(j.fileSize)) // Only frees space: the next attempt overwrites these bytes.
			return err
		}
		j.fileSize += count
	}
	return nil
}

func (j *Journal) appendBatch(file File, batch []byte, tail logTail) error {
	data := slices.Concat(j.unsyncedLog, batch)
	for index := range copyCount {
		if err := writeCopy(file, index, tail.offset-len(data), data); err != nil {
			return err
		}
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	j.tail, j.unsyncedLog = tail, nil
	return nil
}

// compact replaces each copy by a snapshot while the other is intact and on the disk.
func (j *Journal) compact(file File) error {
	if len(j.unsyncedLog) > 0 {
		if err := replaceCopy(file, j.intactCopy, j.unsyncedLog); err != nil {
			return err
		}
		j.unsyncedLog = nil
	}
	snapshot, tail := encodeSnapshot(j.tail.sequence, j.values, j.computeSnapshotSize())
	for range copyCount {
		otherCopy := 1 - j.intactCopy
		if err := replaceCopy(file, otherCopy, snapshot); err != nil {
			return err
		}
		j.intactCopy, j.tail = otherCopy, tail
	}
	return nil
}

func replaceCopy(file File, copyIndex int, log []byte) error {
	if err := writeCopy(file, copyIndex, 0, log); err != nil {
		return err
	}
	return file.SyncData()
}
