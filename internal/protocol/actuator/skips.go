package actuator

import (
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

// recordUnsyncedSkip must precede a change of the cursor's SuccessorRank, whose previous value is that of previous.
func (s *Set) recordUnsyncedSkip(a *actuator, subject string, previous *decision.Cursor) {
	key := journalKey{kind: keyCursor, name: a.name, subject: subject}
	if _, exists := s.unsyncedSkips[key]; !exists {
		setElement(&s.unsyncedSkips, key, previous.SuccessorRank)
	}
}

// confirmSkips must follow each successful write.
func (s *Set) confirmSkips() {
	j := &s.journal
	if s.unsyncedSkips != nil && len(j.commits) == 0 && j.changedKeys.count() == 0 && j.failedKeys.count() == 0 {
		s.unsyncedSkips = nil
		s.config.OnChanged()
	}
}

// isSkipFinal reports whether the superseded order at index of e stays skipped after a crash, even if its successor then
// stops counting. Only a command must, since a setpoint is in force again without a successor. It starts a missing write.
func (s *Set) isSkipFinal(a *actuator, e *evaluation, index int) bool {
	order := &e.Orders[index]
	if order.Kind != decision.KindCommand || a.name == "" || e.Decision.Cursor.Rank.IsAbove(order.Rank) {
		return true
	}
	if e.Subject.Cursor.SuccessorRank != e.Decision.Cursor.SuccessorRank {
		s.updateSubject(a, e.subject, selectOrder(order.Rank.ID))
		s.commitChanges()
	}
	syncedRank, isUnsynced := s.unsyncedSkips[journalKey{kind: keyCursor, name: a.name, subject: e.subject}]
	if !isUnsynced {
		syncedRank = e.Decision.Cursor.SuccessorRank
	}
	return syncedRank.IsAbove(order.Rank) || order.Rank == e.Decision.Cursor.Rank && !mayRepeatCommand(a, &e.Decision.Cursor)
}

func mayRepeatCommand(a *actuator, cursor *decision.Cursor) bool {
	switch cursor.Result {
	case decision.ResultUnknown:
		return a.Options.RetriesCommands
	case decision.ResultUnstarted, decision.ResultRetry:
		return true
	}
	return false
}

// inheritSkips gives a device's first actuator the record of the orders that had superseded others before a seal omitted them.
func (s *Set) inheritSkips(a *actuator) {
	for _, subject := range a.selectSubjects(s.config.Device.ListSubjects(false)) {
		for _, order := range s.config.Device.ListUnsealedOrders(subject, a.View.Targets, record.Rank{}) {
			if order.Kind != decision.KindCommand && order.IsComplete {
				s.modifyCursor(a, subject).SuccessorRank = order.Rank
			}
		}
	}
}
