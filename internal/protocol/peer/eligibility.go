package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// This file only lets the callers of the replaced decision compile. Delete it with the last of them.

func (p *Peer) AssessOrder(time.Duration, record.OrderID, []string) (_ eligibility.Assessment) {
	return
}
