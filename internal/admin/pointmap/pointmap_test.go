package pointmap

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const sampleMap = `subject,connection,unit,write,type,word_order,scale,min,max,values,read_back,read_back_values,tolerance,timeout
gate,tcp://plc,1,holding 0,,,0.1,0,100,close=0 half open=50,input 0,,2.5,90s
pump,rtu:///dev/ttyS0?baud=9600&parity=none,2,coil 3,,,,,,,discrete 3,,,
level,tcp://plc,1,holding 2,float32,low_first,,-5,5,,,,,
offset,tcp://plc,1,holding 4,int32,high_first,0.01,-700,700,,,,,
mode,tcp://plc,1,holding 6,,,,,,auto=1 manual=2,discrete 0,auto=1 manual=0,,
`

func selectSamplePoints(t *testing.T, content string) map[string]*Point {
	t.Helper()
	m, err := Parse([]byte(content))
	if err != nil {
		t.Fatal(err)
	}
	points, err := m.SelectPoints("any")
	if err != nil {
		t.Fatal(err)
	}
	bySubject := map[string]*Point{}
	for _, p := range points {
		p.Line, bySubject[p.Subject] = 0, p
	}
	return bySubject
}

func TestPayloadsAreEncodedOrRefused(t *testing.T) {
	points := selectSamplePoints(t, sampleMap)
	for input, expected := range map[string]string{
		"gate 40.3": "[0193] 40.3", "gate \ufeff Half Open\r\n": "[01f4] 50", "gate 100": "[03e8] 100", "gate -0": "[0000] 0",
		"pump ON": "[0001] on", "level -2.1": "[6666 c006] -2.1", "offset -655.37": "[fffe ffff] -655.37", "mode manual": "[0002] manual",
		"gate clsoe": `the payload is "clsoe", expected "close" or "half open" or a number from 0 to 100`, "gate 40.05": "40.05 is no multiple of the scale 0.1",
		"gate 100.1": "expected", "gate -0.1": "expected", "gate ": "expected", "gate 1e1": "expected", "gate 0x10": "expected", "gate 4,5": "expected",
		"gate 40%": "expected", "level NaN": "expected", "pump 1": `expected "off" or "on"`, "mode 2": "expected",
	} {
		subject, payload, _ := strings.Cut(input, " ")
		setting, err := points[subject].ParsePayload([]byte(payload))
		actual := fmt.Sprintf("%04x %s", setting.Words, points[subject].FormatValue(setting.Expected))
		if err != nil && !strings.Contains(err.Error(), expected) || err == nil && actual != expected {
			t.Errorf("payload %q gives %q and error %v, expected %q", input, actual, err, expected)
		}
	}
}

func TestSavedFormsGiveTheSameMap(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(sampleMap, ",", "\t"))
	for name, content := range map[string]string{
		"Windows":        "\ufeff" + strings.ReplaceAll(sampleMap, "\n", "\r\n"),
		"descriptions":   strings.Replace(strings.ReplaceAll(sampleMap, "\n", ",a,b\n"), "a,b", "Tag,Remarks", 1),
		"UTF-16":         utf16,
		"decimal commas": "Point list\n\n" + strings.NewReplacer(",", ";", ".", ",").Replace(sampleMap),
		"typed": strings.NewReplacer("read_back,", "Read-Back,", "holding ", "Holding Register ", "low_first", "CDAB", "90s", "1.5 min", "tcp://plc", "TCP://PLC:502",
			"close=0 half open=50", `"close = 0, half open = 50"`, "\n", "\n\n").Replace(sampleMap),
	} {
		if points, expected := selectSamplePoints(t, content), selectSamplePoints(t, sampleMap); !reflect.DeepEqual(points, expected) {
			t.Errorf("%s: gate is %+v, expected %+v and equal other rows", name, points["gate"], expected["gate"])
		}
	}
}

