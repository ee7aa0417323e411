package reconcile

import (
	"crypto/ed25519"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// Requests are paced at downlinkShare of the downlink and processorShare of one core, with bursts of
	// pacingBurst. Neither the modem's queue nor the verification queue then grows, so live orders pass.
	downlinkShare  = 0.88
	processorShare = 0.92
	pacingBurst    = 100 * time.Millisecond
	minBurstBytes  = 2400
	// Nothing is requested while the downlink's backlog is above backlogBytes, within these bounds.
	// The upper one is below the backlog at which broadcast stops asking for live orders.
	backlogBytes    = 4000
	minBacklogLimit = 150 * time.Millisecond
	maxBacklogLimit = time.Second
	// yieldFactor divides the rate of catch-up bodies while live bodies need more than yieldBacklogTime.
	yieldFactor      = 4
	yieldBacklogTime = 250 * time.Millisecond

	// maxOutstandingBytes bounds the reassembly memory, and maxTransfers the state for one partner.
	maxOutstandingBytes = 4 << 20
	maxTransfers        = 512
	// A partner's window starts at initialSourceWindow, and grows only by what it delivers in time.
	initialSourceWindow = 32 << 10
	minSourceWindow     = 2 << 10
	maxSourceWindow     = 768 << 10

	envelopeBytes       = 290 // typical, with three signatures and framing
	packetOverheadBytes = 60
	typicalPacketBytes  = 1200

	// maxSkippedOrders bounds the search past orders whose sources have no room.
	maxSkippedOrders = 64
	// meteredPenalty makes a metered partner the last resort, and failurePenalty one that has just failed.
	meteredPenalty = 10 * time.Second
	failurePenalty = 20 * time.Second
	// secondSenderPenalty keeps a slow peer's catch-up at its feeder, whose queue lets live orders overtake it.
	secondSenderPenalty = 15 * time.Second
	// maxNotHeldRun refusals in a row end the assumption that a partner holds what others listed.
	maxNotHeldRun = 24

	// pollInterval is how often conditions without an event are checked: the disk and broadcast's progress.
	pollInterval = 250 * time.Millisecond
	// minLiveDeferral is the least time that broadcast gets for an order before catch-up fetches it too.
	minLiveDeferral = 8 * time.Second
)

// fetcher holds the limits that all partners share.
type fetcher struct {
	byteBudget       wire.Budget
	burstBytes       float64
	backlogLimit     time.Duration
	processorBudget  wire.Budget // in seconds
	overdueBudget    wire.Budget // in repeated requests for urgent orders
	outstandingBytes int
	deliveredAt      time.Duration // by any partner
	isDraining       bool          // few orders are missing, the budgets are idle, and there are several sources
	partials         []*partial
}

func newFetcher(class record.LinkClass) fetcher {
	burstBytes := float64(max(computeBytesIn(pacingBurst, class.DownlinkKbit), minBurstBytes))
	return fetcher{
		byteBudget:   wire.NewBudget(downlinkShare*link.ConvertToBytesPerSecond(class.DownlinkKbit), burstBytes),
		backlogLimit: min(max(link.ComputeTransmitTime(backlogBytes, class.DownlinkKbit), minBacklogLimit), maxBacklogLimit),
		burstBytes:   burstBytes, deliveredAt: minTime, processorBudget: wire.NewBudget(processorShare, pacingBurst.Seconds()),
		overdueBudget: wire.NewBudget(overdueRate, overdueBurst),
	}
}

// estimateTransferBytes returns the downlink bytes of an order with the given payload size.
func estimateTransferBytes(payloadSize int) int {
	size := payloadSize + envelopeBytes
	return size + size*packetOverheadBytes/typicalPacketBytes
}

// estimateEnvelopeBytes returns a generous size of an envelope without its payload, whatever the threshold.
func (r *Reconciler) estimateEnvelopeBytes() int {
	return envelopeBytes + r.orderSet.Chain().Head().Threshold*ed25519.SignatureSize
}

func (r *Reconciler) estimateVerificationTime() time.Duration {
	return time.Duration(r.orderSet.Chain().Head().Threshold) * r.config.PublicKeyCost
}

// estimateCompletionTime returns how long p would take to deliver size more bytes.
func (p *partner) estimateCompletionTime(size int) time.Duration {
	class := p.getClass()
	estimate := max(p.latency, 2*p.link.RoundTrip()) + link.ComputeTransmitTime(p.outstandingBytes+size, class.UplinkKbit)
	if class.Metered {
		estimate += meteredPenalty
	}
	return estimate
}

// round is one pass over the missing orders, which ends with one request to each chosen partner.
type round struct {
	*Reconciler
	now              time.Duration
	feeder           *partner // or nil
	sources          []source
	outstandingLimit int
	isYielding       bool
	skippedCount     int
	unavailable      []*missingOrder
}

// source is a usable partner, with the request that a round builds for it.
type source struct {
	*partner
	request       Request
	responseBytes int // estimated, for request
}

