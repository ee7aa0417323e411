package overlay

import (
	"cmp"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxTotalSilence without a packet from any neighbor starts a test of the links. It leaves half of
	// the 30 s deadline for finding new ones.
	maxTotalSilence = 15 * time.Second
	// burstSilence, plus some round trips, replaces it right after an order.
	burstSilence = 5 * time.Second
	// A metered peer cannot always afford that test. It runs it for alertDuration after an order or a start,
	// since orders come in bursts, and at a mean interval of meteredTestInterval. Otherwise its digests test the links.
	alertDuration       = 2 * time.Minute
	meteredTestInterval = 2 * time.Minute
	meteredTestBurst    = 40
	// probeInterval is the least time between two tests of all neighbors.
	probeInterval = 20 * time.Second
)

// healthStage is the progress of a test of the links.
type healthStage uint8

const (
	stageIdle healthStage = iota
	stageProbedOne
	stageProbedThree
	stageProbedAll
)

// health notices that the links have died, as in a partition, well before each of them has timed out.
type health struct {
	stage     healthStage
	startedAt time.Duration // of the current test
	checkAt   time.Duration
	// probedAllAt is the time of the last test of all neighbors.
	probedAllAt time.Duration
	// suspectBefore marks links as dead until they are heard again: those last heard before this time.
	suspectBefore time.Duration
	orderAt       time.Duration // of the last order, or 0
	proofAt       time.Duration // of the last recent checkpoint from a neighbor, or 0
	proofLink     *link.Link    // that brought it, or nil
	// alertUntil and meteredBudget limit the tests of a metered peer.
	alertUntil    time.Duration
	meteredBudget wire.Budget
}

func newHealth(now time.Duration) health {
	return health{
		checkAt: now, probedAllAt: now - probeInterval, suspectBefore: now, alertUntil: now + alertDuration,
		meteredBudget: wire.NewBudget(1/meteredTestInterval.Seconds(), meteredTestBurst),
	}
}

// extendAlert notes an order. It makes a metered peer watch for total silence from now on.
func (o *Overlay) extendAlert(now time.Duration) {
	h := &o.health
	o.config.Endpoint.RefreshMappings(now)
	h.orderAt, h.alertUntil = now, now+alertDuration
	h.checkAt = min(h.checkAt, now+o.getSilenceLimit(now))
}

// HandleProofRelayed notes that a neighbor has brought a recent checkpoint. While that goes on, a witness vouches
// for this peer's orders, and no silence needs a test.
func (o *Overlay) HandleProofRelayed(now time.Duration, l *link.Link) {
	o.health.proofAt, o.health.proofLink, o.search.speedUpAt = now, l, now+maxProofAge
	if o.search.spareCount > 0 {
		o.search.spareCount = 0
		o.wakeAt(now)
	}
}

// getSilenceLimit returns how long after lastHeard the links are tested. An order is probably part of a burst,
// so a silence that starts with one is suspicious sooner. That costs at most one probe for each order.
func (o *Overlay) getSilenceLimit(lastHeard time.Duration) time.Duration {
	if lastHeard < o.health.orderAt+burstSilence/2 && !o.access.IsMetered {
		return min(burstSilence+3*o.roundTrip, maxTotalSilence)
	}
	return maxTotalSilence
}

func (h *health) isSuspect(l *link.Link) bool { return l.LastHeard() < h.suspectBefore }

func (h *health) hasRecentlyProbedAll(now time.Duration) bool {
	return now < h.probedAllAt+probeInterval
}

// findLastHeard returns when a neighbor was last heard. If some have lately offered orders, only they count:
// otherwise a dropper on no side of a partition would hide the loss of every honest link.
func (o *Overlay) findLastHeard() time.Duration {
	var anyHeard, usefulHeard time.Duration
	for l, state := range o.links.All() {
		if state.role.isNeighbor() {
			anyHeard = max(anyHeard, l.LastHeard())
			if o.quality.isUseful(state) {
				usefulHeard = max(usefulHeard, l.LastHeard())
			}
		}
	}
	return max(cmp.Or(usefulHeard, anyHeard), o.health.proofAt)
}

// checkHealth probes more and more links while none answers.
func (o *Overlay) checkHealth(now time.Duration) {
	h := &o.health
	if h.stage == stageProbedAll {
		o.markSuspects(now)
	}
	lastHeard := o.findLastHeard()
	if h.stage != stageIdle && lastHeard >= h.startedAt {
		h.stage = stageIdle
	}
	h.checkAt = now + max(1500*time.Millisecond, 4*o.roundTrip)
	switch {
	case o.neighborCount == 0:
		h.stage, h.checkAt = stageIdle, now+maxTotalSilence
	case h.stage == stageIdle && now < lastHeard+o.getSilenceLimit(lastHeard):
		h.checkAt = lastHeard + o.getSilenceLimit(lastHeard)
	case h.stage == stageIdle && o.access.IsMetered && (now > h.alertUntil || !h.meteredBudget.Take(now, 1)):
		h.checkAt = wire.Never
	case h.stage == stageIdle:
		h.stage, h.startedAt = stageProbedOne, now
		o.probeRandomNeighbors(1)
	case h.stage == stageProbedOne:
		h.stage = stageProbedThree
		o.probeRandomNeighbors(2)
		o.doubtNeighbors(now, o.quality.orderCount > 0)
	default:
		o.probeNeighbors(now)
	}
}

// probeRandomNeighbors prefers public relays, which follow an address change and answer quickly.
func (o *Overlay) probeRandomNeighbors(count int) {
	for range count {
		var selected *link.Link
		bestScore := -1.0
		for l, state := range o.links.All() {
			class := l.GetRemoteAccess()
			score := o.config.Random.Float64() + float64(encodeBool(class.IsPublic)+encodeBool(class.IsRelay)+2*encodeBool(l.IsResponsive())+3*encodeBool(o.quality.isUseful(state)))
			if state.role.isNeighbor() && score > bestScore {
				selected, bestScore = l, score
			}
		}
		selected.Probe()
	}
}

// probeNeighbors tests all links, after total silence or after one has timed out.
func (o *Overlay) probeNeighbors(now time.Duration) {
	h := &o.health
	if h.hasRecentlyProbedAll(now) {
		return
	}
	h.stage, h.probedAllAt, h.checkAt = stageProbedAll, now, now+max(2*time.Second, 6*o.roundTrip)
	for l, state := range o.links.All() {
		// The many inbound links of a public relay are tested when their slots are needed. An inbound visit, such as
		// the standby link of a metered peer, is no source of orders.
		isExempt := state.role == roleInboundVisit || state.role == roleInbound && o.admission.limit > maxTranslatedInboundCount
		if !isExempt && now-l.LastHeard() > probeInterval/4 {
			l.Probe()
		}
	}
}

// markSuspects ends a test of all links. If too few have answered, the others no longer count,
// so their replacement starts at once. They stay open, since the cause may be a short radio fade.
func (o *Overlay) markSuspects(now time.Duration) {
	h, answeredCount := &o.health, 0
	since := h.probedAllAt - probeInterval/4
	for _, state := range o.chosen {
		answeredCount += int(encodeBool(state.link.LastHeard() >= since))
	}
	if h.stage = stageIdle; answeredCount < min(minLinkCount, len(o.chosen)) {
		h.suspectBefore = since
		o.restartSearch(now)
		o.wakeAt(now)
	}
}
