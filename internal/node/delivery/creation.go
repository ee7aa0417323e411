package delivery

import (
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	// reopeningPeriod is the running time after a lost disk in which a new name may be that of a consumer whose state was lost.
	reopeningPeriod = 24 * time.Hour
	// maxEpochGap keeps epochs within 31 bits for over a hundred lost disks.
	maxEpochGap = 1 << 24
)

// createState returns the state of a name that has none. It requires c.changeMutex.
func (c *Consumers) createState(name string, options *client.ConsumerOptions) *consumerState {
	state, lastSequence := newConsumerState(), c.log.store.LastSequence()
	state.Version, state.View, state.CreatedAfter = stateVersion, c.log.buildView(options), lastSequence
	state.RestoreEpoch = c.log.restoreEpoch.Load()
	c.tombstones.initializeState(name, state)
	mayBeLost := c.log.hasLostState() && c.log.config.Clock() < reopeningPeriod
	for otherName, other := range c.copyStates() {
		mayBeLost = mayBeLost && !other.IsPastReopeningPeriod
		if !c.isServed(otherName, other) { // It may be the earlier name of this consumer.
			c.log.addHandedCommands(&state.InheritedCommands, &state.InheritedAttempts, &state.InheritedUndelivered, other)
		}
	}
	if c.log.hasLostState() && state.Epoch == 0 { // The epoch of a tombstone includes a gap.
		state.EpochGap = c.log.computeEpochGap()
	}
	if options.StartAtEnd && mayBeLost {
		state.RecoveredThrough, state.UnreadAtDeletion = lastSequence, nil
	} else if options.StartAtEnd {
		state.Position = lastSequence
		if _, wasDeleted := c.tombstones.CoveredThrough[name]; c.log.hasLostState() && !wasDeleted {
			c.log.reportIgnoredOrders(state, 0)
		} else if coveredThrough, exists := c.findUnreplacedDeletion(); exists {
			c.log.reportIgnoredOrders(state, coveredThrough)
		}
	}
	return state
}

// findUnreplacedDeletion returns the last entry that any deleted consumer has covered, unless a consumer was created after later entries.
func (c *Consumers) findUnreplacedDeletion() (coveredThrough uint64, exists bool) {
	for _, sequence := range c.tombstones.CoveredThrough {
		coveredThrough, exists = max(coveredThrough, sequence), true
	}
	for _, other := range c.copyStates() {
		exists = exists && other.CreatedAfter <= coveredThrough
	}
	return coveredThrough, exists
}

// reportIgnoredOrders makes a reported skip of each current setpoint and recent command after afterSequence, for a new name
// with StartAtEnd that may replace a consumer which lacked them.
func (l *Log) reportIgnoredOrders(state *consumerState, afterSequence uint64) {
	for entry := range l.iterateEntries(afterSequence) {
		if entry.Sequence <= state.Position && state.View.matches(entry) && !l.isSupersededInLog(entry, state.View.Targets) && (!entry.OneShot || l.isRecent(entry)) {
			state.recordSkip(entry, ReasonStartedAtEnd, true)
			l.recordReportTime(state, entry)
		}
	}
}

// SetProcess names the process that requests a consumer's orders, unless its epoch was replaced. An epoch of 0 is not checked.
func (c *Consumers) SetProcess(name string, epoch uint64, isAlive func() bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.states[name]; state != nil && (epoch == 0 || epoch == state.Epoch) {
		current := c.activities[name]
		current.isProcessAlive = isAlive
		c.activities[name] = current
	}
}

// isServed reports whether a process provably serves a consumer. Without a waiting call, that takes both an attempt, which
// can outlast a killed process, and a live process, which may have stopped reading. The timeout bounds the reuse of a process ID.
func (c *Consumers) isServed(name string, state *consumerState) bool {
	current := c.getActivity(name)
	return current.waitingCallCount > 0 || (state.Outstanding != 0 || len(state.Running) > 0) &&
		current.isProcessAlive != nil && c.log.config.Clock()-current.lastRequestTime < attemptTimeout && current.isProcessAlive()
}

// computeEpochGap returns a random number that is the same throughout an epoch of the log.
func (l *Log) computeEpochGap() uint64 {
	return (l.config.LogEpoch + l.restoreEpoch.Load()) % maxEpochGap
}

// addHandedCommands adds the one-shot commands on which the consumer of state may have acted, also on a lost disk.
// A pruned one can be published again. undelivered gets the commands that it has failed without any effect.
func (l *Log) addHandedCommands(acknowledged, unacknowledged, undelivered *sequenceSet, state *consumerState) {
	for entry := range l.iterateEntries(0) {
		mayLackResult := entry.Sequence <= state.ForgottenThrough && state.View.matches(entry)
		switch {
		case !entry.OneShot:
		case state.isUndelivered(entry.Sequence):
			undelivered.add(entry.Sequence)
		case mayLackResult || state.hasResult(entry.Sequence):
			acknowledged.add(entry.Sequence)
		case state.wasHandedOut(entry.Sequence) || l.isUncertainCommand(state, entry, l.config.Assess):
			unacknowledged.add(entry.Sequence)
		}
	}
}
