package overlay

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The longest backoff of one address, by how much the peer needs it.
	isolatedRetryDelay = 2 * time.Second
	urgentRetryDelay   = 20 * time.Second
	optionalRetryDelay = 30 * time.Minute

	// The first earlyFailureCount urgent attempts at a candidate cost less of the budget. So a peer searches
	// quickly for the first minutes of an outage, and cheaply for the rest.
	earlyFailureCount = 16
	earlyAttemptCost  = 0.25

	// optionalAttemptBurst retries for occupied slots are free. Further ones come at the pace of the search.
	optionalAttemptBurst = 6

	// maxAttemptCount limits concurrent connection attempts.
	maxAttemptCount = 24
	// minUrgentAttemptCount attempts may run at once at an urgent peer, whatever its uplink.
	minUrgentAttemptCount = 6
)

// selection holds the budgets for connection attempts, which bound the cost of a fleet that is full or unreachable.
type selection struct {
	urgentBudget   wire.Budget // fewer than minLinkCount links
	deficitBudget  wire.Budget // fewer links than the quotas add up to, or a fresh candidate
	optionalBudget wire.Budget // a retry for a better link in an occupied slot
	// wasRefused says that a public relay has refused this peer since it last had most of its links.
	wasRefused bool
}

func (s *selection) resetBudgets(p pace) {
	s.urgentBudget = wire.NewBudget(1/p.urgentAttempt.Seconds(), 32)
	s.deficitBudget = wire.NewBudget(1/p.deficitAttempt.Seconds(), 48)
	s.optionalBudget = wire.NewBudget(1/p.optionalAttempt.Seconds(), optionalAttemptBurst)
}

// isUrgent reports whether the peer has so few links that it may miss an order.
func (o *Overlay) isUrgent() bool {
	liveCount := 0
	for _, state := range o.chosen {
		liveCount += int(encodeBool(!o.health.isSuspect(state.link)))
	}
	return liveCount < minLinkCount
}

func (o *Overlay) getQuotas() stratumCounts { return getLinkQuotas(o.access, o.canPunch()) }

// occupiesSlot reports whether a chosen link is neither suspect nor about to be replaced.
func (o *Overlay) occupiesSlot(state *linkState) bool {
	return !state.isRetiring && !state.isOnTrial && !o.health.isSuspect(state.link)
}

// countChosen returns the chosen links of each stratum that occupy a slot.
func (o *Overlay) countChosen() (counts stratumCounts) {
	for _, state := range o.chosen {
		if o.occupiesSlot(state) {
			counts[state.candidate.stratum]++
		}
	}
	return counts
}

// isDownlinkNeeded reports whether a slow peer has enough useful links to leave its empty slots and its searches until a burst has ended.
// If so, it schedules the next check.
// A new link costs it a handshake and a comparison, and brings a new attacker as often as a new source.
func (o *Overlay) isDownlinkNeeded(now time.Duration) bool {
	isNeeded := o.config.Endpoint.IsRecoveringFromFade() && o.neighborCount >= minLinkCount ||
		o.access.IsSlow() && o.config.Endpoint.IsDownlinkBusy() && (o.hasEnoughUsefulLinks(now) || o.config.HasEnoughSources(now))
	if isNeeded {
		o.wakeAt(now + offerTimeout)
	}
	return isNeeded
}

func (o *Overlay) hasEnoughUsefulLinks(now time.Duration) bool {
	usefulCount := 0
	for l, state := range o.links.All() {
		usefulCount += int(encodeBool((o.quality.isUseful(state) || state.role.isNeighbor() && now-l.OpenedAt() < minLinkAge) && now-l.LastHeard() < maxTotalSilence))
	}
	return usefulCount >= minLinkCount && !o.isUrgent()
}

// fillSlots starts attempts until links and attempts meet the quotas. A stratum without candidates lends its slots
// to the others, and takes them back when it has candidates again.
func (o *Overlay) fillSlots(now time.Duration) {
	quotas, counts, isUrgent := o.getQuotas(), o.countChosen(), o.isUrgent()
	if o.isDownlinkNeeded(now) {
		return
	}
	activeCount := 0
	for _, a := range o.attempts {
		// An urgent peer does not wait for addresses that are probably dead.
		if a.role == roleChosen && !a.candidate.isOnTrial && (!isUrgent || !a.isOverdue()) {
			counts[a.candidate.stratum]++
			activeCount++
		}
	}
	activeLimit := o.getDialLimit()
	if isUrgent { // pings are cheap, and show which addresses are worth a handshake
		activeLimit = max(activeLimit, minUrgentAttemptCount)
	}
	for ; activeCount < activeLimit && len(o.attempts) < maxAttemptCount; activeCount++ {
		c := o.selectCandidate(now, quotas, counts)
		if c == nil {
			return
		}
		budget := &o.selection.optionalBudget
		if isUrgent {
			budget = &o.selection.urgentBudget
		} else if counts.getTotal() < quotas.getTotal() || c.failureCount == 0 {
			budget = &o.selection.deficitBudget
		}
		if budget == &o.selection.optionalBudget {
			interval := o.getSearchInterval(now, o.pace.optionalAttempt/pingRoundCount) * pingRoundCount
			budget.SetLimits(now, wire.NewBudget(1/interval.Seconds(), optionalAttemptBurst))
		}
		if !o.isDue(now, budget.ReadyAt(now, 1)) {
			return
		}
		if isUrgent && c.failureCount < earlyFailureCount {
			budget.Charge(now, earlyAttemptCost)
		} else {
			budget.Charge(now, 1)
		}
		counts[c.stratum]++
		o.startAttempt(now, c, roleChosen)
	}
}

