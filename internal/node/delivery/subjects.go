package delivery

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

// ListSubjects describes the subjects of a consumer, unless knownRevision is the present one. An epoch of 0 is not checked.
func (c *Consumers) ListSubjects(name string, epoch uint64, knownRevision string) (client.SubjectList, error) {
	state, err := c.copyState(name, epoch)
	if err != nil {
		return client.SubjectList{}, err
	}
	inputs := fmt.Appendln(nil, c.log.config.LogEpoch, c.log.store.LastSequence(), *state.View, state.wakeCount,
		state.SkippedCount, state.AppliedCount, state.FailedCount, state.Failed.countElements())
	list := client.SubjectList{Revision: fmt.Sprint(crc32.ChecksumIEEE(inputs))}
	if list.Revision == knownRevision {
		return list, nil
	}
	predecessorExpiries := c.log.listPredecessorExpiries(state)
	for _, subject := range slices.Sorted(maps.Keys(predecessorExpiries)) {
		status, current := c.log.describeSubject(state, subject)
		expiry := predecessorExpiries[subject]
		if !current.hasPendingSuccessor() && (expiry == 0 || current.isExpired && expiry <= current.entry.ExpiresAt) {
			status.HasPredecessor = false
		}
		if list.Subjects = append(list.Subjects, status); status.State == client.SubjectPending {
			list.Revision = ""
		}
	}
	return list, nil
}

// GetSubject describes one subject of a consumer, with its order. An epoch of 0 is not checked.
func (c *Consumers) GetSubject(name string, epoch uint64, subject string) (client.SubjectList, error) {
	state, err := c.copyState(name, epoch)
	if err != nil || !matchesSubject(state.View.Subjects, subject) {
		return client.SubjectList{}, err
	}
	status, current := c.log.describeSubject(state, subject)
	if status.ID == "" {
		return client.SubjectList{}, nil
	}
	if status.State == client.SubjectAcknowledged && !c.log.isFollowedByCommand(state, state.View, current.entry, current.entry) {
		if order := c.log.loadPayload(current.describeOrder()); order.Unavailable == "" {
			status.Delivery = new(c.log.buildDelivery(order, uncertainAttempt))
		} else {
			status.State = client.SubjectPending
		}
	}
	return client.SubjectList{Subjects: []client.SubjectStatus{status}}, nil
}

// isFollowedByCommand reports whether the consumer may have got a one-shot command of the subject after both setpoint and
// lastSetpoint. A passed setpoint is never handed out then, since it could undo the command. Entries were passed under passedView.
func (l *Log) isFollowedByCommand(state *consumerState, passedView *view, setpoint, lastSetpoint store.Entry) bool {
	mayHaveGot := func(entry store.Entry) bool {
		return state.wasHandedOut(entry.Sequence) ||
			entry.Sequence <= state.ForgottenThrough && passedView.matches(entry) && state.hasPassed(entry.Sequence)
	}
	// Sequence numbers give the order of two handouts. Otherwise they only give the order of arrival.
	isLater := func(command, other store.Entry) bool {
		if mayHaveGot(command) && mayHaveGot(other) {
			return command.Sequence > other.Sequence
		}
		return l.isIssuedAfter(command, other)
	}
	for entry := range l.iterateEntries(0) {
		if !entry.OneShot || entry.Subject != setpoint.Subject || l.isAbandoned(entry.ID) {
			continue
		}
		isPassed := passedView.matches(entry) && state.hasPassed(entry.Sequence)
		// A skipped command may have run under another name, or before a recovery, which changes the sequence.
		mayHaveRun := l.hasLostState() || entry.Recovered || state.isCoveredByLostState(entry.Sequence) ||
			state.InheritedCommands.contains(entry.Sequence) || state.InheritedAttempts.contains(entry.Sequence)
		if (mayHaveGot(entry) || isPassed && mayHaveRun) && isLater(entry, setpoint) && isLater(entry, lastSetpoint) {
			return true
		}
	}
	return false
}

