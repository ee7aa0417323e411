package cell

import (
	"encoding/binary"
	"math"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Purpose is the session.DialRequest.Purpose of the link between a station and its base. The overlay never sets its bit.
const Purpose byte = 1 << 7

// The kinds of messages on that link.
const (
	KindJoin    = wire.KindCell + iota // join
	KindWelcome                        // welcome
	KindRepair                         // a list of repair
	// KindNotice and KindAnswers are not sent on the link, but in place of the checkpoint message of a beacon.
	KindNotice
	KindAnswers // answerList
	// KindSite carries a siteReport on the link.
	KindSite
)

const (
	// maxRepairCount limits the blocks in one request.
	maxRepairCount = 16
	// maxNameCount limits the successors and lower orders of an item.
	maxNameCount = 64
)

// join asks for admission, and for the orders that were issued after completeUntil.
type join struct {
	// packetTag proves that the station hears the channel, so that a device elsewhere can take neither a slot nor air time.
	packetTag     uint64
	completeUntil int64
	// missingPrefixes names further orders.
	missingPrefixes []uint64
}

func (j join) encode() []byte {
	return appendPrefixes(binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, j.packetTag), uint64(j.completeUntil)), j.missingPrefixes)
}

func decodeJoin(body []byte) (join, error) {
	reader := wire.NewReader(body)
	j := join{reader.Uint64(), int64(min(reader.Uvarint(), math.MaxInt64-1)), readPrefixes(reader)}
	return j, reader.Finish()
}

// welcome answers a join, and follows each change of the key.
type welcome struct {
	key cellKey
	// packetNumber is below that of every later broadcast, and orders the welcomes of a link.
	packetNumber uint64
	// nextNumber is that of the first block that the station needs.
	nextNumber uint32
	hasReplay  bool
	allowance  allowance
	// answersListeners is false at a base of the fourth release.
	answersListeners bool
}

func readAllowance(reader *wire.Reader) allowance {
	return allowance{min(reader.Byte(), 100), reader.Byte()}
}

func (w *welcome) encode() []byte {
	encoded := binary.BigEndian.AppendUint32(binary.AppendUvarint(append([]byte{}, w.key[:]...), w.packetNumber), w.nextNumber)
	return append(encoded, w.allowance.freePercent, w.allowance.joinerCount, wire.EncodeFlags(w.hasReplay, w.answersListeners))
}

func decodeWelcome(body []byte) (w welcome, err error) {
	reader := wire.NewReader(body)
	copy(w.key[:], reader.Bytes(len(w.key)))
	w.packetNumber, w.nextNumber, w.allowance = reader.Uvarint(), reader.Uint32(), readAllowance(reader)
	reader.Flags(&w.hasReplay, &w.answersListeners)
	return w, reader.Finish()
}

// repair asks for missingCount further shards of a block. With 0, the station has none, and does not know the block's size.
type repair struct {
	number       uint32
	missingCount int
}

func encodeRepairs(repairs []repair) (encoded []byte) {
	for _, r := range repairs {
		encoded = append(binary.BigEndian.AppendUint32(encoded, r.number), byte(r.missingCount))
	}
	return encoded
}

func decodeRepairs(body []byte) (repairs []repair, err error) {
	reader := wire.NewReader(body)
	for reader.Len() > 0 && len(repairs) < maxRepairCount {
		repairs = append(repairs, repair{reader.Uint32(), int(reader.Byte())})
	}
	return repairs, reader.Finish()
}

// itemKind says what an item holds.
type itemKind uint8

const (
	itemOrder    itemKind = iota // an envelope, and the payload unless it is inline
	itemHeader                   // the envelope of an order whose body follows in another block
	itemRotation                 // a rotation
	itemKindCount
)

// item is one element of a block.
type item struct {
	kind   itemKind
	isLive bool
	// id is that of the order. It is not encoded, so only a base has it.
	id record.OrderID
	// successors and lowerOrders are what a link would name with the order; see package successor.
	successors, lowerOrders []uint64
	// key is that by which the scheduler would request a rotation.
	key           uint64
	data, payload []byte
}

func appendItem(encoded []byte, it *item) []byte {
	hasNames := len(it.successors)+len(it.lowerOrders) > 0
	encoded = append(encoded, wire.EncodeFlags(it.isLive, hasNames, it.payload != nil)|byte(it.kind)<<4)
	if it.kind == itemRotation {
		encoded = binary.BigEndian.AppendUint64(encoded, it.key)
	}
	if hasNames {
		encoded = appendPrefixes(appendPrefixes(encoded, it.successors), it.lowerOrders)
	}
	if encoded = wire.AppendLengthPrefixed(encoded, it.data); it.payload != nil {
		encoded = wire.AppendLengthPrefixed(encoded, it.payload)
	}
	return encoded
}

func appendPrefixes(encoded []byte, prefixes []uint64) []byte {
	encoded = append(encoded, byte(len(prefixes)))
	for _, prefix := range prefixes {
		encoded = binary.BigEndian.AppendUint64(encoded, prefix)
	}
	return encoded
}

func readPrefixes(reader *wire.Reader) (prefixes []uint64) {
	for range reader.Count(maxNameCount) {
		prefixes = append(prefixes, reader.Uint64())
	}
	return prefixes
}

// decodeItems verifies nothing. The result aliases block.
func decodeItems(block []byte) (items []*item, err error) {
	reader := wire.NewReader(block)
	for reader.Len() > 0 {
		flags, hasNames, hasPayload := reader.Byte(), false, false
		it := &item{kind: itemKind(flags >> 4)}
		wire.NewReader([]byte{flags}).Flags(&it.isLive, &hasNames, &hasPayload)
		if it.kind == itemRotation {
			it.key = reader.Uint64()
		}
		if hasNames {
			it.successors, it.lowerOrders = readPrefixes(reader), readPrefixes(reader)
		}
		if it.data = reader.LengthPrefixed(); hasPayload {
			it.payload = reader.Bytes(reader.Count(record.MaxPayloadSize))
		}
		if items = append(items, it); it.kind >= itemKindCount || len(items) > maxBlockItemCount {
			reader.Fail()
		}
	}
	return items, reader.Err()
}
