package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/report"
)

const smokePath = "../../scenarios/smoke.json"

func runCommand(t *testing.T, arguments ...string) (status int, output, errorOutput string) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	status = executeCommand(t.Context(), arguments, &stdout, &stderr)
	return status, stdout.String(), stderr.String()
}

func writeScenario(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSimulateWritesReportAndPage(t *testing.T) {
	pagePath := filepath.Join(t.TempDir(), "report.html")
	status, output, errorOutput := runCommand(t, "simulate", smokePath, "--seed", "7", "--scale", "0.5", "--json", "--html", pagePath, "--log", "wired")
	var result report.Report
	if err := json.Unmarshal([]byte(output), &result); err != nil || status != 0 {
		t.Fatalf("status %d, error %v, output:\n%s", status, err, output)
	}
	if !result.Passed || result.Seed != 7 || result.PeerCount != 21 || result.OrderCount != 20 {
		t.Errorf("report is %+v, expected a pass of seed 7 with 21 peers and 20 orders", result)
	}
	if count := strings.Count(errorOutput, "order delivered"); count != 3*20 {
		t.Errorf("--log printed %d deliveries, expected 60", count)
	}
	if page, err := os.ReadFile(pagePath); err != nil || !bytes.Contains(page, []byte("Coverage of west")) {
		t.Errorf("page lacks the plot of group west: error %v", err)
	}
}

func TestSimulatePrintsTheTimelineOnlyOnRequest(t *testing.T) {
	for flag, isExpected := range map[string]bool{"--timeline": true, "--timeline=false": false} {
		status, output, _ := runCommand(t, "simulate", smokePath, "--scale", "0.3", flag)
		if status != 0 || strings.Contains(output, "Time of the fastest 90%") != isExpected || strings.Contains(output, "propagation") != isExpected {
			t.Errorf("%s: status %d, output:\n%s", flag, status, output)
		}
	}
}

func TestSimulateFailsOnMissedDeadline(t *testing.T) {
	status, output, errorOutput := runCommand(t, "simulate", writeScenario(t, `{"duration_s": 1, "warmup_s": 1, "loss": {"percent": 100},
		"groups": [{"name": "a", "count": 2, "seed_count": 1, "link": {"up_kbit": 100, "down_kbit": 100, "delay_ms": 5}}],
		"events": [{"at_s": 0, "type": "publish", "count": 1, "per_minute": 1, "from": "a", "sizes": [{"bytes": 1, "weight": 1}]}]}`))
	if status != 1 || !strings.Contains(output, "not delivered") || !strings.Contains(errorOutput, "FAILED") {
		t.Errorf("status %d, expected 1 and a missed pair:\n%s%s", status, output, errorOutput)
	}
}

func TestBadInputNamesCause(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"groups[0].label: unknown key": {"simulate", writeScenario(t, `{"groups": [{"label": "a"}]}`)},
		"no such file":                 {"simulate", "absent.json"},
		"--scale is 0":                 {"simulate", smokePath, "--scale", "0"},
		"peer index from 0 to 39":      {"simulate", smokePath, "--trace", "40"},
		"--count is 0":                 {"faults", "--count", "0"},
	} {
		if status, _, errorOutput := runCommand(t, arguments...); status != 1 || !strings.Contains(errorOutput, expected) {
			t.Errorf("%v: status %d and message %q, expected 1 and %q", arguments, status, errorOutput, expected)
		}
	}
}

func TestFaultScheduleCanBeSimulatedFromFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schedule.json")
	for _, arguments := range [][]string{{"faults", "--regional", "--seed", "3", "--out", path}, {"simulate", path}} {
		if status, output, errorOutput := runCommand(t, arguments...); status != 0 || !strings.Contains(output, "PASSED") {
			t.Errorf("%v: status %d:\n%s%s", arguments, status, output, errorOutput)
		}
	}
}
