package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// A start on a link that is not slow is late if its confirmation or its fence takes longer than these times.
const (
	maxConfirmationTime = 15 * time.Second
	maxFenceTime        = 25 * time.Second
)

// StartMeter times the start of one process. A duration is 0 until its event.
type StartMeter struct {
	confirmedAfter, waitEndedAfter, fenceClosedAfter time.Duration
	hasFence                                         bool
}

// RecordEvidence takes the evidence of a process whose clock began at its start.
func (m *StartMeter) RecordEvidence(evidence decision.Evidence) {
	if evidence.IsConfirmed {
		m.confirmedAfter = cmp.Or(m.confirmedAfter, evidence.Now)
	}
	if !evidence.IsStartAwaited {
		m.waitEndedAfter = cmp.Or(m.waitEndedAfter, evidence.Now)
	}
	if evidence.IsFenceOpen {
		m.hasFence, m.fenceClosedAfter = true, 0
	} else if m.hasFence {
		m.fenceClosedAfter = cmp.Or(m.fenceClosedAfter, evidence.Now)
	}
}

// IsComplete reports whether every event has happened.
func (m *StartMeter) IsComplete() bool {
	return m.confirmedAfter > 0 && m.waitEndedAfter > 0 && (!m.hasFence || m.fenceClosedAfter > 0)
}

// FillUsage takes the age of the process for an event that has not happened.
func (m *StartMeter) FillUsage(age time.Duration, usage *Usage) {
	usage.ConfirmedAfter, usage.WaitEndedAfter = cmp.Or(m.confirmedAfter, age), cmp.Or(m.waitEndedAfter, age)
	if m.hasFence {
		usage.FenceClosedAfter = cmp.Or(m.fenceClosedAfter, age)
	}
}

// LateShare counts the events of one kind, and those of them that were late.
type LateShare struct {
	Count     int `json:"count"`
	LateCount int `json:"late_count"`
}

// addDuration ignores a duration of 0.
func (s *LateShare) addDuration(duration, limit time.Duration) {
	if duration > 0 {
		s.Count++
	}
	if duration > limit {
		s.LateCount++
	}
}

func (s LateShare) formatCells() []string {
	percent := 100 * float64(s.LateCount) / float64(max(s.Count, 1))
	return []string{strconv.Itoa(s.LateCount), strconv.Itoa(s.Count), fmt.Sprintf("%.2f%%", percent)}
}

// countLateStarts adds the peers of an honest group, unless its link is slower than LTE-M.
func (r *Report) countLateStarts(group *scenario.Group, usages []Usage) {
	if group.Link.DownKbit < link.MaxSlowKbit {
		return
	}
	for index := range usages {
		r.FastStarts.addDuration(usages[index].ConfirmedAfter, maxConfirmationTime)
		r.FastFences.addDuration(usages[index].FenceClosedAfter, maxFenceTime)
	}
}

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
	starts := table{"Starts", [][]string{{"group", "confirmed", "end of the wait", "fence closed", "timeouts"}}}
	for index := range r.Groups {
		if g := &r.Groups[index]; g.Confirmed.Count > 0 {
			starts.Rows = append(starts.Rows, []string{
				g.Name, g.Confirmed.format(), g.StartWait.format(), g.FenceClosed.format(), strconv.Itoa(g.StartTimeouts),
			})
		}
	}
	if len(starts.Rows) == 1 {
		return nil
	}
	return []table{starts, {"Late starts", [][]string{
		{"on LTE-M or faster", "late", "of", "share"},
		append([]string{fmt.Sprintf("unconfirmed after %g s", maxConfirmationTime.Seconds())}, r.FastStarts.formatCells()...),
		append([]string{fmt.Sprintf("fence open after %g s", maxFenceTime.Seconds())}, r.FastFences.formatCells()...),
	}}}
}
