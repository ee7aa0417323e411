package docs_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryProblemCodeHasAnAlertAMetricAndAManualRow(t *testing.T) {
	const declarationPath = "../client/status.go"
	codes := findSubmatches(t, declarationPath, regexp.MustCompile(`(?m)^\tProblem\w+ +ProblemCode = "(\w+)"`))
	if len(codes) == 0 {
		t.Fatalf("%s declares no problem code", declarationPath)
	}
	var alerted []string
	for _, selector := range findSubmatches(t, "../examples/alerts.yml", regexp.MustCompile(`(?m)^ +expr: .*quorumcast_problem\{code=~?"([\w|]+)"\} == 1`)) {
		alerted = append(alerted, strings.Split(selector, "|")...)
	}
	// This rule reports not_current by its cause, from an age below the problem's 60 s.
	alerted = append(alerted, slices.Repeat([]string{"not_current"},
		len(findSubmatches(t, "../examples/alerts.yml", regexp.MustCompile(`(?m)^ +expr: quorumcast_checkpoint_age_seconds > ([1-5]?\d)$`))))...)
	if slices.Sort(codes); !slices.Equal(codes, slices.Sorted(slices.Values(alerted))) {
		t.Errorf("examples/alerts.yml selects the problems %v, expected each of %v once", slices.Sorted(slices.Values(alerted)), codes)
	}
	documented := strings.Join(findSubmatches(t, "configuration.md", regexp.MustCompile("(?m)^\\| (`[^|]+) \\|")), " ")
	for _, code := range codes {
		if !strings.Contains(documented, "`"+code+"`") {
			t.Errorf("configuration.md has no row for the problem %s", code)
		}
	}
	exported := findSubmatches(t, "../internal/node/api/metrics.go", regexp.MustCompile(`client\.(Problem\w+),`))
	for _, name := range findSubmatches(t, declarationPath, regexp.MustCompile(`(?m)^\t(Problem\w+) +ProblemCode = `)) {
		if !slices.Contains(exported, name) {
			t.Errorf("the metric quorumcast_problem has no series for client.%s", name)
		}
	}
}
