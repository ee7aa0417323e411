package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// An applicant evicts a link of its own class only if that link costs evictionRatio times as much,
	// and more than protectedCost, which a recommended first link rarely does. So turnover ends.
	evictionRatio = 4
	protectedCost = 1.0 / 16
	// A class takes a slot from another that holds shareTolerance times as much of its share.
	shareTolerance = 1.5

	// A relay remembers public relays whose inbound link an outage has ended, one for each slotsPerReturn slots,
	// and exceeds its limit by at most that number to admit them again. Attackers always have a free slot,
	// so a restarted relay would otherwise replace its honest neighbors with them.
	slotsPerReturn = 8

	// maxInboundSilence without a packet or a keep-alive makes a full relay probe an inbound link.
	maxInboundSilence = 30 * time.Second

	// An inbound visit is closed after visitTimeout unless it is busy, and after maxVisitDuration in any case.
	visitTimeout     = 30 * time.Second
	maxVisitDuration = 10 * time.Minute
	// visitsPerSlot times the inbound limit is the limit of inbound visits. Above it, the oldest is closed.
	visitsPerSlot = 4
	// One inbound visit for each slotsPerFeed slots may carry broadcast.
	slotsPerFeed = 4

	// The budget of each link for punches, which cost 1, and queries.
	queryCost         = 2
	requestsPerSecond = 0.5
	requestBurst      = 12
)

// slotCosts makes a peer's fifth link give way to another peer's first.
var slotCosts = [...]float64{1, 2, 8, 16, 32}

// classShares are the shares of a full relay's slots that each class of applicants can claim, so that attackers
// of one class cannot take the slots of the others. They follow the demand of a typical fleet.
var classShares = [applicantClassCount]float64{classPublic: 1, classHub: 1, classLeaf: 4, classNAT: 3, classSlowLeaf: 2}

// admission accounts for the links that other peers open.
type admission struct {
	limit int
	// reserved holds the further slots that a hub keeps for hubs, and for slow leaves, which take little of its uplink.
	reserved              [applicantClassCount]int
	counts                [applicantClassCount]int // inbound neighbors
	visitCount, feedCount int
	standbyCounts         [standbyKindCount]int // included in visitCount
	sweepAt               time.Duration
	// visits holds the short inbound visits, oldest first, and at most about as many links that no longer are.
	visits []*link.Link
	// absentSerials holds the relays that may return, oldest first. See slotsPerReturn.
	absentSerials []uint32
	// scanBudget limits the searches through all links that applicants cause when no slot is free.
	scanBudget wire.Budget
	// nextProbeAt is the earliest time of the next search for dead inbound links.
	nextProbeAt time.Duration
	shedAt      time.Duration // see shedInboundLinks
}

func (a *admission) setLimits(access link.AccessEstimate) {
	a.limit, a.reserved = computeInboundLimit(access), [applicantClassCount]int{}
	if access.IsHub {
		a.reserved[classHub], a.reserved[classSlowLeaf] = a.limit/4, a.limit/3
	}
}

func (a *admission) release(state *linkState, reason link.CloseReason) {
	if state.role == roleInboundVisit {
		a.visitCount--
		a.feedCount -= int(encodeBool(state.isFeed))
		a.standbyCounts[state.standby] -= int(encodeBool(state.standby != standbyNone))
		return
	}
	who := describeApplicant(state.link)
	a.counts[state.class]--
	if cause := reason.Cause(); isPublicRelay(state.link.GetRemoteAccess()) && (cause == link.ReasonTimeout || cause == link.ReasonShutdown) {
		if a.absentSerials = append(a.absentSerials, who.serial); len(a.absentSerials) > a.limit/slotsPerReturn {
			a.absentSerials = slices.Delete(a.absentSerials, 0, 1)
		}
	}
}

// admitFeed reports whether a visit with purposeFeed may carry broadcast, and counts an inbound one.
func (a *admission) admitFeed(l *link.Link) bool {
	if l.IsInitiator() {
		return true
	}
	if a.feedCount >= a.limit/slotsPerFeed {
		return false
	}
	a.feedCount++
	return true
}

// countSharedSlots returns the slots of limit that a class occupies.
func (a *admission) countSharedSlots(class applicantClass) int {
	return max(0, a.counts[class]-a.reserved[class])
}

// findVictimClass reports whether a slot is free for class. If not, it returns the class that must give up one.
func (a *admission) findVictimClass(class applicantClass, limit int) (isFree bool, victimClass applicantClass) {
	occupiedCount, victimClass := 0, class
	largestLoad := shareTolerance * float64(a.countSharedSlots(class)+1) / classShares[class]
	for other := range applicantClassCount {
		count := a.countSharedSlots(other)
		occupiedCount += count
		if load := float64(count-1) / classShares[other]; load > largestLoad {
			victimClass, largestLoad = other, load
		}
	}
	return occupiedCount < limit || a.counts[class] < a.reserved[class], victimClass
}

// computeCost orders the applicants of one class at a relay; the highest cost is evicted first.
func (who applicant) computeCost(relay uint32) float64 {
	return computeAffinity(who.serial, relay) * slotCosts[min(int(who.slotIndex), len(slotCosts)-1)]
}

