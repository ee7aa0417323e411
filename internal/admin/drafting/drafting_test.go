package drafting

import (
	"fmt"
	"io/fs"
	"reflect"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var testChain = credentials.New(1).Chain

func parseSheet(text string, fleet *roster.Roster) ([]Draft, error) {
	parser := SheetParser{Fleet: fleet, ReadPayload: func(string) ([]byte, error) { return nil, fs.ErrNotExist }}
	drafts, _, err := parser.Parse([]byte(text))
	return drafts, err
}

func draftBatch(text string, fleet *roster.Roster) (*record.Document, error) {
	drafts, err := parseSheet(text, fleet)
	if err != nil {
		return nil, err
	}
	return BuildBatch(testChain, drafts, credentials.Epoch, fleet)
}

func TestSpreadsheetVariantsGiveTheSameDrafts(t *testing.T) {
	expected := []Draft{
		{Subject: "gate", Payload: []byte(`{"open":0}`), Targets: []string{"DEVICE:zoë", "north"}, Expiry: Expiry{Lifetime: 2 * time.Hour}},
		{Subject: "level", Payload: []byte("-5\n6"), IsOneShot: true, Expiry: Expiry{IsNever: true}},
	}
	const header, rows = "subject,payload,groups,devices,one_shot,expires\n", "gate,\"{\"\"open\"\":0}\",north,zoë,,2h\nlevel,\"-5\n6\",*,,yes,never\n"
	for name, text := range map[string]string{
		"clean":                    header + rows,
		"byte order mark and CRLF": "\ufeff" + strings.ReplaceAll(header+rows, "\n", "\r\n"),
		"title and second header":  "Subject,Flood night\n\n" + header + ",,,\n" + header + rows,
		"semicolons":               "sep=;\nSubject;PAYLOAD;Group;Station;One-shot?;Expires in;Author\ngate;\"{\"\"open\"\":0}\";North;ZOË;FALSE;2 Hours;a\nlevel;\"'-5\n6\";;*;TRUE;Never\n",
		"clipboard":                strings.ReplaceAll(header, ",", "\t") + "gate\t{\"open\":0}\tnorth\tzoë\t\t120 min\r\nlevel\t\"-5\n6\"\t*\t\tx\tnever\r\n",
	} {
		actual, err := parseSheet(text, nil)
		for index := range actual {
			actual[index].Line = 0
		}
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: drafts %+v, error %v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestPastedSpellingsGiveTheSameDraft(t *testing.T) {
	fleet, err := roster.Parse(strings.NewReader("name,serial,groups\nZoë,1,süd"))
	if err != nil {
		t.Fatal(err)
	}
	expected := []Draft{{Subject: "tür 1", Payload: []byte("close"), Targets: []string{"DEVICE:zoë", "süd"}, Expiry: Expiry{Deadline: 60_000}, Line: 2}}
	for _, deadline := range []string{"1970-01-01 00:01:00Z", "1970-01-01T01:01:00+0100", "1970-01-01 00:01Z"} {
		actual, err := parseSheet("subject,payload,group,device,expires\ntu\u0308r\u00a01,close,su\u0308d,Zoe\u0308,"+deadline, fleet)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("expires %q: drafts %+v, error %v, expected %+v", deadline, actual, err, expected)
		}
	}
}

func TestAmbiguousOrInvalidSheetNamesCause(t *testing.T) {
	for _, testCase := range [][2]string{
		{"subject,text\na,b", `no header row with the columns "subject" and "payload"`},
		{"subject,payload\n", "no orders"},
		{"subject,payload\n,b", "line 2: subject is empty"},
		{"subject,payload\na,", "line 2: payload is empty"},
		{"subject,payload\na,#REF!", "error of a spreadsheet formula"},
		{"subject,payload\na,1\nTotal,1", "summary row"},
		{"subject,payload\na,close, then lock", "beyond the header"},
		{"subject\tpayload\na\t\"close\nb\topen", "line 2: extraneous or missing"},
		{"subject,payload,payload_file\na,b,c", "both set"},
		{"subject,payload_file\na,absent", "line 2: file does not exist"},
		{"subject,payload,site\na,b,gate", "would target every device"},
		{"subject,,payload\na,gate,b", "has no header"},
		{"subject,payload,target\na,b,gate", "resembles a batch column"},
		{"subject,payload,group\na,b,north\nc,d,", "line 3: the order names no group or device"},
		{"subject,payload,group,device\na,b,*,gate", "cannot be combined"},
		{"subject,payload,device\na,b,a|b|c|d|e|f|g|h|i|j|k|l|m|n|o|p|q", "17 groups and devices, limit 16"},
		{"subject,payload,expires\na,b,01/02/2027 18:00", "with a zone"},
		{"subject,payload,expires\na,b,0", "positive duration"},
		{"subject,payload,one_shot\na,b,maybe", "expected yes, no"},
		{"subject,payload\na," + strings.Repeat("x", record.MaxPayloadSize+1), "line 2: create order: payload too large"},
		{"subject,payload" + strings.Repeat("\na,b", record.MaxBatchOrderCount+1), "more than 1000 orders"},
		{"subject,payload\na,open\na,close", `lines 2 and 3 both set subject "a"`},
		{"subject,payload\ngate,open\nGate,close", "use one spelling"},
		{"subject,payload,one_shot\na,pulse,yes\na,pulse,yes", "execute it twice"},
		{"subject,payload,one_shot\na,flush,yes\na,40,no", "the setpoint in line 3 supersedes the command in line 2"},
	} {
		if _, err := draftBatch(testCase[0], nil); err == nil || !strings.Contains(err.Error(), testCase[1]) {
			t.Errorf("sheet %.80q: error %v, expected %q", testCase[0], err, testCase[1])
		}
	}
}

func TestLaterRowOfOneSubjectIsIssuedLater(t *testing.T) {
	fleet, err := roster.Parse(strings.NewReader("name,serial,groups\na,1,north\n\"b, east\",2,south"))
	if err != nil {
		t.Fatal(err)
	}
	largerFleet := parseRoster(t, "name,serial,groups\na,1,north\nc,3,west")
	for _, testCase := range []struct {
		rows                       string
		draftingFleet, reviewFleet *roster.Roster
		expected                   string
	}{
		{"s,1,north,\ns,2,south,", fleet, nil, "1 ms, [{0 1}]"},
		{"s,1,north,\ns,2,west,", largerFleet, fleet, "1 ms, [{0 1}]"},
		{"s,1,north,\ns,1,south,", nil, nil, "1 ms, [{0 1}]"},
		{"s,1,north,\ns,2,south,", fleet, fleet, "1 ms, []"},
		{"s,1,north,\ns,1,west,", fleet, fleet, "1 ms, [{0 1}]"},
		{"s,1,north,\ns,2,,\"b, east\"", fleet, fleet, "1 ms, []"},
		{"s,1,,a\ns,2,,c", nil, nil, "1 ms, []"},
	} {
		batch, err := draftBatch("subject,payload,group,device\n"+testCase.rows, testCase.draftingFleet)
		if err != nil {
			t.Fatal(err)
		}
		orders := batch.Files()
		if actual := fmt.Sprintf("%d ms, %v", orders[1].IssuedAt()-orders[0].IssuedAt(), ListInteractions(orders, testCase.reviewFleet)); actual != testCase.expected {
			t.Errorf("rows %q: issue interval and interactions %s, expected %s", testCase.rows, actual, testCase.expected)
		}
	}
}

func TestTransferEstimateAssumesSlowestLinkWithoutStatedRates(t *testing.T) {
	batch, err := draftBatch("subject,payload\na,"+strings.Repeat("x", 900), nil)
	if err != nil {
		t.Fatal(err)
	}
	for rows, expected := range map[string]time.Duration{"a,1,\nb,2,50000": 2 * time.Second, "a,1,192\nb,2,96\nc,3,": 200 * time.Millisecond} {
		fleet, err := roster.Parse(strings.NewReader("name,serial,downlink_kbit\n" + rows))
		if actual := EstimateTransfer(batch.Files(), fleet).Duration; err != nil || actual != expected {
			t.Errorf("roster %q: duration %s, error %v, expected %s", rows, actual, err, expected)
		}
	}
}

func TestTransferEstimateCountsOnlyTheOrdersThatTargetAStation(t *testing.T) {
	payload := strings.Repeat("x", 900)
	batch, err := draftBatch(fmt.Sprintf("subject,groups,payload\na,north,%[1]s\nb,north,%[1]s\nc,south,%[1]s\nd,*,%[1]s", payload), nil)
	if err != nil {
		t.Fatal(err)
	}
	if estimate := EstimateTransfer(batch.Files(), nil); estimate.Size != 3600 {
		t.Errorf("without a roster: estimate %+v, expected 3600 bytes", estimate)
	}
	for rows, expected := range map[string]TransferEstimate{
		"a,1,north,192\nb,2,south,96\nc,3,west,96": {2400, 96, "b", 400 * time.Millisecond},
		"a,1,north,96\nb,2,south,96":               {3600, 96, "a", 600 * time.Millisecond},
		"a,1,south,\nb,2,west,":                    {2400, 9.6, "", 4 * time.Second},
	} {
		fleet, err := roster.Parse(strings.NewReader("name,serial,groups,downlink_kbit\n" + rows))
		if estimate := EstimateTransfer(batch.Files(), fleet); err != nil || estimate != expected {
			t.Errorf("roster %q: estimate %+v, error %v, expected %+v", rows, estimate, err, expected)
		}
	}
}

func FuzzDraftedBatchSurvivesArmor(f *testing.F) {
	f.Add("title\nsubject;payload;group;device;one_shot;expires\na;b;c;d;yes;2 h\n")
	f.Add("subject\tpayload\na\t{\"b\":1}\nc\t\"d\ne\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		batch, err := draftBatch(text, nil)
		if err != nil {
			return
		}
		if parsed, err := record.ParseDocument(batch.Armor()); err != nil || parsed.ID() != batch.ID() {
			t.Fatalf("sheet %q: error %v, expected batch %s", text, err, batch.ID())
		}
	})
}
