package audit

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Reference compares the parts of a message with what was published.
type Reference interface {
	IsGenuineEnvelope(encoded []byte) bool
	// IsGenuineEnvelopePart checks one of several parts of an envelope.
	IsGenuineEnvelopePart(orderPrefix uint64, index int, part []byte) bool
	// IsGenuinePiece accepts a piece of every transfer.Form.
	IsGenuinePiece(orderPrefix uint64, index int, piece []byte) bool
	// IsValidReport applies VerifyReport.
	IsValidReport(encoded []byte) bool
}

// CheckMessage reports whether a link message carries order data, and whether all of that is genuine.
func CheckMessage(reference Reference, kind wire.Kind, body, tail []byte) (hasOrderData, isGenuine bool) {
	switch kind {
	case transfer.KindEnvelope:
		part, err := transfer.DecodeEnvelopePart(body)
		if part.LastIndex > 0 {
			return true, err == nil && reference.IsGenuineEnvelopePart(part.Prefix, part.Index, joinData(part.Data, tail))
		}
		return true, err == nil && reference.IsGenuineEnvelope(joinData(part.Data, tail))
	case transfer.KindPiece:
		piece, err := transfer.DecodePiece(body)
		return true, err == nil && reference.IsGenuinePiece(piece.Prefix, piece.Index, joinData(piece.Data, tail))
	case chain.KindReport:
		return true, reference.IsValidReport(joinData(body, tail))
	case successor.KindHeader:
		return true, reference.IsGenuineEnvelope(joinData(body, tail))
	}
	return false, true
}

func joinData(start, tail []byte) []byte {
	if len(start) == 0 {
		return tail
	}
	return slices.Concat(start, tail)
}