// findSlot reports whether an applicant would be accepted, and the link that would be evicted for it, if any.
func (o *Overlay) findSlot(now time.Duration, who applicant) (hasSlot bool, victim *linkState) {
	limit := o.getInboundLimit(who)
	if limit == 0 {
		return false, nil
	}
	if slices.Contains(o.admission.absentSerials, who.serial) {
		limit += limit / slotsPerReturn
	}
	isFree, victimClass := o.admission.findVictimClass(who.class, limit)
	if isFree {
		return true, nil
	}
	o.probeSilentInbound(now)
	if victimClass == who.class && !who.isUrgent || !o.admission.scanBudget.Take(now, 1) {
		return false, nil
	}
	localSerial, highestCost := o.config.Certificate.Serial, 0.0
	if victimClass == who.class {
		highestCost = max(evictionRatio*who.computeCost(localSerial), protectedCost)
	}
	for l, state := range o.links.All() {
		if state.role != roleInbound {
			continue
		}
		if other := describeApplicant(l); other.class == victimClass && other.computeCost(localSerial) > highestCost && !o.isPinned(l) {
			victim, highestCost = state, other.computeCost(localSerial)
		}
	}
	return victim != nil, victim
}

// probeSilentInbound frees the slots of peers that a partition or a power loss has removed without notice.
func (o *Overlay) probeSilentInbound(now time.Duration) {
	if now < o.admission.nextProbeAt {
		return
	}
	o.admission.nextProbeAt = now + maxInboundSilence/4
	// Metered peers pay for a probe, so they get one only after another link has timed out.
	for l, state := range o.links.All() {
		if state.role == roleInbound && now-l.LastSeen() > maxInboundSilence && (!l.GetRemoteAccess().IsMetered || o.health.hasRecentlyProbedAll(now)) {
			l.Probe()
		}
	}
}

// admitLink accepts or refuses a link that the remote peer has opened.
func (o *Overlay) admitLink(now time.Duration, l *link.Link) {
	if l.Purpose()&PurposeNeighbor == 0 {
		o.admitVisit(now, l)
		return
	}
	who := describeApplicant(l)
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
	o.admission.counts[who.class]++
	o.admission.absentSerials = slices.DeleteFunc(o.admission.absentSerials, func(serial uint32) bool { return serial == who.serial })
	welcome := appendAddresses(wire.AppendAddrPort(nil, l.Address()), o.listRendezvous())
	sendAwaited(l, link.Message{Kind: KindWelcome, Body: o.appendAlternateAddress(welcome, l)})
	o.addLink(now, l, roleInbound, nil)
	o.learnApplicant(now, l)
	o.wakeAt(now + maxDependentSilence)
}

// learnApplicant adds an inbound neighbor to the book: a peer without bootstrap addresses knows only those that come to it.
func (o *Overlay) learnApplicant(now time.Duration, l *link.Link) {
	if remote := l.GetRemoteAccess(); remote.IsPublic && (remote.IsRelay || !o.access.IsRelay) && o.book.findCandidate(l.Certificate().Serial) == nil {
		o.learnDescriptor(now, describeLink(l, nil), sourceLocal, false, gossipQuota)
	}
}

// describeLink returns the descriptor of the remote end of l.
func describeLink(l *link.Link, rendezvous []netip.AddrPort) descriptor {
	d := descriptor{address: l.Address(), serial: l.Certificate().Serial, stratum: getExactStratum(l.GetRemoteAccess())}
	if !l.GetRemoteAccess().IsPublic {
		d.rendezvous = rendezvous
	}
	return d
}

func (o *Overlay) admitVisit(now time.Duration, l *link.Link) {
	isShortVisit := func(other *link.Link) bool {
		state := o.links.Get(other)
		return state != nil && state.standby == standbyNone
	}
	if o.admission.countShortVisits() >= visitsPerSlot*o.admission.limit {
		index := slices.IndexFunc(o.admission.visits, isShortVisit)
		o.closeLink(now, o.links.Get(o.admission.visits[index]), link.ReasonFull)
		clear(o.admission.visits[:index+1])
		o.admission.visits = o.admission.visits[index+1:]
	}
	if len(o.admission.visits) > 2*o.admission.countShortVisits() {
		o.admission.visits = slices.DeleteFunc(o.admission.visits, func(other *link.Link) bool { return !isShortVisit(other) })
	}
	o.admission.visits = append(o.admission.visits, l)
	o.admission.visitCount++
	o.admission.sweepAt = min(o.admission.sweepAt, now+visitTimeout)
	o.addLink(now, l, roleInboundVisit, nil)
}

// closeIdleInboundVisits ends visits whose initiator has not.
func (o *Overlay) closeIdleInboundVisits(now time.Duration) {
	for l, state := range o.links.All() {
		age := now - l.OpenedAt()
		if state.role == roleInboundVisit && (age >= maxVisitDuration && state.standby == standbyNone ||
			age >= max(visitTimeout, 8*l.RetransmitTimeout()) && !o.config.IsBusy(l) && !o.isWitnessing(now, l) && (!state.isFeed || age > 2*maxFeedDuration)) {
			o.closeLink(now, state, link.ReasonFinished)
		}
	}
	if o.admission.sweepAt = wire.Never; o.admission.visitCount > 0 {
		o.admission.sweepAt = now + visitTimeout/2
	}
}
