package witness

import (
	"encoding/binary"
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The kinds of messages.
const (
	KindListingRequest = wire.KindWitness + iota // ListingRequest
	KindListing                                  // Listing
	KindTimeRequest                              // the sender's monotonic time (8 bytes)
	KindTime                                     // that time, and the sender's Unix time in milliseconds (8 bytes each)
	KindStorageRequest                           // record ID, and flags: find a further holder, name successors
	KindStored                                   // record ID, a storageLevel, and the ID prefixes of successors
	KindInquiry                                  // a ListingRequest whose Below is the precedence of one order
	KindVerdict                                  // verdict
	KindRefusal                                  // prefixes (8 bytes each) of the link keys for which a recovering witness waits
	KindCounter                                  // statement
	KindCounterAnswer                            // flags (stored), and the highest statement of that device
	KindDiscounts                                // orderset.Discounts
	KindCorrections                              // orderset.Discounts that rank postdated orders directly below their corrections
)

// ListingRequest asks for one page of the orders that the receiver held when the sender's log began.
type ListingRequest struct {
	// MinAge is a proven lower bound of the time since the log began. MaxAge is that time by the sender's wall clock.
	MinAge, MaxAge time.Duration
	// Below is the precedence above the first entry: orderset.MaxPrecedence for the first page.
	Below orderset.Precedence
	// Floor is Listing.Floor of the first page.
	Floor     int64
	SizeLimit int
	// NeedsBound asks for Listing.Bound.
	NeedsBound bool
	IsNeverRun bool
	// AcceptsCommandTags asks for the ListedOrder.SubjectTag of one-shot commands too. The second release cannot decode it.
	AcceptsCommandTags bool
}

// Listing is one page of a witness's answer.
type Listing struct {
	Below orderset.Precedence
	// Floor is the issue time below which nothing is listed.
	Floor int64
	// BeganAt is the start of the asking peer's log on the witness's wall clock.
	BeganAt    int64
	Generation uint32
	// IsLast means that no entry follows, and HasOlder that the network had orders before Floor.
	IsRecovering, IsLast, HasOlder bool
	// Bound is the envelope of an order whose precedence is at least that of every entry.
	Bound []byte
	// Entries are in descending precedence.
	Entries []ListedOrder
}

// Dating says how a witness knows that it may have held an order when the asking peer's log began.
type Dating uint8

// The values of Dating.
const (
	DatingBefore      Dating = iota // it held the order
	DatingUnknown                   // it cannot date the order
	DatingDelayed                   // it lacked the order, and read it after a suspension, so it abstains
	DatingLate                      // the order probably came later, but not provably, or by catch-up
	DatingAfter                     // the order came live, and later; only a one-shot command is listed with this
	datingAbsent                    // the order is not listed
	datingByWallClock               // only the witness's wall clock says that it came later; see resolveDatings
)

// datingShift is the position of a Dating in the flags of an entry.
const datingShift = 3

func (d Dating) isUndated() bool { return d == DatingUnknown || d == DatingDelayed }

// unknownSubjectTag is the tag of a command from a witness that does not state it.
const unknownSubjectTag = 0

// ListedOrder is a one-shot command for the asking device, or its latest order of one subject.
type ListedOrder struct {
	orderset.Precedence
	// SubjectTag is the low half of orderset.Entry.SubjectHash. A one-shot command may have unknownSubjectTag.
	SubjectTag uint32
	Dating     Dating
	OneShot    bool
	// IsUnavailable means that the order is pruned, damaged or unsealed at the witness.
	IsUnavailable bool
	// IsBorderline means that a command has DatingBefore by a margin that a delay of the request could explain.
	IsBorderline bool
}

// verdict is the answer to an inquiry.
type verdict struct {
	prefix uint64
	// dating is that of the listing for a one-shot command, and DatingAfter for another order that is new and had no
	// successor. Otherwise it is datingAbsent, and the listing decides.
	dating Dating
}

// encode returns the body of a message of KindVerdict. Older peers read only its first flag.
func (v verdict) encode() []byte {
	flags := wire.EncodeFlags(v.dating == DatingAfter)
	if v.dating < DatingAfter {
		flags = wire.EncodeFlags(false, true) | byte(v.dating)<<datingShift
	}
	return binary.BigEndian.AppendUint64([]byte{flags}, v.prefix)
}

func readVerdict(reader *wire.Reader) verdict {
	var isNew, hasDating, unusedBit, lowBit, middleBit bool
	reader.Flags(&isNew, &hasDating, &unusedBit, &lowBit, &middleBit)
	v := verdict{reader.Uint64(), datingAbsent}
	if isNew {
		v.dating = DatingAfter
	} else if hasDating {
		v.dating = Dating(wire.EncodeFlags(lowBit, middleBit))
	}
	return v
}

func appendPrecedence(encoded []byte, p orderset.Precedence) []byte {
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(p.Generation)), uint64(p.IssuedAt))
	return binary.BigEndian.AppendUint64(encoded, p.Prefix)
}

