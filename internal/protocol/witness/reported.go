package witness

import (
	"iter"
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

// listReportedCommands returns, in descending precedence, the commands for a page that were reported before the asking
// peer's log began.
func (s *Service) listReportedCommands(now time.Duration, request *ListingRequest, floor int64, targets []string) (commands []reportedCommand) {
	for entry, envelope := range s.config.Chain.ReportedCommands {
		if entry.IssuedAt >= floor && entry.Precedence().Compare(request.Below) < 0 && entry.Targets.Matches(targets) &&
			now-time.Duration(entry.ArrivedAt)*time.Millisecond >= request.MaxAge {
			commands = append(commands, reportedCommand{entry, envelope})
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
