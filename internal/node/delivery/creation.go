package delivery

import (
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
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
	c.tombstones.initializeState(name, state)
	mayBeLost := c.log.config.HasLostState && c.log.config.Clock() < reopeningPeriod
	for otherName, other := range c.copyStates() {
		mayBeLost = mayBeLost && !other.IsPastReopeningPeriod
		// Only a waiting call proves that the other consumer runs beside this one, and is not its earlier name.
		if c.getActivity(otherName).waitingCallCount == 0 {
			c.log.addHandedCommands(&state.InheritedCommands, &state.InheritedAttempts, other)
		}
	}
	if c.log.config.HasLostState && state.Epoch == 0 { // The epoch of a tombstone includes a gap.
		state.EpochGap = c.log.computeEpochGap()
	}
	if options.StartAtEnd && mayBeLost {
		state.RecoveredThrough, state.UnreadAtDeletion = lastSequence, nil
	} else if options.StartAtEnd {
		state.Position = lastSequence
	}
	return state
}

// computeEpochGap returns a random number that is the same throughout an epoch of the log.
func (l *Log) computeEpochGap() uint64 { return l.config.LogEpoch % maxEpochGap }

// addHandedCommands adds the one-shot commands on which the consumer of state may have acted, and that another could still get.
func (l *Log) addHandedCommands(acknowledged, unacknowledged *sequenceSet, state *consumerState) {
	for entry := range l.iterateEntries(0) {
		mayLackResult := entry.Sequence <= state.ForgottenThrough && state.View.matches(entry)
		switch {
		case !entry.OneShot || entry.State == store.StatePruned:
		case mayLackResult || state.hasResult(entry.Sequence):
			acknowledged.add(entry.Sequence)
		case state.wasHandedOut(entry.Sequence):
			unacknowledged.add(entry.Sequence)
		}
	}
}
