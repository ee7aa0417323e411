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
		state.SkippedCount, state.AppliedCount, state.FailedCount, state.Failed.countElements(), state.Undelivered.countElements(), state.ForwardedRetries)
	list := client.SubjectList{Revision: fmt.Sprint(crc32.ChecksumIEEE(inputs))}
	if list.Revision == knownRevision {
		return list, nil
	}
	if knownRevision == "" {
		list.MarkedCommands = c.log.listMarkedCommands(state)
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
	ordered := *state // A repetition must not undo a command at any consumer.
	ordered.Options.IncludeSuperseded = false
	if last := c.log.findLastHandout(state, subject); status.State == client.SubjectAcknowledged && !last.OneShot {
		c.log.awaitCommandsOfLostDisk(&ordered, &current, c.log.config.Assess)
		if order := c.log.loadPayload(current.describeOrder()); current.action == actionWait || order.Unavailable != "" {
			status.State = client.SubjectPending
		} else if current.action == actionDeliver {
			status.Delivery = new(c.log.buildDelivery(order, uncertainAttempt))
		}
	}
	return client.SubjectList{Subjects: []client.SubjectStatus{status}}, nil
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
	isAcknowledged := state.Applied.contains(sequence) || state.awaitsSubscriber(sequence) ||
		sequence <= state.ForgottenThrough && state.hasPassed(sequence) && !state.Failed.contains(sequence)
	status.Marked = isAcknowledged && state.FirstMarkedSetpoint != 0 && sequence >= state.FirstMarkedSetpoint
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
	if !current.isExpired { // No end of a hold can undo the handout of a command.
		last := l.findLastHandout(state, subject)
		status.HasLaterCommand = last.OneShot && (status.State == client.SubjectVoid || state.wasHandedOut(last.Sequence)) && l.isIssuedAfter(last, entry)
	}
	return status, current
}

// findLastHandout is the first result of findLastRun, also for a consumer that accepts outdated orders.
func (l *Log) findLastHandout(state *consumerState, subject string) store.Entry {
	ordered := *state
	ordered.Options.IncludeSuperseded = false
	last, _ := l.findLastRun(&ordered, subject, l.config.Assess)
	return last
}
