package journal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The copies alternate in the file in stripes, so that both grow at its end and share no block.
	copyCount  = 2
	stripeSize = 32 << 10

	formatVersion = 1
	logMagic      = "QCJRN\n"
	logHeaderSize = len(logMagic) + 2
	// A batch starts with its checksum (4 bytes), its number (8) and the size of its writes (4).
	batchHeaderSize = 16
	// A write starts with the sizes of its key and its value, 4 bytes each.
	writeHeaderSize = 8
)

// ErrUnsupportedVersion means that a later release has written the journal.
var ErrUnsupportedVersion = errors.New("unsupported journal format; upgrade quorumcast")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	byteOrder  = binary.BigEndian
)

// logTail describes the end of a copy. The checksum of a batch continues that of its predecessor, so the remains of an
// earlier log never pass for the next batch.
type logTail struct {
	offset   int
	sequence uint64
	checksum uint32
}

type decodedLog struct {
	encoded  []byte
	payloads [][]byte
	tail     logTail
}

func extractCopy(contents []byte, copyIndex int) (log []byte) {
	for offset := copyIndex * stripeSize; offset < len(contents); offset += copyCount * stripeSize {
		log = append(log, contents[offset:min(offset+stripeSize, len(contents))]...)
	}
	return log
}

func writeCopy(file File, copyIndex, offset int, data []byte) error {
	for len(data) > 0 {
		size := min(len(data), stripeSize-offset%stripeSize)
		fileOffset := (offset/stripeSize*copyCount+copyIndex)*stripeSize + offset%stripeSize
		if _, err := file.WriteAt(data[:size], int64(fileOffset)); err != nil {
			return err
		}
		offset, data = offset+size, data[size:]
	}
	return nil
}

// decodeLog returns the unbroken series of intact batches at the start of a copy.
func decodeLog(encoded []byte) (log decodedLog, err error) {
	if len(encoded) < logHeaderSize || string(encoded[:len(logMagic)]) != logMagic {
		return decodedLog{}, nil
	}
	previous := logTail{offset: logHeaderSize, checksum: crc32.Checksum(encoded[:logHeaderSize], castagnoli)}
	for len(encoded)-previous.offset >= batchHeaderSize {
		batch := encoded[previous.offset:]
		size := byteOrder.Uint32(batch[12:])
		if uint64(size) > uint64(len(batch)-batchHeaderSize) {
			break
		}
		batch = batch[:batchHeaderSize+int(size)]
		tail := computeTail(previous, batch)
		if tail.checksum != byteOrder.Uint32(batch) || tail.sequence <= previous.sequence {
			break
		}
		log = decodedLog{encoded: encoded[:tail.offset], payloads: append(log.payloads, batch[batchHeaderSize:]), tail: tail}
		previous = tail
	}
	if version := byteOrder.Uint16(encoded[len(logMagic):]); version != formatVersion && len(log.payloads) > 0 {
		return decodedLog{}, fmt.Errorf("%w: file has version %d, supported version %d", ErrUnsupportedVersion, version, formatVersion)
	}
	return log, nil
}

func computeTail(previous logTail, batch []byte) logTail {
	checksum := crc32.Update(previous.checksum, castagnoli, batch[4:])
	return logTail{offset: previous.offset + len(batch), sequence: byteOrder.Uint64(batch[4:]), checksum: checksum}
}

// decodeWrites returns values that share the memory of payload.
func decodeWrites(payload []byte) (writes []wire.JournalWrite) {
	for len(payload) >= writeHeaderSize {
		keySize, valueSize := uint64(byteOrder.Uint32(payload)), uint64(byteOrder.Uint32(payload[4:]))
		if payload = payload[writeHeaderSize:]; keySize+valueSize > uint64(len(payload)) {
			break
		}
		writes = append(writes, wire.JournalWrite{Key: string(payload[:keySize]), Value: payload[keySize:][:valueSize]})
		payload = payload[keySize+valueSize:]
	}
	return writes
}

func computeWriteSize(key string, value []byte) int { return writeHeaderSize + len(key) + len(value) }

func appendWrite(buffer []byte, key string, value []byte) []byte {
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, uint32(len(key))), uint32(len(value)))
	return append(append(buffer, key...), value...)
}

// fillBatchHeader completes the batch that follows previous.
func fillBatchHeader(previous logTail, batch []byte) logTail {
	byteOrder.PutUint64(batch[4:], previous.sequence+1)
	byteOrder.PutUint32(batch[12:], uint32(len(batch)-batchHeaderSize))
	tail := computeTail(previous, batch)
	byteOrder.PutUint32(batch, tail.checksum)
	return tail
}

func encodeBatch(previous logTail, writes []wire.JournalWrite) ([]byte, logTail) {
	batch := make([]byte, batchHeaderSize)
	for _, write := range writes {
		batch = appendWrite(batch, write.Key, write.Value)
	}
	return batch, fillBatchHeader(previous, batch)
}

// encodeSnapshot returns a log of size bytes, whose only batch holds values and follows previousSequence.
func encodeSnapshot(previousSequence uint64, values map[string][]byte, size int) ([]byte, logTail) {
	log := byteOrder.AppendUint16(append(make([]byte, 0, size), logMagic...), formatVersion)
	previous := logTail{offset: logHeaderSize, sequence: previousSequence, checksum: crc32.Checksum(log, castagnoli)}
	log = append(log, make([]byte, batchHeaderSize)...)
	for key, value := range values {
		log = appendWrite(log, key, value)
	}
	return log, fillBatchHeader(previous, log[logHeaderSize:])
}
