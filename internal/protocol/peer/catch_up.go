package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
)

// actuatorCheckpoints is the actuator.Checkpoints of a Peer.
type actuatorCheckpoints struct{ *Peer }

func (c actuatorCheckpoints) GetLinkTime() time.Duration { return c.chain.GetLinkTime() }

func (c actuatorCheckpoints) ComputeMinIssueTime(startedAt, contactAt time.Duration) time.Duration {
	return checkpoint.ComputeMinIssueTime(startedAt, contactAt)
}

func (c actuatorCheckpoints) LacksCheckpoint(now, since time.Duration) bool {
	return c.checkpoints != nil && c.checkpoints.LacksProof(since) && !c.chain.IsInOutage(now, false)
}

func (c actuatorCheckpoints) RequestCheckpoint(now, since time.Duration) {
	c.checkpoints.RequestProof(now, since)
}
