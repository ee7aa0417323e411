package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAnUnexpectedPassFails(t *testing.T) {
	violation := errors.New("violation")
	for name, test := range map[string]struct {
		mark           func(testing.TB, string, error)
		violation      error
		expectsFailure bool
	}{
		"expected failure": {ExpectFailure, violation, false},
		"unexpected pass":  {ExpectFailure, nil, true},
		"allowed failure":  {AllowFailure, violation, false},
		"allowed pass":     {AllowFailure, nil, false},
	} {
		recorder := &failureRecorder{TB: t}
		if test.mark(recorder, "example", test.violation); recorder.hasFailed != test.expectsFailure {
			t.Errorf("%s: failed %t, expected %t", name, recorder.hasFailed, test.expectsFailure)
		}
	}
}

func TestViolationOfAnotherKindFails(t *testing.T) {
	late, lost := errors.New("order 1 is late"), errors.New("order 2 is lost")
	for name, test := range map[string]struct {
		violation      error
		expectsFailure bool
	}{"none": {nil, false}, "expected": {late, false}, "other": {lost, true}, "both": {errors.Join(late, lost), true}} {
		recorder := &failureRecorder{TB: t}
		if returned := MatchViolation(recorder, "is late$", test.violation); !errors.Is(returned, test.violation) || recorder.hasFailed != test.expectsFailure {
			t.Errorf("%s: returned %v and failed %t, expected %v and %t", name, returned, recorder.hasFailed, test.violation, test.expectsFailure)
		}
	}
}
