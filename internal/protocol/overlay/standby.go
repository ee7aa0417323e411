package overlay

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// A witness keeps one standby link of each kind for each standbyUplinkKbit of its uplink. In a burst, the notices
	// on such a link take 0.2 to 0.4 kbit/s. maxStandbyCount limits each kind for memory.
	standbyUplinkKbit = 10
	maxStandbyCount   = 2048
	// Slow peers get slowStandbyFactor times as many, so that three hubs hold two links for each of 8,400.
	slowStandbyFactor = 3

	// StandbyRoundTrip is the least round trip at which a peer always keeps standby links. Without them, it needs about
	// twelve round trips to notice an eclipse and to fetch an order from a witness, and more with jitter and loss.
	StandbyRoundTrip = time.Second
)

// standbyKind separates the standby links of slow and distant peers, which last, from those that an attack makes others open.
type standbyKind uint8

const (
	standbyNone standbyKind = iota
	standbySlow
	standbyDistant
	standbyFast

	standbyKindCount
)

// AdmitStandby exempts an inbound visit from the limits on the number and duration of visits, and reports whether
// there was room for that. The link stays while Config.IsWitnessing.
func (o *Overlay) AdmitStandby(now time.Duration, l *link.Link) bool {
	state, kind := o.links.Get(l), standbyFast
	if state != nil && (state.role == roleWitness || state.role == roleBootstrap) { // Two witnesses share one link.
		return true
	}
	if l.GetRemoteAccess().IsSlow() {
		kind = standbySlow
	} else if l.MinRoundTrip() >= StandbyRoundTrip {
		kind = standbyDistant
	}
	limit := min(int(o.access.Uplink.Kbit()/standbyUplinkKbit), maxStandbyCount)
	if kind == standbySlow {
		limit *= slowStandbyFactor
	}
	if state == nil || state.role != roleInboundVisit || state.standby != standbyNone || !o.access.IsRelay || o.admission.standbyCounts[kind] >= limit {
		return false
	}
	o.endFeed(now, state)
	state.standby = kind
	o.admission.standbyCounts[kind]++
	return true
}

// endFeed makes a visit stop carrying live orders, if it does.
func (o *Overlay) endFeed(now time.Duration, state *linkState) {
	if state.isFeed {
		state.isFeed = false
		o.admission.feedCount -= int(encodeBool(state.role == roleInboundVisit))
		o.config.OnFeedEnded(now, state.link)
	}
}

// CarriesBroadcast reports whether l is a neighbor link, or a visit that has asked for live orders.
func (o *Overlay) CarriesBroadcast(l *link.Link) bool {
	state := o.links.Get(l)
	return state != nil && (state.role.isNeighbor() || state.isFeed)
}

// isKeptAsVisit reports whether the visit l is worth more than a further neighbor. A handshake for a neighbor link
// would end it, even if the witness then has no slot. A slow peer would also lose a whole attempt of each request there.
func (o *Overlay) isKeptAsVisit(now time.Duration, l *link.Link) bool {
	return (o.neighborCount >= minLinkCount || o.access.IsSlow() && (o.neighborCount > 0 || o.isReplacingVisit(now))) && o.isWitnessing(now, l)
}

// isReplacingVisit reports whether an attempt is about to end a visit to a witness. A slow peer risks only one at a time.
func (o *Overlay) isReplacingVisit(now time.Duration) bool {
	return slices.ContainsFunc(o.attempts, func(a *attempt) bool {
		l := o.config.Endpoint.FindLink(a.candidate.serial)
		return a.role == roleChosen && l != nil && o.isWitnessing(now, l)
	})
}

// countShortVisits returns the number of inbound visits that are no standby links.
func (a *admission) countShortVisits() int {
	return a.visitCount - a.standbyCounts[standbySlow] - a.standbyCounts[standbyDistant] - a.standbyCounts[standbyFast]
}
