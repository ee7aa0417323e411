package delivery

// SetRestoreEpoch names the latest restore that only the witnesses have detected, such as that of a disk image.
// An epoch of 0 means none. It may be called while the core is locked.
func (l *Log) SetRestoreEpoch(epoch uint64) { l.restoreEpoch.Store(epoch) }

// hasLostState reports whether consumers may have existed of which the disk has no record.
func (l *Log) hasLostState() bool { return l.config.HasLostState || l.restoreEpoch.Load() != 0 }

// applyRestoreEpoch returns state, or a reset copy if it is older than the restore. The copy can be derived again.
//
// The disk does not tell a running attempt of the image from one that began after the restore and before the last start.
// The process of the latter repeats client.ResultRunning within idleTimeout of that start, so only the others end then.
func (l *Log) applyRestoreEpoch(state *consumerState) *consumerState {
	if epoch := l.restoreEpoch.Load(); epoch != 0 && epoch != state.RestoreEpoch {
		state = state.clone()
		state.RestoreEpoch, state.HasImageAttempts = epoch, len(state.Running) > 0
		l.resetRestoredState(state, state.Running)
	}
	if state.HasImageAttempts && l.config.Clock() >= idleTimeout {
		state = state.clone()
		state.HasImageAttempts = false
		l.endAttempts(state, nil)
	}
	return state
}

// resetRestoredState discards what a state from before any kind of restore says about the consumer's process.
func (l *Log) resetRestoredState(state *consumerState, continuing sequenceSet) {
	// The process may have ended these attempts long ago, and then never reports on them again.
	l.endAttempts(state, continuing)
	state.catchUpWait = catchUpWait{}
	state.Reservation, state.EpochGap, state.IsPastReopeningPeriod = nil, l.computeEpochGap(), false
}
