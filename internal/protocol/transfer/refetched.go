package transfer

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

const (
	// After a pruned order has been fetched again, each identity may draw refetchCreditFactor times its size of that
	// order outside its quota. The surplus covers proofs, spare pieces and repetitions.
	refetchCreditFactor = 2
	// maxRefetchCredits limits the orders that have such a credit. Beyond it, the earliest loses it.
	maxRefetchCredits = 256
)

// refetchCredit exempts one order from the quota, which covers only what this peer holds at one time.
type refetchCredit struct {
	prefix    uint64
	byteCount int
	// drawnBytes is indexed by the serial number of a client.
	drawnBytes map[uint32]int
}

// AddRefetchCredit records that order has been fetched again for a client, because this peer had pruned it.
func (t *Transfer) AddRefetchCredit(order *record.VerifiedOrder) {
	prefix := order.ID().Prefix()
	credits := slices.DeleteFunc(t.server.refetchCredits, func(c refetchCredit) bool { return c.prefix == prefix })
	byteCount := refetchCreditFactor * (order.Header().PayloadSize + envelopeOverhead)
	credits = append(credits, refetchCredit{prefix, byteCount, map[uint32]int{}})
	t.server.refetchCredits = credits[max(len(credits)-maxRefetchCredits, 0):]
}

func (s *server) findRefetchCredit(prefix uint64) int {
	return slices.IndexFunc(s.refetchCredits, func(c refetchCredit) bool { return c.prefix == prefix })
}

// drawRefetchCredit returns how many of byteCount bytes for j a refetchCredit covers.
func (s *server) drawRefetchCredit(j *job, byteCount int) int {
	index := s.findRefetchCredit(j.Prefix)
	if index < 0 || j.ID != nil && j.ID.Prefix() != j.Prefix {
		return 0
	}
	credit, serial := s.refetchCredits[index], j.neighbor.link.Certificate().Serial
	byteCount = min(byteCount, credit.byteCount-credit.drawnBytes[serial])
	credit.drawnBytes[serial] += byteCount
	return byteCount
}
