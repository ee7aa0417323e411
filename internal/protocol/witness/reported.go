package witness

import (
	"iter"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// reportedCommand is an unsealed one-shot command that this peer knows only from a report. A lost disk may have held it.
type reportedCommand struct {
	orderset.Entry
	envelope *record.Envelope
}

func (r *reportedCommand) precedesLog(now time.Duration, request *ListingRequest) bool {
	return now-time.Duration(r.ArrivedAt)*time.Millisecond >= request.MaxAge
}

// retainAdoptedReports keeps the reports that an adoption is about to make obsolete. The order itself arrives later, so it
// would look new to a device whose disk was lost in between.
func (s *Service) retainAdoptedReports() {
	maps.DeleteFunc(s.adoptedReports, func(_ record.OrderID, report reportedCommand) bool {
		return report.IssuedAt < s.config.OrderSet.WindowStart() || !s.config.Chain.IsSealed(report.Entry)
	})
	for entry, envelope := range s.config.Chain.ReportedCommands {
		if _, isRetained := s.adoptedReports[entry.ID]; !isRetained && s.config.Chain.IsSealed(entry) {
			s.adoptedReports[entry.ID] = reportedCommand{entry, envelope}
		}
	}
}

// iterateEarlierReports yields the commands that were reported before the asking peer's log began.
func (s *Service) iterateEarlierReports(now time.Duration, request *ListingRequest) iter.Seq[reportedCommand] {
	return func(yield func(reportedCommand) bool) {
		for _, report := range s.adoptedReports {
			if report.precedesLog(now, request) && !yield(report) {
				return
			}
		}
		for entry, envelope := range s.config.Chain.ReportedCommands {
			report := reportedCommand{entry, envelope}
			if _, isRetained := s.adoptedReports[entry.ID]; !isRetained && report.precedesLog(now, request) && !yield(report) {
				return
			}
		}
	}
}

// listReportedCommands returns, in descending precedence, the commands for a page that were reported before the asking
// peer's log began.
func (s *Service) listReportedCommands(now time.Duration, request *ListingRequest, floor int64, targets []string) (commands []reportedCommand) {
	for report := range s.iterateEarlierReports(now, request) {
		if report.IssuedAt >= floor && report.Precedence().Compare(request.Below) < 0 && report.Targets.Matches(targets) {
			commands = append(commands, report)
		}
	}
	slices.SortFunc(commands, func(a, b reportedCommand) int { return b.Precedence().Compare(a.Precedence()) })
	return commands
}

// mergeReportedCommands yields both in descending precedence. A report replaces the entry of an order that was adopted since.
func mergeReportedCommands(held iter.Seq[*orderset.Entry], reported []reportedCommand) iter.Seq[*orderset.Entry] {
	return func(yield func(*orderset.Entry) bool) {
		index := 0
		for entry := range held {
			for ; index < len(reported) && reported[index].Precedence().Compare(entry.Precedence()) >= 0; index++ {
				if !yield(&reported[index].Entry) {
					return
				}
			}
			if (index == 0 || reported[index-1].Precedence() != entry.Precedence()) && !yield(entry) {
				return
			}
		}
		for index < len(reported) && yield(&reported[index].Entry) {
			index++
		}
	}
}
