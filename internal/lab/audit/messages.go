package audit

import (
	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Reference compares the parts of a message with what was published.
type Reference interface {
	IsGenuineEnvelope(encoded []byte) bool
	// IsGenuinePiece allows a proof that omits its upper nodes.
	IsGenuinePiece(orderPrefix uint64, index int, piece []byte) bool
	// IsGenuineBodyData accepts the payload or a piece of any order.
	IsGenuineBodyData(data []byte) bool
}

// CheckMessage reports whether a link message carries order data, and whether all of that is genuine.
func CheckMessage(reference Reference, kind wire.Kind, body, tail []byte) (hasOrderData, isGenuine bool) {
	switch kind {
	case broadcast.KindEnvelope, broadcast.KindPartialEnvelope:
		return true, len(tail) == 0 && reference.IsGenuineEnvelope(body)
	case broadcast.KindPiece:
		reader := wire.NewReader(body)
		return true, reference.IsGenuinePiece(reader.Uint64(), int(reader.Byte()), tail)
	case reconcile.KindOrder: // The tail is the envelope or, if body includes that, the payload.
		reader := wire.NewReader(body)
		reader.Uint16()
		reader.Uvarint()
		if reader.Len() == 0 {
			return true, reference.IsGenuineEnvelope(tail)
		}
		return true, reference.IsGenuineEnvelope(reader.Rest()) && reference.IsGenuineBodyData(tail)
	case reconcile.KindPiece: // Only the request names its order.
		return true, reference.IsGenuineBodyData(tail)
	}
	return false, true
}
