package daemon

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// IsRecovering reports whether the log was lost or restored, and has not held the backlog since.
func (d *Daemon) IsRecovering() (isRecovering bool) {
	d.Call(func(_ time.Duration, core *peer.Peer) { isRecovering = core.IsRecovering() })
	return isRecovering
}

// FindGapUntil returns the issue time before which the log may lack the current order of a subject, or the zero value.
// A synchronized peer lacks only orders that it could not accept, such as those that a seal omits.
func (d *Daemon) FindGapUntil() client.Timestamp {
	var missingIssuedAt int64
	d.Call(func(_ time.Duration, core *peer.Peer) { missingIssuedAt = core.FindNewestMissingSetpoint() })
	status := d.GetStatus()
	if missingIssuedAt != 0 && !status.Synchronized && missingIssuedAt >= status.CatchUp.GapUntil.UnixMilli() {
		return client.NewTimestamp(missingIssuedAt + 1)
	}
	return status.CatchUp.GapUntil
}

// CloseSnapshot makes the recovery stop waiting for the witnesses that have not answered. It returns once that is on disk.
func (d *Daemon) CloseSnapshot() (err error) {
	saved := make(chan error, 1)
	d.Call(func(now time.Duration, core *peer.Peer) {
		if err = core.CloseSnapshot(now); err == nil {
			core.SyncSnapshot(now, func(err error) { saved <- err })
		}
	})
	if err != nil {
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	d.options.Logger.Warn("an operator closed the recovery snapshot")
	const saveTimeout = 20 * time.Second
	select {
	case err = <-saved:
	case <-d.ctx.Done():
		err = errShuttingDown
	case <-time.After(saveTimeout):
		err = fmt.Errorf("the write has not finished after %v", saveTimeout)
	}
	if err != nil {
		return client.NewError(client.CodeUnavailable, "the snapshot is closed, but a restart may open it again: %v", err)
	}
	return nil
}

func (d *Daemon) getClocks() witness.Clocks {
	clocks := witness.Clocks{WallClock: func(time.Duration) int64 { return d.options.Now().UnixMilli() }, IsWallClockTrusted: d.options.Config.Clock.Trusted}
	clocks.BootID, clocks.BootTime = readBootClock()
	createdAt := time.Now()
	clocks.ReadSuspendedTime = func() time.Duration { // The boot clock counts a suspension, and the monotonic one does not.
		_, bootTime := readBootClock()
		return bootTime - clocks.BootTime - time.Since(createdAt)
	}
	return clocks
}

// describeWitnesses adds the witnesses, the recovery and their problems to status.
func describeWitnesses(status *client.Status, core *peer.Status) {
	state := &core.Witnesses
	status.Recovering, status.SnapshotOpen, status.UnconfirmedCount = state.IsRecovering, state.IsSnapshotOpen, state.UnconfirmedCount
	status.Witnesses, status.NeighborsAreWitnesses = make([]client.Witness, len(state.Witnesses)), state.UsesNeighbors
	status.NeedsWitnessFingerprints = state.NeedsPins
	for _, conflict := range state.Conflicts {
		nextStep := "revoke a replaced witness, or name the right ones in witness_fingerprints"
		if conflict.IsPinned {
			nextStep = "if it is that witness's spare, replace the fingerprint in witness_fingerprints and restart"
		}
		status.Problems = append(status.Problems, client.Problem{Code: client.ProblemWitnessConflict, Message: fmt.Sprintf(
			"%q answers at %s, where this peer remembers the witness %q; %s", conflict.OtherName, conflict.Address, conflict.RememberedName, nextStep)})
	}
	if count := len(state.Disputes); count > 0 {
		first, format := state.Disputes[0], "order %s was issued in the future and supersedes order %s, which may be its correction (%d in all); "
		if first.IsReversed {
			format = "order %s was issued in the future by the witnesses' clocks but not by this device's, so the current order %s may be its predecessor (%d in all); correct the clocks, "
		}
		status.Problems = append(status.Problems, client.Problem{Code: client.ProblemRankingDisputed,
			Message: fmt.Sprintf(format, first.Postdated, first.Superseded, count) + "check the equipment, and publish a new order of that subject"})
	}
	var awaited []string
	for index, w := range state.Witnesses {
		status.Witnesses[index] = client.Witness{Address: w.Address.String(), Name: w.Name, Awaited: w.IsAwaited}
		if w.IsAwaited {
			awaited = append(awaited, w.Address.String())
		}
	}
	if state.CoverageStart > 0 && state.CoverageStart > status.CatchUp.GapUntil.UnixMilli() {
		status.CatchUp.GapFrom, status.CatchUp.GapUntil = client.Timestamp{}, client.NewTimestamp(state.CoverageStart)
	}
	missing := "witnesses " + cmp.Or(strings.Join(awaited, ", "), "whose host names do not resolve")
	if state.UsesNeighbors {
		missing = "neighbors, since no witness is configured"
	}
	const nextStep = "; restore the connection, or run 'quorumcast recovery close' if they are gone for good"
	if state.IsSnapshotOpen {
		status.Problems = append(status.Problems, client.Problem{Code: client.ProblemSnapshotOpen,
			Message: "the log is new or restored, and consumers get nothing while the peer waits for " + missing + nextStep})
	} else if state.IsStalled {
		status.Problems = append(status.Problems, client.Problem{Code: client.ProblemRecoveryStalled,
			Message: "consumers get new orders, but older ones can wait for the listings of " + missing + nextStep})
	}
	for _, id := range core.OverdueOrders {
		status.OverdueOrders = append(status.OverdueOrders, id.String())
	}
	if count := len(core.OverdueOrders); count > 0 {
		status.Problems = append(status.Problems, client.Problem{Code: client.ProblemSuccessorOverdue, Message: fmt.Sprintf(
			"%d orders for this device, such as %s, have a verified header but are not in the log, and consumers skip their predecessors; "+
				"wait for the transfer, adopt them if they missed a seal, or publish a new order of each subject", count, core.OverdueOrders[count-1])})
	}
}

func (d *Daemon) recordHandout(isOneShot bool) {
	d.Call(func(now time.Duration, core *peer.Peer) { core.RecordHandout(now, isOneShot) })
}
