package hostile

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Forgery is a kind of invalid envelope.
type Forgery int

// The kinds of forgery. A receiver that lacks the order can prove the first four invalid.
const (
	// ForgeryInvented is a new header with the signatures of another order.
	ForgeryInvented Forgery = iota
	// ForgeryTampered is a real order with a changed nonce.
	ForgeryTampered
	// ForgeryUnderSigned has a real order's ID, and one signature too few.
	ForgeryUnderSigned
	// ForgeryLastSignature has a real order's ID, and only its last signature is invalid, so it costs the most checks.
	ForgeryLastSignature
	// ForgeryFutureGeneration names a generation that the receiver cannot know, so it causes no ban.
	ForgeryFutureGeneration

	// ProvableForgeryCount is the number of kinds before ForgeryFutureGeneration.
	ProvableForgeryCount = int(ForgeryFutureGeneration)
)

// ForgeEnvelope returns a well-formed, invalid envelope that is derived from a real order. Those with a new header
// are the smallest possible. Every signature has a valid encoding, so only a full check can reject it.
func ForgeEnvelope(kind Forgery, model *record.VerifiedOrder, random *rand.Rand) []byte {
	header, signatures := *model.Header(), model.Envelope().Signatures()
	switch kind {
	case ForgeryUnderSigned:
		signatures = signatures[1:]
	case ForgeryLastSignature:
		signatures = slices.Clone(signatures)
		last := &signatures[len(signatures)-1]
		last.Value = bytes.Clone(last.Value)
		last.Value[32+random.IntN(16)] ^= 1 << random.IntN(8) // a low byte of the scalar
	case ForgeryInvented, ForgeryFutureGeneration:
		header = record.Header{Generation: header.Generation, Subject: "x", IssuedAt: header.IssuedAt}
		if kind == ForgeryFutureGeneration {
			header.Generation += 2 + random.Uint32N(100)
		}
		fallthrough
	case ForgeryTampered:
		binary.BigEndian.PutUint64(header.Nonce[:], random.Uint64()|1<<63)
	}
	return record.EncodeSigned(header.Encode(), signatures)
}

// newModelOrder returns an order that nobody publishes, as the source of forgeries while no real order is public.
// Its signatures come from other keys, so no forgery reveals a valid order.
func (v *fleetView) newModelOrder() *record.VerifiedOrder {
	strangers := credentials.New(uint64(v.plan.Scenario.Seed) + 1)
	return strangers.NewOrder("x", v.workload.GetIssuedAt(0), nil).Verified
}
