package actuator

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

// The reasons for which a handout no longer holds, besides those of skips.
const (
	// ReasonWithdrawn means that the order no longer targets the actuator, or that a seal or a pin has made it invalid.
	ReasonWithdrawn Reason = "withdrawn"
	// ReasonAttemptEnded means that the attempt has a result, or that the order was dismissed or handed out again.
	ReasonAttemptEnded Reason = "ended"
)

// HandoutCheck is the result of CheckHandout.
type HandoutCheck struct {
	// Handout is nil unless the actuator has got the order. Its Attempt is not set.
	Handout *Handout
	// Reason, unless it is empty, says why nothing may act on the handout.
	// Otherwise Status is decision.StatusPending if the handout holds, or else names what it waits for.
	Reason Reason
	Status decision.Status
}

// CheckHandout reports whether an order that was handed out, and on which nothing has acted yet, may be acted on now.
// That is so if the decision would hand it out again after ResponseUnstarted.
//
// number, unless it is 0, is the Handout.Number of the attempt that must be in progress. Without one, the order may also
// have been forwarded, and be below the cursor. An epoch of 0 is not checked.
func (s *Set) CheckHandout(now time.Duration, name string, epoch uint64, id record.OrderID, number uint32) (HandoutCheck, error) {
	s.refresh(now)
	a, err := s.findActuator(name, epoch)
	if err != nil {
		return HandoutCheck{}, err
	}
	order, isKnown := s.config.Device.FindOrder(id)
	cursor, result := s.getCursor(a, order.Subject), s.getResult(a, id)
	isInProgress := cursor.AttemptID == id
	isAtCursor := cursor.Rank.ID == id && cursor.Attempt > 0 && cursor.Result != decision.ResultFenced
	if !isKnown || !isInProgress && !result.WasHandedOut && !isAtCursor {
		return HandoutCheck{}, nil
	}
	e := s.evaluateSubject(a, order.Subject, selectOrder(id))
	check, index := HandoutCheck{Handout: s.buildHandout(a, &e, &order.Order, 0)}, e.findIndex(id)
	switch {
	case index < 0 || !MatchesSubject(a.View.Subjects, order.Subject):
		check.Reason = ReasonWithdrawn
	case e.Decision.Cursor.Result == decision.ResultFenced:
		check.Reason = ReasonFenced
	case number != 0 && (!isInProgress || number != cursor.HandoutNumber), !isInProgress && result.isFailureDismissed():
		check.Reason = ReasonAttemptEnded
	default:
		check.Status, check.Reason = e.decideUnstartedOrder(index)
	}
	return check, nil
}

// decideUnstartedOrder returns the status of the order at index as if it were at the cursor with decision.ResultUnstarted,
// and the reason of its skip. It modifies e.
func (e *evaluation) decideUnstartedOrder(index int) (decision.Status, Reason) {
	order, subject := &e.Orders[index], e.Subject
	isFollowed := e.Decision.Cursor.Rank.IsAbove(order.Rank)
	order.IsComplete, order.IsLowerOrderMissing = true, false // The consumer has the payload, and no lower order can still run.
	subject.Cursor, subject.IsBusy = e.Decision.Cursor, false
	subject.Cursor.Rank, subject.Cursor.IsCommand = order.Rank, order.Kind == decision.KindCommand
	subject.Cursor.Result = decision.ResultUnstarted
	decided := decision.DecideSubject(subject, e.evidence)
	status := decided.Statuses[index]
	if status.IsHeld() && isFollowed && decided.HandoutIndex != decision.NoHandout {
		return decision.StatusOvertaken, ReasonOvertaken // A forwarded command has stopped waiting for it.
	}
	return status, skipReasons[status]
}

func (r *Result) isFailureDismissed() bool { return r.IsDismissed && r.Outcome == OutcomeFailed }
