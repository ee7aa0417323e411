package report

import (
	"slices"
	"strconv"
	"time"
)

// summarizeStarts omits the peers that have not started after time 0.
func summarizeStarts(usages []Usage, getDuration func(*Usage) time.Duration) Latencies {
	var durations []time.Duration
	for index := range usages {
		if duration := getDuration(&usages[index]); duration > 0 {
			durations = append(durations, duration)
		}
	}
	slices.Sort(durations)
	return summarizeLatencies(durations)
}

// buildStartTables returns none if no peer has started after time 0.
func (r *Report) buildStartTables() []table {
	starts := table{"Starts", [][]string{{"group", "confirmed", "end of the wait", "timeouts"}}}
	for index := range r.Groups {
		if g := &r.Groups[index]; g.Confirmed.Count > 0 {
			starts.Rows = append(starts.Rows, []string{g.Name, g.Confirmed.format(), g.StartWait.format(), strconv.Itoa(g.StartTimeouts)})
		}
	}
	if len(starts.Rows) == 1 {
		return nil
	}
	return []table{starts}
}
