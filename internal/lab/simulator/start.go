package simulator

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/report"
)

// measureStart must follow each flush. It omits the starts of the warm-up. now is on the core's clock.
func (p *process) measureStart(now time.Duration) {
	if p.honestCore != nil && p.startedAt >= 0 && !p.startMeter.IsComplete() {
		p.startMeter.RecordEvidence(p.honestCore.GetEvidence(now))
	}
}

func (p *process) reportStart(now time.Duration, usage *report.Usage) {
	if p.startedAt >= 0 {
		p.startMeter.FillUsage(now-p.startedAt, usage)
	}
}
