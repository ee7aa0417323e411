package actuator

import (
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
	// IsDrifted means that the equipment has left the state that the order set.
	IsDrifted bool
}

func (k *Acknowledgement) validateReading() error {
	switch {
	case k.Reading.IsDrifted && k.Response != ResponseObserved:
		return newError(ErrInvalidRequest, `drifted requires the result "observed", not %q`, k.Response)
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

// GetReading returns the reading of an order that is at a cursor and has no attempt in progress. A drifted one prevails
// among several actuators. Only an applied, unexpired setpoint can be drifted. It must follow GetReceipt.
func (s *Set) GetReading(id record.OrderID) (reading Reading) {
	for _, a := range s.actuators {
		result := a.results[id]
		if result == nil || result.Reading == nil || reading.IsDrifted {
			continue
		}
		order, isKnown := s.config.Device.FindOrder(id)
		cursor := s.getCursor(a, result.Subject)
		if isKnown && cursor.Rank.ID == id && !cursor.hasAttempt() && a.View.matchesOrder(&order) {
			isInForce := order.Kind == decision.KindSetpoint && result.Outcome == OutcomeApplied && !s.isExpired(&order.Order)
			reading = Reading{result.Reading.Value, result.Reading.IsDrifted && isInForce}
		}
	}
	return reading
}

func (r *Reading) append(encoded []byte) []byte {
	if r == nil {
		return encoded
	}
	return wire.AppendLengthPrefixed(append(encoded, wire.EncodeFlags(r.IsDrifted)), []byte(r.Value))
}

// readReading returns nil at the end of reader.
func readReading(reader *wire.Reader) *Reading {
	if reader.Len() == 0 {
		return nil
	}
	r := new(Reading)
	reader.Flags(&r.IsDrifted)
	r.Value = string(reader.LengthPrefixed())
	return r
}
