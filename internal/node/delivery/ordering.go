package delivery

import (
	"cmp"
	"slices"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

// The rules for the sequence of handouts, which TestActuatorEndsAtOrderInForceUnderRandomHistories checks:
//
//  1. The unread orders of a subject go by issue time, and so do commands of any subject on which the log agrees (mustPrecede).
//     An order waits for such a predecessor unless that has a hold without a timeout, and for one retry of it if that is due.
//  2. A setpoint or a retry never follows a later order of its subject that may have run, on any disk. It is skipped and
//     reported, and is held while that is unknown (recovered.go).
//  3. The first attempt at a command is owed. If it follows a later order, that order is reported as reversed.
//  4. Within these rules, a new order goes before an old one, and before a new one that must follow an old one (queues.go).
//
// Supersession covers two setpoints, so this file applies only to subjects that have a one-shot command.

// reversal records that the last handout of a subject was not the order with the highest issue time.
type reversal struct {
	// Last was handed out after Latest. Latest is 0 if inferReversals made the record.
	Last   uint64 `json:"last"`
	Latest uint64 `json:"latest"`
	// Reported is the order that Last may have undone, or 0 if there is none or the report was dismissed.
	Reported uint64 `json:"reported,omitempty"`
	// Dismissed is the value of Reported before its dismissal.
	Dismissed uint64 `json:"dismissed,omitempty"`
	// Previous applies instead if the handout of Last had no effect. It has no Previous itself, and is immutable.
	Previous *reversal `json:"previous,omitempty"`
}

func (s *consumerState) mayHaveHadEffect(sequence uint64) bool {
	return (s.wasHandedOut(sequence) || s.UncertainCommands.contains(sequence)) && !s.isUndelivered(sequence)
}

// getReversal returns the zero value if subject has none.
func (s *consumerState) getReversal(subject string) reversal {
	reversed := s.Reversals[subject]
	if reversed.Previous != nil && !s.mayHaveHadEffect(reversed.Last) {
		return *reversed.Previous
	}
	return reversed
}

// listOrderedSequences returns the entries of subject, or nil if it has no one-shot command or the consumer accepts outdated orders.
func (l *Log) listOrderedSequences(state *consumerState, subject string) []uint64 {
	earlier, later, hasCommand := l.getSubjectSequences(subject)
	if state.Options.IncludeSuperseded || !hasCommand {
		return nil
	}
	return slices.Concat(earlier, later)
}

// getSubjectSequences returns the entries of subject in two ascending parts, which must not be modified.
func (l *Log) getSubjectSequences(subject string) (earlier, later []uint64, hasCommand bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateSummary()
	history, summary := l.history.subjects[subject], l.summary.subjects[subject]
	return history.sequences, summary.sequences, history.hasCommand || summary.hasCommand
}

func (l *Log) isIssuedAfter(a, b store.Entry) bool { return l.compareIssue(a, b) > 0 }

// compareIssue compares generations, then issue times less their discounts, then signed issue times, then sequence numbers.
// Every entry is issued after the zero value.
func (l *Log) compareIssue(a, b store.Entry) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(l.summary.getEffectiveTime(a), l.summary.getEffectiveTime(b)),
		cmp.Compare(a.IssuedAt, b.IssuedAt), cmp.Compare(a.Sequence, b.Sequence))
}

// isUndelivered reports whether an entry was handed out, but certainly had no effect.
func (s *consumerState) isUndelivered(sequence uint64) bool {
	return s.Failed.contains(sequence) && s.getUndeliveredCount(sequence) >= max(s.getLastAttempt(sequence), 1)
}

// mayHaveRun reports whether the consumer got entry, or skips it as a command that ran on a lost disk or under another name.
// An abandoned command does not count, or a false branch could keep its setpoint in force.
func (l *Log) mayHaveRun(state *consumerState, entry store.Entry, assess eligibility.Assessor) bool {
	sequence := entry.Sequence
	switch {
	case entry.OneShot && l.isAbandoned(entry.ID) || state.isUndelivered(sequence):
		return false
	case state.wasHandedOut(sequence) || l.isUncertainCommand(state, entry, assess) || sequence <= state.ForgottenThrough && state.View.matches(entry) && state.hasPassed(sequence):
		return true
	case !entry.OneShot || state.queues.contains(sequence):
		return false
	case !isTargeted(entry, l.config.Targets): // The device has left its group.
		return state.InheritedCommands.contains(sequence) || state.InheritedAttempts.contains(sequence)
	}
	decided := l.applyOptions(state, sequence, assess)
	isUncertain := decided.mayHaveRunElsewhere() || findReason(state.SkippedCommands, sequence) == ReasonUncertain
	return isUncertain && decided.action != actionIgnore && (decided.action == actionSkip || state.hasPassed(sequence))
}

