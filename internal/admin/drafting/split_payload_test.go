package drafting

import (
	"strings"
	"testing"
)

func TestNoteThatMayBeTheRestOfAnUnquotedCellIsRefused(t *testing.T) {
	for _, text := range []string{
		"subject,payload,notes\nsign,boil water, except in zone 3",
		"subject,payload,notes\nlights,red,green",
		"subject;payload;notes;devices\nsign;stop;wait;a",
		"subject,devices,payload,author\nsign,a,boil water, except in zone 3",
		"payload,subject,notes\nclose,gate, north",
		"subject,payload,notes\ngate, north,close",
		"notes,subject,payload,author,devices\n\n\n\"two\nlines\",sign,stop,wait,a",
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
		"notes,subject,payload\nflood,gate,close", "subject\tpayload\tnotes\ngate\tclose\tflood", "subject,payload,one_shot,notes\ngate,close,no,flood",
	} {
		if drafts, err := parseSheet(text, nil); err != nil || string(drafts[0].Payload) != "close" {
			t.Errorf("sheet %q: drafts %+v and error %v, expected the payload close", text, drafts, err)
		}
	}
}
