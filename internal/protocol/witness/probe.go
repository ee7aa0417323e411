package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxProbeCount is the number of rounds that the newest link has to answer a probe.
	maxProbeCount = 4
	// maxProbeWaitTime limits the wait of the actuators, and maxCommandProbeWaitTime that after the arrival of a command.
	maxProbeWaitTime        = time.Second
	maxCommandProbeWaitTime = 5 * time.Second
)

// probe asks the newest link for its clock if no link from before the last probe shows that the process has run without a gap.
// A resumed snapshot of a running machine has the clocks of its past, and sees only that its sessions have ended.
// The actuators wait for the answer. Each round also asks one more link, since the newest may close or stay silent.
// Until then no other link ends the wait of a command, because an earlier neighbor may have been resumed with this machine.
type probe struct {
	links               []*link.Link // the newest first, and empty once it has ended
	request             request
	beganAt, waitEndsAt time.Duration
	isAwaited           bool
	// holdsCommand means that a command has arrived during the probe.
	holdsCommand bool
	// hasOtherAnswer means that a link other than the newest has answered.
	hasOtherAnswer bool
}

// beginProbe must follow each change of the links. An earlier link counts until it fails, so no neighbor holds the actuators
// by reconnecting.
func (s *Service) beginProbe(now time.Duration) { s.probeUnlessContinuous(now, false) }

// probeAfterClose is beginProbe for the end of l.
func (s *Service) probeAfterClose(now time.Duration, l *link.Link) {
	if st := &s.start; len(st.probe.links) == 0 && l.OpenedAt() <= st.probe.beganAt {
		st.closedLinkHeardAt = max(st.closedLinkHeardAt, l.LastHeard())
	}
	s.beginProbe(now)
}

// probeForOrder must follow the arrival of an order.
func (s *Service) probeForOrder(now time.Duration, header *record.Header) {
	p := &s.start.probe
	if header.OneShot && header.Targets(s.config.Certificate.ListTargets()) {
		s.probeForCommand(now)
	} else if p.isAwaited && !p.holdsCommand && s.hasHeardOverlappingLink(p.links[0]) {
		p.isAwaited = false
		s.reportEvidence(now)
	}
}

// probeForCommand counts an earlier link only if it has been heard since the newest one opened, because an idle link to a
// silent peer outlasts a snapshot.
func (s *Service) probeForCommand(now time.Duration) {
	s.probeUnlessContinuous(now, true)
	if p := &s.start.probe; len(p.links) > 0 {
		p.isAwaited, p.holdsCommand, p.waitEndsAt = true, true, p.beganAt+maxCommandProbeWaitTime
		s.wakeAt(now)
		s.reportEvidence(now)
	}
}

// hasHeardOverlappingLink reports whether a link that was open while an earlier link was still heard has itself been heard
// since newest opened. The sessions have then had no gap, unless that earlier neighbor was resumed with this machine.
// Setpoints would not have waited while its link lasted either, so only commands need the answer in that case.
func (s *Service) hasHeardOverlappingLink(newest *link.Link) bool {
	for l := range s.config.Endpoint.Links() {
		if l.OpenedAt() < s.start.closedLinkHeardAt && l.LastHeard() >= newest.OpenedAt() && !s.config.Chain.IsChainOnly(l) {
			return true
		}
	}
	return false
}

func (s *Service) probeUnlessContinuous(now time.Duration, mustBeHeard bool) {
	st := &s.start
	if st.tracker.IsStartAwaited() || !st.clock.GetTime(now).IsKnown {
		st.probe = probe{beganAt: now}
		return
	}
	var newest *link.Link
	heardAt := wire.Past
	for l := range s.config.Endpoint.Links() {
		switch {
		case !l.IsResponsive() || s.config.Chain.IsChainOnly(l):
		case l.OpenedAt() > st.probe.beganAt:
			if newest == nil || l.OpenedAt() >= newest.OpenedAt() {
				newest = l
			}
		case mustBeHeard:
			heardAt = max(heardAt, l.LastHeard())
		default:
			return
		}
	}
	if newest != nil && heardAt < newest.OpenedAt() {
		st.probe = probe{
			links: []*link.Link{newest}, beganAt: now, waitEndsAt: now + maxProbeWaitTime,
			isAwaited: true, holdsCommand: st.probe.isAwaited && st.probe.holdsCommand,
		}
		s.wakeAt(now)
		s.reportEvidence(now)
	}
}

func (s *Service) advanceProbe(now time.Duration) {
	p := &s.start.probe
	if p.isAwaited = p.isAwaited && now < p.waitEndsAt; p.isAwaited {
		s.wakeAt(p.waitEndsAt)
	}
	switch {
	case len(p.links) == 0:
	case (!p.isAwaited || p.hasOtherAnswer) && p.hasNewestLinkFailed(now):
		p.links, p.isAwaited = nil, false
	case s.takeTurn(now, p.links[0], &p.request):
		if p.hasOtherAnswer {
			p.links = p.links[:1]
		} else if next := s.selectProbeLink(); next != nil {
			p.links = append(p.links, next)
		}
		for _, l := range p.links {
			s.requestTime(now, l)
		}
	}
}

// hasNewestLinkFailed reports whether that link has closed, or has left maxProbeCount rounds unanswered.
func (p *probe) hasNewestLinkFailed(now time.Duration) bool {
	return !p.links[0].IsOpen() || p.request.sentCount > maxProbeCount || p.request.sentCount == maxProbeCount && now >= p.request.retryAt
}

// selectProbeLink returns the link that was heard last among those that the probe has not asked, or nil.
func (s *Service) selectProbeLink() (selected *link.Link) {
	for l := range s.config.Endpoint.Links() {
		isEligible := l.IsResponsive() && !s.config.Chain.IsChainOnly(l) && !slices.Contains(s.start.probe.links, l)
		if isEligible && (selected == nil || l.LastHeard() > selected.LastHeard()) {
			selected = l
		}
	}
	return selected
}

func (s *Service) requestTime(now time.Duration, l *link.Link) {
	s.send(l, link.Message{Kind: KindTimeRequest, Body: binary.BigEndian.AppendUint64(nil, uint64(now)), Unreliable: true})
}

// finishProbe takes a clock from l. A false one costs a start, and widens the known time until a witness answers.
func (s *Service) finishProbe(now time.Duration, l *link.Link, wallTime uint64) {
	if st := &s.start; slices.Contains(st.probe.links, l) {
		// A new link to a neighbor with a fast clock must survive its answer, or each reconnection would begin another start.
		claim := &gapClaim{
			resumedBy: st.probe.links[0].OpenedAt(), receivedAt: now,
			earlierTime: st.clock.GetTime(now), hasOwnStep: st.clock.HasStepped(now),
		}
		if st.probe.hasOtherAnswer = true; l == st.probe.links[0] || st.probe.hasNewestLinkFailed(now) {
			st.probe.links, st.probe.isAwaited = nil, false
		}
		st.clock.CheckForMissedTime(now, st.probe.beganAt, wallTime)
		s.observeClock(now, false, claim)
		s.reportEvidence(now)
	}
}

// HandleMissedTime begins a start if the driver has seen more than knowntime.Tolerance pass without the device's clocks.
func (s *Service) HandleMissedTime(now, missedTime time.Duration) {
	s.start.clock.RecordMissedTime(missedTime.Milliseconds())
	s.ObserveClock(now, false)
}
