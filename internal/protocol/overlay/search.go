package overlay

import (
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
	// maxHintCount limits search.hints.
	maxHintCount = 4
)

// pollSchedule makes the interval between polls the time without checkpoints divided by divisor, within two bounds.
type pollSchedule struct{ divisor, minInterval, maxInterval time.Duration }

var (
	// unprovenSchedule finds an honest relay within a deadline. provenSchedule keeps a metered peer within its budget.
	unprovenSchedule = pollSchedule{256, 600 * time.Millisecond, 4 * time.Second}
	provenSchedule   = pollSchedule{8, 5 * time.Second, 5 * time.Minute}
)

// search is the state of the polls.
type search struct {
	polledAt time.Duration
	jitter   float64 // factor on the interval after polledAt
	// speedUpAt is getUnverifiedTime until that has passed, and then wire.Never.
	speedUpAt time.Duration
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
	return max(o.health.proofAt, o.startedAt) + maxProofAge
}

func (o *Overlay) isVerified(now time.Duration) bool {
	return o.health.proofAt != 0 && now < o.getUnverifiedTime()
}

// hasProvenLink reports whether a link that has offered a recent order, or relayed the latest checkpoint, still answers.
func (o *Overlay) hasProvenLink() bool {
	for l, state := range o.links.All() {
		if (o.quality.isUseful(state) || l == o.health.proofLink && l.LastHeard() > o.health.proofAt+offerTimeout) && l.IsResponsive() {
			return true
		}
	}
	return false
}

// getSearchInterval returns the mean interval between polls, which is idleInterval while checkpoints arrive.
func (o *Overlay) getSearchInterval(now, idleInterval time.Duration) time.Duration {
	unverifiedAt := o.getUnverifiedTime()
	if now < unverifiedAt {
		return idleInterval
	}
	schedule := unprovenSchedule
	if o.hasProvenLink() {
		schedule = provenSchedule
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
	}
	for len(s.hints) > 0 && o.isDue(now, s.hints[0].dueAt) {
		h := s.hints[0]
		s.hints = slices.Delete(s.hints, 0, 1)
		o.followHint(now, h)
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
	if l := o.health.proofLink; l != nil && !o.isVerified(now) && l.LastHeard() <= o.health.proofAt+offerTimeout {
		l.Probe() // It may have been a witness itself.
	}
	var selected *candidate
	for _, c := range o.book.candidates {
		if now >= c.pollAt && (selected == nil || c.pollAt < selected.pollAt || c.pollAt == selected.pollAt && c.rank < selected.rank) && o.isPollable(now, c) {
			selected = c
		}
	}
	if selected != nil {
		selected.pollAt = now + minRepollDelay
		o.startAttempt(now, selected, rolePoll)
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
	if c.heardAt = now; prefix == 0 || o.config.KnowsOrder(prefix) {
		return
	}
	h := hint{c, c.serial, prefix, now + offerTimeout + 4*o.roundTrip}
	if o.isVerified(now) || o.quality.orderCount > 0 && o.hasProvenLink() { // The order is probably on its way.
		if len(o.search.hints) < maxHintCount {
			o.search.hints = append(o.search.hints, h)
		}
		return
	}
	o.followHint(now, h)
}

// followHint opens a link on trial, which stays if it supplies a missing order.
func (o *Overlay) followHint(now time.Duration, h hint) {
	c := h.candidate
	if c.serial != h.serial || o.config.KnowsOrder(h.prefix) || !o.isPollable(now, c) || len(o.attempts) >= maxAttemptCount {
		return
	}
	c.isOnTrial = true
	a := o.addAttempt(now, c, roleChosen)
	a.isHinted = true
	o.handlePong(now, c.address, a, true)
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
