package drafting

import (
	"fmt"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func TestIgnoredColumnTakesNoTarget(t *testing.T) {
	fleet := parseRoster(t, "name,serial,groups\na,1,north\nb,2,s\u00fcd")
	for text, expected := range map[string]string{
		"subject,payload,devices,reason\ngate,close,a, b":            "is the name of a target",
		"subject,payload,groups,reason\ngate,close,north, Su\u0308d": "is the name of a target",
		"subject,payload,devices,reason\ngate,close,a,flood":         "<nil>",
		"subject,payload,devices,reason\ngate,close,\"a, b\",b":      "<nil>",
		"upstream,subject,payload,devices\nb,gate,close,a":           "<nil>",
	} {
		if _, err := parseSheet(text, fleet); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("sheet %q: error %v, expected %q", text, err, expected)
		}
	}
}

func TestConflictingRowsAreCheckedAgainstFormerCertificates(t *testing.T) {
	// A device uses one certificate at a time, so a move from one group to the other is no overlap.
	for groups, expected := range map[string]string{"north,south": `former certificate of device "a"`, "south": "<nil>"} {
		for _, isReplaced := range []bool{false, true} {
			fleet := parseRoster(t, "name,serial,groups\na,1,north\nb,2,south")
			if former := []*record.Certificate{{Name: "a", Groups: strings.Split(groups, ",")}}; isReplaced {
				fleet.FindByName("a").ReplacedCertificates = former
			} else {
				fleet.FindByName("a").EarlierCertificates = former
			}
			if _, err := draftBatch("subject,payload,groups\ngate,open,north\ngate,close,south", fleet); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("former groups %s, replaced: %t: error %v, expected %q", groups, isReplaced, err, expected)
			}
		}
	}
}
