package actuator

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// maxPostdating is how far the issue time of a published order may be ahead of the known time.
// A setpoint does not wait for its issue time, so it may have run that much earlier.
const maxPostdating = 30 * time.Second

// findPossibleEffect returns the cause of survey.StateUncertain for an order that the device will not act on,
// or "" if it has certainly never acted on it. It is the only source of that distinction.
//
// It reads the records of all actuators that move equipment, whatever their present filters.
// A fence of one actuator or subject is therefore irrelevant: it loses no record.
func (s *Set) findPossibleEffect(order *Order) string {
	id, cause := order.Rank.ID, ""
	for _, a := range s.actuators {
		switch result := s.getResult(a, id); {
		case !a.Options.movesEquipment():
		case result.Outcome == OutcomeApplied || result.Outcome == OutcomeAcknowledged:
			return survey.CauseApplied
		case result.WasHandedOut || s.getCursor(a, order.Subject).AttemptID == id:
			cause = survey.CauseInterrupted
		case result.Skip == ReasonUnverified && cause == "":
			cause = survey.CauseRecordLost
		}
	}
	switch {
	case cause != "":
		return cause
	case s.mayLackRecord(order):
		return survey.CauseRecordLost
	case !s.evidence.IsConfirmed && (!s.evidence.Time.IsKnown || mayPrecede(order, s.evidence.StartedAt)):
		return survey.CauseDiskUnconfirmed
	}
	return ""
}

// qualifySkip returns the receipt of an order that the device will not act on, for reason.
func (s *Set) qualifySkip(order *Order, reason string) (survey.State, string) {
	if order.Kind == decision.KindTombstone { // No actuator gets one.
		return survey.StateSkipped, reason
	}
	if reason == string(ReasonUnverified) {
		return survey.StateUncertain, survey.FormatUncertainReason(reason, survey.CauseRecordLost)
	}
	switch cause := s.findPossibleEffect(order); {
	case cause == "":
		return survey.StateSkipped, reason
	case s.evidence.IsStartAwaited && (cause == survey.CauseDiskUnconfirmed || cause == survey.CauseRecordLost):
		return survey.StateHeld, decision.StatusAwaitsStart.String() // The start's evidence may yet rule the cause out.
	default:
		return survey.StateUncertain, survey.FormatUncertainReason(reason, cause)
	}
}

// describeFailure returns the reason of survey.StateFailed. The consumer's text may say that nothing was written,
// which holds only for the attempt that it describes.
func (s *Set) describeFailure(a *actuator, order *Order, result *Result) string {
	cursor := s.getCursor(a, order.Subject)
	switch {
	case cursor.AttemptID == order.Rank.ID && result.IsUndelivered:
		return a.name + ": a retry is in progress"
	case result.Report == ReasonCrashLoop:
		return a.name + ": " + string(ReasonCrashLoop)
	case result.Report == ReasonInterrupted, result.IsInterrupted && order.Kind == decision.KindCommand:
		return a.name + ": " + string(ReasonInterrupted)
	case result.IsUndelivered && (result.MayHaveActed || s.mayLackRecord(order)):
		return a.name + ": another attempt may have run: " + result.Detail
	}
	return a.name + ": " + result.Detail
}

// mayLackRecord reports whether a lost disk or a deleted actuator may have had the record of a handout of order.
func (s *Set) mayLackRecord(order *Order) bool {
	fence := s.evidence.Fence
	return !fence.IsFirst && mayPrecede(order, fence.Time) || mayPrecede(order, s.deleted.ResultsLostAt)
}

// mayPrecede reports whether order can have been handed out before date, which may be 0 or decision.Undated.
func mayPrecede(order *Order, date int64) bool {
	if order.Kind == decision.KindCommand {
		return order.IssuedAt < date
	}
	return date != 0 && order.IssuedAt-maxPostdating.Milliseconds() < date
}

// dateDeletions dates the loss of the deleted actuators' results once the time is settled.
func (s *Set) dateDeletions() {
	if s.deleted.ResultsLostAt == decision.Undated && s.isTimeSettled() {
		s.deleted.ResultsLostAt = max(s.evidence.Time.Latest, s.evidence.Time.PassedThrough) + 1
		s.journal.changedKeys.add(journalKey{kind: keyDeletedEpoch})
	}
}
