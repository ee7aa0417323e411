package faults

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/report"
)

func TestSummaryTotalsEachKindAndNamesItsLatestMiss(t *testing.T) {
	var summary Summary
	summary.AddResult(Result{})
	for seed, lateness := range []float64{1, 7, 3} {
		example := report.Miss{Pair: report.Pair{PeerIndex: 10 + seed, OrderIndex: 20 + seed}, LatenessSeconds: lateness}
		summary.AddResult(Result{
			Failure: errors.New("missed"), MissedCount: 2,
			Report: &report.Report{Seed: int64(seed), Misses: map[string]report.Misses{"large": {Count: 2, Examples: []report.Miss{example}}}},
		})
	}
	var output strings.Builder
	err := summary.WriteMissTable(&output)
	expected := regexp.MustCompile(`\nsmall +0 +0 +-\nlarge +6 +3 +seed 1, peer 11, order 21: 7.0 s late\n`)
	if err != nil || !expected.MatchString(output.String()) || summary.SeedCount != 4 || summary.FailureCount != 3 {
		t.Errorf("%d of %d seeds failed, error %v, table:\n%s\nexpected 3 of 4 and %v", summary.FailureCount, summary.SeedCount, err, &output, expected)
	}
}

func TestMissCauseIsTheFirstKindOfEachDivision(t *testing.T) {
	one := report.Misses{Count: 1}
	for expected, misses := range map[string]map[string]report.Misses{
		"small fast_link":              {"small": one, "large": one, "fast_link": one, "slow_link": one},
		"large_after_return slow_link": {"large_after_return": one, "slow_link": one},
	} {
		if cause := describeMissCause(misses); cause != expected {
			t.Errorf("cause %q, expected %q", cause, expected)
		}
	}
}
