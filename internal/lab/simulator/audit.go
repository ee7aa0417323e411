package simulator

import (
	"bytes"

	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// auditMessage compares the order data in a message that an honest peer queues with what the administrators signed.
// It uses no state of the peer's core, and charges no virtual CPU time.
func (n *node) auditMessage(kind wire.Kind, body, tail []byte) {
	var isGenuine bool
	switch s := n.simulation; kind {
	case broadcast.KindEnvelope, broadcast.KindPartialEnvelope:
		isGenuine = len(tail) == 0 && s.isGenuineEnvelope(body)
	case broadcast.KindPiece:
		isGenuine = s.isGenuineLivePiece(wire.NewReader(body), tail)
	case reconcile.KindOrder:
		isGenuine = s.isGenuineResponse(wire.NewReader(body), tail)
	case reconcile.KindPiece: // Only the request names its order.
		isGenuine = s.cache.findValue(tail) != nil
	default:
		return
	}
	if n.auditedMessageCount++; !isGenuine {
		n.forgedMessageCount++
		if n.logger != nil {
			n.logger.Error("forged data sent", "kind", kind, "size", len(body)+len(tail))
		}
	}
}

// isGenuineEnvelope also accepts a published order with another valid subset of signatures.
func (s *Simulation) isGenuineEnvelope(encoded []byte) bool {
	if s.cache.findValue(encoded) != nil {
		return true
	}
	chain := s.workload.Generations[len(s.workload.Generations)-1].Chain
	envelope, err := record.DecodeEnvelope(chain.NetworkID(), encoded)
	if err != nil {
		return false
	}
	_, _, isPublished := s.checker.FindOrder(envelope.ID())
	_, err = chain.VerifyEnvelope(envelope, s.cache.verifySignature)
	return isPublished && err == nil
}

// isGenuineLivePiece allows a proof that omits its upper nodes.
func (s *Simulation) isGenuineLivePiece(header *wire.Reader, piece []byte) bool {
	body, index := s.cache.bodiesByPrefix[header.Uint64()], int(header.Byte())
	if body == nil {
		return false
	}
	pieces, err := body.getPieces()
	return err == nil && index < len(pieces) && bytes.HasPrefix(pieces[index], piece)
}

// isGenuineResponse checks a reconcile.KindOrder, whose tail is the envelope or, if body includes that, the payload.
func (s *Simulation) isGenuineResponse(body *wire.Reader, tail []byte) bool {
	body.Uint16()
	body.Uvarint()
	if body.Len() == 0 {
		return s.isGenuineEnvelope(tail)
	}
	return s.isGenuineEnvelope(body.Rest()) && s.cache.findValue(tail) != nil
}
