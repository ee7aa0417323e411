package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// joinAnswerCount bootstrap peers answer a joining peer, so that no single one decides its neighbors.
	joinAnswerCount = 3
	// maxHubAnswerCount bootstrap peers register a joining hub, so that most registries hold all hubs.
	maxHubAnswerCount = 8

	// A relay that has joined fewer than smallPopulation peers queries again, to mix with those that join later.
	smallPopulation = 512
	// minPublicPoolSize public candidates miss a side of a partition that has a third of them once in 400,000 times.
	minPublicPoolSize = 32

	// maxJoinFailureCount failures of a bootstrap address start a slow backoff, if the peer has other neighbors.
	maxJoinFailureCount = 40

	// minSearchDelay is the first delay before a peer with free slots asks for more descriptors.
	minSearchDelay = 500 * time.Millisecond
	// Above minMeteredQueryDelay, the delays between the queries of a metered peer grow by meteredQueryBackoff.
	minMeteredQueryDelay = 15 * time.Second
	meteredQueryBackoff  = 8
	// restartRequeryDelay lets the former neighbors of a restarted peer answer before it queries a bootstrap peer.
	restartRequeryDelay = 4 * time.Second
	// maxFeedDuration is how long a visit may keep pushing to a slow peer once it has neighbors.
	maxFeedDuration = time.Minute
	// visitCheckInterval is how often the initiator of a visit checks whether it can end.
	visitCheckInterval = 500 * time.Millisecond
)

// discovery holds the state of the search for descriptors.
type discovery struct {
	// ownAddresses is the argument of SetOwnAddresses.
	ownAddresses []netip.AddrPort

	bootstrap []*candidate
	visits    []*linkState // the links with roleWitness and roleBootstrap
	// contacts holds the bootstrap peers that have been queried in the current or the last round.
	contacts []*contact
	// missingAnswerCount is the number of answers from bootstrap peers that the current round still needs.
	missingAnswerCount int
	hasJoined          bool // the address book holds the sample of a bootstrap peer
	hasSampleFailed    bool // see recordSampleOutcome
	// isRestartRound says that the current round is the one with which a slow peer opens its standby links.
	isRestartRound bool
	// answeredAt is the time of the last answer of a bootstrap peer, or 0.
	answeredAt time.Duration

	population                int // the largest that a bootstrap peer has reported
	requeryAt, requeryDelay   time.Duration
	refreshAt                 time.Duration
	registerAt, registerDelay time.Duration // see scheduleRegistration

	searchAt, searchDelay time.Duration
	searchCount           int

	// registry is nil until a peer uses this one as a bootstrap peer.
	registry *registry
}

// contact is one bootstrap peer's part in a round.
type contact struct {
	candidate *candidate
	// state is the link that carries the query: a visit, or a neighbor link that existed already.
	state     *linkState
	queriedAt time.Duration
	// registeredAs is the stratum in which the bootstrap peer lists this peer, or stratumCount.
	registeredAs            stratum
	needsLeaves, isAnswered bool
	omitsSample             bool
}

func (o *Overlay) startDiscovery(now time.Duration) {
	d := &o.discovery
	d.hasJoined = slices.ContainsFunc(o.book.candidates, func(c *candidate) bool { return c.isTrusted })
	d.requeryAt, d.registerAt = wire.Never, wire.Never
	// A saved book may predate relays that have joined since. Only a book that could hold them all gains from asking.
	if d.hasJoined && o.book.countPool(stratumPublic) < minPublicPoolSize {
		o.scheduleRequery(now, restartRequeryDelay)
	}
	if d.hasJoined && o.access.IsSlow() { // Its former neighbors may be dead, and these visits become its standby links.
		o.startRound(joinAnswerCount)
		d.isRestartRound = true
	}
	d.refreshAt = now + o.addJitter(o.pace.refresh)
	o.restartPollTimer(now)
	d.searchAt = wire.Never
	o.restartSearch(now)
}

func (o *Overlay) getJoinAnswerCount() int {
	if o.access.IsHub {
		return maxHubAnswerCount
	}
	return joinAnswerCount
}

// startRound requests answers from answerCount distinct bootstrap peers, unless a round is in progress.
func (o *Overlay) startRound(answerCount int) {
	d := &o.discovery
	if d.missingAnswerCount == 0 {
		d.missingAnswerCount, d.isRestartRound = answerCount, false
		d.contacts = slices.DeleteFunc(d.contacts, func(c *contact) bool { return c.isAnswered })
		o.config.Random.Shuffle(len(d.bootstrap), func(i, j int) { d.bootstrap[i], d.bootstrap[j] = d.bootstrap[j], d.bootstrap[i] })
	}
}

