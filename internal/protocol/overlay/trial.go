package overlay

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxTrialCount limits the links on trial and the attempts to open them.
	maxTrialCount = 4
	// trialDuration, plus some round trips, is the time that a link has to pass its trial, and that StartTrials applies for.
	trialDuration = 2 * time.Second
	// trialBurst attempts are free. Further ones come at the pace of optional attempts.
	trialBurst = 64
)

// trials is the search of a peer that has proof that its neighbors fail it. Links on trial come on top of the
// quotas, so the search costs no working link, whoever has caused it.
type trials struct {
	until  time.Duration
	budget wire.Budget
	// sampleAt is the earliest time of the next request for more candidates.
	sampleAt time.Duration
}

// StartTrials opens further links for a few seconds. Each is closed again unless EndTrial is called for it.
func (o *Overlay) StartTrials(now time.Duration) {
	o.trials.until = now + 2*o.getTrialDuration()
	o.trials.budget.SetLimits(now, wire.NewBudget(1/o.pace.optionalAttempt.Seconds(), trialBurst))
	o.probeNeighbors(now) // They may be dead rather than hostile.
	o.wakeAt(now)
}

// RaiseRoundTrip gives connection attempts the time for a round trip that was measured outside any link.
// Only attempts that succeed correct the estimate otherwise.
func (o *Overlay) RaiseRoundTrip(roundTrip time.Duration) { o.roundTrip = max(o.roundTrip, roundTrip) }

func (o *Overlay) getTrialDuration() time.Duration { return trialDuration + 4*o.roundTrip }

// EndTrial records that l has delivered what the other neighbors did not. If it is on trial, it replaces the
// link that has gone longest without doing so, preferably one that offers no orders.
func (o *Overlay) EndTrial(now time.Duration, l *link.Link) {
	state := o.links.Get(l)
	if state == nil {
		return
	}
	if state.provenAt, state.isSubstitute = now, false; !state.isOnTrial {
		return
	}
	var victim *linkState
	for _, other := range o.chosen {
		if o.occupiesSlot(other) && (victim == nil || other.provenAt < victim.provenAt ||
			other.provenAt == victim.provenAt && other.offeredAtOrder < victim.offeredAtOrder) {
			victim = other
		}
	}
	if victim != nil && o.countChosen().getTotal() >= o.getQuotas().getTotal() {
		victim.isRetiring = true
	}
	state.isOnTrial, state.candidate.falseHintCount = false, 0
	o.markLinkReplaced(now)
	o.wakeAt(now)
}

// runTrials closes the links whose trial has passed without a result, and opens others.
func (o *Overlay) runTrials(now time.Duration) {
	t, activeCount := &o.trials, 0
	for _, state := range slices.Backward(o.chosen) {
		switch {
		case !state.isOnTrial:
		case state.isHinted && o.config.HasListedOrder(state.link):
			o.HandleOrderOffered(now, state.link, false)
			o.EndTrial(now, state.link)
		case !o.isDue(now, state.link.OpenedAt()+o.getTrialDuration()):
			activeCount++
		case state.isHinted && now < state.link.OpenedAt()+visitTimeout && o.config.IsBusy(state.link): // An old order comes by reconciliation.
			o.wakeAt(now + visitCheckInterval)
		default:
			o.closeLink(now, state, link.ReasonEvicted)
		}
	}
	if now >= t.until {
		return
	}
	for _, a := range o.attempts {
		activeCount += int(encodeBool(a.candidate.isOnTrial && !a.isOverdue()))
	}
	for ; activeCount < min(maxTrialCount, o.getDialLimit()) && len(o.attempts) < maxAttemptCount && t.budget.Available(now) >= 1; activeCount++ {
		c := o.selectTrialCandidate(now)
		if (c == nil || c.failureCount > 0) && now >= t.sampleAt {
			t.sampleAt = now + 4*o.getTrialDuration()
			t.budget.Charge(now, 1)
			o.startRound(1)
		}
		if c == nil {
			return
		}
		t.budget.Charge(now, 1)
		c.isOnTrial = true
		o.startAttempt(now, c, roleChosen)
	}
}

// selectTrialCandidate returns a random relay without a link, preferably one that has not failed, or nil.
func (o *Overlay) selectTrialCandidate(now time.Duration) (best *candidate) {
	bestScore := -1.0
	for _, c := range o.book.candidates {
		if c.inUse || c.stratum == stratumLeaf || len(c.rendezvous) > 0 && !o.canPunch() || now < c.getRetryTime(urgentRetryDelay) ||
			o.config.Endpoint.FindLink(c.serial) != nil || o.isAttempting(c.address) || o.isHeldByClone(now, c) {
			continue
		}
		if score := o.config.Random.Float64() + float64(encodeBool(c.failureCount == 0)); score > bestScore {
			best, bestScore = c, score
		}
	}
	return best
}
