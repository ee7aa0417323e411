package migration

import (
	"cmp"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// consumer is the conversion of one consumerState.
type consumer struct {
	*Source
	consumerState
	// reservedSequence is the entry that Reservation covers, or 0.
	reservedSequence uint64
	isDiscounted     map[record.OrderID]bool
	// unrecordedBefore is that of actuator.History.
	unrecordedBefore int64
}

func (c *consumer) convert(name string) []wire.JournalWrite {
	entries := c.listMatchingEntries()
	if !c.Options.IncludeSuperseded {
		history := actuator.History{FormerTargets: c.findFormerTargets(), UnrecordedBefore: c.unrecordedBefore}
		return append(c.buildSnapshot(name, entries).EncodeWithHistory(history), c.encodeFloors(entries)...)
	}
	snapshot := actuator.Snapshot{Name: name, Options: delivery.ConvertOptions(c.Options), Epoch: c.Epoch}
	return append(snapshot.Encode(), delivery.EncodeObserver(name, c.convertObserver(entries)))
}

// encodeFloors covers the commands that may have run, and that a fence would not find or would take for new ones:
// those of a former group, and those whose issue time may not have come yet. matching is the result of listMatchingEntries.
func (c *consumer) encodeFloors(matching []store.Entry) (writes []wire.JournalWrite) {
	last, _ := c.Log.GetEntry(c.Log.LastSequence())
	isMatching := map[uint64]bool{}
	for _, entry := range matching {
		isMatching[entry.Sequence] = true
	}
	var commands []store.Entry
	for entry := range c.Log.Entries(0) {
		sequence := entry.Sequence
		hasResult := c.Applied.contains(sequence) || c.Acknowledged.contains(sequence) || c.Failed.contains(sequence)
		isOfFormerGroup := hasResult && !(&record.Header{TargetGroups: entry.TargetGroups}).Targets(c.Targets)
		isPostdated := isMatching[sequence] && entry.IssuedAt > last.DeliveredAt && (c.hasPassed(sequence) || c.getAttempt(sequence) > 0)
		if entry.OneShot && (isOfFormerGroup || isPostdated) && !c.IsAbandoned(entry.ID) {
			commands = append(commands, entry)
		}
	}
	slices.SortFunc(commands, func(a, b store.Entry) int { return a.Rank().Compare(b.Rank()) })
	for _, command := range commands { // The highest of a subject is written last.
		writes = append(writes, actuator.EncodeFloorAbove(command.Subject, command.Rank()))
	}
	return writes
}

func (c *consumer) convertCounters() actuator.Counters {
	return actuator.Counters{
		AppliedCount: c.AppliedCount, FailedCount: c.FailedCount, SkippedCount: c.SkippedCount,
		FailedCommandCount: c.FailedCommandCount, SkippedCommandCount: c.SkippedCommandCount,
	}
}

func (c *consumer) buildSnapshot(name string, entries []store.Entry) *actuator.Snapshot {
	snapshot := &actuator.Snapshot{
		Name: name, Options: delivery.ConvertOptions(c.Options), Epoch: c.Epoch, Counters: c.convertCounters(),
		Cursors: map[string]actuator.Cursor{}, Results: map[record.OrderID]actuator.Result{},
	}
	c.isDiscounted = ListDiscountedOrders(c.States)
	subjects := map[string][]store.Entry{}
	for _, entry := range entries {
		if !c.IsAbandoned(entry.ID) {
			subjects[entry.Subject] = append(subjects[entry.Subject], entry)
		}
	}
	for _, orders := range subjects {
		slices.SortFunc(orders, func(a, b store.Entry) int { return b.Rank().Compare(a.Rank()) })
		c.convertSubject(snapshot, orders)
	}
	return snapshot
}

// listPresentTargets returns those of the device's present targets that the consumer obeys.
func (c *consumer) listPresentTargets() []string {
	return slices.DeleteFunc(slices.Clone(c.Targets), func(target string) bool {
		return len(c.Options.Groups) > 0 && !record.IsDeviceTarget(target) && !slices.Contains(c.Options.Groups, target)
	})
}

// findFormerTargets returns the targets under which the consumer has reached its position, if the state records them
// and they are not the present ones.
func (c *consumer) findFormerTargets() []string {
	if c.View == nil || c.View.IsInferred || slices.Equal(slices.Sorted(slices.Values(c.View.Targets)), slices.Sorted(slices.Values(c.listPresentTargets()))) {
		return nil
	}
	return c.View.Targets
}

// listMatchingEntries applies the consumer's last filters and targets. It sets reservedSequence.
func (c *consumer) listMatchingEntries() (entries []store.Entry) {
	targets := c.findFormerTargets()
	if targets == nil {
		targets = c.listPresentTargets()
	}
	for entry := range c.Log.Entries(0) {
		header := record.Header{TargetGroups: entry.TargetGroups}
		if entry.State != store.StateLost && header.Targets(targets) && actuator.MatchesSubject(c.Options.Subjects, entry.Subject) {
			entries = append(entries, entry)
		}
	}
	if c.Reservation != nil {
		index := slices.IndexFunc(entries, func(entry store.Entry) bool { return entry.Sequence >= c.Reservation.FirstSequence })
		if index >= 0 && !entries[index].OneShot && !c.hasPassed(entries[index].Sequence) {
			c.reservedSequence = entries[index].Sequence
		}
	}
	return entries
}

// hasPassed reports whether the consumer would not have got the entry again.
func (c *consumer) hasPassed(sequence uint64) bool {
	return sequence <= c.Position && sequence != c.Outstanding && !c.Deferred.contains(sequence)
}

// getAttempt returns the last attempt at an entry that is not passed, or 0.
func (c *consumer) getAttempt(sequence uint64) uint32 {
	switch {
	case sequence == c.reservedSequence:
		return max(c.Reservation.Attempt, c.DeferredAttempts[sequence], 1)
	case sequence > c.Position:
		return 0
	case sequence == c.Outstanding:
		return max(c.Attempt, 1)
	}
	return c.DeferredAttempts[sequence]
}

func (c *consumer) isInProgress(sequence uint64) bool {
	return sequence == c.reservedSequence || sequence <= c.Position && (sequence == c.Outstanding || c.Running.contains(sequence))
}

func (c *consumer) convertObserver(entries []store.Entry) delivery.ObserverState {
	state, position := delivery.ObserverState{Counters: c.convertCounters()}, max(c.Position, c.reservedSequence)
	state.IsUpgraded = !slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Recovered && !c.hasPassed(entry.Sequence) })
	if entry, isFound := c.Log.GetEntry(position); isFound {
		state.Cursor = entry.Cursor()
	}
	for _, entry := range entries {
		if sequence := entry.Sequence; sequence <= position && !c.hasPassed(sequence) {
			isRunning := c.Running.contains(sequence)
			state.Pending = append(state.Pending, delivery.PendingEntry{
				Sequence: sequence, Attempt: c.getAttempt(sequence), IsOutstanding: c.isInProgress(sequence), IsRunning: isRunning,
			})
		}
	}
	return state
}

