package delivery

import (
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// stateVersion is consumerState.Version. The first release wrote none, and version 2 may lack UncertainCommands.
const stateVersion = 3

// consumerState is the state of a consumer; the exported fields are persisted. Every entry up to
// Position has been acknowledged or skipped, unless it is Outstanding or Deferred.
type consumerState struct {
	Version  int                    `json:"version"`
	Options  client.ConsumerOptions `json:"options"`
	Epoch    uint64                 `json:"epoch"`
	Position uint64                 `json:"position"`
	// EpochGap is added to Epoch at the next opening, because processes may still use epochs that a lost disk had given out.
	EpochGap uint64 `json:"epoch_gap,omitempty"`
	// CreatedAfter is the last entry that is older than the consumer.
	CreatedAfter uint64 `json:"created_after,omitempty"`
	// IsPastReopeningPeriod means that the daemon has run for reopeningPeriod in LogEpoch.
	IsPastReopeningPeriod bool `json:"past_reopening_period,omitempty"`
	// View is the view under which the entries up to Position were passed.
	View *view `json:"view"`
	// Withdrawn has the setpoints that were abandoned or stopped matching View.
	Withdrawn sequenceSet `json:"withdrawn,omitempty"`
	// LastHanded has the setpoint that was handed out last, for each subject that a change of View has reopened.
	// The setpoints of other subjects were handed out in the order of the log.
	LastHanded map[string]uint64 `json:"last_handed,omitempty"`
	// AwaitingCatchUp has the setpoints that catchUpWait delays.
	AwaitingCatchUp sequenceSet `json:"awaiting_catch_up,omitempty"`
	// RepeatedSetpoints has the recovered setpoints that were handed out.
	RepeatedSetpoints sequenceSet `json:"handed_before_catch_up,omitempty"`
	// Reversals has the subjects with a one-shot command whose last handout, or the one before it, was not their latest order.
	Reversals map[string]reversal `json:"reversals,omitempty"`
	// UnmatchedCommands has the one-shot commands that were passed under a view that they did not match, and matched a later one.
	UnmatchedCommands sequenceSet `json:"unmatched_commands,omitempty"`
	// UncertainCommands has the one-shot commands that were skipped, and may have run on a lost disk or under another name.
	// It outlasts the view that they matched. It is replaced, never modified.
	UncertainCommands sequenceSet `json:"uncertain_commands,omitempty"`
	// UnassessedCommands has the commands that an earlier Version has skipped, which Log.isUncertainCommand assesses. It is never modified.
	UnassessedCommands sequenceSet `json:"unassessed_commands,omitempty"`
	// Preempted has the setpoints that were skipped for a successor that is not in the log yet.
	Preempted sequenceSet `json:"preempted,omitempty"`
	// Lapsed has the setpoints that were skipped, or whose retries ended, because they had expired.
	Lapsed sequenceSet `json:"lapsed,omitempty"`
	// EndedAttempts has the last attempt at entries of Preempted and Lapsed, from which their reopening continues.
	EndedAttempts map[uint64]uint32 `json:"ended_attempts,omitempty"`
	// InheritedCommands has the one-shot commands that an earlier name of this consumer has acknowledged,
	// and InheritedAttempts those that it was only handed.
	InheritedCommands sequenceSet `json:"inherited_commands,omitempty"`
	InheritedAttempts sequenceSet `json:"inherited_attempts,omitempty"`
	// InheritedUndelivered has those whose attempts certainly had no effect. They are skipped too, but withhold no other order.
	InheritedUndelivered sequenceSet `json:"inherited_undelivered,omitempty"`
	// LogEpoch and Anchors identify the log that the sequence numbers refer to.
	LogEpoch uint64   `json:"log_epoch,omitempty"`
	Anchors  []anchor `json:"anchors,omitempty"`
	// RestoreEpoch is the last value of Log.SetRestoreEpoch to which the state was adapted.
	RestoreEpoch uint64 `json:"restore_epoch,omitempty"`
	// IsRestored means that the state has come from a backup or an image at some time.
	IsRestored bool `json:"restored,omitempty"`
	// RestoredSetpoints has the current setpoints with a result from before a restore, unless they were reopened since.
	RestoredSetpoints sequenceSet `json:"restored_setpoints,omitempty"`
	// HasImageAttempts means that Running may have attempts of the restored image, on which no process will report.
	HasImageAttempts bool `json:"image_attempts,omitempty"`
	// Deferred entries are held, damaged, queued, running or await a retry, so that the orders behind them need not wait.
	Deferred sequenceSet `json:"deferred,omitempty"`
	// Outstanding is the entry that was handed out Attempt times, or 0.
	Outstanding uint64 `json:"outstanding,omitempty"`
	Attempt     uint32 `json:"attempt,omitempty"`
	// DeferredAttempts has the attempts of the Deferred entries that were once Outstanding.
	DeferredAttempts map[uint64]uint32 `json:"deferred_attempts,omitempty"`
	// BlockedCounts has the client.Delivery.BlockedCount of entries whose attempts can continue. It is replaced, never modified.
	BlockedCounts map[uint64]uint32 `json:"blocked_counts,omitempty"`
	// Running has the Deferred entries that were acknowledged with client.ResultRunning.
	Running sequenceSet `json:"running,omitempty"`
	// UncertainThrough is the last entry that may have been handed out without a
	// record of that here, as when this state comes from a backup.
	UncertainThrough uint64 `json:"uncertain_through,omitempty"`
	// RecoveredThrough is the last entry that a lost state of this consumer may have covered, apart from UnreadAtDeletion.
	RecoveredThrough uint64      `json:"recovered_through,omitempty"`
	UnreadAtDeletion sequenceSet `json:"unread_at_deletion,omitempty"`
	// ReportTimes has, for each command with a recent report, the result of Log.FindNewestIssuedAt at that report.
	ReportTimes map[uint64]int64 `json:"report_times,omitempty"`
	// ReportedBySubscriber is the entry, or 0, whose last attempt was ended by an acknowledgement without an epoch.
	ReportedBySubscriber uint64 `json:"reported_by_subscriber,omitempty"`
	// Markers has the client.Acknowledgement.Marker of recent commands. It is replaced, never modified.
	Markers map[uint64]uint64 `json:"markers,omitempty"`
	// FirstMarkedSetpoint is the earliest setpoint that was acknowledged with a marker, or 0.
	FirstMarkedSetpoint uint64 `json:"first_marked_setpoint,omitempty"`
	// Reservation is nil while an entry is Outstanding, and whenever the disk may have another one.
	Reservation *reservation `json:"reservation,omitempty"`
	results
	suspectHandouts

	// isOutstandingAssumed means that Outstanding comes from a Reservation, so it may not have been the next order.
	isOutstandingAssumed bool
	// earlierAttempts is the number of times that Outstanding was handed out before its present attempt.
	earlierAttempts uint32
	// preemptedSinceStart has the Preempted entries whose successor the core has named in this process.
	preemptedSinceStart sequenceSet
	// handedSinceStart has the unfinished entries that this process has handed out, or was told are running, in the present Epoch.
	handedSinceStart sequenceSet
	catchUpWait      catchUpWait
	// interruptionCounts has, for each unfinished entry, how often the consumer was opened during an attempt at it.
	interruptionCounts map[uint64]int
	// busySubjects is the argument of the last TakeNext.
	busySubjects []string
	// isSaveDue is set by a change that could not be derived again after a restart, until a save succeeds.
	isSaveDue bool
	// markedThrough is an entry up to which the store's marker is known to be synced.
	markedThrough uint64
	queues        entryQueues
	// retryTimes has the monotonic time of the next attempt of each Deferred entry that failed.
	retryTimes map[uint64]time.Duration
	// retriedThrough has, for each unfinished entry, the last entry of the log at its latest retry in this process.
	retriedThrough map[uint64]uint64
	// isRescanDue means that one of the other Deferred entries may no longer wait.
	isRescanDue bool
	// hasDamagedEntry means that any change of the log may end the wait of one of them.
	hasDamagedEntry bool
	rescanBudget    wire.Budget
	// wakeCount is the value of Consumers.wakeCount at the last selection.
	wakeCount uint64
}

func newConsumerState() *consumerState {
	return &consumerState{LastHanded: map[string]uint64{}, Reversals: map[string]reversal{}, ReportTimes: map[uint64]int64{}, interruptionCounts: map[uint64]int{},
		EndedAttempts: map[uint64]uint32{}, retriedThrough: map[uint64]uint64{}, isRescanDue: true, rescanBudget: wire.NewBudget(rescanRatePerSecond, rescanBurst)}
}

// clone returns a copy that may be modified, apart from its Options and the sets that only its creation fills.
// The methods of results copy what they modify.
func (s *consumerState) clone() *consumerState {
	copied := *s
	copied.Deferred, copied.Running, copied.Lapsed = slices.Clone(s.Deferred), slices.Clone(s.Running), slices.Clone(s.Lapsed)
	copied.Withdrawn, copied.Preempted, copied.preemptedSinceStart = slices.Clone(s.Withdrawn), slices.Clone(s.Preempted), slices.Clone(s.preemptedSinceStart)
	for priority, queue := range s.queues {
		copied.queues[priority] = slices.Clone(queue)
	}
	copied.DeferredAttempts, copied.retryTimes = maps.Clone(s.DeferredAttempts), maps.Clone(s.retryTimes)
	copied.LastHanded, copied.handedSinceStart = maps.Clone(s.LastHanded), slices.Clone(s.handedSinceStart)
	copied.Reversals, copied.UnmatchedCommands = maps.Clone(s.Reversals), slices.Clone(s.UnmatchedCommands)
	copied.ReportTimes, copied.AwaitingCatchUp = maps.Clone(s.ReportTimes), slices.Clone(s.AwaitingCatchUp)
	copied.RestoredSetpoints, copied.interruptionCounts = slices.Clone(s.RestoredSetpoints), maps.Clone(s.interruptionCounts)
	copied.suspectHandouts, copied.EndedAttempts = s.cloneHandouts(), maps.Clone(s.EndedAttempts)
	copied.RepeatedSetpoints, copied.retriedThrough = slices.Clone(s.RepeatedSetpoints), maps.Clone(s.retriedThrough)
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

// deferThrough advances the position to sequence, and leaves the decisions on the entries to the next rescan.
func (s *consumerState) deferThrough(sequence uint64) {
	for s.Position < sequence {
		s.Position++
		s.Deferred.add(s.Position)
	}
	s.isRescanDue = true
}

// awaitsRescan reports whether a Deferred entry is neither queued, running nor scheduled for a retry.
func (s *consumerState) awaitsRescan(sequence uint64) bool {
	_, isScheduled := s.retryTimes[sequence]
	return !isScheduled && !s.Running.contains(sequence) && !s.queues.contains(sequence)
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
	s.finishAttempts(entry, s.DeferredAttempts[entry.Sequence])
	s.removeDeferred(entry.Sequence)
	s.handedSinceStart.remove(entry.Sequence)
	delete(s.interruptionCounts, entry.Sequence)
	delete(s.retriedThrough, entry.Sequence)
}

// withdrawOutstanding undoes the handout of an order that the application has not received.
func (s *consumerState) withdrawOutstanding() {
	s.Attempt, s.isRescanDue, s.isSaveDue = s.earlierAttempts, true, true
	s.deferOutstanding()
}

func (s *consumerState) isCoveredByLostState(sequence uint64) bool {
	return sequence <= s.RecoveredThrough && !s.UnreadAtDeletion.contains(sequence)
}

// getLastAttempt returns 0 for an entry that is passed or was never handed out.
func (s *consumerState) getLastAttempt(sequence uint64) uint32 {
	if s.Outstanding == sequence && !s.isOutstandingAssumed {
		return s.Attempt
	}
	return s.DeferredAttempts[sequence]
}

// wasHandedOut reports whether the entry has a result, or an attempt without one.
func (s *consumerState) wasHandedOut(sequence uint64) bool {
	return s.hasResult(sequence) || s.Outstanding == sequence || s.DeferredAttempts[sequence] > 0 || s.Interrupted.contains(sequence)
}

// hasPassed reports whether the consumer will not get the entry again.
func (s *consumerState) hasPassed(sequence uint64) bool {
	return sequence <= s.Position && sequence != s.Outstanding && !s.Deferred.contains(sequence)
}