// isFollowedByInheritedCommand reports whether entry is an unread setpoint in the backlog of a new name that would undo
// a later command, which that name skips because another name was handed it.
func (l *Log) isFollowedByInheritedCommand(state *consumerState, entry store.Entry, targets []string) bool {
	if entry.OneShot || entry.Sequence > state.CreatedAfter || state.Options.IncludeSuperseded || state.Options.IncludeRecovered ||
		state.hasPassed(entry.Sequence) || state.LastHanded[entry.Subject] != 0 { // updateView has checked a subject of LastHanded.
		return false
	}
	hasLaterCommand := func(commands sequenceSet) bool {
		for sequence := range commands.iterateElements() {
			command, _ := l.store.GetEntry(sequence)
			if command.Subject == entry.Subject && isTargeted(command, targets) && !l.isAbandoned(command.ID) && l.isIssuedAfter(command, entry) {
				return true
			}
		}
		return false
	}
	return hasLaterCommand(state.InheritedCommands) ||
		state.Options.OneShotRetry == client.OneShotRetryNever && hasLaterCommand(state.InheritedAttempts)
}

// isIssuedAfter compares issue times less their discounts, then signed issue times, then sequence numbers.
func (l *Log) isIssuedAfter(a, b store.Entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(cmp.Compare(l.summary.getEffectiveTime(a), l.summary.getEffectiveTime(b)),
		cmp.Compare(a.IssuedAt, b.IssuedAt), cmp.Compare(a.Sequence, b.Sequence)) > 0
}

// listPredecessorExpiries maps each subject of a consumer to the time at which all but its current setpoint have expired, or to 0.
func (l *Log) listPredecessorExpiries(state *consumerState) map[string]int64 {
	expiries := map[string]int64{}
	for entry := range l.iterateEntries(0) {
		if entry.OneShot || !state.View.matches(entry) && (!state.wasHandedOut(entry.Sequence) || !matchesSubject(state.View.Subjects, entry.Subject)) {
			continue
		}
		var expiry int64
		if current, _ := l.findCurrentEntry(entry.Subject, state.View.Targets); current.Sequence != entry.Sequence {
			expiry = cmp.Or(entry.ExpiresAt, math.MaxInt64)
		}
		expiries[entry.Subject] = max(expiries[entry.Subject], expiry)
	}
	return expiries
}

// describeSubject assumes that the subject has an unexpired predecessor.
func (l *Log) describeSubject(state *consumerState, subject string) (client.SubjectStatus, decision) {
	status := client.SubjectStatus{Subject: subject, State: client.SubjectVoid}
	entry, isFound := l.findCurrentEntry(subject, state.View.Targets)
	if !isFound {
		status.HasPredecessor = true
		return status, decision{}
	}
	sequence := entry.Sequence
	current := l.decideEntry(state, sequence, l.config.Assess)
	isAcknowledged := state.Applied.contains(sequence) || state.Acknowledged.contains(sequence) ||
		sequence <= state.ForgottenThrough && state.hasPassed(sequence) && !state.Failed.contains(sequence)
	switch status.ID = entry.ID.String(); {
	case current.Hold != eligibility.HoldNone || current.hasPendingSuccessor() && !current.IsSuccessorOverdue:
		status.State = client.SubjectPending
	case current.hasPendingSuccessor():
		status.ID, status.HasPredecessor = current.PendingSuccessor.String(), true
	case isAcknowledged && current.action == actionDeliver && !current.isExpired:
		status.State = client.SubjectAcknowledged
	case isAcknowledged || current.History == eligibility.HistoryUnknowable:
	case state.Failed.contains(sequence):
		status.HasPredecessor = true
	case current.action == actionSkip || state.hasPassed(sequence):
		status.HasPredecessor = !state.Options.StartAtEnd || sequence > state.CreatedAfter
	default:
		status.State = client.SubjectPending
	}
	return status, current
}
