package actuator

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// oversizedValue replaces a value above survey.MaxValueSize in a result, which a refusal would lose.
const oversizedValue = "(too long)"

// Reading is what a consumer last reported about the equipment of an order. No decision reads it.
type Reading struct {
	Value string
	// IsDrifted and IsUnreadable are survey.FaultDrifted and survey.FaultUnreadable.
	IsDrifted, IsUnreadable bool
}

func (k *Acknowledgement) validateReading() error {
	switch {
	case (k.Reading.IsDrifted || k.Reading.IsUnreadable) && k.Response != ResponseObserved:
		return newError(ErrInvalidRequest, `drifted or unreadable requires the result "observed", not %q`, k.Response)
	case k.Response == ResponseObserved && len(k.Reading.Value) > survey.MaxValueSize:
		return newError(ErrInvalidRequest, "value has %d bytes, expected at most %d", len(k.Reading.Value), survey.MaxValueSize)
	}
	return nil
}

// recordReading keeps the previous reading if reading is empty, unless isReplacing is set.
func (r *Result) recordReading(reading Reading, isReplacing bool) {
	if len(reading.Value) > survey.MaxValueSize {
		reading.Value = oversizedValue
	}
	if reading != (Reading{}) {
		r.Reading = &reading
	} else if isReplacing {
		r.Reading = nil
	}
}

// recordObservation writes nothing for an unchanged reading, nor during an attempt, whose result replaces it.
func (s *Set) recordObservation(a *actuator, subject string, k *Acknowledgement, isInProgress bool) {
	if previous := s.getResult(a, k.ID).Reading; !isInProgress && (previous == nil || *previous != k.Reading) {
		s.modifyResult(a, k.ID, subject).recordReading(k.Reading, true)
	}
}

// SetStopCheck supplies the test of whether no process serves an actuator. Without one, every actuator counts as served.
func (s *Set) SetStopCheck(isStopped func(now time.Duration, name string, attemptCount int) bool) {
	s.isStopped = isStopped
}

func (s *Set) isUnmonitored(a *actuator) bool {
	return s.isStopped != nil && s.isStopped(s.now, a.name, a.attempts.count())
}

// isMonitored reports whether order is the setpoint in force at a, and a has reported a reading for it.
func (s *Set) isMonitored(a *actuator, order *Order) bool {
	if result := a.results[order.Rank.ID]; result == nil || result.Reading == nil || order.Kind != decision.KindSetpoint {
		return false
	}
	e := s.evaluateSubject(a, order.Subject, scope{})
	return s.isLastEffect(a, &e, e.findIndex(order.Rank.ID)) && !s.isExpired(&order.Order)
}

// isLastEffect reports whether the setpoint at index of e, which may be -1, is the last order that can have moved the equipment.
func (s *Set) isLastEffect(a *actuator, e *evaluation, index int) bool {
	return index >= 0 && (e.Statuses[index] == decision.StatusAtCursor || index == s.findSetpointBelowUndeliveredCommands(a, e))
}

// findSetpointBelowUndeliveredCommands returns the index of the applied and monitored setpoint that only commands
// without any effect have followed, or -1.
func (s *Set) findSetpointBelowUndeliveredCommands(a *actuator, e *evaluation) int {
	index := slices.IndexFunc(e.Orders, func(order decision.Order) bool {
		result := a.results[order.Rank.ID]
		return result != nil && result.Outcome == OutcomeApplied && result.Reading != nil && order.Kind == decision.KindSetpoint &&
			e.hasStatus(order.Rank.ID, decision.StatusOvertaken)
	})
	// A bridge with AwaitsResult would publish that setpoint again, although it is below the cursor.
	if cursor := s.getCursor(a, e.subject); index < 0 || a.Options.AwaitsResult || !cursor.IsCommand || cursor.hasAttempt() ||
		e.Decision.Cursor.Result == decision.ResultFenced {
		return -1
	}
	rank := e.Orders[index].Rank
	for _, command := range s.config.Device.ListOrders(e.subject, a.View.Targets, rank) {
		mayHaveActed := func(other *actuator) bool {
			result := s.getResult(other, command.Rank.ID)
			return other.Options.movesEquipment() && (result.MayHaveActed || result.WasHandedOut && !result.IsUndelivered)
		}
		if command.Rank.IsAbove(rank) && (s.mayLackRecord(&command) || slices.ContainsFunc(s.actuators, mayHaveActed)) {
			return -1
		}
	}
	return index
}

// isMonitoringAbandoned reports whether a has monitored the applied order until its filter has lost the subject,
// as by the deletion of a row of a Modbus map, and no other actuator has applied it since.
func (s *Set) isMonitoringAbandoned(a *actuator, order *Order) bool {
	hasTakenOver := func(other *actuator) bool {
		isApplied := s.getResult(other, order.Rank.ID).Outcome == OutcomeApplied
		return isApplied && other.View.matchesOrder(order) && !other.Options.IsDisplay
	}
	return !MatchesSubject(a.View.Subjects, order.Subject) && s.isMonitored(a, order) &&
		!slices.ContainsFunc(s.actuators, hasTakenOver)
}

// findFault returns the survey fault of the applied order at index of e, or "". Only an unexpired setpoint in force has one.
func (s *Set) findFault(a *actuator, e *evaluation, index int, reading *Reading) string {
	switch {
	case reading == nil || index < 0 || e.Orders[index].Kind != decision.KindSetpoint:
	case !s.isLastEffect(a, e, index) || s.isExpired(&e.Orders[index]):
	case s.isUnmonitored(a):
		return survey.FaultUnmonitored
	case reading.IsUnreadable:
		return survey.FaultUnreadable
	case reading.IsDrifted:
		return survey.FaultDrifted
	}
	return ""
}

// GetValue returns the reported value of an order that is at a cursor or monitored, and has no attempt in progress.
// That of a stopped actuator is outdated, and omitted. A drifted one prevails among several actuators. It must follow GetReceipt.
func (s *Set) GetValue(id record.OrderID) (value string) {
	for _, a := range s.actuators {
		result := a.results[id]
		if result == nil || result.Reading == nil || s.isUnmonitored(a) {
			continue
		}
		order, isKnown := s.config.Device.FindOrder(id)
		cursor := s.getCursor(a, result.Subject)
		isSettled := isKnown && !cursor.hasAttempt() && a.View.matchesOrder(&order) &&
			(cursor.Rank.ID == id || s.isMonitored(a, &order))
		if isSettled && (value == "" || result.Reading.IsDrifted) {
			value = result.Reading.Value
		}
	}
	return value
}

func (r *Reading) append(encoded []byte) []byte {
	if r == nil {
		return encoded
	}
	return wire.AppendLengthPrefixed(append(encoded, wire.EncodeFlags(r.IsDrifted, r.IsUnreadable)), []byte(r.Value))
}

// readReading returns nil at the end of reader.
func readReading(reader *wire.Reader) *Reading {
	if reader.Len() == 0 {
		return nil
	}
	r := new(Reading)
	reader.Flags(&r.IsDrifted, &r.IsUnreadable)
	r.Value = string(reader.LengthPrefixed())
	return r
}