// The preferences among candidates; lower is better.
const (
	preferFormer   = iota // former neighbor that has not failed
	preferDeficit         // fills a slot of its own stratum
	preferBorrowed        // fills a slot of another stratum; increased by its own stratum's surplus
	preferLeaf     = 100
	preferRetry    = 101 // has failed before; ordered by getRetryOrder
	preferNever    = 102
)

// selectCandidate returns the best candidate to try now, or nil.
func (o *Overlay) selectCandidate(now time.Duration, quotas, counts stratumCounts) (best *candidate) {
	var preferences stratumCounts
	for s := range stratumCount {
		preferences[s] = o.getStratumPreference(s, quotas, counts)
	}
	if !o.needsLeaves(now, counts) {
		preferences[stratumLeaf] = preferNever
	}
	bestPreference, bestOrder := preferNever, time.Duration(0)
	for _, c := range o.book.candidates {
		isFormer := c.isFormer && c.failureCount < maxFailureCount
		preference := preferences[c.stratum]
		if isFormer && (c.stratum != stratumLeaf || preference != preferNever) {
			preference = preferFormer
		}
		if preference == preferNever || c.inUse || o.isHeldByClone(now, c) || len(c.rendezvous) > 0 && !o.canPunch() {
			continue
		}
		retryAt := c.getRetryTime(o.getMaxRetryDelay(isFormer))
		order := time.Duration(0)
		if c.failureCount > 0 {
			preference, order = preferRetry, c.getRetryOrder()
		}
		if preference > bestPreference || preference == bestPreference &&
			(order > bestOrder || order == bestOrder && isWorse(c, best)) {
			continue
		}
		// A visit does not count as a link: a neighbor link replaces it.
		if l := o.config.Endpoint.FindLink(c.serial); l != nil && (o.IsNeighbor(l) || o.isAwaitingAnswer(l) || o.isFeeding(now, l) || o.isKeptAsVisit(now, l)) || o.isAttempting(c.address) {
			continue
		}
		if o.isDue(now, max(retryAt, o.getDialTime(now, c.address, roleChosen))) {
			best, bestPreference, bestOrder = c, preference, order
		}
	}
	return best
}

func (o *Overlay) getStratumPreference(s stratum, quotas, counts stratumCounts) int {
	total := counts.getTotal()
	switch {
	case s == stratumLeaf:
		return preferLeaf
	case counts[s] < quotas[s]:
		return preferDeficit
	case total >= quotas.getTotal(), s == stratumNAT && o.access.IsMetered && total >= 2*minLinkCount:
		return preferNever
	}
	// Attackers are mostly public, so a tie goes to the peers behind NAT.
	return preferBorrowed + 2*(counts[s]-quotas[s]) + int(encodeBool(s != stratumNAT))
}

func (o *Overlay) getMaxRetryDelay(isImportant bool) time.Duration {
	switch {
	case o.IsIsolated():
		return isolatedRetryDelay
	case isImportant, o.isUrgent():
		return urgentRetryDelay
	}
	return optionalRetryDelay
}

// handleWelcome confirms a dialed neighbor link. Only then may it displace another.
func (o *Overlay) handleWelcome(now time.Duration, state *linkState, body []byte) error {
	reader := wire.NewReader(body)
	observed, rendezvous := reader.AddrPort(), readRendezvous(reader)
	readAlternateAddress(reader, state)
	if err := reader.Err(); err != nil || state.isWelcomed || state.role != roleChosen && state.role != rolePinned {
		return err
	}
	state.isWelcomed = true
	o.noteObservation(state.link, observed)
	c := state.candidate
	state.isSubstitute = !c.isFormer && !o.quality.isUseful(state) && o.awaitsFormerNeighbors(now)
	c.failureCount, c.isFormer = 0, false
	if len(c.rendezvous) > 0 && len(rendezvous) > 0 && areUsableAddresses(rendezvous, c.address) {
		c.rendezvous = rendezvous
	}
	o.selection.wasRefused = o.areRelaysFull()
	o.retireLeafLinks(now, state)
	o.closeSurplus(now, state)
	o.markStateChanged(now)
	o.wakeAt(now)
	return nil
}

