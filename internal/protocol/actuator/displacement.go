package actuator

import (
	"maps"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

// Two names with a common subject are either two programs, or one program before and after a renaming. A name that is
// absent while another takes over some of its subjects is displaced, and its return fences those subjects.

// listRivals returns the actuators that may be other names of a.
func (s *Set) listRivals(a *actuator) []*actuator {
	return slices.DeleteFunc(slices.Clone(s.actuators), func(other *actuator) bool {
		return other == a || !a.Options.movesEquipment() || !other.Options.movesEquipment() ||
			!haveCommonSubject(a.View.Subjects, other.View.Subjects)
	})
}

// listAliases returns the actuators that certainly are other names of a, even if they have been served beside it.
// Their filters do not matter, since they may have had others.
func (s *Set) listAliases(a *actuator) []*actuator {
	return slices.DeleteFunc(slices.Clone(s.actuators), func(other *actuator) bool {
		return other == a || !a.Options.movesEquipment() || !other.Options.movesEquipment() ||
			a.Options.Equipment == "" || other.Options.Equipment != a.Options.Equipment ||
			!slices.Equal(other.Options.Groups, a.Options.Groups)
	})
}

// findAddedPatterns returns the patterns that previous does not cover. In both lists and the result, none means all subjects.
func findAddedPatterns(previous, patterns []string) (added []string, hasAdded bool) {
	if len(patterns) == 0 {
		return nil, !MatchesPatterns(previous, "*")
	}
	// A pattern that matches the text of another, wildcards included, matches all of its subjects.
	added = slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return MatchesPatterns(previous, pattern) })
	return added, len(added) > 0
}

// displaceOthers marks the actuators that a may replace for patterns, and returns those that had no mark.
// One that is still served removes its mark with its next request.
func (s *Set) displaceOthers(a *actuator, patterns []string) (displaced []*actuator) {
	for _, other := range s.listRivals(a) {
		if !haveCommonSubject(patterns, other.View.Subjects) {
			continue
		}
		if !other.IsDisplaced {
			other.displacedAt, displaced = s.now, append(displaced, other)
		}
		s.markDisplaced(other, patterns)
		s.config.OnChanged()
	}
	return displaced
}

// markDisplaced adds patterns, of which one must have a subject in common with a, to a.DisplacedSubjects.
func (s *Set) markDisplaced(a *actuator, patterns []string) {
	if _, hasOtherSubjects := findAddedPatterns(patterns, a.View.Subjects); !hasOtherSubjects || a.isWhollyDisplaced() {
		a.DisplacedSubjects = nil
	} else {
		common := slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
			return !haveCommonSubject([]string{pattern}, a.View.Subjects)
		})
		a.DisplacedSubjects = slices.Compact(slices.Sorted(slices.Values(append(common, a.DisplacedSubjects...))))
	}
	a.IsDisplaced = true
	s.markDefinition(a)
}

func (a *actuator) isWhollyDisplaced() bool { return a.IsDisplaced && len(a.DisplacedSubjects) == 0 }

func (s *Set) clearDisplacement(a *actuator) {
	a.IsDisplaced, a.IsDisplacedByReturn, a.DisplacedSubjects = false, false, nil
	s.markDefinition(a)
}

// fenceReturnedActuator treats a as new for the subjects on which another may have acted in its absence.
// It displaces the others in turn. Their fences then cover only what it has got, so that one of the names runs each command.
func (s *Set) fenceReturnedActuator(a *actuator) {
	for _, other := range s.listRivals(a) {
		if a.IsDisplacedByReturn && !a.isWhollyDisplaced() {
			s.adoptCursors(a, other)
		}
		if !other.isWhollyDisplaced() {
			other.IsDisplacedByReturn, other.displacedAt = true, s.now
			s.markDefinition(other)
			s.config.OnChanged()
		}
	}
	if a.isWhollyDisplaced() {
		a.IsFenceUndated, a.changedAt, a.undatedHandouts = true, s.now, nil
	} else if a.IsDisplaced {
		s.addPastView(a, view{Targets: a.View.Targets, ExcludedSubjects: a.DisplacedSubjects})
	}
	s.clearDisplacement(a)
}

// findLastHandouts returns the cursor of the highest order of each subject on which a may have acted. That is not the
// present cursor if a has returned that order as unstarted, or if a fence has moved it.
func (s *Set) findLastHandouts(a *actuator) map[string]decision.Cursor {
	handouts := map[string]decision.Cursor{}
	addOrder := func(id record.OrderID) {
		if order, isKnown := s.config.Device.FindOrder(id); isKnown && order.Rank.IsAbove(handouts[order.Subject].Rank) {
			handouts[order.Subject] = decision.Cursor{Rank: order.Rank, IsCommand: order.Kind == decision.KindCommand}
		}
	}
	for subject, cursor := range a.cursors {
		if cursor.Attempt > 0 && cursor.Result != decision.ResultFenced {
			handouts[subject] = cursor.Cursor
		} else if cursor.hasAttempt() {
			addOrder(cursor.AttemptID)
		}
	}
	for id, result := range a.results {
		if result.WasHandedOut {
			addOrder(id)
		}
	}
	return handouts
}

// adoptCursors fences each subject of a in which other has got a higher order, or has run the one that a has returned.
func (s *Set) adoptCursors(a, other *actuator) {
	hasNoEffect := func(cursor *decision.Cursor) bool {
		return cursor.Result == decision.ResultUnstarted || cursor.IsCommand && cursor.Result == decision.ResultRetry
	}
	handouts := s.findLastHandouts(other)
	for _, subject := range slices.Sorted(maps.Keys(handouts)) {
		source, own := handouts[subject], s.getCursor(a, subject).Cursor
		isAhead := source.Rank.IsAbove(own.Rank) || source.Rank == own.Rank && hasNoEffect(&own) && !hasNoEffect(&source)
		if !isAhead || !MatchesSubject(a.View.Subjects, subject) {
			continue
		}
		// A cursor is lowered from the setpoint of a former group, with a fence. SuccessorRank shows that this has happened.
		order, isKnown := s.config.Device.FindOrder(source.Rank.ID)
		isFormerSetpoint := isKnown && !source.IsCommand && !order.Targets.Matches(a.View.Targets)
		if isFormerSetpoint && !source.Rank.IsAbove(own.SuccessorRank) && own.FenceTime > order.IssuedAt {
			continue
		}
		cursor := s.modifyCursor(a, subject)
		cursor.Rank, cursor.IsCommand, cursor.Result, cursor.Attempt = source.Rank, source.IsCommand, decision.ResultFenced, 1
		if isKnown && source.IsCommand {
			cursor.FenceTime = max(cursor.FenceTime, order.IssuedAt+1) // A report of an earlier fence does not cover this one.
		} else if isFormerSetpoint && source.Rank.IsAbove(cursor.SuccessorRank) {
			cursor.SuccessorRank = source.Rank
		}
	}
}

// recordPresence handles a request for an order. With an epoch, it proves that the process which opened a still serves it.
func (s *Set) recordPresence(a *actuator, hasEpoch bool) {
	if a.counters.HasMissedOrder {
		s.modifyCounters(a).HasMissedOrder = false
	}
	switch {
	case !a.IsDisplaced && !a.IsDisplacedByReturn:
	case hasEpoch || a.displacedAt > s.startedAt && s.now-a.displacedAt < presenceTimeout:
		s.clearDisplacement(a)
	default:
		s.fenceReturnedActuator(a)
		s.dateChanges(a)
		s.updateAllSubjects(a)
	}
}
