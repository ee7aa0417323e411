package simulator

import (
	"cmp"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/report"
)

// startMeter times the start of a process. A duration is 0 until its event.
type startMeter struct{ confirmedAfter, waitEndedAfter time.Duration }

// measureStart must follow each flush. It omits the starts of the warm-up. now is on the core's clock.
func (p *process) measureStart(now time.Duration) {
	m := &p.startMeter
	if p.honestCore == nil || p.startedAt < 0 || m.confirmedAfter > 0 && m.waitEndedAfter > 0 {
		return
	}
	evidence := p.honestCore.GetEvidence(now)
	if evidence.IsConfirmed {
		m.confirmedAfter = cmp.Or(m.confirmedAfter, now)
	}
	if !evidence.IsStartAwaited {
		m.waitEndedAfter = cmp.Or(m.waitEndedAfter, now)
	}
}

// reportStart takes the age of the process for an event that has not happened.
func (p *process) reportStart(now time.Duration, usage *report.Usage) {
	if age := now - p.startedAt; p.startedAt >= 0 {
		usage.ConfirmedAfter, usage.WaitEndedAfter = cmp.Or(p.startMeter.confirmedAfter, age), cmp.Or(p.startMeter.waitEndedAfter, age)
	}
}
