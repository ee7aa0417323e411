package checkpoint

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The message kinds. Those from KindQuery to KindRefusal also travel as signals, whose first byte is the kind.
const (
	KindRequest          = wire.KindCheckpoint + iota // Request
	KindProof                                         // Proof
	KindTick                                          // Tick
	KindQuery                                         // a nonce; as a signal, then 1 if it is optional, padded to QuerySize
	KindAnswer                                        // Answer
	KindCertificateQuery                              // a nonce, padded to CertificateQuerySize
	KindCertificate                                   // that nonce, and the sender's certificate
	KindRefusal                                       // the nonce of a query that a recovering witness cannot answer
	KindStandby                                       // nothing; asks a witness for notices on a visit
	KindStandbyRefusal                                // nothing
	KindNotice                                        // transfer.Offer, whose age counts from the arrival at the witness
)

// EncodeSignal returns the payload of a signal.
func EncodeSignal(kind wire.Kind, body []byte) []byte { return append([]byte{byte(kind)}, body...) }

// Limits of the wire format.
const (
	// SlotDuration is the unit of a witness's time. It issues at most one checkpoint or tick in each slot.
	SlotDuration = 2 * time.Second
	// ChainLength is the number of ticks that can follow one checkpoint.
	ChainLength = 1024
	// MaxPrefixCount limits Checkpoint.Prefixes.
	MaxPrefixCount = 12
	// MaxWitnessCount limits the witnesses that a peer follows, and Request.Witnesses.
	MaxWitnessCount = 16
	// MaxAge stands for that Request.Age and every greater one.
	MaxAge = math.MaxUint8 * ageUnit

	// A query outside a link is as large as the largest reply, so a forged source address amplifies nothing.
	QuerySize            = nonceSize + 2 + maxProofSize + ed25519.SignatureSize
	CertificateQuerySize = nonceSize + record.MaxCertificateSize

	nonceSize    = 8
	ageUnit      = 250 * time.Millisecond
	maxSlot      = 1 << 30
	maxCount     = 1<<28 - 1
	maxIssueTime = 1 << 62
	maxStride    = 16
	maxProofSize = 2 + 4 + 5 + 4 + 4 + 9 + 4 + 4 + 1 + 8*MaxPrefixCount + 16 + ed25519.SignatureSize + 2 + 16
)

// The contexts of the two kinds of signatures by a device key.
const (
	checkpointContext = "quorumcast checkpoint 1\x00"
	answerContext     = "quorumcast checkpoint answer 1\x00"
)

// IsSignedMessage reports whether the argument of a record.SignatureVerifier comes from this package.
func IsSignedMessage(message []byte) bool {
	return bytes.HasPrefix(message, []byte(checkpointContext)) || bytes.HasPrefix(message, []byte(answerContext))
}

func buildSignedMessage(context string, network record.NetworkID, content []byte) []byte {
	return slices.Concat([]byte(context), network[:], content)
}

// WitnessID is the first two bytes of a device key. It selects the keys to try, and proves nothing.
type WitnessID uint16

// GetWitnessID returns the ID of the device with the given certificate.
func GetWitnessID(certificate *record.Certificate) WitnessID {
	return WitnessID(binary.BigEndian.Uint16(certificate.DeviceKey[:]))
}

// ChainValue is one element of a hash chain.
type ChainValue [16]byte

// Digest is the size and the orderset.Summary.Checksum of a set of orders, or the difference of two digests.
type Digest struct {
	Count    int
	Checksum uint32
}

func (d Digest) subtract(other Digest) Digest {
	return Digest{d.Count - other.Count, d.Checksum - other.Checksum}
}

// Checkpoint is a witness's statement that it held no other orders when a slot began.
type Checkpoint struct {
	Witness WitnessID
	// Run identifies the clock that Slot counts on. It changes when the witness restarts or has been suspended.
	Run        uint32
	Slot       int
	Generation uint32
	HeadPrefix uint32
	// Digest covers the retention window that ends at NewestIssuedAt.
	NewestIssuedAt int64
	Digest         Digest
	// Prefixes names the orders that the witness has added lately.
	Prefixes  []uint64
	ChainEnd  ChainValue
	Signature [ed25519.SignatureSize]byte
}

