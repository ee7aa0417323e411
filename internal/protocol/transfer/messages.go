package transfer

import (
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The message kinds. docs/protocol.md gives their encodings. An order is named by its prefix:
// the first 8 bytes of its ID.
const (
	KindSubscription = wire.KindTransfer + iota // Subscription
	KindOffer                                   // Offer
	KindRequest                                 // Request
	KindEnvelope                                // EnvelopePart
	KindPiece                                   // Piece
	KindChainPart                               // EnvelopePart, with a part of what a ChainStore holds
	// KindFirstDelivery tells a leaf that a relay got an order from it first, and so subscribes. Its body is an Offer.
	KindFirstDelivery
	// KindOwnOrder answers KindFirstDelivery for an order that was published at the leaf. Its body is an Offer.
	KindOwnOrder
	// KindQuotaRenewal asks for the renewal that a reconnection earns. Its body is empty.
	KindQuotaRenewal
)

// Limits of the wire format.
const (
	// MaxAge stands for that age and every greater one.
	MaxAge = 127 * ageUnit
	// MaxRequestItems limits the items of one Request.
	MaxRequestItems = 128
	// MaxLifetime limits Request.Lifetime.
	MaxLifetime = time.Minute
	// MaxPushCopies limits Subscription.CopyCount.
	MaxPushCopies = 2

	ageUnit      = 500 * time.Millisecond
	partialFlag  = 0x80
	prefixSize   = 8
	maxPartCount = 16
	// dataHeaderSize is the size of an EnvelopePart or a Piece without its data.
	dataHeaderSize = 12
	// wrapperAllowance stays free in each packet of order data, for link.Config.FilterOutgoing.
	wrapperAllowance = 12
	// compactSize is the most data that fits one IPv6 packet at an MTU of 576.
	compactSize = 472
)

// Subscription asks for CopyCount transmissions of the envelope of each new order. The highest Version applies.
type Subscription struct {
	Version   uint64
	CopyCount int
	// IsSpare asks for one transmission of the orders that target the subscriber. It needs link.Link.SupportsMarks.
	IsSpare bool
}

// Encode returns the body of a KindSubscription message.
func (s Subscription) Encode() []byte {
	return appendExtension(append(binary.AppendUvarint(nil, s.Version), byte(s.CopyCount)), s.IsSpare)
}

// DecodeSubscription decodes the body of a KindSubscription message.
func DecodeSubscription(body []byte) (Subscription, error) {
	reader := wire.NewReader(body)
	s := Subscription{Version: reader.Uvarint(), CopyCount: reader.Count(MaxPushCopies), IsSpare: readExtension(reader)}
	return s, reader.Finish()
}

// appendExtension ends a message with a flag that takes no space unless it is set.
func appendExtension(encoded []byte, isSet bool) []byte {
	if isSet {
		return append(encoded, 1)
	}
	return encoded
}

func readExtension(reader *wire.Reader) bool {
	isSet := reader.Len() > 0
	if isSet && reader.Byte() != 1 {
		reader.Fail()
	}
	return isSet
}

// Offer claims that its sender has verified the envelope of an order.
type Offer struct {
	Prefix uint64
	// Age is the time since the order's publication, summed over the hops. It only orders the receiver's work.
	Age time.Duration
	// IsPartial says that the sender is still receiving the body.
	IsPartial bool
	// Mark is MarkNone in an EnvelopePart.
	Mark Mark
}

// Encode returns the body of a KindOffer message.
func (o Offer) Encode() []byte { return appendExtension(o.encodeUnmarked(), o.Mark == MarkOther) }

func (o Offer) encodeUnmarked() []byte {
	state := byte(min(max(o.Age, 0), MaxAge) / ageUnit)
	if o.IsPartial {
		state |= partialFlag
	}
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, dataHeaderSize), o.Prefix), state)
}

func readOffer(reader *wire.Reader) Offer {
	prefix, state := reader.Uint64(), reader.Byte()
	return Offer{Prefix: prefix, Age: time.Duration(state&^partialFlag) * ageUnit, IsPartial: state&partialFlag != 0}
}

// DecodeOffer decodes the body of a KindOffer message.
func DecodeOffer(body []byte) (Offer, error) {
	reader := wire.NewReader(body)
	offer := readOffer(reader)
	if readExtension(reader) {
		offer.Mark = MarkOther
	}
	return offer, reader.Finish()
}

// Form says which data of an order a RequestItem asks for.
type Form uint8

// The forms. Only FormWholeEnvelope and FormProvenShards can be checked message by message.
const (
	FormEnvelopeParts Form = iota // the envelope, in parts if it does not fit one packet
	FormWholeEnvelope             // the envelope in one message
	FormProvenShards              // shards of the signed code, with their proofs
	FormShards                    // the same without proofs
	FormCompactShards             // shards of the compact code, which fit every MTU
)

// IsBody reports whether the form consists of pieces.
func (f Form) IsBody() bool { return f >= FormProvenShards }

// The bits of the byte that holds a Form.
const (
	formMask   = 0x07
	liveFlag   = 0x08
	fullIDFlag = 0x10
	repeatFlag = 0x20
)

// RequestItem asks for data of one order.
type RequestItem struct {
	Prefix uint64
	// ID is nil, unless the sender holds another order with the same prefix.
	ID   *record.OrderID
	Form Form
	// IsLive asks for priority over catch-up.
	IsLive bool
	// IsRepeated asks for two copies of an envelope.
	IsRepeated bool
	// HeldParts has a bit for each part of the envelope that need not be sent.
	HeldParts uint16
	// Count pieces of a body are to be chosen from Indexes, now or as the receiver gets them.
	Count   int
	Indexes IndexSet
}

