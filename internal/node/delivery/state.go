package delivery

import (
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// stateVersion is consumerState.Version. The first release wrote none.
const stateVersion = 2

// consumerState is the state of a consumer; the exported fields are persisted. Every entry up to
// Position has been acknowledged or skipped, unless it is Outstanding or Deferred.
type consumerState struct {
	Version  int                    `json:"version"`
	Options  client.ConsumerOptions `json:"options"`
	Epoch    uint64                 `json:"epoch"`
	Position uint64                 `json:"position"`
	// LogEpoch and Anchors identify the log that the sequence numbers refer to.
	LogEpoch uint64   `json:"log_epoch,omitempty"`
	Anchors  []anchor `json:"anchors,omitempty"`
	// Deferred entries are held, damaged, queued, running or await a retry, so that the orders behind them need not wait.
	Deferred sequenceSet `json:"deferred,omitempty"`
	// Outstanding is the entry that was handed out Attempt times, or 0.
	Outstanding uint64 `json:"outstanding,omitempty"`
	Attempt     uint32 `json:"attempt,omitempty"`
	// DeferredAttempts has the attempts of the Deferred entries that were once Outstanding.
	DeferredAttempts map[uint64]uint32 `json:"deferred_attempts,omitempty"`
	// Running has the Deferred entries that were acknowledged with client.ResultRunning.
	Running sequenceSet `json:"running,omitempty"`
	// UncertainThrough is the last entry that may have been handed out without a
	// record of that here, as when this state comes from a backup.
	UncertainThrough uint64 `json:"uncertain_through,omitempty"`
	// RecoveredThrough is the last entry that a lost state of this consumer may have covered.
	RecoveredThrough uint64 `json:"recovered_through,omitempty"`
	// Reservation is nil while an entry is Outstanding, and whenever the disk may have another one.
	Reservation *reservation `json:"reservation,omitempty"`
	results

	// isOutstandingAssumed means that Outstanding comes from a Reservation, so it may not have been the next order.
	isOutstandingAssumed bool
	// markedThrough is an entry up to which the store's marker is known to be synced.
	markedThrough uint64
	queues        entryQueues
	// retryTimes has the monotonic time of the next attempt of each Deferred entry that failed.
	retryTimes map[uint64]time.Duration
	// isRescanDue means that one of the other Deferred entries may no longer wait.
	isRescanDue bool
	// hasDamagedEntry means that any change of the log may end the wait of one of them.
	hasDamagedEntry bool
	rescanBudget    wire.Budget
	// wakeCount is the value of Consumers.wakeCount at the last selection.
	wakeCount uint64
}

func newConsumerState() *consumerState {
	return &consumerState{isRescanDue: true, rescanBudget: wire.NewBudget(rescanRatePerSecond, rescanBurst)}
}

// clone returns a copy that may be modified, apart from its Options. The methods of results copy what they modify.
func (s *consumerState) clone() *consumerState {
	copied := *s
	copied.Deferred, copied.Running = slices.Clone(s.Deferred), slices.Clone(s.Running)
	for priority, queue := range s.queues {
		copied.queues[priority] = slices.Clone(queue)
	}
	copied.DeferredAttempts, copied.retryTimes = maps.Clone(s.DeferredAttempts), maps.Clone(s.retryTimes)
	return &copied
}

// deferOutstanding moves the outstanding entry, if there is one, to Deferred.
func (s *consumerState) deferOutstanding() {
	if s.Outstanding != 0 {
		s.deferEntry(s.Outstanding, s.Attempt)
		s.Outstanding, s.Attempt, s.isOutstandingAssumed = 0, 0, false
	}
}

// deferEntry makes an entry that was handed out attempt times Deferred, and in no queue.
func (s *consumerState) deferEntry(sequence uint64, attempt uint32) {
	s.removeDeferred(sequence)
	if s.Deferred.add(sequence); s.DeferredAttempts == nil {
		s.DeferredAttempts = map[uint64]uint32{}
	}
	s.DeferredAttempts[sequence] = attempt
}

func (s *consumerState) removeDeferred(sequence uint64) {
	s.Deferred.remove(sequence)
	delete(s.DeferredAttempts, sequence)
	s.dequeueEntry(sequence)
}

// dequeueEntry makes a Deferred entry wait for the next rescan.
func (s *consumerState) dequeueEntry(sequence uint64) {
	for priority := range s.queues {
		s.queues[priority].remove(sequence)
	}
	delete(s.retryTimes, sequence)
}

// passEntry ends the attempts at a Deferred entry, which makes its failure final.
func (s *consumerState) passEntry(entry store.Entry) {
	if s.Deferred.contains(entry.Sequence) && s.Failed.contains(entry.Sequence) {
		s.countFailure(entry)
	}
	s.removeDeferred(entry.Sequence)
}

// hasPassed reports whether the consumer will not get the entry again.
func (s *consumerState) hasPassed(sequence uint64) bool {
	return sequence <= s.Position && sequence != s.Outstanding && !s.Deferred.contains(sequence)
}
