package overlay

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// An applicant evicts an inbound link only if its affinity is evictionRatio times better and the link's
	// is above protectedAffinity, which a registry's recommendations rarely are. So turnover ends.
	evictionRatio     = 4
	protectedAffinity = 1.0 / 16

	// maxInboundSilence is the time after which a full relay tests whether an inbound link is still alive.
	maxInboundSilence = 30 * time.Second

	// An inbound visit is closed after visitTimeout unless it is busy, and after maxVisitDuration in any case.
	visitTimeout     = 30 * time.Second
	maxVisitDuration = 10 * time.Minute
	// visitsPerSlot times the inbound limit is the limit of inbound visits. Above it, the oldest is closed.
	visitsPerSlot = 4

	requestsPerSecond = 0.5
	requestBurst      = 12
)

// admission accounts for the links that other peers open.
type admission struct {
	limit int
	isHub bool
	// counts holds the inbound neighbors: [1] hubs at a hub, which have slots of their own, and [0] all others.
	counts     [2]int
	visitCount int
	sweepAt    time.Duration
	// scanBudget limits the searches through all links that applicants cause when no slot is free.
	scanBudget wire.Budget
	// nextProbeAt is the earliest time of the next search for dead inbound links.
	nextProbeAt time.Duration
}

func newAdmission(class record.LinkClass) admission {
	return admission{limit: computeInboundLimit(class), isHub: isHub(class), sweepAt: wire.Never, scanBudget: wire.NewBudget(500, 100)}
}

func (a *admission) getCountIndex(remoteIsHub bool) byte { return encodeBool(a.isHub && remoteIsHub) }

func (a *admission) release(state *linkState) {
	if state.role == roleInboundVisit {
		a.visitCount--
	} else {
		a.counts[a.getCountIndex(isHub(state.link.Certificate().Link))]--
	}
}

// findSlot reports whether an applicant would be accepted, and the link that would be evicted for it, if any.
func (o *Overlay) findSlot(now time.Duration, who applicant) (hasSlot bool, victim *linkState) {
	if o.bans.contains(now, who.serial) || !IsRelay(o.config.Link) && !o.mustLeafRelay(who) {
		return false, nil
	}
	countIndex, limit := o.admission.getCountIndex(who.isHub), o.admission.limit
	if countIndex == 1 {
		limit /= 4
	}
	if who.isUrgent {
		limit += limit / 4
	}
	if o.admission.counts[countIndex] < limit {
		return true, nil
	}
	o.probeSilentInbound(now)
	localSerial := o.config.Certificate.Serial
	worstAffinity := max(evictionRatio*computeAffinity(who.serial, localSerial), protectedAffinity)
	if worstAffinity >= 1 || !o.admission.scanBudget.Take(now, 1) {
		return false, nil
	}
	for l, state := range o.links.All() {
		certificate := l.Certificate()
		if state.role != roleInbound || o.admission.getCountIndex(isHub(certificate.Link)) != countIndex {
			continue
		}
		if affinity := computeAffinity(certificate.Serial, localSerial); affinity > worstAffinity && !o.isPinned(l) {
			victim, worstAffinity = state, affinity
		}
	}
	return victim != nil, victim
}

// mustLeafRelay reports whether a leaf serves an applicant: only if one of the two evidently lacks relays.
func (o *Overlay) mustLeafRelay(who applicant) bool {
	counts := o.countChosen()
	return who.isUrgent && (who.isLeaf || counts.getTotal()-counts[stratumLeaf] < minLinkCount)
}

// probeSilentInbound frees the slots of peers that a partition or a power loss has removed without notice.
func (o *Overlay) probeSilentInbound(now time.Duration) {
	if now < o.admission.nextProbeAt {
		return
	}
	o.admission.nextProbeAt = now + maxInboundSilence/4
	// One timeout among the probed links is evidence for testing all: see probeNeighbors.
	for l, state := range o.links.All() {
		if state.role == roleInbound && now-l.LastHeard() > maxInboundSilence && (!l.Certificate().Link.Metered || now < o.selection.nextProbeAt) {
			l.Probe()
		}
	}
}

// admitLink accepts or refuses a link that the remote peer has opened.
func (o *Overlay) admitLink(now time.Duration, l *link.Link) {
	purpose, certificate := l.Purpose(), l.Certificate()
	if purpose&PurposeNeighbor == 0 {
		o.admitVisit(now, l)
		return
	}
	who := applicant{certificate.Serial, purpose&PurposeUrgent != 0, isHub(certificate.Link), !IsRelay(certificate.Link)}
	if !o.isPinned(l) {
		hasSlot, victim := o.findSlot(now, who)
		if !hasSlot {
			l.Close(link.ReasonFull)
			return
		}
		if victim != nil {
			o.closeLink(now, victim, link.ReasonEvicted)
		}
	}
	o.admission.counts[o.admission.getCountIndex(who.isHub)]++
	l.Send(link.Message{Kind: KindWelcome, Body: appendAddresses(wire.AppendAddrPort(nil, l.Address()), o.listRendezvous())})
	o.addLink(now, l, roleInbound, nil)
	// A peer without bootstrap addresses of its own knows only those that come to it.
	if !certificate.Link.NAT && (!who.isLeaf || !IsRelay(o.config.Link)) && o.book.findCandidate(who.serial) == nil {
		o.learnDescriptor(now, describeLink(l, nil), sourceLocal, false, gossipQuota)
	}
}

// describeLink returns the descriptor of the remote end of l.
func describeLink(l *link.Link, rendezvous []netip.AddrPort) descriptor {
	certificate := l.Certificate()
	d := descriptor{address: l.Address(), serial: certificate.Serial, stratum: getStratum(certificate.Link)}
	if certificate.Link.NAT {
		d.rendezvous = rendezvous
	} else if isHub(certificate.Link) {
		d.stratum = stratumHub
	}
	return d
}

func (o *Overlay) admitVisit(now time.Duration, l *link.Link) {
	if o.admission.visitCount >= visitsPerSlot*o.admission.limit {
		var oldest *linkState
		for other, state := range o.links.All() {
			if state.role == roleInboundVisit && (oldest == nil || other.OpenedAt() < oldest.link.OpenedAt()) {
				oldest = state
			}
		}
		o.closeLink(now, oldest, link.ReasonFull)
	}
	o.admission.visitCount++
	o.admission.sweepAt = min(o.admission.sweepAt, now+visitTimeout)
	o.addLink(now, l, roleInboundVisit, nil)
}

// closeIdleInboundVisits ends visits whose initiator has not.
func (o *Overlay) closeIdleInboundVisits(now time.Duration) {
	for l, state := range o.links.All() {
		age := now - l.OpenedAt()
		if state.role == roleInboundVisit && (age >= maxVisitDuration ||
			age >= max(visitTimeout, 8*l.RetransmitTimeout()) && !o.config.IsBusy(l)) {
			o.closeLink(now, state, link.ReasonFinished)
		}
	}
	if o.admission.sweepAt = wire.Never; o.admission.visitCount > 0 {
		o.admission.sweepAt = now + visitTimeout/2
	}
}
