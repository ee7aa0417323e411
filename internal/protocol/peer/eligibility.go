package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// AssessOrder is an eligibility.Assessor at time now. It has no side effects.
func (p *Peer) AssessOrder(_ time.Duration, _ record.OrderID, _ []string) eligibility.Assessment {
	return eligibility.Assessment{}
}
