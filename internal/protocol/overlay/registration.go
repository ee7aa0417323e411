package overlay

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A peer that has changed its stratum visits its bootstrap peers again. The delay doubles with each such round.
	minRegistrationDelay = 2 * time.Second
	// A relay that has become a leaf waits for demotionDelay: a fade usually passes, and a visit would take seconds of its link.
	demotionDelay = 10 * time.Minute
)

// needsRegistration reports whether the visit to c must stay open, because c does not list this peer in its current stratum.
func (o *Overlay) needsRegistration(now time.Duration, c *contact) bool {
	return c.isAnswered && c.registeredAs != getExactStratum(o.access) && (o.access.IsRelay || c.needsLeaves) &&
		o.canPunch() && now-c.queriedAt < o.getVisitTimeout()
}

// updateRegistration registers on the link of the first query, which saves a handshake. A peer behind NAT first waits for rendezvous peers.
func (o *Overlay) updateRegistration(now time.Duration, c *contact) {
	state, count := o.findConfiguredLink(c.candidate), len(o.listRendezvous())
	isLate := o.isDue(now, c.queriedAt+min(max(4*minSearchDelay, 12*o.roundTrip), o.getVisitTimeout()/2))
	isTranslated := o.config.Link.NAT || o.reachability.failureCount > 1
	if state != nil && (o.access.IsPublic || count == maxRendezvousCount && isTranslated || count > 0 && isLate) {
		c.registeredAs = o.sendQuery(state, queryRegistry)
	}
}

func (o *Overlay) scheduleRegistration(now time.Duration) {
	d := &o.discovery
	delay := max(d.registerDelay, minRegistrationDelay, 8*o.roundTrip)
	if !o.access.IsRelay {
		delay = max(delay, demotionDelay)
	}
	d.registerAt = now + o.addJitter(delay)
}

// renewRegistrations starts a round if too few bootstrap peers list this peer in its new stratum.
func (o *Overlay) renewRegistrations(now time.Duration) {
	d := &o.discovery
	if d.missingAnswerCount > 0 || !o.isDue(now, d.registerAt) {
		return
	}
	currentCount, outdatedCount := 0, 0
	for _, c := range d.contacts {
		switch {
		case o.needsRegistration(now, c) && o.findConfiguredLink(c.candidate) != nil:
			o.wakeAt(c.queriedAt + o.getVisitTimeout())
			return
		case c.registeredAs == getExactStratum(o.access):
			currentCount++
		case c.registeredAs != stratumCount:
			outdatedCount++
		}
	}
	d.registerAt = wire.Never
	isMissing := o.access.IsRelay && o.isReachable() && 2*currentCount <= min(o.getJoinAnswerCount(), len(d.bootstrap))
	if isMissing || outdatedCount > currentCount {
		o.startRound(o.getJoinAnswerCount())
	}
}
