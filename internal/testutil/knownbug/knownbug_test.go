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
