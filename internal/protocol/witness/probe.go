package witness

import (
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// maxProbeCount limits the copies of a probe's request.
	maxProbeCount = 4
	// maxProbeWaitTime limits the wait of the actuators. On a longer path, a catch-up takes more round trips than the probe.
	maxProbeWaitTime = time.Second
)

// probe asks one peer for its clock once no link from before the last probe is left. A resumed snapshot of a running machine
// has the clocks of its past, and sees only that all its sessions have ended. The actuators wait for the answer.
type probe struct {
	link      *link.Link
	request   request
	beganAt   time.Duration
	isAwaited bool
}

// beginProbe must follow each change of the links.
func (s *Service) beginProbe(now time.Duration) {
	st := &s.start
	if st.tracker.IsStartAwaited() || !st.clock.GetTime(now).IsKnown {
		st.probe = probe{beganAt: now}
		return
	}
	var newLink *link.Link
	for l := range s.config.Endpoint.Links() {
		if !l.IsResponsive() || s.config.Chain.IsChainOnly(l) {
			continue
		} else if l.OpenedAt() <= st.probe.beganAt {
			return
		}
		newLink = l
	}
	if newLink != nil {
		st.probe = probe{link: newLink, beganAt: now, isAwaited: true}
		s.wakeAt(now)
		s.reportEvidence(now)
	}
}

func (s *Service) advanceProbe(now time.Duration) {
	p := &s.start.probe
	if p.isAwaited = p.isAwaited && now < p.beganAt+maxProbeWaitTime; p.isAwaited {
		s.wakeAt(p.beganAt + maxProbeWaitTime)
	}
	switch {
	case p.link == nil:
	case !p.link.IsOpen() || p.request.sentCount >= maxProbeCount && now >= p.request.retryAt:
		p.link = nil
	case s.takeTurn(now, p.link, &p.request):
		s.requestTime(now, p.link)
	}
}

func (s *Service) requestTime(now time.Duration, l *link.Link) {
	s.send(l, link.Message{Kind: KindTimeRequest, Body: binary.BigEndian.AppendUint64(nil, uint64(now)), Unreliable: true})
}

// finishProbe takes a clock from l. A false one costs only the wait of a start.
func (s *Service) finishProbe(now time.Duration, l *link.Link, wallTime uint64) {
	if st := &s.start; st.probe.link == l {
		st.probe.link, st.probe.isAwaited = nil, false
		st.clock.CheckForMissedTime(now, wallTime)
		s.ObserveClock(now, false)
		s.reportEvidence(now)
	}
}
