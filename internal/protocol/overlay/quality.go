package overlay

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// usefulOrderCount is the number of recent orders of which a useful link has offered at least one.
	usefulOrderCount = 8
	// minUsefulLinkCount useful links end replacement. An honest link that is always later offers nothing either,
	// so silence alone is no reason to replace a link.
	minUsefulLinkCount = 3
	// A relay behind NAT has few inbound links or none, and one outage must not end all its useful ones.
	minTranslatedUsefulLinkCount = 6
	// minUsefulHubCount is for every peer but a hub. A restarted peer depends on them, since it has lost its inbound links.
	minUsefulHubCount = 3
	// A leaf forwards nothing, so every honest relay offers to it and silence is evidence. It also has no inbound
	// links to fall back on when its few useful ones fail together.
	minLeafUsefulLinkCount = 7
	// minLiveUsefulCount links are the least that a peer depends on.
	minLiveUsefulCount = 2
	// For distrustDuration after a link has withheld an order, it is not proven: a staller's late envelopes are offers too.
	distrustDuration = 20 * time.Second
	// maxSilentOrderCount orders that a link has not offered are always enough evidence.
	maxSilentOrderCount = 12
	// offerTimeout, plus some round trips, is the time that the other links have to offer an order.
	offerTimeout = 3 * time.Second
	// minLinkAge keeps the backlog that a new link brings from counting as orders that push missed.
	minLinkAge = 30 * time.Second
)

// quality tracks which links deliver orders.
type quality struct {
	// orderCount counts the orders that neighbors could have offered.
	orderCount uint32
	checkAt    time.Duration
	rotateAt   time.Duration
	budget     wire.Budget // replacements
	testBudget wire.Budget // doubts that an announcement starts, since it may be false
}

func newReplacementBudget(p pace) wire.Budget {
	return wire.NewBudget(1/p.visit.Seconds(), 16)
}

func (q *quality) isUseful(state *linkState) bool {
	return state.offeredAtOrder > 0 && q.orderCount-state.offeredAtOrder < usefulOrderCount
}

func (o *Overlay) countUsefulChosen() (count int) {
	for _, state := range o.chosen {
		count += int(encodeBool(o.quality.isUseful(state)))
	}
	return count
}

// HandleOrderOffered records that l pushed or announced a verified order before this peer told l about it.
// first is set for the link that was the first to do so.
func (o *Overlay) HandleOrderOffered(now time.Duration, l *link.Link, first bool) {
	if first {
		o.countOrder(now)
	}
	if state := o.links.Get(l); state != nil {
		state.offeredAtOrder, state.isSubstitute = max(o.quality.orderCount, 1), false
		if state.isOnTrial && state.isHinted && (first || o.countUsefulChosen() <= minUsefulLinkCount) {
			o.EndTrial(now, l)
		}
	}
}

// HandleOrderAccepted records an accepted order. live is false if reconciliation had to fetch it.
func (o *Overlay) HandleOrderAccepted(now time.Duration, live bool) {
	o.extendAlert(now)
	if !live && o.quality.checkAt == wire.Never && len(o.chosen) > 0 && now-o.chosen[0].link.OpenedAt() > minLinkAge {
		o.countOrder(now)
	}
}

// HandleOrderWithheld records that l did not serve an order that it announced, and that no other neighbor is left
// to ask. The order may not exist, so this closes no link.
func (o *Overlay) HandleOrderWithheld(now time.Duration, l *link.Link) {
	if state := o.links.Get(l); state != nil {
		state.offeredAtOrder = 0
		if !isSlowLeaf(o.access) { // a slow downlink makes honest replies late too
			state.distrustedUntil = now + distrustDuration
		}
	}
	if now > o.search.doubtedAt+offerTimeout && o.quality.testBudget.Take(now, 1) {
		o.doubtNeighbors(now, true)
	}
}

func (o *Overlay) countOrder(now time.Duration) {
	o.quality.orderCount++
	o.quality.checkAt = min(o.quality.checkAt, now+offerTimeout+4*o.roundTrip)
	o.wakeAt(o.quality.checkAt)
}

// checkQuality retires silent links while too few links offer orders, and a random link now and then.
// Without the latter, attackers who never fail would in time hold every slot.
func (o *Overlay) checkQuality(now time.Duration) {
	q := &o.quality
	if o.isDue(now, q.rotateAt) {
		q.rotateAt = now + o.addJitter(o.pace.refresh)
		o.wakeAt(q.rotateAt)
		if len(o.chosen) > 0 && o.countChosen().getTotal() >= o.getQuotas().getTotal() {
			o.chosen[o.config.Random.IntN(len(o.chosen))].isRetiring = true
		}
	}
	if !o.isDue(now, q.checkAt) {
		return
	}
	q.checkAt = wire.Never
	// A hub gets orders before the other classes do, so its silence is evidence however many other links are useful.
	if !o.access.IsHub {
		o.retireSilentLinks(now, minUsefulHubCount, func(state *linkState) bool { return state.link.GetRemoteAccess().IsHub })
	}
	o.retireSilentLinks(now, getMinUsefulCount(o.access), func(*linkState) bool { return true })
}

func getMinUsefulCount(class link.AccessEstimate) int {
	switch {
	case !class.IsRelay:
		return minLeafUsefulLinkCount
	case !class.IsPublic:
		return minTranslatedUsefulLinkCount
	}
	return minUsefulLinkCount
}

// retireSilentLinks retires silent links among those that isCounted selects, until minCount of them are useful or being replaced.
func (o *Overlay) retireSilentLinks(now time.Duration, minCount int, isCounted func(*linkState) bool) {
	q, totalCount, usefulCount := &o.quality, 0, 0
	for _, state := range o.links.All() {
		if q.isUseful(state) || state.isRetiring {
			totalCount++
			usefulCount += int(encodeBool(isCounted(state)))
		}
	}
	for _, state := range o.chosen {
		// The fewer links are useful, the less evidence is needed.
		isSilent := !q.isUseful(state) && q.orderCount-state.addedAtOrder > uint32(min(totalCount*totalCount, maxSilentOrderCount))
		if usefulCount < minCount && isSilent && isCounted(state) && !state.isRetiring && q.budget.Take(now, 1) {
			state.isRetiring = true
			totalCount++
			usefulCount++
		}
	}
}

// isProvisional reports whether a chosen link rests on gossip alone, which attackers dominate.
func (o *Overlay) isProvisional(state *linkState) bool {
	return !state.candidate.isTrusted && !o.quality.isUseful(state)
}

// retireProvisionalLinks lets the sample of a bootstrap peer replace them.
func (o *Overlay) retireProvisionalLinks() {
	for _, state := range o.chosen {
		state.isRetiring = state.isRetiring || o.isProvisional(state)
	}
}
