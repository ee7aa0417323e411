package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The message kinds. docs/protocol.md gives their encodings.
const (
	KindDigest = wire.KindReconcile + iota // Digest
	KindQuery                              // Query
	KindAnswer                             // Answer
	// Earlier releases send the kinds 0x43, 0x44 and 0x46, which are ignored.
	KindEvicted = wire.KindReconcile + 5 // Answer
)

// Limits of the wire format. A message above them is malformed.
const (
	MaxQueryRanges   = 512
	MaxShortIDs      = 64 // in one range
	MaxListedEntries = 1024
	maxSetSize       = 1 << 30
)

// computeFingerprint hashes a summary with a salt that is fresh for each message,
// so that nobody can prepare two sets whose truncated hashes collide.
func computeFingerprint(salt uint32, summary orderset.Summary) uint64 {
	var buffer [44]byte
	hash := sha256.Sum256(summary.Append(binary.BigEndian.AppendUint32(buffer[:0], salt)))
	return binary.BigEndian.Uint64(hash[:])
}

// computeShortID returns the salted hash that stands for id in one query.
func computeShortID(salt uint32, id *record.OrderID) uint32 {
	var buffer [36]byte
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint32(buffer[:0], salt), id[:]...))
	return binary.BigEndian.Uint32(hash[:])
}

// readTime reads a varint of at most limit milliseconds.
func readTime(reader *wire.Reader, limit int64) int64 {
	value := reader.Uvarint()
	if value > uint64(limit) {
		reader.Fail()
		return 0
	}
	return int64(value)
}

// Stage is the position of a digest in an exchange. It makes every exchange finite.
type Stage uint8

// The stages of a digest.
const (
	StageProbe Stage = iota // opens an exchange
	StageReply              // answers a probe of a peer that seems to hold less
	StageFinal              // follows a comparison: the sender has what it could get from the receiver
)

// Digest describes the orders that its sender holds with issue times from From to Until, inclusive.
// Until is the sender's newest issue time.
type Digest struct {
	Stage       Stage
	Salt        uint32
	From, Until int64
	Count       int
	Fingerprint uint64
}

func (d *Digest) getRange() orderset.Range {
	return orderset.Range{From: orderset.Key{IssuedAt: d.From}, To: orderset.Key{IssuedAt: d.Until + 1}}
}

// DescribeIndex sets Count and Fingerprint to those of the orders of index in the range of d.
func (d *Digest) DescribeIndex(index *orderset.Index) {
	summary := index.Summarize(d.getRange())
	d.Count, d.Fingerprint = summary.Count, computeFingerprint(d.Salt, summary)
}

func (d *Digest) matches(summary orderset.Summary) bool {
	return summary.Count == d.Count && computeFingerprint(d.Salt, summary) == d.Fingerprint
}

// Encode returns the body of a KindDigest message.
func (d *Digest) Encode() []byte {
	flags := byte(d.Stage)
	encoded := binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), flags), d.Salt)
	encoded = binary.AppendUvarint(encoded, uint64(d.From))
	encoded = binary.AppendUvarint(encoded, uint64(d.Until-d.From))
	encoded = binary.AppendUvarint(encoded, uint64(d.Count))
	return binary.BigEndian.AppendUint64(encoded, d.Fingerprint)
}

// DecodeDigest decodes the body of a KindDigest message. It ignores trailing bytes, which later versions may add.
func DecodeDigest(body []byte) (Digest, error) {
	reader := wire.NewReader(body)
	flags := reader.Byte()
	d := Digest{Stage: min(Stage(flags&3), StageFinal), Salt: reader.Uint32(), From: readTime(reader, math.MaxInt64-1)}
	d.Until = d.From + readTime(reader, math.MaxInt64-1-d.From)
	d.Count, d.Fingerprint = reader.Count(maxSetSize), reader.Uint64()
	return d, reader.Err()
}

