package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// AssessLaterCommands says whether the lost disk may have held a later command of the setpoint's subject that the log lacks.
// It waits for any quorum without such a command, so a witness that invents one delays only its own answer.
func (s *Service) AssessLaterCommands(setpoint *orderset.Entry) eligibility.MissingCommand {
	snapshot := s.snapshot
	if snapshot == nil || setpoint.OneShot || !snapshot.mayContain(setpoint) {
		return eligibility.MissingCommandNone
	}
	// A command of the same issue time can follow the setpoint in the log, whatever its ID.
	lowest := orderset.Precedence{Generation: setpoint.Generation, Key: orderset.Key{IssuedAt: setpoint.IssuedAt}}
	subjectTag := uint32(setpoint.SubjectHash)
	listsMissing := func(a *answer, tag uint32, isSelected func(*ListedOrder) bool) bool {
		for _, index := range a.commandsBySubject[tag] {
			listed := &a.Entries[index]
			if listed.Compare(lowest) < 0 {
				break
			}
			if isSelected(listed) && s.isMissingFromLog(listed) {
				return true
			}
		}
		return false
	}
	selectAny, selectUnavailable := func(*ListedOrder) bool { return true }, func(listed *ListedOrder) bool { return listed.IsUnavailable }
	namesCommand := func(a *answer) bool { return listsMissing(a, subjectTag, selectAny) }
	selectOrder := func(listed *ListedOrder) bool { return !listed.IsUnavailable || !s.isEndMarker(listed) }
	isConclusive := func(a *answer) bool {
		return a.reaches(lowest) && !namesCommand(a) && !listsMissing(a, unknownSubjectTag, selectOrder)
	}
	switch {
	case snapshot.isComplete:
		// A command of unknown subject withholds every setpoint, so it counts only if a lost disk may have had both, and it cannot be an abandoned one.
		mayHaveAnySubject := func(listed *ListedOrder) bool {
			return !s.config.IsNeverRun && !snapshot.isUnlisted(setpoint) && listed.Generation >= snapshot.generation &&
				listed.IsUnavailable && !s.isEndMarker(listed) && !snapshot.hasSubjectTag(listed.Precedence)
		}
		if slices.ContainsFunc(snapshot.answers, func(a *answer) bool {
			return listsMissing(a, subjectTag, selectUnavailable) || listsMissing(a, unknownSubjectTag, mayHaveAnySubject)
		}) {
			return eligibility.MissingCommandUnavailable
		}
	case snapshot.isUnlisted(setpoint):
		if !s.recovery.isBacklogStalled {
			return eligibility.MissingCommandPossible
		}
	case snapshot.hasQuorum(snapshot.quorum, isConclusive):
	case slices.ContainsFunc(snapshot.answers, namesCommand):
		return eligibility.MissingCommandAwaited
	default:
		return eligibility.MissingCommandPossible
	}
	return eligibility.MissingCommandNone
}

// isEndMarker reports whether listed is the entry, just above its bound, with which a recovering witness ends a page.
func (s *Service) isEndMarker(listed *ListedOrder) bool {
	_, isHeld := s.config.OrderSet.FindByPrefix(listed.Prefix - 1)
	return isHeld || listed.Precedence == getNextPrecedence(s.snapshot.bound)
}

// hasSubjectTag reports whether an answer lists a command as unavailable, and names its subject.
func (s *snapshot) hasSubjectTag(precedence orderset.Precedence) bool {
	return slices.ContainsFunc(s.answers, func(a *answer) bool {
		index, isListed := a.findEntry(precedence)
		return isListed && a.Entries[index].IsUnavailable && a.Entries[index].SubjectTag != unknownSubjectTag
	})
}

func (s *Service) isMissingFromLog(listed *ListedOrder) bool {
	id, isHeld := s.config.OrderSet.FindByPrefix(listed.Prefix)
	return listed.IssuedAt >= s.config.OrderSet.WindowStart() && (!isHeld || !s.config.OrderSet.IsDurable(id))
}

// HandleWritten reconsiders the setpoints that may have waited for the order id.
func (s *Service) HandleWritten(id record.OrderID) {
	if !s.IsRecovering() {
		return
	}
	if entry, isHeld := s.config.OrderSet.Index().Find(id); isHeld && entry.OneShot &&
		slices.ContainsFunc(s.snapshot.answers, func(a *answer) bool { return a.findDating(entry.Precedence()) != datingAbsent }) {
		s.config.OnEligibilityChanged()
	}
}

// updateBacklogStall sets recovery.isBacklogStalled.
func (s *Service) updateBacklogStall(now time.Duration) {
	if isStalled := now >= max(s.recovery.progressAt, s.recovery.fetchedAt)+stallTimeout; isStalled != s.recovery.isBacklogStalled {
		s.recovery.isBacklogStalled = isStalled
		s.config.OnEligibilityChanged()
	}
}
