package report

import (
	"fmt"
	"strings"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Misses describes the missed pairs of one checker.MissKind, in all groups.
type Misses struct {
	Count int `json:"count"`
	// Examples holds the latest pairs, at most one for each peer.
	Examples []Miss `json:"examples,omitempty"`
}

// Miss is one missed pair.
type Miss struct {
	Pair
	Group           string  `json:"group"`
	DownKbit        float64 `json:"down_kbit"` // the least rate before the deadline
	LatenessSeconds float64 `json:"late_s"`
}

func summarizeMisses(plan *scenario.Plan, result *checker.Result) map[string]Misses {
	summaries := map[string]Misses{}
	for kind, misses := range result.Misses {
		summary := Misses{Count: misses.Count}
		for _, pair := range misses.Examples {
			summary.Examples = append(summary.Examples, Miss{
				Pair: convertPair(plan, pair), Group: plan.GetGroup(pair.PeerIndex).Name, LatenessSeconds: roundToThousandths(pair.GetLateness().Seconds()),
				DownKbit: roundToThousandths(plan.FindMinDownKbit(pair.PeerIndex, scenario.Interval{Start: pair.DueAt, End: pair.Deadline})),
			})
		}
		summaries[checker.MissKind(kind).String()] = summary
	}
	return summaries
}

// describeMissCounts lists the kinds that occurred, in parentheses after a space, or returns "" without a miss.
func (r *Report) describeMissCounts() string {
	var counts []string
	for kind := range checker.MissKindCount {
		if count := r.Misses[kind.String()].Count; count > 0 {
			counts = append(counts, fmt.Sprintf("%v=%d", kind, count))
		}
	}
	if len(counts) == 0 {
		return ""
	}
	return " (" + strings.Join(counts, " ") + ")"
}

// listMisses describes each example once. The latest example of each kind comes before the second latest of any.
func (r *Report) listMisses() []string {
	var examples []Miss
	kinds := map[Miss][]string{}
	for rank := range checker.MaxMissExampleCount {
		for kind := range checker.MissKindCount {
			if ranked := r.Misses[kind.String()].Examples; rank < len(ranked) {
				if kinds[ranked[rank]] == nil {
					examples = append(examples, ranked[rank])
				}
				kinds[ranked[rank]] = append(kinds[ranked[rank]], kind.String())
			}
		}
	}
	var lines []string
	for _, miss := range examples {
		outcome := "not delivered"
		if miss.IsDelivered {
			outcome = fmt.Sprintf("%.1f s late", miss.LatenessSeconds)
		}
		if miss.IsLoggedInTime {
			outcome += ", although it was in the log in time"
		}
		lines = append(lines, fmt.Sprintf("missed: order %d (%s, %d B) at peer %d (%s, %.0f kbit/s): due at %.1f s, deadline %.1f s, %s",
			miss.OrderIndex, strings.Join(kinds[miss], ", "), miss.PayloadSize, miss.PeerIndex, miss.Group, miss.DownKbit,
			miss.DueSeconds, miss.DeadlineSeconds, outcome))
	}
	return lines
}