// restartSearch resets the backoff of the search, after evidence that the set of reachable peers has changed.
func (o *Overlay) restartSearch(now time.Duration) {
	d := &o.discovery
	d.searchDelay = max(minSearchDelay, 4*o.roundTrip)
	d.searchAt = min(d.searchAt, now+o.addJitter(2*d.searchDelay))
}

func (o *Overlay) discoverPeers(now time.Duration) {
	d := &o.discovery
	quotas, counts := o.getQuotas(), o.countChosen()
	isPostponed := o.isDownlinkNeeded(now)
	if !isPostponed && o.needsSearch(quotas, counts) && o.isDue(now, d.searchAt) {
		o.searchPeers(now)
	}
	if !isPostponed && o.isDue(now, d.requeryAt) {
		if d.requeryAt = wire.Never; o.needsBetterSample(quotas, counts) {
			o.startRound(1)
		}
	}
	if o.isDue(now, d.refreshAt) {
		d.refreshAt = now + o.addJitter(o.pace.refresh)
		o.wakeAt(d.refreshAt)
		o.startRound(1)
	}
	o.renewRegistrations(now)
	o.queryBootstrap(now)
	o.updateContacts(now)
	o.endVisits(now)
}

// needsSearch reports whether slots are free, or a stratum has candidates but no link.
func (o *Overlay) needsSearch(quotas, counts stratumCounts) bool {
	return counts.getTotal() < quotas.getTotal() || slices.ContainsFunc(o.book.candidates, func(c *candidate) bool {
		return quotas[c.stratum] > 0 && counts[c.stratum] == 0 && c.failureCount > 0
	})
}

// scheduleRequery sets the time of the next check of needsBetterSample, with exponential backoff.
func (o *Overlay) scheduleRequery(now, suggestedDelay time.Duration) {
	if d := &o.discovery; d.requeryAt == wire.Never {
		d.requeryDelay = min(max(o.increaseQueryDelay(d.requeryDelay), suggestedDelay, minSearchDelay, 4*o.roundTrip), o.pace.refresh)
		d.requeryAt = now + o.addJitter(d.requeryDelay)
		o.wakeAt(d.requeryAt)
	}
}

// increaseQueryDelay returns the delay that follows the given one. In a small network the queries for descriptors
// never fill all slots, so a metered peer that has enough links backs off faster.
func (o *Overlay) increaseQueryDelay(delay time.Duration) time.Duration {
	if o.access.IsMetered && delay > minMeteredQueryDelay && o.countRelayLinks() >= minLinkCount {
		return meteredQueryBackoff * delay
	}
	return 2 * delay
}

// needsBetterSample reports whether the links or the book reflect a registry that was still small, or gossip.
func (o *Overlay) needsBetterSample(quotas, counts stratumCounts) bool {
	for s := range stratumCount {
		if counts[s] < quotas[s] {
			return true
		}
	}
	isBookSmall := o.book.countPool(stratumPublic) < minPublicPoolSize
	return isBookSmall || o.discovery.population < smallPopulation && o.access.IsRelay || slices.ContainsFunc(o.chosen, o.isProvisional)
}

// searchPeers asks for more descriptors once every candidate has been tried:
// a neighbor first, and every second time a bootstrap peer too.
func (o *Overlay) searchPeers(now time.Duration) {
	d := &o.discovery
	if !o.isProgressing() {
		if state := o.selectGossipSource(); state != nil {
			o.sendQuery(state, querySample)
		}
		if d.searchCount++; d.searchCount%2 == 0 || o.IsIsolated() {
			o.startRound(1)
		}
		if d.registry != nil {
			for _, entry := range d.registry.buildAnswer(now, o.config.Certificate.Serial, addressFamilies{}, sampleSizes).descriptors {
				o.learnDescriptor(now, entry, sourceLocal, false, gossipQuota)
			}
		}
		d.searchDelay = min(o.increaseQueryDelay(d.searchDelay), o.pace.visit)
	}
	d.searchAt = now + o.addJitter(d.searchDelay)
	o.wakeAt(d.searchAt)
}

