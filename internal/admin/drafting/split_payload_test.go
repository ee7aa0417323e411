package drafting

import (
	"encoding/csv"
	"strings"
	"testing"
)

func TestNoteThatMayBeTheRestOfAnUnquotedCellIsRefused(t *testing.T) {
	for _, text := range []string{
		"subject,payload,notes\nsign,boil water, except in zone 3",
		"subject,payload,notes\nlights,red,green\ngate,close",
		"subject,payload,notes\ngate,close\nlights,red,green",
		"subject,payload,notes\nlights,rgb(a,b)",
		"subject,payload,notes\nlights,red=on,green=off",
		"subject;payload;notes;devices\nsign;stop; wait;a",
		"subject,devices,payload,author\nsign,a,boil water, except in zone 3",
		"payload,subject,notes\nclose,gate, north",
		"subject,payload,notes\ngate, north, close",
		"notes,subject,payload,author,devices\n\n\n\"two\nlines\",sign,stop, wait,a",
	} {
		if drafts, err := parseSheet(text, nil); err == nil || !strings.Contains(err.Error(), "may be the rest of the") {
			t.Errorf("sheet %q: drafts %+v and error %v, expected a refusal of the note", text, drafts, err)
		}
	}
}

func TestNoteThatCannotBeTheRestOfThePayloadIsAccepted(t *testing.T) {
	for _, text := range []string{
		"subject,payload,notes\ngate,\"close\",flood", "subject,payload,notes\n\n\ngate, \"close\",flood",
		"subject,payload,notes\ngate,close,\"flood, north\"", "subject,payload,notes\ngate,close,", "subject,payload,notes\ngate,close",
		"subject,payload,notes\ngate,close,flood", "\ufeffsubject;payload;notes\r\ngate;close;the river rises\r\n;;\r\npump;stop;\r\n",
		"```\n| subject | payload | notes |\n|---|---|---|\n| gate | close | flood |\n```\n",
		"notes,subject,payload\nflood,gate,close", "subject\tpayload\tnotes\ngate\tclose\tflood", "subject,payload,one_shot,notes\ngate,close,no,flood",
	} {
		if drafts, err := parseSheet(text, nil); err != nil || string(drafts[0].Payload) != "close" {
			t.Errorf("sheet %q: drafts %+v and error %v, expected the payload close", text, drafts, err)
		}
	}
}

// A spreadsheet saves the payload "red" with the note "green" as the bytes that a person types for the payload "red,green"
// without a note. They are read as RFC 4180 says, and the other meaning has a form that cannot be misread.
func TestRowWithABareSeparatorIsReadAsASpreadsheetHasSavedIt(t *testing.T) {
	var saved strings.Builder
	if err := csv.NewWriter(&saved).WriteAll([][]string{{"subject", "payload", "notes"}, {"lights", "red", "green"}}); err != nil {
		t.Fatal(err)
	} else if typed := "subject,payload,notes\n" + "lights," + "red,green\n"; saved.String() != typed {
		t.Fatalf("saved sheet %q, expected the typed one, %q", &saved, typed)
	}
	for text, expected := range map[string]string{saved.String(): "red", "subject,payload,notes\nlights,\"red,green\"\n": "red,green"} {
		if drafts, err := parseSheet(text, nil); err != nil || string(drafts[0].Payload) != expected {
			t.Errorf("sheet %q: drafts %+v and error %v, expected the payload %q", text, drafts, err, expected)
		}
	}
}