// findLastRun returns, of the orders of subject that may have run, the last one and the one with the highest issue time.
// Both are the zero value if there is none, or if listOrderedSequences is empty.
func (l *Log) findLastRun(state *consumerState, subject string, assess eligibility.Assessor) (last, latest store.Entry) {
	for _, sequence := range slices.Backward(l.listOrderedSequences(state, subject)) {
		if entry, _ := l.store.GetEntry(sequence); l.isIssuedAfter(entry, latest) && l.mayHaveRun(state, entry, assess) {
			latest = entry
		}
	}
	if reversed := state.getReversal(subject); reversed.Latest != 0 && reversed.Latest == latest.Sequence {
		if last, _ = l.store.GetEntry(reversed.Last); l.mayHaveRun(state, last, assess) {
			return last, latest
		}
	}
	return latest, latest
}

// isUnsettled reports whether an entry is not passed, or is a reported skip, whose reason may have to be derived again.
func (s *consumerState) isUnsettled(sequence uint64) bool {
	return !s.hasPassed(sequence) || s.Unresolved.contains(sequence) && !s.hasResult(sequence)
}

// wouldUndoLaterOrder reports whether an entry that is not owed would follow a later order of its subject.
func (l *Log) wouldUndoLaterOrder(state *consumerState, entry store.Entry, assess eligibility.Assessor) bool {
	if !state.isUnsettled(entry.Sequence) {
		return false
	}
	if entry.OneShot && !state.wasHandedOut(entry.Sequence) { // A new name's backlog is not owed to it.
		if entry.Sequence > state.CreatedAfter || len(state.InheritedCommands)+len(state.InheritedAttempts) == 0 {
			return false
		}
		_, latest := l.findLastRun(state, entry.Subject, assess)
		return latest.OneShot && !state.wasHandedOut(latest.Sequence) && l.isIssuedAfter(latest, entry)
	}
	if !entry.OneShot && !state.hasResult(entry.Sequence) && l.precedesCommandOfView(state, entry, assess) {
		return true
	}
	last, latest := l.findLastRun(state, entry.Subject, assess)
	isUndone := func(other store.Entry) bool { return (other.OneShot || entry.OneShot) && l.isIssuedAfter(other, entry) }
	return last.Sequence != entry.Sequence && (isUndone(last) || isUndone(latest))
}

// precedesCommandOfView reports whether a later command of the setpoint's subject matches the consumer, and may have run
// or was passed before it matched. It is in force even if a setpoint of an earlier view has followed it.
func (l *Log) precedesCommandOfView(state *consumerState, setpoint store.Entry, assess eligibility.Assessor) bool {
	return slices.ContainsFunc(l.listOrderedSequences(state, setpoint.Subject), func(sequence uint64) bool {
		command, _ := l.store.GetEntry(sequence)
		return command.OneShot && l.isIssuedAfter(command, setpoint) && state.View.matches(command) &&
			(state.UnmatchedCommands.contains(sequence) && !l.isAbandoned(command.ID) || l.mayHaveRun(state, command, assess))
	})
}

// recordReversal updates state.Reversals for the handout of entry.
func (l *Log) recordReversal(state *consumerState, entry store.Entry, assess eligibility.Assessor) {
	last, latest := l.findLastRun(state, entry.Subject, assess)
	previous, reversed := state.getReversal(entry.Subject), reversal{Last: entry.Sequence, Latest: latest.Sequence}
	if previous.Previous = nil; previous.Last != previous.Latest {
		reversed.Previous = &previous
	}
	if !l.isIssuedAfter(latest, entry) {
		reversed.Latest = entry.Sequence
	} else if reported, isFound := l.store.GetEntry(previous.Reported); isFound && l.isIssuedAfter(reported, entry) && l.mayHaveRun(state, reported, assess) {
		reversed.Reported = reported.Sequence
	} else if (last.OneShot || entry.OneShot && state.wasHandedOut(last.Sequence)) && l.isIssuedAfter(last, entry) &&
		state.View.matches(last) && !l.isAbandoned(last.ID) {
		reversed.Reported = last.Sequence
		l.recordReportTime(state, last)
	}
	state.isSaveDue = state.isSaveDue || reversed.Previous != nil // A reservation does not cover this record.
	if state.Reversals[entry.Subject] = reversed; reversed.Last == reversed.Latest && reversed.Previous == nil {
		delete(state.Reversals, entry.Subject)
	}
}

// isReversed reports whether an earlier order of its subject was handed out after entry, and nobody has dismissed that.
// A command needs no result, since it may have run on a lost disk or under another name.
func (s *consumerState) isReversed(entry store.Entry) bool {
	reversed := s.getReversal(entry.Subject)
	return reversed.Reported == entry.Sequence && s.mayHaveHadEffect(reversed.Last) &&
		s.hasPassed(entry.Sequence) && (entry.OneShot || s.hasResult(entry.Sequence))
}

