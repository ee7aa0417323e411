package transfer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// pushedPieceDivisor limits the pieces that one neighbor pushes to that fraction of a body. So minPushLinkCount
// neighbors push a quarter of it, and nothing of a body that the first requests bring whole.
const pushedPieceDivisor = 16

// pushPieces sends a subscriber the first pieces of it that this peer receives. If the subscriber's downlink is the
// bottleneck, they fill the round trip for which it would otherwise be idle (journal/live-body-latency.md).
func (t *Transfer) pushPieces(now time.Duration, n *neighbor, it *item) {
	remote, commitment, roundTrip := n.link.GetRemoteAccess(), it.order.Header().Body, n.link.MinRoundTrip()
	// A pushed piece may be useless, which a slow or metered peer counts as waste.
	if n.subscription.CopyCount == 0 || remote.IsMetered || remote.IsSlow() ||
		fasterDownlinkFactor*remote.Downlink > t.getAccess().Uplink ||
		selectForm(commitment, n.link.MaxUnfragmentedSize(), true) != FormProvenShards {
		return
	}
	// The factor of 2 leaves room for losses and for pushers that have no piece yet.
	idleCount := 2 * remote.Downlink.ComputeBytesIn(roundTrip) / commitment.ShardLength()
	count := min(commitment.DataShardCount()/pushedPieceDivisor, idleCount/minPushLinkCount)*int(kPush)/4
	if count == 0 {
		return
	}
	j := &job{neighbor: n, priority: link.PriorityBody, expiresAt: now + roundTrip*time.Duration(kPush)/4}
	j.Prefix, j.Form, j.Count = it.prefix, FormProvenShards, count
	for index := range commitment.ShardCount() {
		j.Indexes.Add(index)
	}
	it.jobs = append(it.jobs, j)
}

// handlePushedPiece takes a proven piece from a pusher. It needs no credit: each check adds a piece or causes a ban.
func (t *Transfer) handlePushedPiece(now time.Duration, it *item, n *neighbor, piece Piece) error {
	if it.body.form == FormCompactShards || piece.Index >= it.body.totalCount || it.body.held.contains(piece.Index) {
		return nil
	}
	if err := t.storePiece(now, it, n, piece); err != nil {
		return err
	}
	t.window.accountedBytes += int64(n.link.ComputeWireSize(dataHeaderSize + len(piece.Data)))
	t.completeBodyIfReady(now, it)
	return nil
}
