package simulator

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"marrowbasin.example/quorumcast/internal/lab/audit"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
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

func (r *reference) IsValidReport(encoded []byte) bool {
	key := sha256.Sum256(encoded)
	verdict, isKnown := r.reportVerdicts.Load(key)
	if !isKnown {
		verdict = audit.VerifyReport(r.workload, encoded)
		r.reportVerdicts.Store(key, verdict)
	}
	return verdict.(bool)
}

func (r *reference) IsGenuinePiece(orderPrefix uint64, index int, piece []byte) bool {
	body := r.cache.bodiesByPrefix[orderPrefix]
	if body == nil {
		return false
	}
	if start := index * len(piece); start < len(body.payload) && bytes.HasPrefix(body.payload[start:], piece) {
		return true // A data shard needs no encoding.
	}
	getPieces := body.getPieces
	if len(piece) < body.shardLength {
		getPieces = body.getCompactShards
	}
	pieces, err := getPieces()
	return err == nil && index < len(pieces) && bytes.HasPrefix(pieces[index], piece)
}

// IsGenuineEnvelopePart also accepts the parts of a copy with other signers.
func (r *reference) IsGenuineEnvelopePart(orderPrefix uint64, index int, part []byte) bool {
	order := r.cache.ordersByPrefix[orderPrefix]
	if order == nil {
		return false
	}
	hasPart := func(envelope []byte) bool {
		parts := transfer.SplitEnvelope(envelope)
		return index < len(parts) && bytes.Equal(parts[index], part)
	}
	return hasPart(order.Envelope) || slices.ContainsFunc(r.listSignerVariants(order), hasPart)
}

// listSignerVariants returns the envelopes of order with every subset of signers.
func (r *reference) listSignerVariants(order *workload.Order) (envelopes [][]byte) {
	for mask := range 1 << credentials.AdministratorCount {
		var signers []int
		for signer := range credentials.AdministratorCount {
			if mask>>signer&1 == 1 {
				signers = append(signers, signer)
			}
		}
		if len(signers) == credentials.Threshold {
			generation := r.workload.Generations[order.Verified.Header().Generation-1]
			envelopes = append(envelopes, generation.EncodeEnvelope(order.File, signers...))
		}
	}
	return envelopes
}
