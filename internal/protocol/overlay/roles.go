package overlay

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// handleAccessChange follows a new estimate of the remote end of l, or if l is nil, of this peer.
func (o *Overlay) handleAccessChange(now time.Duration, l *link.Link) {
	if l != nil {
		if state := o.links.Get(l); state != nil && state.class != getApplicantClass(l.GetRemoteAccess()) {
			o.reclassifyLink(now, state)
		}
		return
	}
	old := o.access
	o.applyAccess(now)
	if getExactStratum(old) != getExactStratum(o.access) {
		o.scheduleRegistration(now)
	}
	if o.admission.limit < computeInboundLimit(old) || old.IsRelay && !o.access.IsRelay {
		o.admission.shedAt = min(o.admission.shedAt, now)
	}
	o.wakeAt(now)
}

// applyAccess derives the limits of this peer from its current estimate.
func (o *Overlay) applyAccess(now time.Duration) {
	o.access = o.config.Endpoint.GetAccessEstimate()
	if pace := getPace(o.access); pace != o.pace {
		o.pace = pace
		o.selection.resetBudgets(pace)
		o.restartPollTimer(now)
		o.quality.budget.SetLimits(now, newReplacementBudget(pace))
	}
	o.admission.setLimits(o.access)
	if o.book.limits = poolLimits; o.access.IsHub {
		o.book.limits[stratumHub] *= 2
	}
	// Replies to signals may take a tenth of the uplink, at about 60 bytes each. The upper limit bounds their CPU time.
	signalRate := min(max(1, float64(o.access.Uplink)/600), 500)
	o.signalBudget.SetLimits(now, wire.NewBudget(signalRate, 8+signalRate))
}

// reclassifyLink moves a link whose remote peer has changed its class to the slot of the new one.
func (o *Overlay) reclassifyLink(now time.Duration, state *linkState) {
	l := state.link
	class := getApplicantClass(l.GetRemoteAccess())
	if state.role == roleInbound {
		a := &o.admission
		hadReservedSlot := a.countSharedSlots(state.class) == 0
		a.counts[state.class]--
		if isFree, _ := a.findVictimClass(class, a.limit); hadReservedSlot && !isFree {
			l.Close(link.ReasonEvicted)
		}
		a.counts[class]++
		o.learnApplicant(now, l)
	}
	state.class = class
	if c := o.book.findCandidate(l.Certificate().Serial); c != nil && c.address == l.Address() && !c.stratum.contains(l.GetRemoteAccess()) {
		switch {
		case class == classSlowLeaf && state.role == roleChosen && o.countChosen().getTotal() > minLinkCount:
			l.Close(link.ReasonEvicted) // even offers would burden it
		case class.isLeaf(): // a fade usually passes, so the entry stays until a replacement is confirmed
			state.isRetiring = state.role == roleChosen
		case o.book.moveCandidate(c, getExactStratum(l.GetRemoteAccess())):
			o.markStateChanged(now)
		}
	}
	o.wakeAt(now)
}

// shedInboundLinks closes the inbound links that a faded uplink can no longer serve, those of slow peers first.
// A limit that has fallen by less than the error of a measurement closes none.
func (o *Overlay) shedInboundLinks(now time.Duration) {
	if !o.isDue(now, o.admission.shedAt) {
		return
	}
	o.admission.shedAt = wire.Never
	limit := 2 * o.admission.limit
	if !o.access.IsRelay {
		limit = maxSpurCount
	}
	// The links that a fade has made suspect still show that the others have an alternative.
	relayCount := 0
	var inbound []*linkState
	for l, state := range o.links.All() {
		relayCount += int(encodeBool(state.role.isNeighbor() && isPublicRelay(l.GetRemoteAccess())))
		if state.role == roleInbound && !o.isPinned(l) {
			inbound = append(inbound, state)
		}
	}
	limit += max(o.getQuotas().getTotal()-len(o.chosen), 0)
	if relayCount < minLinkCount/2 || len(inbound) <= limit {
		return
	}
	// The packets of a closed link would still pass the queue, and then be discarded.
	if inbound = slices.DeleteFunc(inbound, func(s *linkState) bool { return s.link.IsResponseQueued() }); len(inbound) == 0 {
		o.admission.shedAt = now + time.Second
		o.wakeAt(o.admission.shedAt)
		return
	}
	slowest := slices.MinFunc(inbound, func(a, b *linkState) int {
		return cmp.Compare(a.link.GetRemoteAccess().Uplink, b.link.GetRemoteAccess().Uplink)
	})
	// The packets that close a link are not retransmitted, so they are paced to fit the uplink's full queue.
	o.admission.shedAt = now + o.access.Uplink.ComputeTransmitTime(3*slowest.link.ComputeWireSize(0))
	o.closeLink(now, slowest, link.ReasonEvicted)
}
