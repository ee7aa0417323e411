package overlay

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Neighbors that withhold every order look like an idle fleet, and only a relayed checkpoint shows that they work.
// So a peer polls the candidates of its address book, whose pongs name their latest order: rarely while checkpoints
// arrive, and continuously while none does, whether or not a witness answers. journal/search-without-witnesses.md has
// the measurements.
const (
	// maxProofAge is the age of the latest relayed checkpoint, or of the start, at which the search speeds up.
	maxProofAge = 28 * time.Second
	// The interval between polls is at least the time of pollIntervalBytes on the access link, of which a poll then takes 2%.
	pollIntervalBytes = 3000
	// minRepollDelay spares the few candidates of a small fleet.
	minRepollDelay = 8 * time.Second
	// A candidate whose hint has led to no order is not polled for falseHintDelay, which each repetition multiplies by 4.
	falseHintDelay    = time.Minute
	maxFalseHintCount = 6
	// liveDeadline is that of a new order.
	liveDeadline = 30 * time.Second
	// maxDoubtProbeCount limits the probes of doubtNeighbors.
	maxDoubtProbeCount = 8
	// A slow peer needs half a deadline for a poll and a handshake, so it keeps spareLinkCount further links instead
	// once no link has been proven for spareLinkDelay.
	spareLinkCount = 6
	spareLinkDelay = 10 * time.Second
	// maxHintCount limits search.hints.
	maxHintCount = 4
)

// pollSchedule makes the interval between polls the time without checkpoints divided by divisor, within two bounds.
type pollSchedule struct{ divisor, minInterval, maxInterval time.Duration }

var (
	// unprovenSchedule finds an honest relay within a deadline, and alertSchedule within seconds.
	// provenSchedule keeps a metered peer within its budget.
	unprovenSchedule = pollSchedule{256, 600 * time.Millisecond, 4 * time.Second}
	alertSchedule    = pollSchedule{16, 150 * time.Millisecond, 600 * time.Millisecond}
	provenSchedule   = pollSchedule{8, 5 * time.Second, 5 * time.Minute}
)

// search is the state of the polls.
type search struct {
	polledAt time.Duration
	jitter   float64 // factor on the interval after polledAt
	// speedUpAt is maxProofAge after the latest checkpoint or the start, or wire.Never once that has passed.
	speedUpAt time.Duration
	// doubtedAt is the time of the latest doubtNeighbors, and alertUntil the deadline of an order that may be missing since.
	doubtedAt, alertUntil time.Duration
	// spreadUntil is the deadline of the latest order that was published here.
	spreadUntil time.Duration
	// spareCount is the number of links that may exceed the quotas until the next checkpoint.
	spareCount int
	// hints wait for the neighbors to deliver their orders, oldest first.
	hints []hint
}

// hint is a candidate's claim to hold an order that this peer lacks.
type hint struct {
	candidate *candidate
	serial    uint32 // of candidate, whose entry may be reused
	prefix    uint64
	dueAt     time.Duration
}

// getUnverifiedTime returns the time from which the neighbors count as unverified, unless they relay a checkpoint.
func (o *Overlay) getUnverifiedTime() time.Duration {
	expiresAt := max(o.health.proofAt, o.startedAt) + maxProofAge
	if o.search.doubtedAt > o.health.proofAt {
		return min(expiresAt, o.search.doubtedAt)
	}
	return expiresAt
}

func (o *Overlay) isVerified(now time.Duration) bool {
	return o.health.proofAt != 0 && now < o.getUnverifiedTime()
}

// hasDelivered reports whether a link has offered a recent order, or relayed the latest checkpoint.
func (o *Overlay) hasDelivered(now time.Duration, state *linkState) bool {
	return (o.quality.isUseful(state) || state.link == o.health.proofLink) && now >= state.distrustedUntil
}

// hasProvenLink reports whether such a link has answered since the latest doubt.
func (o *Overlay) hasProvenLink(now time.Duration) bool {
	for l, state := range o.links.All() {
		if o.hasDelivered(now, state) && l.LastHeard() >= o.search.doubtedAt && l.IsResponsive() {
			return true
		}
	}
	return false
}

// doubtNeighbors follows a withheld order, a silence, or the end of the checkpoints. The search is fast until a link
// that has delivered answers a probe. Droppers answer probes too, and so hide the loss of those from the health check.
func (o *Overlay) doubtNeighbors(now time.Duration, mayLackOrder bool) {
	if o.search.doubtedAt = now; mayLackOrder {
		o.search.alertUntil = now + liveDeadline
	}
	probeCount := 0
	for l, state := range o.links.All() {
		if o.hasDelivered(now, state) && probeCount < maxDoubtProbeCount {
			l.Probe()
			probeCount++
		}
	}
	o.wakeAt(now)
}

// getSearchInterval returns the mean interval between polls, which is idleInterval while checkpoints arrive.
func (o *Overlay) getSearchInterval(now, idleInterval time.Duration) time.Duration {
	unverifiedAt := o.getUnverifiedTime()
	if now < unverifiedAt {
		return idleInterval
	}
	schedule := unprovenSchedule
	switch {
	case o.hasProvenLink(now):
		schedule = provenSchedule
	case now < o.search.alertUntil:
		unverifiedAt, schedule = o.search.doubtedAt, alertSchedule
	case now < o.search.spreadUntil:
		schedule.maxInterval = schedule.minInterval
	}
	interval := min(max((now-unverifiedAt)/schedule.divisor, schedule.minInterval), schedule.maxInterval)
	return min(max(interval, min(o.access.Uplink, o.access.Downlink).ComputeTransmitTime(pollIntervalBytes)), idleInterval)
}

