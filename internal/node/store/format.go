package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"marrowbasin.example/quorumcast/record"
)

// The byte layouts in this file are specified in FORMAT.md.
const (
	formatVersion = 1
	checksumSize  = 4

	segmentMagic   = "QCLOG\n"
	fileHeaderSize = len(segmentMagic) + 2 + len(record.NetworkID{}) + 8 + checksumSize

	recordMagic     = "\xd1\x0c"
	fixedHeaderSize = 101
	// maxBodySize is far above an envelope plus record.MaxPayloadSize.
	maxBodySize = 1 << 20
)

// Bits of metadata.flags.
const (
	flagOneShot = 1 << iota
	flagRecovered
	// flagBatchStart marks the first record of an append. Everything before
	// it in the segment was synced when it was written.
	flagBatchStart
	flagPublished
	_ // Earlier releases set this bit on an order that was fetched again after its pruning.
	// flagRanked marks a header that determines the order's rank. Releases that predate versions did not set it.
	flagRanked
	// flagVersioned means that the last label is the order's version. Otherwise the version is the issue time.
	flagVersioned
	// flagCritical marks a tombstone if the payload is empty, and otherwise a compressed order.
	flagCritical

	rankFlags = flagRanked | flagVersioned | flagCritical
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	byteOrder  = binary.BigEndian
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// fileHeader starts each file of a segment.
type fileHeader struct {
	version   uint16
	network   record.NetworkID
	birthTime int64 // of the data file, when it was created
}

func (h fileHeader) encode() []byte {
	encoded := byteOrder.AppendUint16([]byte(segmentMagic), h.version)
	encoded = append(encoded, h.network[:]...)
	encoded = byteOrder.AppendUint64(encoded, uint64(h.birthTime))
	return byteOrder.AppendUint32(encoded, computeChecksum(encoded))
}

func decodeFileHeader(contents []byte) (header fileHeader, valid bool) {
	if len(contents) < fileHeaderSize {
		return fileHeader{}, false
	}
	fields := contents[len(segmentMagic):]
	header = fileHeader{
		version:   byteOrder.Uint16(fields),
		network:   record.NetworkID(fields[2:]),
		birthTime: int64(byteOrder.Uint64(fields[34:])),
	}
	if !bytes.HasPrefix(contents, header.encode()) {
		return fileHeader{}, false
	}
	return header, true
}

// check refuses a file that this program must not interpret or modify.
func (h fileHeader) check(network record.NetworkID) error {
	if h.version != formatVersion {
		return fmt.Errorf("%w: file has version %d, supported version %d", ErrUnsupportedVersion, h.version, formatVersion)
	}
	if h.network != network {
		return fmt.Errorf("%w: file has network %x, expected %x", ErrWrongNetwork, h.network[:], network[:])
	}
	return nil
}

// metadata is the part of a record header that stays in memory.
type metadata struct {
	id          record.OrderID
	issuedAt    int64
	expiresAt   int64
	deliveredAt int64
	labels      string // see encodeLabels; shared between entries
	startID     uint32 // random for each Open; makes cursors unique to this log
	generation  uint32
	payloadSize uint32
	segment     uint32
	offset      uint32 // of the record in the segment's data file
	flags       uint8
	state       State // not stored
}

// recordHeader precedes each body in a data file. An index file holds the same
// bytes without the bodies.
type recordHeader struct {
	metadata
	entryNumber   uint64 // see numbering
	envelopeSize  uint32
	payloadOffset uint32 // in the body; inside the envelope for an inline payload
	bodyChecksum  uint32
}

func (h *recordHeader) headerSize() int {
	return fixedHeaderSize + len(h.labels) + checksumSize
}

func (h *recordHeader) bodySize() int {
	return int(max(h.envelopeSize, h.payloadOffset+h.payloadSize))
}

// endOffset returns the offset of the next record in the data file.
func (h *recordHeader) endOffset() int { return int(h.offset) + h.headerSize() + h.bodySize() }

func (h *recordHeader) appendEncoded(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, recordMagic...)
	buffer = byteOrder.AppendUint16(buffer, uint16(len(h.labels)))
	buffer = byteOrder.AppendUint64(buffer, h.entryNumber)
	buffer = append(buffer, h.id[:]...)
	for _, field := range [...]int64{h.issuedAt, h.expiresAt, h.deliveredAt} {
		buffer = byteOrder.AppendUint64(buffer, uint64(field))
	}
	for _, field := range [...]uint32{
		h.segment, h.offset, h.startID, h.generation, h.envelopeSize, h.payloadOffset, h.payloadSize, h.bodyChecksum,
	} {
		buffer = byteOrder.AppendUint32(buffer, field)
	}
	buffer = append(buffer, h.flags)
	buffer = append(buffer, h.labels...)
	return byteOrder.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// decodeRecordHeader decodes the header at the start of data.
func decodeRecordHeader(data []byte) (header recordHeader, valid bool) {
	if len(data) < fixedHeaderSize || string(data[:len(recordMagic)]) != recordMagic {
		return recordHeader{}, false
	}
	checksumOffset := fixedHeaderSize + int(byteOrder.Uint16(data[2:]))
	if len(data) < checksumOffset+checksumSize ||
		byteOrder.Uint32(data[checksumOffset:]) != computeChecksum(data[:checksumOffset]) {
		return recordHeader{}, false
	}
	header = recordHeader{
		entryNumber: byteOrder.Uint64(data[4:]),
		metadata: metadata{
			id:          record.OrderID(data[12:]),
			issuedAt:    int64(byteOrder.Uint64(data[44:])),
			expiresAt:   int64(byteOrder.Uint64(data[52:])),
			deliveredAt: int64(byteOrder.Uint64(data[60:])),
			segment:     byteOrder.Uint32(data[68:]),
			offset:      byteOrder.Uint32(data[72:]),
			startID:     byteOrder.Uint32(data[76:]),
			generation:  byteOrder.Uint32(data[80:]),
			payloadSize: byteOrder.Uint32(data[92:]),
			flags:       data[100],
			labels:      string(data[fixedHeaderSize:checksumOffset]),
		},
		envelopeSize:  byteOrder.Uint32(data[84:]),
		payloadOffset: byteOrder.Uint32(data[88:]),
		bodyChecksum:  byteOrder.Uint32(data[96:]),
	}
	valid = header.entryNumber > 0 && header.offset >= uint32(fileHeaderSize) && header.offset < maxFileSize &&
		max(header.envelopeSize, header.payloadOffset, header.payloadSize) <= maxBodySize
	return header, valid
}

// decodeRecord decodes the record at the start of data and checks its body.
func decodeRecord(data []byte) (header recordHeader, body []byte, valid bool) {
	header, valid = decodeRecordHeader(data)
	if !valid || len(data) < header.headerSize()+header.bodySize() {
		return recordHeader{}, nil, false
	}
	body = data[header.headerSize():][:header.bodySize()]
	return header, body, computeChecksum(body) == header.bodyChecksum
}

// encodeLabels encodes the subject and then each target group, each after a
// 16-bit length.
func encodeLabels(subject string, targetGroups []string) string {
	var encoded []byte
	for _, label := range append([]string{subject}, targetGroups...) {
		encoded = append(byteOrder.AppendUint16(encoded, uint16(len(label))), label...)
	}
	return string(encoded)
}

func decodeLabels(encoded string) (subject string, targetGroups []string) {
	for index := 0; len(encoded) >= 2; index++ {
		end := min(len(encoded), 2+(int(encoded[0])<<8|int(encoded[1])))
		if index == 0 {
			subject = encoded[2:end]
		} else {
			targetGroups = append(targetGroups, encoded[2:end])
		}
		encoded = encoded[end:]
	}
	return subject, targetGroups
}