// QueryRange describes the orders that the asking peer knows in one range,
// either by a fingerprint or, if IsList is set, one by one.
type QueryRange struct {
	Keys        orderset.Range
	IsList      bool
	Fingerprint uint64
	Checksum    uint32 // lets the receiver identify a single missing order without another round trip
	ShortIDs    []uint32
}

// Query asks which orders the receiver holds and the sender does not know.
type Query struct {
	Salt       uint32 // also identifies the query
	EntryLimit int    // for the whole answer
	Ranges     []QueryRange
}

// The flags of an encoded QueryRange.
const (
	rangeIsList     = 1 << iota
	rangeIsAdjacent // its upper bound is the previous range's lower bound, and is omitted
	rangeHasToPrefix
	rangeHasFromPrefix
)

// Encode returns the body of a KindQuery message.
func (q *Query) Encode() []byte {
	encoded := binary.AppendUvarint(binary.BigEndian.AppendUint32(nil, q.Salt), uint64(q.EntryLimit))
	var previous orderset.Key
	for _, r := range q.Ranges {
		flagsIndex := len(encoded)
		encoded = append(encoded, 0)
		appendPrefix := func(flag byte, prefix uint64) {
			if prefix != 0 {
				encoded[flagsIndex] |= flag
				encoded = binary.BigEndian.AppendUint64(encoded, prefix)
			}
		}
		if r.Keys.To == previous {
			encoded[flagsIndex] |= rangeIsAdjacent
		} else {
			encoded = binary.AppendUvarint(encoded, uint64(r.Keys.To.IssuedAt))
			appendPrefix(rangeHasToPrefix, r.Keys.To.Prefix)
		}
		encoded = binary.AppendUvarint(encoded, uint64(r.Keys.To.IssuedAt-r.Keys.From.IssuedAt))
		appendPrefix(rangeHasFromPrefix, r.Keys.From.Prefix)
		previous = r.Keys.From
		if !r.IsList {
			encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, r.Fingerprint), r.Checksum)
			continue
		}
		encoded[flagsIndex] |= rangeIsList
		encoded = binary.AppendUvarint(encoded, uint64(len(r.ShortIDs)))
		for _, shortID := range r.ShortIDs {
			encoded = binary.BigEndian.AppendUint32(encoded, shortID)
		}
	}
	return encoded
}

// DecodeQuery decodes the body of a KindQuery message. The ranges must be disjoint and newest first,
// so that an answer visits each entry at most once.
func DecodeQuery(body []byte) (Query, error) {
	reader := wire.NewReader(body)
	q := Query{Salt: reader.Uint32(), EntryLimit: reader.Count(MaxListedEntries)}
	previous := orderset.MaxKey
	for reader.Len() > 0 && len(q.Ranges) < MaxQueryRanges {
		r := readQueryRange(reader, previous)
		q.Ranges, previous = append(q.Ranges, r), r.Keys.From
	}
	return q, reader.Finish()
}

// readQueryRange reads a range that ends at or below previous.
func readQueryRange(reader *wire.Reader, previous orderset.Key) QueryRange {
	flags := reader.Byte()
	readPrefix := func(flag byte) uint64 {
		if flags&flag == 0 {
			return 0
		}
		return reader.Uint64()
	}
	r := QueryRange{Keys: orderset.Range{To: previous}, IsList: flags&rangeIsList != 0}
	if flags&rangeIsAdjacent == 0 {
		r.Keys.To = orderset.Key{IssuedAt: readTime(reader, math.MaxInt64), Prefix: readPrefix(rangeHasToPrefix)}
	}
	r.Keys.From.IssuedAt = r.Keys.To.IssuedAt - readTime(reader, r.Keys.To.IssuedAt)
	r.Keys.From.Prefix = readPrefix(rangeHasFromPrefix)
	if r.Keys.IsEmpty() || r.Keys.To.Compare(previous) > 0 {
		reader.Fail()
	}
	if !r.IsList {
		r.Fingerprint, r.Checksum = reader.Uint64(), reader.Uint32()
		return r
	}
	for range reader.Count(MaxShortIDs) {
		r.ShortIDs = append(r.ShortIDs, reader.Uint32())
	}
	return r
}