func (c *Checkpoint) encodeContent() []byte {
	encoded := binary.BigEndian.AppendUint16(make([]byte, 0, maxProofSize), uint16(c.Witness))
	encoded = binary.AppendUvarint(binary.BigEndian.AppendUint32(encoded, c.Run), uint64(c.Slot))
	encoded = binary.BigEndian.AppendUint32(binary.AppendUvarint(encoded, uint64(c.Generation)), c.HeadPrefix)
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(c.NewestIssuedAt)), uint64(c.Digest.Count))
	encoded = append(binary.BigEndian.AppendUint32(encoded, c.Digest.Checksum), byte(len(c.Prefixes)))
	for _, prefix := range c.Prefixes {
		encoded = binary.BigEndian.AppendUint64(encoded, prefix)
	}
	return append(encoded, c.ChainEnd[:]...)
}

// Sign sets c.Signature.
func (c *Checkpoint) Sign(network record.NetworkID, key ed25519.PrivateKey) {
	copy(c.Signature[:], ed25519.Sign(key, buildSignedMessage(checkpointContext, network, c.encodeContent())))
}

// GetTag returns the value by which a Request names c.
func (c *Checkpoint) GetTag() uint32 { return binary.BigEndian.Uint32(c.Signature[:]) }

// hashChainValue returns the element of c's chain that precedes value, the one at index. The run and the slot
// are hashed with it, so that a search for a preimage has one target.
func (c *Checkpoint) hashChainValue(index int, value ChainValue) ChainValue {
	var input [len(value) + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], value[:]):], uint64(c.Run)<<32|uint64(c.Slot+index))
	hash := sha256.Sum256(input[:])
	return ChainValue(hash[:])
}

// Proof shows that a checkpoint still held TickCount slots after it was issued.
type Proof struct {
	// Checkpoint is shared between proofs, and is never modified.
	*Checkpoint
	TickCount int
	// Value yields ChainEnd after TickCount hashes.
	Value ChainValue
}

// GetSlot returns the last slot that p covers.
func (p Proof) GetSlot() int { return p.Slot + p.TickCount }

// Encode returns the body of a KindProof message.
func (p Proof) Encode() []byte {
	encoded := binary.AppendUvarint(append(p.encodeContent(), p.Signature[:]...), uint64(p.TickCount))
	if p.TickCount > 0 {
		encoded = append(encoded, p.Value[:]...)
	}
	return encoded
}

// DecodeProof decodes the body of a KindProof message. It verifies nothing.
func DecodeProof(body []byte) (Proof, error) {
	reader := wire.NewReader(body)
	proof := readProof(reader)
	return proof, reader.Finish()
}

func readProof(reader *wire.Reader) Proof {
	c := &Checkpoint{
		Witness: WitnessID(reader.Uint16()), Run: reader.Uint32(), Slot: reader.Count(maxSlot),
		Generation: uint32(reader.Count(maxCount)), HeadPrefix: reader.Uint32(),
		NewestIssuedAt: int64(min(reader.Uvarint(), maxIssueTime)),
		Digest:         Digest{reader.Count(maxCount), reader.Uint32()},
	}
	for range reader.Count(MaxPrefixCount) {
		c.Prefixes = append(c.Prefixes, reader.Uint64())
	}
	copy(c.ChainEnd[:], reader.Bytes(len(c.ChainEnd)))
	copy(c.Signature[:], reader.Bytes(len(c.Signature)))
	proof := Proof{c, reader.Count(ChainLength), c.ChainEnd}
	if proof.TickCount > 0 {
		copy(proof.Value[:], reader.Bytes(len(proof.Value)))
	}
	return proof
}

// hasCheckpoint reports whether p, which may be the zero value, rests on a checkpoint equal to c.
func (p Proof) hasCheckpoint(c *Checkpoint) bool {
	return p.Checkpoint == c ||
		p.Checkpoint != nil && p.Signature == c.Signature && bytes.Equal(p.encodeContent(), c.encodeContent())
}

// isExtendedBy reports whether value is the element at tickCount of the chain on which p is verified.
func (p Proof) isExtendedBy(tickCount int, value ChainValue) bool {
	later, earlier := Proof{p.Checkpoint, tickCount, value}, p
	if tickCount < p.TickCount {
		later, earlier = earlier, later
	}
	for index := later.TickCount; index > earlier.TickCount; index-- {
		later.Value = p.hashChainValue(index, later.Value)
	}
	return later.Value == earlier.Value
}