// isProgressing reports whether a first attempt at a candidate may still succeed.
func (o *Overlay) isProgressing() bool {
	return slices.ContainsFunc(o.attempts, func(a *attempt) bool {
		return a.role == roleChosen && a.candidate.failureCount == 0 && !a.isOverdue()
	})
}

// selectGossipSource returns a random neighbor, or nil. It prefers one that has offered orders, which an
// eclipse attacker does not do, and then one that this peer chose.
func (o *Overlay) selectGossipSource() (best *linkState) {
	bestScore := -1.0
	for _, state := range o.links.All() {
		score := o.config.Random.Float64() + float64(2*encodeBool(o.quality.isUseful(state))+encodeBool(state.role != roleInbound))
		if state.role.isNeighbor() && state.pendingQueryCount == 0 && state.link.IsResponsive() && score > bestScore {
			best, bestScore = state, score
		}
	}
	return best
}

// queryBootstrap contacts bootstrap peers until the round has its answers. A peer with neighbors
// tries each address once in a round. A peer without neighbors does not stop, and one that has not joined
// tries for minutes, since attackers may be its only neighbors.
func (o *Overlay) queryBootstrap(now time.Duration) {
	d := &o.discovery
	neededCount := d.missingAnswerCount
	// Busy witnesses lack the time for handshakes. One sample gives a peer neighbors, and the others can follow.
	if neededCount > 0 && !o.access.IsSlow() && o.config.GetBusyTime != nil && !o.isDue(now, o.config.GetBusyTime()) {
		neededCount = int(encodeBool(!d.hasJoined))
		o.limitBootstrapAttempts(now, neededCount)
	}
	if neededCount == 0 {
		return
	}
	pendingCount, isWaiting := 0, false
	for _, a := range o.attempts {
		if a.role == roleBootstrap || a.role == roleWitness {
			isWaiting = true
			pendingCount += int(encodeBool(!a.isOverdue()))
		}
	}
	for _, c := range d.contacts {
		if !c.isAnswered && c.state.link.IsOpen() && now-c.queriedAt < o.getVisitTimeout() {
			isWaiting = true
			pendingCount++
		}
	}
	// Addresses that have not failed recently go first. Old failures do not count, so that every registry fills.
	for _, isRetryPass := range []bool{false, true} {
		for _, c := range d.bootstrap {
			if pendingCount >= neededCount {
				return
			}
			hasFailed := c.failureCount > 0 && now-c.failedAt < max(urgentRetryDelay, 40*o.roundTrip)
			isPersistent := o.IsIsolated() || !d.hasJoined && c.failureCount < maxJoinFailureCount
			if c.inUse && o.findConfiguredLink(c) == nil || o.isOwnBootstrapAddress(now, c) || hasFailed != isRetryPass || hasFailed && !isPersistent || o.findContact(c) != nil {
				continue
			}
			isWaiting = true
			if o.startContact(now, c) {
				pendingCount++
			}
		}
	}
	if !isWaiting {
		d.missingAnswerCount = 0
		o.scheduleRequery(now, 0)
	}
}

// limitBootstrapAttempts ends the attempts with roleBootstrap beyond the oldest limit ones that are not overdue.
func (o *Overlay) limitBootstrapAttempts(now time.Duration, limit int) {
	for _, a := range slices.Clone(o.attempts) {
		if a.role != roleBootstrap || a.isOverdue() {
			continue
		}
		if limit--; limit < 0 {
			o.config.Endpoint.Sessions().CancelDial(uint64(a.nonce))
			o.removeAttempt(now, a)
		}
	}
}

// startContact queries a bootstrap peer on an existing link or starts an attempt, unless it has to wait.
func (o *Overlay) startContact(now time.Duration, c *candidate) bool {
	if state := o.findConfiguredLink(c); state != nil {
		o.queryContact(now, c, state)
		return true
	}
	if o.isAttempting(c.address) || !o.isDue(now, o.getDialTime(now, c.address, roleBootstrap)) {
		return false
	}
	if c.failureCount > 0 {
		// The budget that candidates use is not shared, so neither starves the other.
		delay := o.pace.urgentAttempt * time.Duration(len(o.discovery.bootstrap))
		if !o.isDue(now, c.getRetryTime(min(delay, time.Duration(c.failureCount)*minSearchDelay))) {
			return false
		}
	}
	o.startAttempt(now, c, roleBootstrap)
	return true
}

