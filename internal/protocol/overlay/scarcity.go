package overlay

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// scarcityFactor multiplies the inbound limit for applicants that lack links, at a peer that finds few relays.
	// A hub applies it twice for an applicant's first two links: a peer behind symmetric NAT may have no other source.
	scarcityFactor = 4
	// minScarceInboundCount is the least limit of a public peer that finds almost none, for applicants without any link.
	minScarceInboundCount = 256
	// maxSpurCount limits the leaves that a leaf serves although it has relays.
	maxSpurCount = 3
	// A leaf whose relays are full links to extraLeafLinkCount other leaves, whose uplinks then carry a part of each body.
	extraLeafLinkCount = 3
	// maxDependentSilence is several of the usual intervals between keep-alives.
	maxDependentSilence = 150 * time.Second
)

// countRelayLinks returns the number of neighbors that are relays and answer, up to minLinkCount.
func (o *Overlay) countRelayLinks() (count int) {
	for l, state := range o.links.All() {
		isCounted := state.role.isNeighbor() && l.GetRemoteAccess().IsRelay && l.IsResponsive() && !o.health.isSuspect(l)
		if count += int(encodeBool(isCounted)); count == minLinkCount {
			break
		}
	}
	return count
}

// areRelaysFull reports whether refusals keep this peer from filling even half of its slots with relays.
func (o *Overlay) areRelaysFull() bool { return o.selection.wasRefused && o.hasFewRelays() }

func (o *Overlay) hasFewRelays() bool {
	counts := o.countChosen()
	return 2*(counts.getTotal()-counts[stratumLeaf]) <= o.getQuotas().getTotal()
}

func (o *Overlay) lacksLinks(counts stratumCounts) bool {
	return counts.getTotal() < minLinkCount && o.countRelayLinks() < minLiveUsefulCount
}

// needsLeaves reports whether too few relays serve this peer, and they have had time to answer after its start.
// A link costs a slow leaf seconds of its downlink, which it may need for its own deadlines.
func (o *Overlay) needsLeaves(now time.Duration, counts stratumCounts) bool {
	lacksCapacity := counts[stratumLeaf] < extraLeafLinkCount && !o.access.IsRelay && o.areRelaysFull()
	return (o.lacksLinks(counts) || lacksCapacity) && o.isDue(now, o.startedAt+fastStartDuration+4*o.roundTrip)
}

// retireLeafLinks lets relays replace the links to leaves that have offered nothing, once relays fill most slots.
// Relays may have been full only for the first seconds of a network, and such a link makes both leaves forward surveys.
// The last slots may stay empty for long, so a leaf closes such a link other than kept at once, if a bootstrap peer has
// answered since it opened. Otherwise it may be the only path between these relays and the fleet.
func (o *Overlay) retireLeafLinks(now time.Duration, kept *linkState) {
	if o.hasFewRelays() || o.isUrgent() {
		return
	}
	for _, state := range slices.Clone(o.chosen) {
		if state.candidate.stratum != stratumLeaf || o.quality.isUseful(state) {
			continue
		}
		state.isRetiring = true
		if state != kept && !o.access.IsRelay && o.discovery.answeredAt > state.link.OpenedAt() {
			o.closeLink(now, state, link.ReasonEvicted)
		}
	}
}

// probeSilentDependents finds the inbound links of a leaf whose close was lost. Nothing else may use them for hours,
// and they make the leaf forward surveys. A live initiator behind NAT sends keep-alives.
func (o *Overlay) probeSilentDependents(now time.Duration) {
	if o.access.IsRelay {
		return
	}
	for l, state := range o.links.All() {
		if state.role == roleInbound && !l.GetRemoteAccess().IsPublic && o.isDue(now, l.LastSeen()+maxDependentSilence) {
			l.Probe()
			o.wakeAt(now + maxDependentSilence)
		}
	}
}

// getInboundLimit returns the number of shared slots for an applicant. A peer that finds few relays
// concludes that others find few too, and takes more links: slow delivery is better than none.
func (o *Overlay) getInboundLimit(who applicant) int {
	if o.config.Endpoint.IsRecoveringFromFade() && o.neighborCount > minLinkCount {
		return 0
	}
	if !who.isUrgent {
		return o.admission.limit * int(encodeBool(o.access.IsRelay))
	}
	counts, overflowLimit := o.countChosen(), min(scarcityFactor*o.admission.limit, maxInboundCount)
	if o.access.IsHub && who.slotIndex < minLiveUsefulCount {
		overflowLimit = min(scarcityFactor*scarcityFactor*o.admission.limit, scarcityFactor*maxInboundCount)
	}
	lacksRelays := counts[stratumHub]+counts[stratumPublic] < minLinkCount/2
	switch {
	case lacksRelays && o.access.IsPublic && who.slotIndex == 0:
		return max(overflowLimit, minScarceInboundCount)
	// Public relays that do not fill the book have slots for each other, but perhaps not for everybody behind NAT.
	case o.access.IsRelay && (lacksRelays || o.book.countPool(stratumPublic) < poolLimits[stratumPublic]):
		return overflowLimit
	case o.access.IsRelay:
		return o.admission.limit
	case lacksRelays || o.areRelaysFull():
		return min(overflowLimit, max(computeUplinkSlots(o.access), minLinkCount))
	}
	return maxSpurCount * int(encodeBool(who.class.isLeaf()))
}
