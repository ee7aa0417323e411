package chain

import (
	"encoding/binary"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// headHashSize is enough against second preimages; whole hashes are checked when rotations are fetched.
const headHashSize = 16

// The flags of a head.
const (
	unconfirmedHeadFlag = 1 << iota
	confirmedHeadFlag
	largeRotationFlag
)

// The other bits of that byte hold Head.unsavedCount, since a hello has no room for a further one.
const unsavedCountShift, maxUnsavedCount = 3, 31

// Head is what a peer claims about its chain. It travels as the hello and in KindHead.
type Head struct {
	Generation uint32
	HashPrefix [headHashSize]byte
	// AmendmentCount and AmendmentDigest summarize the revocations and supplements of that generation.
	// The count stops at maxAmendmentCount.
	AmendmentCount  int
	AmendmentDigest uint64
	// RevocationDigest summarizes the revocations alone.
	RevocationDigest uint32
	// acceptsLongRequests marks a head that states RevocationDigest. Its sender accepts over maxAmendmentCount prefixes.
	acceptsLongRequests bool
	// isConfirmed and isUnconfirmed say whether the sender's own witnesses have confirmed its head. The second release, a
	// metered peer, one without witnesses and one that has never held a record state neither.
	isConfirmed, isUnconfirmed bool
	// isRotationLarge means that the rotation to Generation exceeds maxUnpacedSize, as a large roster's retirement does.
	isRotationLarge bool
	// unsavedCount is the number of the latest rotations that the sender relays, but has failed to save.
	// It stops at maxUnsavedCount.
	unsavedCount uint8
}

// NewHead returns the head of a peer that has chain and no amendments.
func NewHead(chain *record.Chain) Head {
	hash := chain.HeadHash()
	return Head{Generation: chain.Generation(), HashPrefix: [headHashSize]byte(hash[:])}
}

// Encode returns at most 34 bytes, and 18 or 19 for a young chain without amendments.
func (h Head) Encode() []byte {
	encoded := append(binary.AppendUvarint(nil, uint64(h.Generation)), h.HashPrefix[:]...)
	encoded = binary.AppendUvarint(encoded, uint64(h.AmendmentCount))
	if h.AmendmentCount > 0 {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, h.AmendmentDigest), h.RevocationDigest)
	}
	if flags := wire.EncodeFlags(h.isUnconfirmed, h.isConfirmed, h.isRotationLarge) | h.unsavedCount<<unsavedCountShift; flags != 0 {
		encoded = append(encoded, flags)
	}
	return encoded
}

// DecodeHead decodes the result of Head.Encode. It ignores trailing bytes, which later versions may use.
func DecodeHead(encoded []byte) (head Head, err error) {
	reader := wire.NewReader(encoded)
	head.Generation = uint32(reader.Count(record.MaxGeneration))
	copy(head.HashPrefix[:], reader.Bytes(headHashSize))
	if head.AmendmentCount = reader.Count(maxAmendmentCount); head.AmendmentCount > 0 {
		head.AmendmentDigest = reader.Uint64()
		head.RevocationDigest = uint32(head.AmendmentDigest) // Without that field, every amendment may be a revocation.
		if head.acceptsLongRequests = reader.Len() >= 4; head.acceptsLongRequests {
			head.RevocationDigest = reader.Uint32()
		}
	}
	if reader.Len() > 0 {
		flags := reader.Byte()
		head.isConfirmed, head.isUnconfirmed = flags&confirmedHeadFlag != 0, flags&unconfirmedHeadFlag != 0
		head.isRotationLarge, head.unsavedCount = flags&largeRotationFlag != 0, flags>>unsavedCountShift
	}
	if head.Generation == 0 {
		reader.Fail()
	}
	return head, reader.Err()
}

func (h Head) isIn(chain *record.Chain) bool {
	generation := chain.At(h.Generation)
	return generation != nil && [headHashSize]byte(generation.Hash[:]) == h.HashPrefix
}

// BuildHello returns this peer's head, for a handshake.
func (s *Synchronizer) BuildHello() []byte {
	head := NewHead(s.chain)
	head.AmendmentCount = min(len(s.amendments.current), maxAmendmentCount)
	head.AmendmentDigest, head.RevocationDigest = s.amendments.digest, s.amendments.revocationDigest
	head.isRotationLarge = head.Generation > 1 && len(s.chain.Head().Encode()) > maxUnpacedSize
	head.unsavedCount = uint8(min(head.Generation-min(s.GetSavedChain().Generation(), head.Generation), maxUnsavedCount))
	if s.statesConfirmation() {
		head.isConfirmed = s.isHeadConfirmed()
		head.isUnconfirmed = !head.isConfirmed && (s.IsHeadUnconfirmed() || s.config.GetWitnessContact(s.now).IsConfigured)
	}
	return head.Encode()
}

// sendHead lets no order overtake a head with revocations, since the receiver would pass it on to a revoked device.
func (s *Synchronizer) sendHead(l *link.Link, head []byte) {
	message := link.Message{Kind: KindHead, Priority: link.PriorityControl, Body: head, Copies: 1, IsBarrier: s.amendments.revocationDigest != 0}
	if l.GetRemoteAccess().IsSlow() || s.config.GetAccess().IsSlow() { // All links announce a head at the same time.
		message.Copies = 0
	}
	l.Send(message)
}

func (s *Synchronizer) announceHead() {
	s.announceUntil = s.now + handshakeLifetime
	head := s.BuildHello()
	for l := range s.links.All() {
		s.sendHead(l, head)
	}
}

// handleHead accepts only a head that is ahead of the previous one or confirms it, because messages are unordered.
func (s *Synchronizer) handleHead(state *linkState, body []byte) error {
	head, err := DecodeHead(body)
	if err != nil {
		return err
	}
	if head.Generation == state.head.Generation {
		head.unsavedCount = min(head.unsavedCount, state.head.unsavedCount)
		state.head.unsavedCount = head.unsavedCount
	}
	switch {
	case head.Generation > state.head.Generation:
		state.head = head
		state.noteClaim(s.now)
		s.resetPageSource(state)
	case head.Generation == state.head.Generation && (head.AmendmentCount > state.head.AmendmentCount ||
		head.AmendmentCount == maxAmendmentCount && head.AmendmentDigest != state.head.AmendmentDigest):
		head.HashPrefix = state.head.HashPrefix
		state.head = head
		state.noteClaim(s.now)
	case head.Generation == state.head.Generation && head.isConfirmed:
		state.head.isConfirmed, state.head.isUnconfirmed = true, false
	}
	return nil
}