func readPrecedence(reader *wire.Reader) orderset.Precedence {
	generation := uint32(reader.Count(int(orderset.MaxPrecedence.Generation)))
	return orderset.Precedence{Generation: generation, Key: orderset.Key{IssuedAt: readTimestamp(reader), Prefix: reader.Uint64()}}
}

func appendTimestamp(encoded []byte, milliseconds int64) []byte {
	return binary.AppendUvarint(encoded, uint64(max(0, milliseconds)))
}

func readTimestamp(reader *wire.Reader) int64 { return int64(min(reader.Uvarint(), math.MaxInt64)) }

func readDuration(reader *wire.Reader) time.Duration {
	return time.Duration(min(readTimestamp(reader), (wire.Never/4).Milliseconds())) * time.Millisecond
}

// Encode returns the body of a message of KindListingRequest.
func (r *ListingRequest) Encode() []byte {
	encoded := []byte{wire.EncodeFlags(r.NeedsBound, r.IsNeverRun, r.AcceptsCommandTags)}
	for _, field := range []int64{r.MinAge.Milliseconds(), (r.MaxAge - r.MinAge).Milliseconds(), r.Floor, int64(r.SizeLimit)} {
		encoded = appendTimestamp(encoded, field)
	}
	return appendPrecedence(encoded, r.Below)
}

// DecodeListingRequest is the inverse of ListingRequest.Encode.
func DecodeListingRequest(body []byte) (r ListingRequest, err error) {
	reader := wire.NewReader(body)
	reader.Flags(&r.NeedsBound, &r.IsNeverRun, &r.AcceptsCommandTags)
	r.MinAge = readDuration(reader)
	r.MaxAge, r.Floor, r.SizeLimit = r.MinAge+readDuration(reader), readTimestamp(reader), reader.Count(maxPageSize)
	r.Below = readPrecedence(reader)
	return r, reader.Finish()
}

// Encode returns the body of a message of KindListing.
func (l *Listing) Encode() []byte {
	encoded := appendPrecedence([]byte{wire.EncodeFlags(l.IsRecovering, l.IsLast, l.HasOlder)}, l.Below)
	encoded = binary.AppendUvarint(appendTimestamp(appendTimestamp(encoded, l.Floor), l.BeganAt), uint64(l.Generation))
	encoded = wire.AppendLengthPrefixed(encoded, l.Bound)
	previous := l.Below
	for _, entry := range l.Entries {
		isSameGeneration, hasCommandTag := entry.Generation == previous.Generation, entry.OneShot && entry.SubjectTag != unknownSubjectTag
		flags := wire.EncodeFlags(isSameGeneration, entry.OneShot, entry.IsUnavailable, false, false, false, entry.IsBorderline, hasCommandTag) | byte(entry.Dating)<<datingShift
		encoded = append(encoded, flags)
		if isSameGeneration {
			encoded = binary.BigEndian.AppendUint64(appendTimestamp(encoded, previous.IssuedAt-entry.IssuedAt), entry.Prefix)
		} else {
			encoded = appendPrecedence(encoded, entry.Precedence)
		}
		if !entry.OneShot || hasCommandTag {
			encoded = binary.BigEndian.AppendUint32(encoded, entry.SubjectTag)
		}
		previous = entry.Precedence
	}
	return encoded
}

// DecodeListing is the inverse of Listing.Encode. Bound aliases body.
func DecodeListing(body []byte) (l Listing, err error) {
	reader := wire.NewReader(body)
	reader.Flags(&l.IsRecovering, &l.IsLast, &l.HasOlder)
	l.Below, l.Floor, l.BeganAt = readPrecedence(reader), readTimestamp(reader), readTimestamp(reader)
	l.Generation, l.Bound = uint32(reader.Count(record.MaxGeneration)), reader.LengthPrefixed()
	for previous := l.Below; reader.Len() > 0; {
		entry := readListedOrder(reader, previous)
		if entry.IssuedAt < 0 || entry.Compare(previous) >= 0 {
			reader.Fail()
		}
		l.Entries, previous = append(l.Entries, entry), entry.Precedence
	}
	return l, reader.Finish()
}

func readListedOrder(reader *wire.Reader, previous orderset.Precedence) (entry ListedOrder) {
	var isSameGeneration, lowBit, middleBit, highBit, hasCommandTag bool
	reader.Flags(&isSameGeneration, &entry.OneShot, &entry.IsUnavailable, &lowBit, &middleBit, &highBit, &entry.IsBorderline, &hasCommandTag)
	if entry.Dating = Dating(wire.EncodeFlags(lowBit, middleBit, highBit)); entry.Dating >= datingAbsent && entry.Dating != datingByWallClock {
		entry.Dating = DatingUnknown
	}
	if isSameGeneration {
		entry.Generation, entry.IssuedAt, entry.Prefix = previous.Generation, previous.IssuedAt-readTimestamp(reader), reader.Uint64()
	} else {
		entry.Precedence = readPrecedence(reader)
	}
	if !entry.OneShot || hasCommandTag {
		entry.SubjectTag = reader.Uint32()
	}
	return entry
}
