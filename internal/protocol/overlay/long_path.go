package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// maxRoundTrip is the longest round trip at which a peer can join, with some margin.
	maxRoundTrip = 20 * time.Second
	// At longRoundTrip, one lost message makes a join take a whole deadline.
	longRoundTrip = 4 * time.Second
	// minFirstDialTimeout covers a cookie and a response at longRoundTrip. On a longer path, a late pong replaces the dial.
	minFirstDialTimeout = 2 * longRoundTrip
	// maxExpiredAttemptCount limits the failed attempts whose pongs are still recognized.
	maxExpiredAttemptCount = 64
)

// isJoinSlow reports whether a peer needs most of a deadline to reach its first neighbor.
func isJoinSlow(access link.AccessEstimate, roundTrip time.Duration) bool {
	return access.IsSlow() || roundTrip > longRoundTrip
}

// sendAwaited sends a message of a join. Only on a long path is the wait for a retransmission worth copies.
func sendAwaited(l *link.Link, message link.Message) {
	if l.MinRoundTrip() > longRoundTrip {
		message.Copies = l.ComputeCopies(len(message.Body))
	}
	l.Send(message)
}

// rememberAttempt keeps a failed attempt of an urgent peer, whose guess of the round trip may be far too short.
func (o *Overlay) rememberAttempt(now time.Duration, a *attempt) {
	o.expiredAttempts = slices.DeleteFunc(o.expiredAttempts, func(old *attempt) bool { return now-old.startedAt > maxRoundTrip })
	if !o.isUrgent() {
		o.expiredAttempts = nil
	} else if !a.hasPong && len(a.candidate.rendezvous) == 0 && len(o.expiredAttempts) < maxExpiredAttemptCount {
		o.expiredAttempts = append(o.expiredAttempts, a)
	}
}

// handleLatePong raises the estimate of the round trip, and resumes the attempt that the pong answers.
func (o *Overlay) handleLatePong(now time.Duration, from netip.AddrPort, nonce uint32, hasSlot bool) {
	index := slices.IndexFunc(o.expiredAttempts, func(a *attempt) bool { return a.nonce == nonce && a.candidate.address == from })
	if index < 0 || now-o.expiredAttempts[index].startedAt > maxRoundTrip {
		return
	}
	expired := o.expiredAttempts[index]
	// The pong may answer the last ping, as it does after an outage. A longer estimate would delay all further attempts.
	c, sample := expired.candidate, now-expired.pingedAt
	o.expiredAttempts = slices.DeleteFunc(o.expiredAttempts, func(a *attempt) bool { return a.candidate == c })
	// One slow or hostile peer must not lengthen the timers of a peer whose links answer quickly.
	for l := range o.config.Endpoint.Links() {
		if l.IsResponsive() && now-l.LastHeard() < sample {
			sample = min(sample, 2*l.RoundTrip())
		}
	}
	o.roundTrip = max(o.roundTrip, sample)
	// A dial that would time out before its response arrives is replaced.
	if index := slices.IndexFunc(o.attempts, func(a *attempt) bool {
		return a.candidate == c && a.isDialing && !a.hasPong && a.dialTimeout < 2*sample
	}); index >= 0 && sample > longRoundTrip && o.IsIsolated() {
		o.config.Endpoint.Sessions().CancelDial(uint64(o.attempts[index].nonce)) // Its link would replace that of the new dial.
		o.removeAttempt(now, o.attempts[index])
	}
	if !c.inUse && !o.isAttempting(from) && o.IsIsolated() && o.findConfiguredLink(c) == nil {
		o.startAttempt(now, c, expired.role)
	}
	if index := slices.IndexFunc(o.attempts, func(a *attempt) bool { return a.candidate == c && !a.hasPong }); index >= 0 {
		o.handlePong(now, from, o.attempts[index], hasSlot)
	}
}