// closeSurplus closes confirmed links above the quotas: retiring ones first, then the newest of the stratum
// with the largest surplus, or a substitute. It keeps newcomer, which may be nil.
func (o *Overlay) closeSurplus(now time.Duration, newcomer *linkState) {
	for quotas := o.getQuotas(); ; {
		var victim *linkState
		counts, welcomedCount, largestSurplus := o.countChosen(), 0, 0
		hasFewUseful := o.countUsefulChosen() <= minUsefulLinkCount
		for _, state := range o.chosen {
			if !state.isWelcomed || state.isOnTrial || o.health.isSuspect(state.link) {
				continue
			}
			welcomedCount++
			surplus := 2*(counts[state.candidate.stratum]-quotas[state.candidate.stratum]) + int(encodeBool(state.isSubstitute))
			switch {
			case state.isRetiring:
				surplus = maxInboundCount
			case state.isSubstitute && newcomer != nil && !newcomer.isSubstitute:
				surplus += maxInboundCount / 2
			case hasFewUseful && o.quality.isUseful(state): // It is usually the newest, and the result of a search.
				surplus -= maxInboundCount
			}
			isNeeded := o.access.IsSlow() && (o.isWitnessing(now, state.link) || !state.isRetiring && !state.isSubstitute && o.config.IsSubscribed(state.link))
			if state != newcomer && !isNeeded && (victim == nil || surplus >= largestSurplus) {
				victim, largestSurplus = state, surplus
			}
		}
		if welcomedCount <= quotas.getTotal()+o.search.spareCount || victim == nil { // A peer that has just become slow may be subscribed to all.
			return
		}
		o.closeLink(now, victim, link.ReasonEvicted)
	}
}

// handleChosenLoss decides when the candidate of a closed link may be tried again.
func (o *Overlay) handleChosenLoss(now time.Duration, state *linkState, reason link.CloseReason) {
	c := state.candidate
	c.isFormer, c.heardAt = false, state.link.LastHeard()
	switch reason.Cause() {
	case link.ReasonTimeout, link.ReasonReset, link.ReasonShutdown, link.ReasonReplaced:
		// A former neighbor gets its slot back when it returns, which also merges a healed partition.
		c.isFormer = !state.isRetiring && !state.isSubstitute && !state.isOnTrial
		c.recordFailure(now)
		o.restartSearch(now)
	case link.ReasonEvicted, link.ReasonFull, link.ReasonCloned:
		o.recordRefusal(now, c)
	default:
		c.failedAt, c.failureCount = now, maxFailureCount
	}
	if state.isOnTrial && state.isHinted && reason.Cause() != link.ReasonFull {
		c.recordFalseHint(now)
	}
	if state.isRetiring {
		o.book.removeCandidate(c)
		o.markLinkReplaced(now)
	}
}

// recordRefusal backs off for longer than after a timeout, since a full relay rarely has a slot soon.
func (o *Overlay) recordRefusal(now time.Duration, c *candidate) {
	o.selection.wasRefused = o.selection.wasRefused || c.stratum <= stratumPublic
	c.isFormer, c.failureCount = false, max(c.failureCount, 6)
	c.recordFailure(now)
}

// handleReconnection forgets the failures of an outage, which say nothing about the candidates.
func (o *Overlay) handleReconnection(now time.Duration) {
	for _, c := range slices.Concat(o.book.candidates, o.discovery.bootstrap, o.pinned) {
		c.failureCount = 0
	}
	o.discovery.hasSampleFailed = false
	o.selection.resetBudgets(o.pace)
	o.restartSearch(now)
	o.wakeAt(now)
}

// connectPinned dials the pinned addresses and the peers of the LAN that have no neighbor link.
func (o *Overlay) connectPinned(now time.Duration) {
	for _, c := range o.listPermanentCandidates() {
		if c.inUse || o.isAttempting(c.address) || o.isHeldByClone(now, c) || o.isOwnAddress(now, c, unlikelyOwnAddressLifetime) {
			continue
		}
		if state := o.findConfiguredLink(c); state != nil && state.role.isNeighbor() {
			continue
		}
		if o.isDue(now, c.getRetryTime(o.getMaxRetryDelay(true))) {
			o.startAttempt(now, c, rolePinned)
		}
	}
}

// findConfiguredLink returns the state of the link to a configured address, or nil.
func (o *Overlay) findConfiguredLink(c *candidate) *linkState {
	if state := o.linksByAddress[c.address]; state != nil && state.link.IsOpen() && c.matchesLink(state.link) {
		return state
	}
	if l := o.config.Endpoint.FindLink(c.serial); l != nil && l.IsOpen() && c.matchesLink(l) {
		return o.links.Get(l)
	}
	return nil
}

func (c *candidate) matchesLink(l *link.Link) bool {
	return l.Address() == c.address || c.hasIdentity(l.Certificate())
}

func (o *Overlay) isPinned(l *link.Link) bool {
	return slices.ContainsFunc(o.pinned, func(c *candidate) bool { return c.matchesLink(l) }) || o.hasLANSlot(l.Address(), l)
}