func (o *Overlay) restartPollTimer(now time.Duration) {
	o.search.polledAt, o.search.jitter = now, 0.5+o.config.Random.Float64()
}

// runSearch follows the hints that are due, and starts the next poll. An urgent peer dials every candidate anyway.
func (o *Overlay) runSearch(now time.Duration) {
	s := &o.search
	if now >= s.speedUpAt {
		s.speedUpAt = wire.Never
		o.doubtNeighbors(now, false)
	}
	for len(s.hints) > 0 && o.isDue(now, s.hints[0].dueAt) {
		if h := s.hints[0]; h.candidate.serial == h.serial && !o.config.KnowsOrder(h.prefix) {
			o.startHintedTrial(now, h.candidate)
		}
		s.hints = slices.Delete(s.hints, 0, 1)
	}
	interval := o.getSearchInterval(now, o.pace.visit)
	if !o.isDue(now, s.polledAt+time.Duration(s.jitter*float64(interval))) || o.isDownlinkNeeded(now) {
		return
	}
	o.restartPollTimer(now)
	o.wakeAt(now + time.Duration(s.jitter*float64(interval)))
	if o.isUrgent() || len(o.attempts) >= maxAttemptCount {
		return
	}
	if o.access.IsSlow() && s.spareCount == 0 && now > o.getUnverifiedTime()+spareLinkDelay && !o.hasProvenLink(now) {
		o.selectSpareCandidates()
	}
	var selected *candidate
	for _, c := range o.book.candidates {
		isNext := selected == nil || c.pollAt < selected.pollAt || c.pollAt == selected.pollAt && c.rank < selected.rank
		if isNext && now >= c.pollAt && o.isPollable(now, c) {
			selected = c
		}
	}
	if selected != nil {
		selected.pollAt = now + minRepollDelay
		o.startAttempt(now, selected, rolePoll)
	}
}

// selectSpareCandidates treats some sampled relays as former neighbors, so that it does not matter which answer first.
// They come from the stratum in which a slow leaf has few links, because attackers may be most of the hubs.
func (o *Overlay) selectSpareCandidates() {
	o.search.spareCount = spareLinkCount
	eligible := slices.DeleteFunc(slices.Clone(o.book.candidates), func(c *candidate) bool {
		return c.stratum != stratumPublic || !c.isTrusted || c.isFormer || o.hasNeighbor(c.serial)
	})
	slices.SortFunc(eligible, func(a, b *candidate) int { return cmp.Compare(a.rank, b.rank) })
	for _, c := range eligible[:min(len(eligible), spareLinkCount)] {
		c.isFormer = true
	}
}

func (o *Overlay) isPollable(now time.Duration, c *candidate) bool {
	return !c.inUse && len(c.rendezvous) == 0 && (c.stratum != stratumLeaf || !o.access.IsRelay) && !o.isHeldByClone(now, c) &&
		!o.hasNeighbor(c.serial) && !o.isAttempting(c.address)
}

// handlePollAnswer ends a poll. prefix is that of the candidate's latest order, or 0.
func (o *Overlay) handlePollAnswer(now time.Duration, a *attempt, hasSlot bool, prefix uint64) {
	c := a.candidate
	o.removeAttempt(now, a)
	if hasSlot && c.heardAt < c.failedAt { // It has returned, and is as good as those that answered first.
		c.failureCount = 0
	}
	c.heardAt = now
	isProven := o.isVerified(now) || o.hasProvenLink(now)
	switch {
	case prefix == 0 || o.config.KnowsOrder(prefix):
		if !isProven && now < o.search.spreadUntil && prefix != o.config.GetLatestOrder() { // Nobody can poll a publisher behind NAT.
			o.startHintedTrial(now, c)
		}
	case !isProven:
		o.startHintedTrial(now, c)
	case len(o.search.hints) < maxHintCount: // The order is probably on its way.
		o.search.hints = append(o.search.hints, hint{c, c.serial, prefix, now + offerTimeout + 4*o.roundTrip})
	}
}

// HandleOrderPublished makes a peer whose neighbors are unproven link to the candidates that lack its order.
func (o *Overlay) HandleOrderPublished(now time.Duration) {
	if o.search.spreadUntil = now + liveDeadline; !o.isVerified(now) {
		o.wakeAt(now)
	}
}

// startHintedTrial opens a link that stays if it supplies a missing order.
func (o *Overlay) startHintedTrial(now time.Duration, c *candidate) {
	if o.isPollable(now, c) && len(o.attempts) < maxAttemptCount {
		c.isOnTrial = true
		a := o.addAttempt(now, c, roleChosen)
		a.isHinted = true
		o.handlePong(now, c.address, a, true)
	}
}

// recordFalseHint bounds what a lying candidate costs, and lets the others be polled more often.
func (c *candidate) recordFalseHint(now time.Duration) {
	c.pollAt = now + falseHintDelay<<(2*c.falseHintCount)
	c.falseHintCount = min(c.falseHintCount+1, maxFalseHintCount)
}

// awaitsFormerNeighbors reports whether the neighbors are unverified, and an earlier one has yet to return.
// Attackers that never stopped answer first after an outage, so the links that open meanwhile are only substitutes.
func (o *Overlay) awaitsFormerNeighbors(now time.Duration) bool {
	return !o.isVerified(now) && slices.ContainsFunc(o.book.candidates, func(c *candidate) bool {
		return c.isFormer && c.failureCount < maxFailureCount
	})
}
