package drafting

import "testing"

func TestIgnoredColumnTakesNoTargetWithoutRoster(t *testing.T) {
	for text, isRefusalExpected := range map[string]bool{
		"subject,payload,devices,reason\ngate,close,station-1,station-2":   true,
		"subject,payload,groups,notes\ngate,close,north, south":            true,
		"subject,payload,devices,reason\ngate,close,station-1,high water":  true,
		"subject,payload,devices,reason\ngate,close,*,flood":               false,
		"subject,payload,groups,notes\ngate,close,\"north,south\",flood":   false,
		"subject;payload;groups;notes\ngate;close;north;south":             true,
		"subject,devices,payload,notes\ngate,station-1,\"close\",flood":    false,
		"subject\tpayload\tdevices\treason\ngate\tclose\tstation-1\tflood": false,
	} {
		if _, err := parseSheet(text, nil); (err != nil) != isRefusalExpected {
			t.Errorf("sheet %q: error %v, refusal expected: %t", text, err, isRefusalExpected)
		}
	}
}

func TestIgnoredColumnTakesNoTargetOfTwoWordsWithoutRoster(t *testing.T) {
	if _, err := parseSheet("subject,payload,devices,reason\ngate,close,intake 14,intake 15", nil); err == nil {
		t.Error("the sheet was accepted, and its order omits intake 15")
	}
}

func TestRosterTellsANoteFromATarget(t *testing.T) {
	fleet := parseRoster(t, "name,serial\nintake 14,1\nintake 15,2")
	for text, isRefusalExpected := range map[string]bool{
		"subject,payload,devices,reason\ngate,close,intake 14,high water":    false,
		"subject,payload,devices,reason\ngate,close,intake 14,intake 15":     true,
		"subject,devices,payload,notes\ngate,intake 14,intake 15,close":      true,
		"subject,devices,payload,notes\ngate,intake 14,intake 15,":           false,
		"devices,subject,payload,notes\nintake 14,intake 14,\"close\",flood": false,
	} {
		if _, err := parseSheet(text, fleet); (err != nil) != isRefusalExpected {
			t.Errorf("sheet %q: error %v, refusal expected: %t", text, err, isRefusalExpected)
		}
	}
}
