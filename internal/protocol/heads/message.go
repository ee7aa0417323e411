package heads

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The message kinds. docs/protocol.md gives their encodings.
const (
	KindRequest = wire.KindHeads + iota // Request
	KindPage                            // Page
	KindOffer                           // heads
)

const (
	// MaxPageLength limits the heads in one message.
	MaxPageLength = 1024
	// headSize is the typical encoded size of a Head.
	headSize = 43
)

// Head is a claim that an order exists. Nothing in it is verified.
type Head struct {
	Rank        record.Rank
	IssuedAt    int64
	PayloadSize int
}

// toEntry returns what the seals need to know.
func (h *Head) toEntry() *orderset.Entry {
	return &orderset.Entry{ID: h.Rank.ID, Generation: h.Rank.Generation, IssuedAt: h.IssuedAt}
}

// Request asks for the heads below Bound.
type Request struct {
	Salt uint32 // also identifies the request
	Scope
	Bound record.Rank
	// Fingerprint describes the sender's own heads below Bound.
	Fingerprint uint64
	Limit       int
}

// The flags of a Request.
const (
	fleetFlag = 1 << iota
	boundFlag
	beforeOnlyFlag
)

// Outcome says what a Page omits.
type Outcome uint8

// The values of Outcome.
const (
	OutcomeEqual     Outcome = iota // the fingerprints match, so nothing is listed
	OutcomeComplete                 // there is no further head
	OutcomeTruncated                // there are more below the last
)

// Page answers a Request.
type Page struct {
	Salt    uint32
	Outcome Outcome
	// Checksum covers all heads from before Scope.Before. A change means that one of them may have moved above the bound.
	Checksum uint32
	Heads    []Head // by descending rank
}

// selectBelow returns the part of heads, which descend by rank, that is below bound.
func selectBelow(heads []Head, bound record.Rank) []Head {
	return heads[sort.Search(len(heads), func(index int) bool { return bound.IsAbove(heads[index].Rank) }):]
}

func summarizeHeads(heads []Head, issuedBefore int64) (summary orderset.Summary) {
	for index := range heads {
		if heads[index].IssuedAt < issuedBefore {
			summary.Add(&heads[index].Rank.ID)
		}
	}
	return summary
}

func computeFingerprint(salt uint32, heads []Head) uint64 {
	return hashSummary(salt, new(summarizeHeads(heads, orderset.AnyTime)))
}

func hashSummary(salt uint32, summary *orderset.Summary) uint64 {
	hash := sha256.Sum256(summary.Append(binary.BigEndian.AppendUint32(nil, salt)))
	return binary.BigEndian.Uint64(hash[:])
}

func appendRank(encoded []byte, rank record.Rank) []byte {
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(rank.Generation)), uint64(rank.Version))
	return append(encoded, rank.ID[:]...)
}

func readTime(reader *wire.Reader, limit int64) int64 {
	value := reader.Uvarint()
	if value > uint64(limit) {
		reader.Fail()
		return 0
	}
	return int64(value)
}

func readRank(reader *wire.Reader) record.Rank {
	rank := record.Rank{Generation: uint32(reader.Count(record.MaxGeneration)), Version: readTime(reader, record.MaxVersion)}
	copy(rank.ID[:], reader.Bytes(len(rank.ID)))
	return rank
}

// Encode returns the body of a KindRequest.
func (r *Request) Encode() []byte {
	hasBound := r.Bound != record.MaxRank
	encoded := append(binary.BigEndian.AppendUint32(nil, r.Salt), wire.EncodeFlags(r.IsFleet, hasBound, r.IsBeforeOnly))
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(r.Before)), uint64(r.Limit))
	if encoded = binary.BigEndian.AppendUint64(encoded, r.Fingerprint); hasBound {
		encoded = appendRank(encoded, r.Bound)
	}
	return encoded
}

// DecodeRequest is the inverse of Request.Encode. It ignores trailing bytes, which later versions may add.
func DecodeRequest(body []byte) (Request, error) {
	reader := wire.NewReader(body)
	r, flags := Request{Salt: reader.Uint32(), Bound: record.MaxRank}, reader.Byte()
	r.IsFleet, r.IsBeforeOnly, r.Before = flags&fleetFlag != 0, flags&beforeOnlyFlag != 0, readTime(reader, orderset.AnyTime)
	if r.Limit, r.Fingerprint = reader.Count(MaxPageLength), reader.Uint64(); r.Limit == 0 {
		reader.Fail()
	}
	if flags&boundFlag != 0 {
		r.Bound = readRank(reader)
	}
	return r, reader.Err()
}

// AppendHeads appends the body of a KindOffer.
func AppendHeads(encoded []byte, heads []Head) []byte {
	for _, head := range heads {
		encoded = binary.AppendUvarint(appendRank(encoded, head.Rank), uint64(head.Rank.Version-head.IssuedAt))
		encoded = binary.AppendUvarint(encoded, uint64(head.PayloadSize))
	}
	return encoded
}

// readHeads reads the rest of a message. The ranks must descend.
func readHeads(reader *wire.Reader) (heads []Head, err error) {
	for bound := record.MaxRank; reader.Len() > 0 && len(heads) < MaxPageLength; {
		head := Head{Rank: readRank(reader)}
		head.IssuedAt, head.PayloadSize = head.Rank.Version-readTime(reader, head.Rank.Version), reader.Count(record.MaxPayloadSize)
		if !bound.IsAbove(head.Rank) || head.Rank.Generation == 0 {
			reader.Fail()
		}
		heads, bound = append(heads, head), head.Rank
	}
	return heads, reader.Finish()
}

// Encode returns the body of a KindPage.
func (p *Page) Encode() []byte {
	encoded := append(binary.BigEndian.AppendUint32(nil, p.Salt), byte(p.Outcome))
	return AppendHeads(binary.BigEndian.AppendUint32(encoded, p.Checksum), p.Heads)
}

// DecodePage is the inverse of Page.Encode.
func DecodePage(body []byte) (page Page, err error) {
	reader := wire.NewReader(body)
	page = Page{Salt: reader.Uint32(), Outcome: Outcome(reader.Byte()), Checksum: reader.Uint32()}
	if page.Outcome > OutcomeTruncated || page.Outcome != OutcomeComplete && (page.Outcome == OutcomeEqual) != (reader.Len() == 0) {
		reader.Fail()
	}
	page.Heads, err = readHeads(reader)
	return page, err
}
