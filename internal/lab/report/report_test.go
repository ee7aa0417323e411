package report

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// buildReport returns the report of 100 honest peers, of which peer i delivers one order after i+1 times step.
func buildReport(t *testing.T, step time.Duration) *Report {
	t.Helper()
	s := scenario.New("test", 60)
	s.Groups = []scenario.Group{scenario.NewGroup("<script>", 100, scenario.NewLink(1000, 1000, 5)), scenario.NewGroup("hostile", 1, scenario.NewLink(1000, 1000, 5))}
	s.Groups[0].SeedCount, s.Groups[1].Behavior = 1, scenario.BehaviorDrop
	s.Events = []scenario.Event{scenario.NewPublishEvent(0, "<script>", 1, scenario.NewStream(1, 200))}
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	record := checker.NewLogOnly(plan)
	record.RecordOrder(0, [32]byte{1}, [32]byte{2})
	usages := make([]Usage, len(plan.Peers))
	for index := range 100 {
		record.RecordDelivery(index, time.Duration(index+1)*step, [32]byte{1}, [32]byte{2})
		usages[index] = Usage{Traffic: netmodel.Traffic{SentBytes: 1000, ReceivedBytes: 2000}, IsRunning: true, NeighborCount: 4, HostileNeighborCount: 1}
	}
	usages[0].Traffic.SentBytes, usages[1].HostileNeighborCount, usages[2].MaxCPUPercent = 3000, 4, 12
	return Build("simulate", plan, record.Evaluate(plan.End), usages)
}

func renderText(t *testing.T, write func(io.Writer) error) string {
	t.Helper()
	var output bytes.Buffer
	if err := write(&output); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestJSONHasFormatKeysAndHonestGroupsOnly(t *testing.T) {
	var decoded struct {
		Passed bool
		Groups []map[string]json.RawMessage
	}
	if err := json.Unmarshal([]byte(renderText(t, buildReport(t, time.Millisecond).WriteJSON)), &decoded); err != nil {
		t.Fatal(err)
	}
	if !decoded.Passed || len(decoded.Groups) != 1 {
		t.Fatalf("passed is %v with %d groups, expected true with 1", decoded.Passed, len(decoded.Groups))
	}
	for key, expected := range map[string]string{
		"missed": "0", "beyond_promise": "0", "refused_superseded": "0", "fork_alarm_count": "0", "misled_count": "0",
		"small_ms": `{"p50":50,"p99":99,"max":100,"count":100}`, "large_ms": `{"p50":0,"p99":0,"max":0,"count":0}`,
		"catch_up_ms": `{"p50":0,"p99":0,"max":0,"count":0}`, "sent_bytes": "1020", "received_bytes": "2000", "delivered_bytes": "500",
		"catch_up_received_bytes": "0", "catch_up_delivered_bytes": "0", "signature_check_count": "0", "cpu_percent_max": "12",
		"monthly_bytes": "130464000", "bootstrap_sent_ratio": "3", "neighbor_count": "4", "hostile_neighbor_percent": "25.75", "isolated_peer_count": "1",
	} {
		if actual := strings.Join(strings.Fields(string(decoded.Groups[0][key])), ""); actual != expected {
			t.Errorf("%s is %s, expected %s", key, actual, expected)
		}
	}
}

func TestTableNamesMissedPairs(t *testing.T) {
	table := renderText(t, buildReport(t, 305*time.Millisecond).WriteTable)
	for _, expected := range []string{"(small, fast_link, 200 B) at peer 99 (<script>, 1000 kbit/s): due at 0.0 s, deadline 30.0 s, 0.5 s late", "FAILED: 2 missed", "15.25 / 30.20 / 30.50"} {
		if !strings.Contains(table, expected) {
			t.Errorf("table lacks %q:\n%s", expected, table)
		}
	}
}

func TestPageIsSelfContainedAndEscapesNames(t *testing.T) {
	page := renderText(t, buildReport(t, time.Millisecond).WriteHTML)
	for text, expected := range map[string]bool{"<polyline": true, "&lt;script&gt;": true, "<script": false, "http": false, "ZgotmplZ": false, "NaN": false} {
		if strings.Contains(page, text) != expected {
			t.Errorf("page contains %q: %v, expected %v", text, !expected, expected)
		}
	}
}