func TestDurationHasTheUnitThatItNames(t *testing.T) {
	for cell, expected := range map[string]time.Duration{
		"2 mins": 2 * time.Minute, "2min": 2 * time.Minute, "2 Minutes": 2 * time.Minute, "2ms": 2 * time.Millisecond, "2": 2 * time.Second,
		"0": 0, "0,3 sec": 300 * time.Millisecond, "1m30s": 90 * time.Second, "1 min 30 secs": 90 * time.Second, "1 hr": time.Hour,
	} {
		if duration, err := parseDuration(cell, 0, time.Hour); err != nil || duration != expected {
			t.Errorf("%q is %s with the error %v, expected %s", cell, duration, err, expected)
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"scale", "scael", `line 1: the column "scael" is unknown`},
		{"holding 0", "40001", `line 2: write is "40001": expected coil, holding`},
		{"holding 0", "holding 40011", `line 2: write is "holding 40011": that is a reference counted from 1; write "holding 10", or "holding 0x9C4B" if`},
		{"holding 0", "holding 400011", `line 2: write is "holding 400011": that is a reference counted from 1; write "holding 10"`},
		{"coil 3", "coil 00004", `line 3: write is "coil 00004": that is a reference counted from 1; write "coil 3"`},
		{"holding 2", "holding 0xFFFF", `line 4: write is "holding 0xFFFF": the second register`},
		{"input 0", "input 30001", `line 2: read_back is "input 30001": that is a reference`},
		{"holding 0", "input 0", `line 2: write is "input 0": only a coil`},
		{"holding 2", "holding 65535", "line 4: write is \"holding 65535\": the second register"},
		{"holding 4", "holding 3", "line 5: line 4 writes holding 3 of unit 1 too"},
		{"level", "gate", `line 4: line 2 has the subject "gate" too`},
		{"gate", "gate/*", `line 2: subject is "gate/*"`},
		{"tcp://plc", "plc:502", `line 2: connection is "plc:502": expected tcp://`},
		{"9600", "9601", `line 3: connection is "rtu:///dev/ttyS0?baud=9601&parity=none": parameter "baud"`},
		{"none,2", "none,0", `line 3: unit is "0": expected an integer from 1 to 247`},
		{"low_first", "", `line 4: word_order is "": the type float32 needs`},
		{"0,100", "0,7000", `line 2: max is "7000": 7000 does not fit the type uint16 at the scale 0.1`},
		{"0,100", "0,1.000", `line 2: max is "1.000": the separator is ambiguous`},
		{"0,100", "0,", `line 2: max is "": expected a number`},
		{"-5,5", "5,-5", `line 4: max is "-5": it is below min`},
		{"-5,5", ",", `line 4: values is "": a register needs min and max`},
		{"open=50", "open=101", `line 2: values is "close=0 half open=101": "half open" is outside`},
		{"0.1", "#REF!", `line 2: scale is "#REF!"`},
		{"2.5", "50", `line 2: tolerance is "50": the read-back of "close" would match "half open"`},
		{"90s", "2 mos", `line 2: timeout is "2 mos": expected a duration in ms, s, min or h`},
		{"90s", "1 30s", `line 2: timeout is "1 30s": expected a duration`},
		{"90s", "1.000 s", `line 2: timeout is "1.000 s": the separator is ambiguous`},
		{"tolerance", "Tolerance (%)", `line 1: the column "Tolerance (%)" is in percent`},
		{"90s", "1:30", `line 2: timeout is "1:30": expected a duration`},
		{"auto=1 manual=0", "", `line 6: values is "auto=1 manual=2": the read-back 2 does not fit discrete 0`},
		{"manual=0", "manaul=0", `line 6: read_back_values is "auto=1 manaul=0": the column values lacks "manaul"`},
	} {
		if _, err := Parse([]byte(strings.Replace(sampleMap, test.original, test.replacement, 1))); err == nil || !strings.HasPrefix(err.Error(), test.expected) {
			t.Errorf("with %q the error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestOrdersAreCheckedAgainstTheRowsOfTheirTargets(t *testing.T) {
	m, err := Parse([]byte("subject,device,connection,write,min,max\ngate,Small,tcp://plc,holding 0,0,50\ngate,large,tcp://plc,holding 0,0,100\n"))
	if err != nil {
		t.Fatal(err)
	}
	network, fleet := credentials.New(1), new(roster.Roster)
	for serial, name := range []string{"small", "large", "other"} {
		_ = fleet.Put(roster.Device{Certificate: record.Certificate{Serial: uint32(serial + 1), Name: name, Groups: []string{name + "-group"}}})
	}
	const refusal = `order: subject "gate": the payload is "80", expected a number from 0 to 50 (line 2 of the map)`
	for _, test := range []struct {
		targets  []string
		fleet    *roster.Roster
		expected string
	}{
		{nil, fleet, refusal}, {[]string{"small-group"}, fleet, refusal}, {[]string{"large-group"}, nil, refusal},
		{[]string{"large-group"}, fleet, "<nil>"}, {[]string{record.FormatDeviceTarget("large")}, nil, "<nil>"},
		{[]string{"other-group"}, fleet, `a payload was NOT CHECKED: the map has no row for the subject "gate" at these targets<nil>`},
	} {
		order := network.SignOrder(record.Header{Subject: "gate", IssuedAt: credentials.Epoch, TargetGroups: test.targets}, []byte("80"))
		if actual := fmt.Sprint(m.CheckOrders([]*record.File{order.File}, test.fleet, func(int) string { return "order" })); actual != test.expected {
			t.Errorf("targets %q give %q, expected %q", test.targets, actual, test.expected)
		}
	}
}

// FuzzMap requires that an accepted payload is written as a value which the row allows.
func FuzzMap(f *testing.F) {
	f.Add(sampleMap, "4.5")
	f.Add(sampleMap, "on")
	f.Fuzz(func(t *testing.T, content, payload string) {
		m, err := Parse([]byte(content))
		if err != nil {
			return
		}
		points, _ := m.SelectPoints("any")
		for _, p := range points {
			setting, err := p.ParsePayload([]byte(payload))
			if err != nil {
				continue
			}
			written, margin := p.DecodeValue(p.Write, setting.Words), 1e-6*max(p.maximum, -p.minimum)
			if len(setting.Words) != p.CountWords(p.Write) || p.hasRange && (written < p.minimum-margin || written > p.maximum+margin) ||
				len(p.FormatValue(written)) > client.MaxValueSize {
				t.Errorf("payload %q is written as %v by %+v", payload, written, p)
			}
		}
	})
}

func TestFleetOrderIsCheckedOnceForEachKindOfRow(t *testing.T) {
	content := []byte("subject,device,connection,write,min,max\n")
	for index := range 100 {
		content = fmt.Appendf(content, "gate,s%d,tcp://plc,holding %[1]d,0,%d\n", index, 100-index/50*50)
	}
	m, err := Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	if points := m.selectTargeted("gate", nil, nil); len(points) != 2 || points[0].Line != 2 || points[1].Line != 52 {
		t.Errorf("%d rows are checked, expected those in lines 2 and 52", len(points))
	}
}