func (o *Overlay) findContact(c *candidate) *contact {
	for _, existing := range o.discovery.contacts {
		if existing.candidate == c {
			return existing
		}
	}
	return nil
}

func (o *Overlay) startVisit(now time.Duration, state *linkState) {
	o.discovery.visits = append(o.discovery.visits, state)
	if state.role == roleBootstrap {
		o.queryContact(now, state.candidate, state)
	} else {
		state.candidate.failureCount = 0
	}
}

func (o *Overlay) queryContact(now time.Duration, c *candidate, state *linkState) {
	c.setIdentity(state.link.Certificate())
	// Three samples take seconds of a slow downlink. If links are still missing later, needsBetterSample causes another round.
	omitsSample := o.discovery.isRestartRound && !o.IsIsolated() && o.config.Endpoint.IsDownlinkBusy()
	queried := &contact{candidate: c, state: state, queriedAt: now, omitsSample: omitsSample}
	queried.registeredAs = o.sendQuery(state, queryRegistry|encodeBool(!omitsSample)*querySample)
	o.discovery.contacts = append(o.discovery.contacts, queried)
	o.wakeAt(now + o.getVisitTimeout())
}

// getVisitTimeout allows for several retransmissions on the longest path.
func (o *Overlay) getVisitTimeout() time.Duration { return max(visitTimeout, 8*o.roundTrip) }

// sendQuery returns the stratum in which the query registers this peer, or stratumCount if it does not say how to reach it.
func (o *Overlay) sendQuery(state *linkState, flags byte) stratum {
	var rendezvous []netip.AddrPort
	if flags&queryRegistry != 0 {
		rendezvous = o.listRendezvous()
	}
	state.pendingQueryCount++
	query := appendAddresses([]byte{flags | encodeBool(o.hasBothFamilies(state.link))*queryBothFamilies}, rendezvous)
	sendAwaited(state.link, link.Message{Kind: KindQuery, Body: o.appendAlternateAddress(query, state.link)})
	if !o.access.IsPublic && len(rendezvous) == 0 {
		return stratumCount
	}
	return getExactStratum(o.access)
}

// isFeeding reports whether the end of a visit would interrupt the live orders of a slow peer that has just returned.
func (o *Overlay) isFeeding(now time.Duration, l *link.Link) bool {
	return isJoinSlow(o.access, l.MinRoundTrip()) && o.config.IsSubscribed(l) && now-l.OpenedAt() < maxFeedDuration
}

func (o *Overlay) isAwaitingAnswer(l *link.Link) bool {
	state := o.links.Get(l)
	return state != nil && state.pendingQueryCount > 0
}

// updateContacts drops contacts that never answered, and updates the registrations at the others.
func (o *Overlay) updateContacts(now time.Duration) {
	o.discovery.contacts = slices.DeleteFunc(o.discovery.contacts, func(c *contact) bool {
		isExpired := now-c.queriedAt >= o.getVisitTimeout()
		if !c.isAnswered && (isExpired || !c.state.link.IsOpen()) {
			c.candidate.recordFailure(now)
			o.wakeAt(now)
			return true
		}
		if o.needsRegistration(now, c) {
			o.updateRegistration(now, c)
		}
		if !c.isAnswered {
			o.wakeAt(c.queriedAt + o.getVisitTimeout())
		} else {
			c.state = nil // lets the closed link be collected
		}
		return false
	})
}

// endVisits closes the visits that have their answer and carry no catch-up.
func (o *Overlay) endVisits(now time.Duration) {
	for index := len(o.discovery.visits) - 1; index >= 0; index-- {
		state := o.discovery.visits[index]
		age := now - state.link.OpenedAt()
		c := o.findContact(state.candidate)
		isNeeded := age < o.getVisitTimeout() && (state.pendingQueryCount > 0 || c != nil && o.needsRegistration(now, c) || state.link.IsMeasuring())
		// A peer with neighbors catches up from them, so that a mass return does not load the bootstrap peers.
		mayCatchUp := age < maxVisitDuration && o.neighborCount < minLinkCount/2
		if !isNeeded && !mayCatchUp && !o.isFeeding(now, state.link) {
			o.endFeed(now, state)
		}
		if isNeeded || state.isFeed || mayCatchUp && o.config.IsBusy(state.link) || o.isWitnessing(now, state.link) {
			o.wakeAt(now + max(visitCheckInterval, state.link.RoundTrip()))
		} else {
			o.closeLink(now, state, link.ReasonFinished)
		}
	}
}
