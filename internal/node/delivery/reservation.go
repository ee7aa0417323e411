package delivery

import (
	"errors"
	"slices"

	"marrowbasin.example/quorumcast/internal/node/store"
)

// reservation is a write-ahead record of a consumer's next handout, which then needs no write of its own. It covers
// the first entry from FirstSequence on that matches the consumer's subjects and Targets, which may not exist yet.
//
// After a crash that entry counts as handed out, whether it was or not. For a setpoint that only raises the attempt.
// A one-shot command could be lost, so it is never covered. Nor is a setpoint that arrived superseded: its successor would
// no longer be the last handout, and a change of the view would repeat that.
type reservation struct {
	FirstSequence uint64 `json:"first_sequence"`
	// Targets is saved because the next start may have another certificate.
	Targets []string `json:"targets"`
	// Attempt is the highest attempt that is covered.
	Attempt uint32 `json:"attempt"`
}

// reserveNext advances state to the consumer's next order, and reserves it. The caller must save state.
func (l *Log) reserveNext(state *consumerState) {
	if state.Outstanding != 0 {
		return
	}
	search := selection{log: l, state: state}
	if decided, isFound := search.findNext(); isFound {
		l.reserveEntry(state, decided.entry.Sequence, state.computeAttempt(decided))
	} else {
		l.reserveEntry(state, state.Position+1, 1)
	}
}

func (l *Log) reserveEntry(state *consumerState, firstSequence uint64, attempt uint32) {
	state.Reservation = &reservation{FirstSequence: firstSequence, Targets: l.listObeyedTargets(state.Options.Groups), Attempt: attempt}
}

// findReservedEntry returns the entry that state.Reservation covers, or 0.
func (l *Log) findReservedEntry(state *consumerState) uint64 {
	if state.Reservation == nil {
		return 0
	}
	for entry := range l.iterateEntries(state.Reservation.FirstSequence - 1) {
		if matchesFilters(entry, state.Options.Subjects, state.Reservation.Targets) {
			if entry.OneShot || !state.Options.IncludeSuperseded && l.hasArrivedSuperseded(entry, state.Reservation.Targets) {
				break
			}
			return entry.Sequence
		}
	}
	return 0
}

// hasArrivedSuperseded reports whether a setpoint for targets with a later signed issue time precedes entry in the log.
// Discounts, pins and later entries do not affect the result, so it is the same before and after a crash.
func (l *Log) hasArrivedSuperseded(entry store.Entry, targets []string) bool {
	if l.getPrecedenceDigest() == 0 && !l.isSupersededInLog(entry, targets) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateSummary()
	return slices.ContainsFunc(slices.Concat(l.history.subjects[entry.Subject].sequences, l.summary.subjects[entry.Subject].sequences), func(sequence uint64) bool {
		other, _ := l.store.GetEntry(sequence)
		return sequence < entry.Sequence && !other.OneShot && matchesFilters(other, nil, targets) && new(Summary).compareEntries(other, entry) > 0
	})
}

// restoreReservedHandout makes the reserved entry of a state that was just decoded outstanding.
func (l *Log) restoreReservedHandout(state *consumerState) {
	sequence := l.findReservedEntry(state)
	if sequence == 0 || state.hasPassed(sequence) || state.DeferredAttempts[sequence] != 0 {
		return
	}
	entry, _ := l.store.GetEntry(sequence)
	state.deferThrough(sequence)
	state.removeDeferred(sequence)
	state.recordHandout(entry)
	state.Outstanding, state.Attempt, state.Reservation = sequence, state.Reservation.Attempt, nil
	state.isOutstandingAssumed, state.earlierAttempts = true, state.Attempt-1
}

// ReleaseReservations saves every consumer's exact state, so that the next start raises no attempt. Call it at shutdown.
func (c *Consumers) ReleaseReservations() (err error) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	for name, state := range c.copyStates() {
		if state.Reservation != nil {
			err = errors.Join(err, c.saveState(name, state.cloneWithoutReservation()))
		}
	}
	return err
}

func (s *consumerState) cloneWithoutReservation() *consumerState {
	copied := s.clone()
	copied.Reservation = nil
	return copied
}