// convertSubject takes the orders of one subject by descending rank.
func (c *consumer) convertSubject(snapshot *actuator.Snapshot, orders []store.Entry) {
	var cursor actuator.Cursor
	currentIndex := slices.IndexFunc(orders, func(order store.Entry) bool { return !order.OneShot })
	for index, order := range orders {
		isPassed := c.hasPassed(order.Sequence)
		if !isPassed && c.getAttempt(order.Sequence) == 0 {
			continue
		}
		if cursor.Rank == (record.Rank{}) {
			cursor.Cursor = c.convertCursor(order)
		}
		if c.isInProgress(order.Sequence) && cursor.AttemptID == (record.OrderID{}) {
			cursor.AttemptID, cursor.IsRunning = order.ID, c.Running.contains(order.Sequence)
		}
		isHead, isSuperseded := index == 0 || index == currentIndex, currentIndex >= 0 && index > currentIndex
		result := c.convertResult(order, isHead && isPassed)
		// An actuator would report an order without a result that is not superseded. It needs none for the pruned history.
		if !isSuperseded || result.Report != "" || result.Outcome != actuator.OutcomeNone && order.State != store.StatePruned {
			snapshot.Results[order.ID] = result
		}
	}
	if cursor.Rank != (record.Rank{}) {
		snapshot.Cursors[orders[0].Subject] = cursor
	}
}

func (c *consumer) convertCursor(order store.Entry) decision.Cursor {
	cursor := decision.Cursor{Rank: order.Rank(), Attempt: max(c.getAttempt(order.Sequence), 1), IsCommand: order.OneShot}
	switch result := c.convertResult(order, false); {
	case c.isInProgress(order.Sequence):
		cursor.Result = decision.ResultUnknown
	case c.hasPassed(order.Sequence) || result.IsDismissed || order.OneShot && c.Options.OneShotRetry != client.OneShotRetryAlways:
		cursor.Result = decision.ResultFinal
	default:
		cursor.Result = decision.ResultRetry
	}
	return cursor
}

// convertResult keeps each unresolved report. With isPassedHead, it adds one unless the state has an acknowledgement.
func (c *consumer) convertResult(order store.Entry, isPassedHead bool) actuator.Result {
	sequence, result := order.Sequence, actuator.Result{Subject: order.Subject}
	failure, hasFailure := findReport(c.Failures, sequence)
	skip, hasSkip := findReport(c.Skips, sequence)
	isUnresolved := c.Unresolved.contains(sequence)
	if c.View == nil {
		isUnresolved = !failure.IsDismissed && !skip.IsDismissed && (hasFailure || hasSkip || c.Failed.contains(sequence))
	}
	switch {
	case c.Applied.contains(sequence):
		result.Outcome = actuator.OutcomeApplied
	case c.Acknowledged.contains(sequence):
		result.Outcome = actuator.OutcomeAcknowledged
	case hasFailure || c.Failed.contains(sequence):
		result.Outcome, result.Detail, result.IsDismissed = actuator.OutcomeFailed, failure.Reason, !isUnresolved
		result.IsFailureCounted = c.hasPassed(sequence)
		return result
	case !c.hasPassed(sequence):
		result.IsInterrupted = !c.isInProgress(sequence)
		result.WasHandedOut = result.IsInterrupted
		return result
	default:
		if result.Skip = cmp.Or(actuator.Reason(skip.Reason), actuator.ReasonUnverified); isUnresolved {
			result.Report = result.Skip
		}
	}
	if isPassedHead && !c.hasSuccess(order, result.Outcome) && result.Report == "" {
		result.Report = actuator.ReasonUnverified
	}
	return result
}

// hasSuccess reports whether the equipment is known to have followed an order.
// Another one may have run after a discounted or reversed order.
func (c *consumer) hasSuccess(order store.Entry, outcome actuator.Outcome) bool {
	sequence := order.Sequence
	return (outcome == actuator.OutcomeApplied || outcome == actuator.OutcomeAcknowledged && !c.Options.AwaitsResult) &&
		!c.isDiscounted[order.ID] && c.Reversals[order.Subject].Reported != sequence &&
		!c.PossiblyRepeated.contains(sequence) && !c.PossiblyExpired.contains(sequence)
}