func (s *source) hasRoom(now time.Duration, size int) bool {
	return now >= s.busyUntil && len(s.transfers) < maxTransfers && len(s.request.Items) < MaxRequestItems &&
		(s.outstandingBytes == 0 || s.outstandingBytes+size <= s.window)
}

// requestOrders requests missing orders, small before large and new before old, as far as the budgets allow.
func (r *Reconciler) requestOrders(now time.Duration) {
	f := &r.fetcher
	if r.missing.getCount() == 0 {
		f.isDraining = false
		return
	}
	// Waiting for half a burst lets requests share packets.
	if !r.isDue(now, max(f.byteBudget.ReadyAt(now, f.burstBytes/2), f.processorBudget.ReadyAt(now, pacingBurst.Seconds()/2))) {
		return
	}
	// The pacing knows only its own estimates. Whatever else arrives (live orders, acknowledgements, floods) shows
	// as a backlog, which must drain first. Only a few small orders do not wait: the push has probably missed them.
	// A feeder holds its responses back itself.
	backlog := r.config.Endpoint.DownlinkBacklog(link.PriorityOrder)
	feeder := r.findUsableFeeder(now)
	isOverloaded := feeder == nil && !r.isDue(now, now+backlog-f.backlogLimit)
	if isOverloaded && r.missing.isBacklogged() {
		return
	}
	pass := round{Reconciler: r, now: now, feeder: feeder}
	pass.isYielding = r.config.LiveBacklog() > computeBytesIn(yieldBacklogTime, r.config.Link.DownlinkKbit)
	roundTrip := wire.Never
	for _, p := range r.partners.All() {
		if r.isUsable(now, p) {
			r.isDue(now, p.busyUntil)
			pass.sources, roundTrip = append(pass.sources, source{partner: p}), min(roundTrip, p.link.MinRoundTrip())
		}
	}
	if len(pass.sources) == 0 {
		return
	}
	// At 20% loss, a request and a response of many packets take about six round trips.
	pass.outstandingLimit = min(max(computeBytesIn(time.Second+6*roundTrip, r.config.Link.DownlinkKbit), 2*minBurstBytes), maxOutstandingBytes)

	// A processor that cannot keep up with small orders leaves the downlink idle. One larger order
	// in each round uses it, at the cost of one verification, instead of waiting for the end.
	if !pass.isYielding && len(r.missing.bySize[sizeSmall]) > maxSkippedOrders &&
		f.byteBudget.Available(now) >= float64(estimateTransferBytes(record.MaxPayloadSize))+f.burstBytes/4 &&
		pass.requestSizeClass(sizeLarge, 1) == 0 {
		pass.requestSizeClass(sizeMedium, 1)
	}
	pass.requestSizeClass(sizeSmall, maxMissingOrders)
	if !isOverloaded {
		pass.requestPieces()
		pass.requestSizeClass(sizeMedium, maxMissingOrders)
		pass.requestSizeClass(sizeLarge, maxMissingOrders)
	}

	isDraining := len(pass.sources) > 1 && f.outstandingBytes <= maxDrainingBytes && !isOverloaded && pass.hasBudget() &&
		!pass.isYielding && !r.missing.isBacklogged()
	if isDraining && !f.isDraining {
		r.wakeAt(now) // for the deadlines of the hedges
	}
	f.isDraining = isDraining
	for _, s := range pass.sources {
		if len(s.request.Items) > 0 {
			r.sendUrgent(s.partner, KindRequest, s.request.Encode())
			r.wakeAt(now) // to find the next deadline, or to go on after a full request
		}
	}
	for _, order := range pass.unavailable {
		if order.lister != nil { // the round may have met it twice
			r.dropMissing(now, order)
		}
	}
}

// findUsableFeeder returns a slow peer's feeder if it can serve the catch-up, or nil.
func (r *Reconciler) findUsableFeeder(now time.Duration) *partner {
	if l := r.config.GetFeeder(); l != nil {
		if p := r.partners.Get(l); p != nil && p.isAhead && overlay.IsRelay(*p.getClass()) && r.isUsable(now, p) {
			return p
		}
	}
	return nil
}

// hasBudget reports whether the round may request more.
func (pass *round) hasBudget() bool {
	f := &pass.fetcher
	if f.outstandingBytes >= pass.outstandingLimit {
		return false
	}
	if pass.orderSet.UnwrittenBytes()+2*f.outstandingBytes >= orderset.MaxCatchUpBacklogBytes {
		pass.wakeAt(pass.now + pollInterval/8)
		return false
	}
	return f.byteBudget.Available(pass.now) >= 0 && f.processorBudget.Available(pass.now) >= 0
}

