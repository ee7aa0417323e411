package actuator

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

// MaxReservationCount bounds the setpoints whose cursors are written with one handout, ahead of their own.
const MaxReservationCount = 64

// maxDatingError is the number of milliseconds by which the date of one start varies, from the rounding of two clocks.
const maxDatingError = 2

// reservation is the cursor of a setpoint's next handout, which the journal holds in place of the present one. That handout
// then needs no sync. After a crash it counts as interrupted, so the setpoint is handed out with its next attempt.
// A command gets none, since it would be reported instead of run.
type reservation struct {
	cursor   Cursor
	isSynced bool
}

// TakeNextAfter is TakeNext after the acknowledgements applied, which have ResponseApplied and may be repetitions. They are on
// disk when onDone is called without an error, unless the handout has IsUnsynced. With any of them, it makes reservations.
func (s *Set) TakeNextAfter(
	now time.Duration, name string, epoch uint64, applied []Acknowledgement, busySubjects []string, onDone func(*Handout, error),
) {
	s.refresh(now)
	a, err := s.findActuator(name, epoch)
	if err != nil {
		onDone(nil, err)
		return
	}
	for index := range applied {
		if !a.isRecordedAsApplied(&applied[index]) {
			_ = s.applyAcknowledgement(a, &applied[index], epoch != 0) // It refuses only a handout that a restore has lost.
		}
	}
	s.recordPresence(a, epoch != 0)
	for _, subject := range a.attempts.list() {
		if !a.cursors[subject].IsRunning {
			s.interruptAttempt(a, subject)
		}
	}
	s.startHandout(a, &request{name: name, epoch: a.Epoch, busySubjects: busySubjects, hasResults: len(applied) > 0, onDone: onDone})
}

// isRecordedAsApplied keeps a repetition from ending a later attempt, which a fence has made due.
func (a *actuator) isRecordedAsApplied(k *Acknowledgement) bool {
	result := a.results[k.ID]
	if result == nil || result.Outcome != OutcomeApplied {
		return false
	}
	cursor := a.cursors[result.Subject]
	return cursor == nil || cursor.isLaterAttempt(k) || cursor.AttemptID != k.ID && !result.IsInterrupted
}

// reserveHandouts returns the reservations that it has added to the next commit, for the subjects of the highest priority.
func (s *Set) reserveHandouts(a *actuator) (added []*reservation) {
	var examined []*watch
	for w := a.ready.peek(); w != nil && w.priority != priorityRetry && len(examined) < MaxReservationCount; w = a.ready.peek() {
		examined = append(examined, w)
		if a.ready.update(w, false); w.reservation != nil {
			continue
		}
		if e := s.evaluateSubject(a, w.subject, scope{}); e.HandoutIndex != decision.NoHandout && !e.HandoutCursor.IsCommand {
			s.modifyCursor(a, w.subject)
			w.reservation = &reservation{cursor: e.buildHandoutCursor()}
			added = append(added, w.reservation)
		}
	}
	for _, w := range slices.Backward(examined) {
		a.ready.update(w, true)
	}
	return added
}

func (e *evaluation) buildHandoutCursor() Cursor {
	return Cursor{Cursor: e.HandoutCursor, AttemptID: e.HandoutCursor.Rank.ID, HandoutNumber: e.lastHandoutNumber + 1}
}

// isHandoutDue reports whether cursor, which an earlier evaluation has built, is that of the handout which is due in e.
func (s *Set) isHandoutDue(a *actuator, e *evaluation, cursor Cursor) bool {
	difference := cursor.StartedAt - e.HandoutCursor.StartedAt
	if max(difference, -difference) <= maxDatingError && cursor.StartedAt >= s.findDatedFence(a, e) {
		cursor.StartedAt = e.HandoutCursor.StartedAt
	}
	return e.HandoutIndex != decision.NoHandout && cursor == e.buildHandoutCursor()
}

// cancelReservation restores the present cursor in the journal.
func (s *Set) cancelReservation(w *watch) {
	if w != nil && w.reservation != nil {
		s.modifyCursor(w.actuator, w.subject)
	}
}

// CancelReservations should precede a shutdown, so that their setpoints keep their first attempt.
func (s *Set) CancelReservations() {
	for _, a := range s.actuators {
		for _, w := range a.listWatches() {
			s.cancelReservation(w)
		}
	}
	s.commitChanges()
}