// ListedEntry is a claim that an order exists.
type ListedEntry struct {
	transfer.Listing
	// IsPruned says that the answering peer has delivered the order, and can no longer serve it.
	IsPruned bool
}

// listedEntrySize is the typical encoded size of a ListedEntry.
const listedEntrySize = 38

// otherSizeOffset is added to the encoded size of an entry with transfer.MarkOther.
const otherSizeOffset = 2 * (record.MaxPayloadSize + 1)

// Outcome is the result of comparing one range.
type Outcome uint8

// The outcomes of a range.
const (
	OutcomeComplete  Outcome = iota // apart from Entries, the answering peer can serve nothing that the asking peer lacks
	OutcomeTruncated                // the entry limit was reached; there is more below the last of Entries
	OutcomeDifferent                // the fingerprints differ, and the answering peer holds Count orders
)

// RangeAnswer answers one QueryRange.
type RangeAnswer struct {
	Outcome Outcome
	Count   int
	Entries []ListedEntry // newest first

	prunedEntries []*orderset.Entry // also those that Entries omits; not encoded
}

// Answer answers a Query, range by range.
type Answer struct {
	Salt   uint32
	Ranges []RangeAnswer
}

// Encode returns the body of a KindAnswer message.
func (a *Answer) Encode() []byte {
	encoded := binary.BigEndian.AppendUint32(nil, a.Salt)
	var previous int64
	for _, r := range a.Ranges {
		encoded = binary.AppendUvarint(encoded, uint64(r.Count+len(r.Entries))<<2|uint64(r.Outcome))
		encoded = slices.Grow(encoded, len(r.Entries)*(listedEntrySize+1))
		for _, entry := range r.Entries {
			encoded = binary.AppendVarint(append(encoded, entry.ID[:]...), entry.IssuedAt-previous)
			sizeField := uint64(entry.PayloadSize) << 1
			if entry.IsPruned {
				sizeField |= 1
			}
			if entry.Mark == transfer.MarkOther {
				sizeField += otherSizeOffset
			}
			encoded, previous = binary.AppendUvarint(encoded, sizeField), entry.IssuedAt
		}
	}
	return encoded
}

// DecodeAnswer decodes the body of a KindAnswer message.
func DecodeAnswer(body []byte) (Answer, error) {
	reader := wire.NewReader(body)
	a := Answer{Salt: reader.Uint32()}
	var previous int64
	for entryCount := 0; reader.Len() > 0 && len(a.Ranges) < MaxQueryRanges; {
		head := reader.Uvarint()
		r, count := RangeAnswer{Outcome: Outcome(head & 3)}, int(min(head>>2, maxSetSize))
		switch {
		case r.Outcome == OutcomeDifferent:
			r.Count, count = count, 0
		case r.Outcome > OutcomeDifferent || count > MaxListedEntries-entryCount:
			reader.Fail()
		}
		r.Entries = slices.Grow(r.Entries, min(count, reader.Len()/len(record.OrderID{})))
		for ; count > 0 && reader.Err() == nil; count-- {
			var entry ListedEntry
			copy(entry.ID[:], reader.Bytes(len(entry.ID)))
			zigzag := reader.Uvarint()
			previous += int64(zigzag>>1) ^ -int64(zigzag&1)
			sizeField := reader.Count(2*otherSizeOffset - 1)
			if sizeField >= otherSizeOffset {
				sizeField, entry.Mark = sizeField-otherSizeOffset, transfer.MarkOther
			}
			entry.IssuedAt, entry.PayloadSize, entry.IsPruned = previous, sizeField>>1, sizeField&1 == 1
			r.Entries = append(r.Entries, entry)
		}
		a.Ranges, entryCount = append(a.Ranges, r), entryCount+len(r.Entries)
	}
	return a, reader.Finish()
}