// Request asks for data of orders. Its items have consecutive tags, which the responses repeat.
type Request struct {
	FirstTag uint16
	// Lifetime is how long a response may wait for the uplink. Later, the sender will have asked elsewhere.
	Lifetime time.Duration
	Items    []RequestItem
}

// Encode returns the body of a KindRequest message.
func (r *Request) Encode() []byte {
	encoded := binary.BigEndian.AppendUint16(make([]byte, 0, 64), r.FirstTag)
	encoded = binary.AppendUvarint(encoded, uint64(min(r.Lifetime, MaxLifetime).Milliseconds()))
	for index := range r.Items {
		encoded = r.Items[index].appendTo(encoded)
	}
	return encoded
}

func (item *RequestItem) appendTo(encoded []byte) []byte {
	flags := byte(item.Form)
	if item.IsLive {
		flags |= liveFlag
	}
	if item.IsRepeated {
		flags |= repeatFlag
	}
	if item.ID != nil {
		encoded = append(append(encoded, flags|fullIDFlag), item.ID[:]...)
	} else {
		encoded = binary.BigEndian.AppendUint64(append(encoded, flags), item.Prefix)
	}
	if !item.Form.IsBody() {
		return binary.AppendUvarint(encoded, uint64(item.HeldParts))
	}
	return item.Indexes.appendTo(append(encoded, byte(item.Count)))
}

func readRequestItem(reader *wire.Reader) RequestItem {
	flags := reader.Byte()
	item := RequestItem{Form: Form(flags & formMask), IsLive: flags&liveFlag != 0, IsRepeated: flags&repeatFlag != 0}
	if flags&fullIDFlag != 0 {
		item.ID = new(record.OrderID)
		copy(item.ID[:], reader.Bytes(len(item.ID)))
		item.Prefix = item.ID.Prefix()
	} else {
		item.Prefix = reader.Uint64()
	}
	switch {
	case item.Form > FormCompactShards:
		reader.Fail()
	case item.Form.IsBody():
		item.Count, item.Indexes = int(reader.Byte()), readIndexSet(reader)
	default:
		item.HeldParts = uint16(reader.Count(1<<maxPartCount - 1))
	}
	return item
}

// DecodeRequest decodes the body of a KindRequest message.
func DecodeRequest(body []byte) (Request, error) {
	reader := wire.NewReader(body)
	r := Request{FirstTag: reader.Uint16()}
	r.Lifetime = time.Duration(reader.Count(int(MaxLifetime.Milliseconds()))) * time.Millisecond
	for reader.Len() > 0 && len(r.Items) < MaxRequestItems {
		r.Items = append(r.Items, readRequestItem(reader))
	}
	return r, reader.Finish()
}

// EnvelopePart is an envelope, or one of the parts 0 to LastIndex of it. It is also an offer.
type EnvelopePart struct {
	Offer
	// Tag is that of the request, or 0 for a push.
	Tag              uint16
	Index, LastIndex int
	Data             []byte
}

// BuildMessage returns the KindEnvelope message, which retains p.Data.
func (p EnvelopePart) BuildMessage() link.Message {
	header := append(binary.BigEndian.AppendUint16(p.encodeUnmarked(), p.Tag), byte(p.Index<<4|p.LastIndex))
	return link.Message{Kind: KindEnvelope, Body: header, Tail: p.Data, Key: p.Prefix, OrderPrefix: p.Prefix}
}

// DecodeEnvelopePart decodes the body of a KindEnvelope message. Data aliases body.
func DecodeEnvelopePart(body []byte) (EnvelopePart, error) {
	reader := wire.NewReader(body)
	p := EnvelopePart{Offer: readOffer(reader), Tag: reader.Uint16()}
	indexes := int(reader.Byte())
	p.Index, p.LastIndex, p.Data = indexes>>4, indexes&0x0f, reader.Rest()
	if p.Index > p.LastIndex || p.LastIndex > 0 && len(p.Data) > compactSize {
		reader.Fail()
	}
	return p, reader.Err()
}

// Piece is one shard of a body. The length of Data tells its Form.
type Piece struct {
	Prefix uint64
	Tag    uint16
	// Sequence is the number of earlier pieces for the same tag, so a gap reveals a loss.
	Sequence int
	Index    int
	Data     []byte
}

// BuildMessage returns the KindPiece message, which retains p.Data.
func (p Piece) BuildMessage() link.Message {
	header := binary.BigEndian.AppendUint64(make([]byte, 0, dataHeaderSize), p.Prefix)
	header = append(binary.BigEndian.AppendUint16(header, p.Tag), byte(p.Sequence), byte(p.Index))
	return link.Message{Kind: KindPiece, Body: header, Tail: p.Data, Key: p.Prefix, OrderPrefix: p.Prefix}
}

// DecodePiece decodes the body of a KindPiece message. Data aliases body.
func DecodePiece(body []byte) (Piece, error) {
	reader := wire.NewReader(body)
	p := Piece{Prefix: reader.Uint64(), Tag: reader.Uint16(), Sequence: int(reader.Byte()), Index: int(reader.Byte())}
	p.Data = reader.Rest()
	return p, reader.Err()
}
