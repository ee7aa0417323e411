package faults

import (
	"fmt"
	"io"
	"text/tabwriter"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/report"
)

// Summary holds the totals of many schedules.
type Summary struct {
	SeedCount, FailureCount, MissedCount int
	Violations                           checker.Violations
	Outcomes                             checker.Outcomes
	OutsideAssumptionCount               int
	kinds                                [checker.MissKindCount]kindSummary
}

type kindSummary struct {
	missedCount, seedCount int
	latest                 report.Miss
	latestSeed             int64
}

// AddResult counts one schedule. The totals do not depend on the order of the calls.
func (s *Summary) AddResult(result Result) {
	s.SeedCount++
	s.MissedCount += result.MissedCount
	s.Violations.Add(result.Violations)
	if result.Failure != nil {
		s.FailureCount++
	}
	if result.Report == nil {
		return
	}
	s.Outcomes.Add(result.Report.Outcomes)
	s.OutsideAssumptionCount += result.Report.OutsideAssumption
	for kind := range checker.MissKindCount {
		misses, total := result.Report.Misses[kind.String()], &s.kinds[kind]
		if misses.Count == 0 {
			continue
		}
		excess := misses.Examples[0].LatenessSeconds - total.latest.LatenessSeconds
		if total.seedCount == 0 || excess > 0 || excess == 0 && result.Report.Seed < total.latestSeed {
			total.latest, total.latestSeed = misses.Examples[0], result.Report.Seed
		}
		total.missedCount, total.seedCount = total.missedCount+misses.Count, total.seedCount+1
	}
}

// WriteMissTable writes one row for each kind of miss, or nothing without a miss.
func (s *Summary) WriteMissTable(output io.Writer) error {
	if s.MissedCount == 0 {
		return nil
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, "kind\tmissed\tseeds\tlatest")
	for kind, total := range s.kinds {
		latest := "-"
		if total.seedCount > 0 {
			latest = fmt.Sprintf("seed %d, peer %d, order %d: %.1f s late",
				total.latestSeed, total.latest.PeerIndex, total.latest.OrderIndex, total.latest.LatenessSeconds)
		}
		fmt.Fprintf(writer, "%v\t%d\t%d\t%s\n", checker.MissKind(kind), total.missedCount, total.seedCount, latest)
	}
	return writer.Flush()
}