// listLateArrivals returns the unread entries that were issued before entry, but follow it in the log.
func (s *selection) listLateArrivals(entry store.Entry) (arrivals []store.Entry) {
	for _, sequence := range s.log.listOrderedSequences(s.state, entry.Subject) {
		_, isRetry := s.state.retryTimes[sequence]
		if sequence <= entry.Sequence || isRetry || s.state.hasPassed(sequence) || s.damaged.contains(sequence) {
			continue
		}
		if other, _ := s.log.store.GetEntry(sequence); s.log.isIssuedAfter(entry, other) {
			arrivals = append(arrivals, other)
		}
	}
	return arrivals
}

// awaitsLateArrival reports whether one of the result of listLateArrivals has a hold with a timeout.
func (s *selection) awaitsLateArrival(entry store.Entry) bool {
	return slices.ContainsFunc(s.listLateArrivals(entry), func(late store.Entry) bool {
		if s.state.queues.contains(late.Sequence) { // An entry whose hold has ended needs no assessment.
			return false
		}
		decided := s.decideEntry(late.Sequence)
		return decided.action == actionWait && decided.HasHoldTimeout()
	})
}

// mustPrecede is the rule for two unread orders: the earlier issued goes first if they have one subject, or if both are
// commands and the log agrees. It has no cycles, since each step lowers the issue time.
func (l *Log) mustPrecede(a, b store.Entry) bool {
	return (a.Subject == b.Subject || a.OneShot && b.OneShot && a.Sequence < b.Sequence) && l.isIssuedAfter(b, a)
}

// selectEarliestIssued returns first, unless an entry that can be handed out must precede it. It then applies that rule to that entry.
func (s *selection) selectEarliestIssued(first decision) decision {
	candidates := s.listLateArrivals(first.entry) // The queues have already put the earlier entries of the log first.
	for {
		earlier, isFound := s.findPredecessor(first.entry, candidates)
		if !isFound {
			return s.selectDueRetry(first)
		}
		first, candidates = earlier, s.listLateArrivals(earlier.entry)
		for sequence := range s.state.Deferred.iterateElements() {
			if sequence < first.entry.Sequence && s.state.queues.contains(sequence) {
				entry, _ := s.log.store.GetEntry(sequence)
				candidates = append(candidates, entry)
			}
		}
	}
}

// selectDueRetry returns the earliest of first and the due retries of its subject, since the handout of first would end those.
// An order waits for only one retry of each, or a slow consumer would never get it.
func (s *selection) selectDueRetry(first decision) decision {
	if sequence, _ := s.state.findNextRetry(); sequence == 0 {
		return first
	}
	firstSequence := first.entry.Sequence
	for _, sequence := range s.log.listOrderedSequences(s.state, first.entry.Subject) {
		retryTime, isRetry := s.state.retryTimes[sequence]
		if !isRetry || retryTime > s.log.config.Clock() || s.state.retriedThrough[sequence] >= firstSequence ||
			s.state.interruptionCounts[sequence] >= crashLoopLength {
			continue
		}
		if retry := s.decideEntry(sequence); retry.action == actionDeliver && s.log.isIssuedAfter(first.entry, retry.entry) {
			first = retry
		}
	}
	return first
}

// findPredecessor returns the earliest of candidates that must precede entry and can be handed out, and reads the log up to it.
// It modifies candidates.
func (s *selection) findPredecessor(entry store.Entry, candidates []store.Entry) (earliest decision, isFound bool) {
	runningSubjects := s.log.listRunningSubjects(s.state)
	candidates = slices.DeleteFunc(candidates, func(candidate store.Entry) bool {
		return !s.log.mustPrecede(candidate, entry) || runningSubjects[candidate.Subject]
	})
	for index := 0; index < len(candidates) && !isFound; index++ {
		switch index {
		case 0: // The first candidate usually qualifies, which needs no sort.
			first := slices.MinFunc(candidates, s.log.compareIssue).Sequence
			other := slices.IndexFunc(candidates, func(candidate store.Entry) bool { return candidate.Sequence == first })
			candidates[0], candidates[other] = candidates[other], candidates[0]
		case 1:
			slices.SortFunc(candidates[1:], s.log.compareIssue)
		}
		candidate := candidates[index]
		earliest = s.decideEntry(candidate.Sequence)
		isFound = earliest.action == actionDeliver && !s.awaitsCatchUp(candidate) && (candidate.Subject == entry.Subject || !s.followsShortHold(candidate))
	}
	for isFound && s.state.Position < earliest.entry.Sequence {
		isFound = s.readEntry()
	}
	return earliest, isFound
}
