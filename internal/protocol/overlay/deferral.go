package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A bootstrap peer that has deferred a dial is left alone for half as long as this peer has waited so far, within these
	// limits. So the dials of a crowd become rarer while it waits. Relays are few, and have half of the upper limit.
	minDeferralDelay = time.Second
	maxDeferralDelay = 16 * time.Second
	// The wait ends with a link to a bootstrap peer, or deferralLifetime after its latest deferral.
	deferralLifetime = 2 * maxDeferralDelay
	// After a wait of maxOptionalTime, the query of a peer that lacks neighbors is no longer optional.
	maxOptionalTime = 2 * time.Minute
)

// DialPhase says which dials of a bootstrap peer can wait.
type DialPhase uint8

// The values of DialPhase.
const (
	PhaseUrgent DialPhase = iota // None can.
	// PhaseStarting is a start or a recovery, which a whole fleet can have at once. All can wait, but none is optional for
	// a peer without neighbors.
	PhaseStarting
	// PhaseSettling follows a start at busy witnesses. All can wait, since that fleet then opens its standby links together.
	PhaseSettling
	PhaseSettled // Only a query for addresses can.
)

// deferrals is the backoff of the dials that can wait for a busy bootstrap peer.
type deferrals struct {
	// The wait began at firstAt, and lasts until expiresAt.
	firstAt, expiresAt time.Duration
	retryTimes         map[netip.AddrPort]time.Duration
}

// getDialPriority lets only a bootstrap peer defer a dial. A slow peer cannot afford to repeat one.
func (o *Overlay) getDialPriority(now time.Duration, address netip.AddrPort, linkRole role) session.Priority {
	isBootstrap := slices.ContainsFunc(o.discovery.bootstrap, func(c *candidate) bool { return c.address == address })
	if !isBootstrap || linkRole == rolePinned || o.access.IsSlow() || o.IsConfined() || o.config.GetDialPhase == nil {
		return session.PriorityUrgent
	}
	phase := o.config.GetDialPhase(now)
	isOverdue := now < o.deferrals.expiresAt && now >= o.deferrals.firstAt+maxOptionalTime
	hasSample := o.discovery.hasJoined && phase != PhaseStarting && !isOverdue
	switch {
	case phase == PhaseUrgent, phase == PhaseSettled && linkRole != roleBootstrap:
		return session.PriorityUrgent
	case linkRole != roleWitness && (o.neighborCount >= minLinkCount/2 || hasSample):
		return session.PriorityOptional
	case o.access.IsRelay && !o.config.Link.NAT: // A peer that has lost its disk does not know yet whether it is public.
		return session.PriorityRelay
	}
	return session.PriorityLeaf
}

// getDialTime returns the earliest time for an attempt at address, or wire.Past if no deferral applies to it.
func (o *Overlay) getDialTime(now time.Duration, address netip.AddrPort, linkRole role) time.Duration {
	retryAt, isDeferred := o.deferrals.retryTimes[address]
	if !isDeferred || now >= retryAt+deferralLifetime || o.getDialPriority(now, address, linkRole) == session.PriorityUrgent {
		return wire.Past
	}
	return retryAt
}

// isDeferralRetry reports whether a is a visit that follows a deferral. A ping would only add to the load.
func (o *Overlay) isDeferralRetry(now time.Duration, a *attempt) bool {
	return (a.role == roleBootstrap || a.role == roleWitness) && o.getDialTime(now, a.address, a.role) != wire.Past
}

// recordDeferral follows a failed attempt. While the witnesses are busy, silence means that their sockets overflow.
func (o *Overlay) recordDeferral(now time.Duration, a *attempt, isBusyReply bool) {
	priority := o.getDialPriority(now, a.address, a.role)
	if priority == session.PriorityUrgent || !isBusyReply && !o.config.AreWitnessesBusy(now) {
		return
	}
	d := &o.deferrals
	if now >= d.expiresAt {
		d.firstAt = now
	}
	if d.expiresAt = now + deferralLifetime; d.retryTimes == nil {
		d.retryTimes = map[netip.AddrPort]time.Duration{}
	}
	delay := min(max((now-d.firstAt)/2, minDeferralDelay), maxDeferralDelay)
	if priority == session.PriorityOptional && !o.IsIsolated() {
		delay = maxDeferralDelay
	} else if priority == session.PriorityRelay {
		delay = min(delay, maxDeferralDelay/2)
	}
	if d.retryTimes[a.address] = now + o.addJitter(delay); isBusyReply {
		a.candidate.heardAt = now
	}
}

// endDeferral follows the link l that a has opened to a configured address.
func (o *Overlay) endDeferral(now time.Duration, a *attempt, l *link.Link) {
	if o.isDeferralRetry(now, a) {
		l.MarkRemoteBusy()
	}
	o.deferrals.expiresAt = wire.Past
	delete(o.deferrals.retryTimes, a.address)
}
