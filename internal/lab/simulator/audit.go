package simulator

import (
	"bytes"

	"marrowbasin.example/quorumcast/internal/lab/audit"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// auditMessage compares the order data in a message that an honest peer queues with what the administrators signed.
// It uses no state of the peer's core, and charges no virtual CPU time.
func (n *node) auditMessage(kind wire.Kind, body, tail []byte) {
	hasOrderData, isGenuine := audit.CheckMessage((*reference)(n.simulation), kind, body, tail)
	if hasOrderData {
		n.auditedMessageCount++
	}
	if !isGenuine {
		n.forgedMessageCount++
		n.simulation.forgeryCount.Add(1)
		n.simulation.checker.RecordForgery(n.index, n.now)
		if n.logger != nil {
			n.logger.Error("forged data sent", "kind", kind, "size", len(body)+len(tail))
		}
	}
}

// reference is the Simulation in its role as audit.Reference.
type reference Simulation

func (r *reference) IsGenuineEnvelope(encoded []byte) bool {
	return r.cache.findValue(encoded) != nil || audit.VerifyEnvelope(r.workload, r.checker, encoded)
}

func (r *reference) IsGenuinePiece(orderPrefix uint64, index int, piece []byte) bool {
	body := r.cache.bodiesByPrefix[orderPrefix]
	if body == nil {
		return false
	}
	pieces, err := body.getPieces()
	return err == nil && index < len(pieces) && bytes.HasPrefix(pieces[index], piece)
}

func (r *reference) IsGenuineBodyData(data []byte) bool { return r.cache.findValue(data) != nil }
