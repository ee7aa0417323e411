package drafting

import (
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func parseRoster(t *testing.T, text string) *roster.Roster {
	t.Helper()
	fleet, err := roster.Parse(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

func TestSheetThatWouldLoseTextIsRefused(t *testing.T) {
	fleet := parseRoster(t, "name,serial,groups\na,1,north\nb,2,south")
	for name, testCase := range map[string][2]string{
		"sorted header":          {"gate,close,a\nsubject,payload,devices\nvalve,open,a", `line 1 ("gate,close,a") may be a row`},
		"sorted short row":       {"Flood\nsiren,on\nsubject,payload,one_shot\nvalve,open,", "line 2 "},
		"sorted incomplete row":  {"siren,,a\nsubject,payload,devices\nvalve,open,a", "above the header in line 2"},
		"ditto marks":            {"subject\tpayload\tnotes\na\t1\t\"\nb\t2\t\"\n", "line 2: cell 3 is a single quotation mark"},
		"leading ditto marks":    {"notes,subject,payload\n\",a,1\n\",b,2\n", "line 2: cell 1 is a single quotation mark"},
		"adjacent ditto marks":   {"subject,payload,notes\na,\",\"\n", "line 2: cell 2 is a single quotation mark"},
		"unclosed quote in note": {"subject,payload,notes\na,1,\"urgent\nb,2,pipe of 5\"\n", "line 2: the quotation marks of cell 3"},
		"unnamed numbers":        {"subject,payload,,devices\ngate,open,1,a", `line 2: cell 3 ("1") has no header`},
		"symbol as header":       {"subject,payload,%\ngate,open,25", `column "%" is unknown`},
		"header of two rows":     {"Station,,\n,subject,payload\n14,gate,open", `line 3: cell 1 ("14") has no header`},
		"reordered header":       {"subject,payload\na,1\npayload,subject\n2,b", "line 3: this header has other columns"},
		"surplus empty cell":     {"subject,payload,devices,notes\ngate,close,a, c,", "line 2 has 5 cells and the header has 4"},
		"target as note":         {"subject,payload,devices,notes\ngate,close,a, b", `line 2: the note "b" is the name of a target`},
		"decimal comma":          {"subject,payload,notes\ngate,40,5", `the note "5" may be the rest of the payload "40"`},
		"decimal comma and unit": {"subject,payload,notes\ngate,level 1,25 m", `the note "25 m" may be the rest`},
		"column of commands":     {"subject,payload,devices,Command\ndose,5,a,yes", `column "Command" resembles`},
		"column of kinds":        {"subject,payload,devices,KIND\ndose,5,a,command", `column "KIND" resembles`},
		"numbered formula error": {"subject,payload\na,Err:502", "spreadsheet formula"},
		"German formula error":   {"subject,payload\na,#NV", "spreadsheet formula"},
		"Spanish formula error":  {"subject,payload\na,#¡VALOR!", "spreadsheet formula"},
		"narrow column":          {"subject,payload\na,###", "spreadsheet formula"},
	} {
		if _, err := draftBatch(testCase[0], fleet); err == nil || !strings.Contains(err.Error(), testCase[1]) {
			t.Errorf("%s: error %v, expected %q", name, err, testCase[1])
		}
	}
}

func TestDecorationDoesNotBecomeOrders(t *testing.T) {
	for name, text := range map[string]string{
		"concatenated files": "subject,payload\na,#FF0000\n\ufeffSubject,PAYLOAD\nb,2",
		"Markdown":           "| subject | payload |\n|---|:-:|\n| a | 1 |\n| b | 2 |",
		"code block":         "```csv\nsubject,payload\na,1\nb,2\n```",
		"labelled title":     "Date:,Friday\nsubject,payload\na,1\nb,2",
		"row index":          ",subject,payload\n0,a,1\n1,b,2",
		"row numbers":        "#,subject,payload\n7,a,1\n3,b,2",
		"note of two lines":  "subject,payload,notes\na,1,\"first\nsecond, third\"\nb,2,",
	} {
		if drafts, err := parseSheet(text, nil); err != nil || len(drafts) != 2 || drafts[0].Subject != "a" || drafts[1].Subject != "b" {
			t.Errorf("%s: drafts %+v, error %v, expected the subjects a and b", name, drafts, err)
		}
	}
}

func TestBuildNormalizesEverySubject(t *testing.T) {
	for _, subject := range []string{"e\u0301cluse 1", "écluse\u00a01", " écluse 1 "} {
		order, err := (&Draft{Subject: subject}).Build(testChain, credentials.Epoch)
		if err != nil {
			t.Fatal(err)
		}
		if actual := order.Header().Subject; actual != "écluse 1" {
			t.Errorf("subject %+q became %+q, expected the form that a sheet gives", subject, actual)
		}
	}
}

func TestGroupTargetsEveryNormalizationFormInRoster(t *testing.T) {
	fleet := parseRoster(t, "name,serial,groups\na,1,rivière\nb,2,rivie\u0300re")
	targets, err := ParseTargets([]string{"rivière"}, nil, fleet)
	if actual := fleet.ListTargeted(targets); err != nil || !slices.Equal(actual, []int{0, 1}) {
		t.Errorf("targeted devices %v, error %v, expected both", actual, err)
	}
}

func TestConflictingRowsNeedProofOfDisjointTargets(t *testing.T) {
	for _, rows := range []string{"gate,open,north,no\ngate,close,intakes,no", "dose,5,north,yes\ndose,5,intakes,yes"} {
		for _, fleet := range []*roster.Roster{nil, parseRoster(t, "name,serial,groups\na,1,north")} {
			if _, err := draftBatch("subject,payload,groups,one_shot\n"+rows, fleet); err == nil || !strings.Contains(err.Error(), "lines 2 and 3") {
				t.Errorf("rows %q: error %v, expected a refusal of lines 2 and 3", rows, err)
			}
		}
	}
}

func TestNameOfSeveralEnrolledDevicesIsRefused(t *testing.T) {
	fleet := parseRoster(t, "name,serial\nrivière,1\nrivie\u0300re,2")
	targets, err := ParseTargets(nil, []string{"rivière"}, fleet)
	if err != nil {
		t.Fatal(err)
	}
	if err := fleet.CheckTargets(targets); err == nil || !strings.Contains(err.Error(), "name of 2 devices") {
		t.Errorf("error %v, expected a refusal of the ambiguous name", err)
	}
}