// Tick is a Proof without its checkpoint, for a receiver that has that.
type Tick struct {
	// Tag is the high half of Checkpoint.GetTag.
	Tag       uint16
	TickCount int
	Value     ChainValue
}

// GetTick returns the short form of p.
func (p Proof) GetTick() Tick { return Tick{uint16(p.GetTag() >> 16), p.TickCount, p.Value} }

// Encode returns the body of a KindTick message.
func (t Tick) Encode() []byte {
	return append(binary.AppendUvarint(binary.BigEndian.AppendUint16(make([]byte, 0, 20), t.Tag), uint64(t.TickCount)),
		t.Value[:]...)
}

// DecodeTick decodes the body of a KindTick message.
func DecodeTick(body []byte) (Tick, error) {
	reader := wire.NewReader(body)
	tick := Tick{Tag: reader.Uint16(), TickCount: reader.Count(ChainLength)}
	copy(tick.Value[:], reader.Bytes(len(tick.Value)))
	return tick, reader.Finish()
}

// Request asks a neighbor for proofs, and replaces the sender's earlier requests.
type Request struct {
	// Version increases with each request on a link, modulo 256.
	Version uint8
	// Stride subscribes to a proof every so many slots. With 0, one proof is requested.
	Stride int
	// IsReliable asks for the retransmission of lost ticks, because the sender passes them on.
	IsReliable bool
	// Age is that of the sender's latest proof. Only a younger one is of use.
	Age time.Duration
	// HeldTag is the tag of a checkpoint for which the sender needs only ticks.
	HeldTag uint32
	// Witnesses lists those whose proofs the sender can verify. An empty list ends a subscription.
	Witnesses []WitnessID
}

// Encode returns the body of a KindRequest message.
func (r *Request) Encode() []byte {
	encoded := []byte{r.Version, byte(r.Stride), wire.EncodeFlags(r.IsReliable), byte(min(r.Age, MaxAge) / ageUnit)}
	encoded = append(binary.BigEndian.AppendUint32(encoded, r.HeldTag), byte(len(r.Witnesses)))
	for _, id := range r.Witnesses {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(id))
	}
	return encoded
}

// DecodeRequest decodes the body of a KindRequest message.
func DecodeRequest(body []byte) (Request, error) {
	reader := wire.NewReader(body)
	request := Request{Version: reader.Byte(), Stride: reader.Count(maxStride)}
	reader.Flags(&request.IsReliable)
	request.Age, request.HeldTag = time.Duration(reader.Byte())*ageUnit, reader.Uint32()
	for range reader.Count(MaxWitnessCount) {
		request.Witnesses = append(request.Witnesses, WitnessID(reader.Uint16()))
	}
	return request, reader.Finish()
}

// Answer is a witness's reply to a query. It relates the witness's clock to that of the asking peer.
type Answer struct {
	Nonce uint64
	// Elapsed is the part of the proof's last slot that had passed, rounded up to a millisecond.
	Elapsed time.Duration
	Proof   Proof
	// Signature is empty on a link, which authenticates the answer.
	Signature []byte
}

func (a *Answer) encodeContent() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, QuerySize), a.Nonce)
	return append(binary.AppendUvarint(encoded, uint64((a.Elapsed+time.Millisecond-1).Milliseconds())), a.Proof.Encode()...)
}

// Sign sets a.Signature.
func (a *Answer) Sign(network record.NetworkID, key ed25519.PrivateKey) {
	a.Signature = ed25519.Sign(key, buildSignedMessage(answerContext, network, a.encodeContent()))
}

// Encode returns the body of a KindAnswer message.
func (a *Answer) Encode() []byte { return append(a.encodeContent(), a.Signature...) }

// DecodeAnswer decodes the body of a KindAnswer message. Signature aliases body.
func DecodeAnswer(body []byte) (Answer, error) {
	reader := wire.NewReader(body)
	answer := Answer{
		Nonce: reader.Uint64(), Elapsed: time.Duration(reader.Count(int(SlotDuration.Milliseconds()))) * time.Millisecond,
	}
	if answer.Proof = readProof(reader); reader.Len() > 0 {
		answer.Signature = reader.Bytes(ed25519.SignatureSize)
	}
	return answer, reader.Finish()
}
