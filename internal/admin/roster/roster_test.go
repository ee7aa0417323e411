package roster

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const cleanSheet = "name,serial,region,groups,uplink_kbit,nat\nZoë pump,1,north,a;b,9.6,true\n\"valve, east\",2,,,,false\n"

func mustParse(t *testing.T, text string) *Roster {
	t.Helper()
	roster, err := Parse(strings.NewReader(text))
	if err != nil {
		t.Fatalf("Parse(%q): %v", text, err)
	}
	return roster
}

func TestParseReadsFields(t *testing.T) {
	device := mustParse(t, cleanSheet).FindByName("ZOË PUMP")
	actual := fmt.Sprint(device.Serial, device.Region, device.Groups, device.Link, device.Line, device.HasDeviceKey())
	if expected := "1north[a b] {9.6 0 0 true false} 2 false"; actual != expected {
		t.Errorf("device %s, expected %s", actual, expected)
	}
}

func TestSpreadsheetVariantsEqualCleanSheet(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanSheet)
	if err != nil {
		t.Fatal(err)
	}
	expected := mustParse(t, cleanSheet).Encode()
	for name, text := range map[string]string{
		"byte order mark and CRLF": "\ufeff" + strings.ReplaceAll(cleanSheet, "\n", "\r\n"),
		"carriage returns":         strings.ReplaceAll(cleanSheet, "\n", "\r"),
		"UTF-16":                   wide,
		"title and empty rows":     "Stations, \"draft\n\n,,,\n" + cleanSheet + ",,,\n\n",
		"semicolons":               "sep=;\nName;Serial No.;Region;Group;Uplink (kbit/s);NAT\nZoë pump;001;north;B, a;9,6;Yes\nvalve, east;2,0\n",
		"tabs and other columns":   "\tNAT\tserial\tregion\tname\tnotes\tgroups\tUplinkKbps\n\tx\t 1 \tnorth\tZoë pump\told\t\"a\nb\"\t9.60\n\t\t2\t\tvalve, east\t\t\t\t\t\n",
	} {
		if actual := mustParse(t, text).Encode(); !bytes.Equal(actual, expected) {
			t.Errorf("%s: roster\n%s\nexpected\n%s", name, actual, expected)
		}
	}
}

func TestAmbiguousOrInvalidSheetNamesCause(t *testing.T) {
	key := strings.Repeat("ab", 32)
	for text, expected := range map[string]string{
		"":                        "no header row",
		"station,id\na,1":         "no header row",
		"name,serial\na,1\n\nb,1": `line 4: duplicate serial 1: line 2 already gives it to "a"`,
		"name,serial\na,1\nA,2":   `line 3: duplicate name "A"`,
		"name,serial,device_key\na,1," + key + "\nb,2," + key: "line 3: duplicate device key",
		"name,serial\na,1\nb,2\nTotal,3":                      "summary row",
		"name,serial\n,1":                                     "line 2: name is empty",
		"name;serial\na;1.000":                                `serial "1.000": expected a whole number`,
		"name,serial\na,4294967295":                           "expected a whole number from 0 to 4294967294",
		"name;serial;uplink_kbit\na;1;1,500":                  "ambiguous number",
		"name,serial,uplink_kbit\na,1,NaN":                    "expected kbit/s",
		"name,serial,nat\na,1,maybe":                          "expected yes, no",
		"name,serial,Uplink (Mbit/s)\na,1,2":                  "resembles a roster column",
		"name,serial,group,groups\na,1,b,c":                   "mean the same",
		"name,serial,groups\na,1,b,c":                         `cell 4 ("c") is beyond the header`,
		"name,serial,groups,\na,1,b,c":                        `cell 4 ("c") is beyond the header`,
		"name,serial\nZo\xeb,1":                               "is not UTF-8",
		"title\nname,serial\na,1\n\"b,2\n":                    "line 4: extraneous or missing \"",
		"name,serial,request\na,1," + key:                     "device init",
	} {
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) error %v, expected %q", text, err, expected)
		}
	}
}

func TestEncodeKeepsFormulasAsText(t *testing.T) {
	roster := &Roster{}
	names := []string{"=1+1", "@a", "'quoted", "-5"}
	for serial, name := range names {
		if err := roster.Put(Device{Certificate: record.Certificate{Name: name, Serial: uint32(serial)}}); err != nil {
			t.Fatal(err)
		}
	}
	text := string(roster.Encode())
	parsed := mustParse(t, text)
	for serial, name := range names {
		if !strings.Contains(text, "\n'"+name+",") || parsed.FindBySerial(uint32(serial)).Name != name {
			t.Errorf("name %q is unprotected or changed in\n%s", name, text)
		}
	}
}

func TestCertificateMustBelongToItsRow(t *testing.T) {
	issued := credentials.New(1).Enroll(record.Certificate{Name: "pump", Serial: 7}).Certificate
	roster := &Roster{}
	if err := roster.Put(Device{Certificate: *issued, Issued: issued}); err != nil {
		t.Fatal(err)
	}
	text := string(roster.Encode())
	if device := mustParse(t, text).FindByKey(issued.DeviceKey); device == nil || device.LinkKey != issued.LinkKey {
		t.Errorf("device %+v, expected the keys of the certificate", device)
	}
	if _, err := Parse(strings.NewReader(strings.Replace(text, "pump,7,", "pump,8,", 1))); err == nil || !strings.Contains(err.Error(), "not of this row") {
		t.Errorf("error %v, expected a mismatch of row and certificate", err)
	}
}

func FuzzParsedRosterSurvivesEncoding(f *testing.F) {
	f.Add([]byte(cleanSheet))
	f.Add([]byte("name;serial\n,;0"))
	f.Add([]byte("t\nName;Serial;MTU;downlink_kbit\n'=a;1;576;1.2345\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		roster, err := Parse(bytes.NewReader(content))
		if err != nil {
			return
		}
		encoded := roster.Encode()
		if again := mustParse(t, string(encoded)).Encode(); !bytes.Equal(again, encoded) {
			t.Fatalf("roster %q became %q", encoded, again)
		}
	})
}
