package drafting

import (
	"errors"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestIgnoredColumnTakesNoTargetWithoutRoster(t *testing.T) {
	for text, isRefusalExpected := range map[string]bool{
		"subject,payload,devices,reason\ngate,close,station-1,station-2":   true,
		"subject,payload,groups,notes\ngate,close,north, south":            true,
		"subject,payload,devices,reason\ngate,close,station-1,high water":  false,
		"subject,payload,devices,reason\ngate,close,*,flood":               false,
		"subject,payload,groups,notes\ngate,close,\"north,south\",flood":   false,
		"subject;payload;groups;notes\ngate;close;north;south":             true,
		"subject,devices,payload,notes\ngate,station-1,close,flood":        false,
		"subject\tpayload\tdevices\treason\ngate\tclose\tstation-1\tflood": false,
	} {
		if _, err := parseSheet(text, nil); (err != nil) != isRefusalExpected {
			t.Errorf("sheet %q: error %v, refusal expected: %t", text, err, isRefusalExpected)
		}
	}
}

func TestIgnoredColumnTakesNoTargetOfTwoWordsWithoutRoster(t *testing.T) {
	var violation error
	if _, err := parseSheet("subject,payload,devices,reason\ngate,close,intake 14,intake 15", nil); err == nil {
		violation = errors.New("the sheet was accepted, and its order omits intake 15")
	}
	knownbug.ExpectFailure(t, "Q8", violation)
}