// requestSizeClass requests up to countLimit orders of one size class, and returns their number.
func (pass *round) requestSizeClass(sizeClass, countLimit int) (count int) {
	pass.skippedCount = 0
	for _, order := range pass.missing.bySize[sizeClass] {
		if order.isRequested || pass.hasEnvelope(order) {
			continue
		}
		switch {
		case count == countLimit || pass.skippedCount >= maxSkippedOrders || !pass.hasBudget():
			return count
		case pass.config.IsSealPendingAt(order.IssuedAt):
			pass.skippedCount++
		case !pass.isLeftToBroadcast(order):
			if pass.requestOrder(order); order.isRequested {
				count++
			}
		}
	}
	return count
}

// isLeftToBroadcast reports whether broadcast is fetching order and has not had its time yet.
func (pass *round) isLeftToBroadcast(order *missingOrder) bool {
	isLive := pass.config.IsLive(order.ID.Prefix())
	if isLive && order.liveUntil == 0 {
		order.liveUntil = pass.now + minLiveDeferral
		if classifySize(order.PayloadSize) != sizeSmall {
			order.liveUntil += 4 * link.ComputeTransmitTime(max(pass.config.LiveBacklog(), order.PayloadSize), pass.config.Link.DownlinkKbit)
		}
	}
	// While other live bodies fill the downlink, a second fetch gains nothing, even if the first has stalled.
	// A backlog alone does not show that: neighbors that stall keep it high on an idle downlink.
	isQueued := order.liveUntil != 0 && pass.isYielding && pass.config.Endpoint.IsDownlinkBusy() && classifySize(order.PayloadSize) != sizeSmall
	pass.missing.setDeferred(order, isQueued || isLive && pass.now < order.liveUntil)
	if order.isDeferred {
		pass.wakeAt(pass.now + 4*pollInterval)
	}
	return order.isDeferred
}

func (pass *round) requestOrder(order *missingOrder) {
	item, size := RequestItem{ID: order.ID, Value: order.PayloadSize}, estimateTransferBytes(order.PayloadSize)
	s := pass.chooseSource(order, size)
	if s == nil {
		return
	}
	if pass.needsPieces(order, s.partner) {
		if !pass.startPartial(order) {
			pass.skippedCount++
			return
		}
		item.Value, size = 0, estimateTransferBytes(0)
	}
	order.isRequested = true
	pass.fetcher.processorBudget.Charge(pass.now, pass.estimateVerificationTime().Seconds())
	pass.addTransfer(s, order, item, size)
}

// chooseSource returns the partner that would deliver size bytes of order first, or nil if the order must wait.
// It prefers waiting for a fast partner to asking a much slower one.
func (pass *round) chooseSource(order *missingOrder, size int) *source {
	var chosen *source
	chosenTime, bestTime := wire.Never, wire.Never
	isListerOnly := order.isListerOnly && slices.ContainsFunc(pass.sources, func(s source) bool { return order.isListedBy(s.partner) })
	isUrgent := pass.isUrgent(order)
	for index := range pass.sources {
		s := &pass.sources[index]
		mayHold := s.isAhead && s.notHeldRun < maxNotHeldRun && order.IssuedAt <= s.digest.Until && !isListerOnly
		if !mayHold && !order.isListedBy(s.partner) || pass.refused.contains(order.ID, s.partner) || s.hasOverdueTransfer(order) {
			continue
		}
		estimate := s.estimateCompletionTime(size)
		if isUrgent && s.responseBytes+size > expressBurstBytes {
			estimate += bulkRoundTripCount * s.link.RoundTrip()
		}
		if pass.feeder != nil && s.partner != pass.feeder {
			estimate += secondSenderPenalty
		}
		if s.partner == order.lastFailed {
			estimate += failurePenalty
		}
		bestTime = min(bestTime, estimate)
		if estimate < chosenTime && s.hasRoom(pass.now, size) {
			chosen, chosenTime = s, estimate
		}
	}
	switch {
	case bestTime == wire.Never && order.overdueCount == 0:
		pass.unavailable = append(pass.unavailable, order)
	case chosen != nil && chosenTime <= 2*bestTime+time.Second:
		return chosen
	default:
		pass.skippedCount++
	}
	return nil
}

func (pass *round) addTransfer(s *source, order *missingOrder, item RequestItem, size int) {
	f := &pass.fetcher
	if len(s.request.Items) == 0 {
		s.request.FirstTag = s.nextTag
	}
	s.request.Items = append(s.request.Items, item)
	s.responseBytes += size
	s.outstandingBytes += size
	f.outstandingBytes += size
	t := transfer{order: order, item: item, tag: s.nextTag, size: size, charge: size, sentAt: pass.now}
	t.queueTime = link.ComputeTransmitTime(s.outstandingBytes, s.getClass().UplinkKbit) +
		link.ComputeTransmitTime(f.outstandingBytes+pass.config.LiveBacklog(), pass.config.Link.DownlinkKbit)
	t.expectedTime = 4*s.link.RetransmitTimeout() + t.queueTime
	if pass.isYielding && classifySize(order.PayloadSize) != sizeSmall {
		t.charge *= yieldFactor
	}
	f.byteBudget.Charge(pass.now, float64(t.charge))
	s.transfers = append(s.transfers, t)
	s.nextTag++
}
