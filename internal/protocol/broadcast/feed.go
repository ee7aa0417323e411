package broadcast

import (
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A slow peer takes envelopes and pieces from one neighbor, its feeder. The queue then stands at that sender, where
// envelopes and retransmissions overtake pieces, and not in the network, where they could not. The announcements of
// the other neighbors audit the feeder. journal/slow-feeder.md has the measurements behind the values in the feed files.
const (
	// failureMemory is how long a failure ranks a neighbor below those without one.
	failureMemory = 30 * time.Second
	// maxFeederRoundTrip bounds what the feeder's own round trip counts for, since it can feign a long one.
	maxFeederRoundTrip = 4 * time.Second

	// Other neighbors are asked for an order at most maxPushWait after its announcement, or maxFeederWait if the feeder
	// was asked first. That leaves time for two attempts within the 30 s deadline.
	maxPushWait   = 10 * time.Second
	maxFeederWait = 12500 * time.Millisecond
	// Their answers may take requestShare of the downlink, saved up over requestPeriod. Beyond that, duplicates
	// would make further envelopes late.
	requestShare  = 0.1
	requestPeriod = 35 * time.Second
	// They may take more while the downlink is idle for want of a feeder that works.
	idleRequestShare  = 0.6
	idleRequestPeriod = 3 * time.Second
)

// feed is the state of a slow peer.
type feed struct {
	feeder                           *neighbor
	chosenAt                         time.Duration
	probedAt                         time.Duration // of the last probeSuccessors
	startedAt                        time.Duration
	streamDueAt                      time.Duration // when the feeder first owed streamCount messages, or wire.Never
	statedRoundTrip                  time.Duration // in the last subscription
	requestBudget, idleRequestBudget wire.Budget   // envelopes from reliable neighbors other than the feeder
	audit                            audit
	arrivals                         []arrival // in order of publication
	earlyPieces                      []earlyPiece
}

func newFeed(now time.Duration, class record.LinkClass) *feed {
	newBudget := func(share float64, period time.Duration) wire.Budget {
		rate := share * link.ConvertToBytesPerSecond(class.DownlinkKbit) / typicalEnvelopeSize
		return wire.NewBudget(rate, rate*period.Seconds())
	}
	return &feed{startedAt: now, requestBudget: newBudget(requestShare, requestPeriod), idleRequestBudget: newBudget(idleRequestShare, idleRequestPeriod), audit: newAudit()}
}

// service holds the times of a neighbor's last offer, request, delivery and failure, or 0 before the first.
type service struct {
	offeredAt, askedAt, servedAt, failedAt time.Duration
	// isProven means that it has delivered in time since its last failure. Offers cost an attacker nothing.
	isProven bool
	// lostCount is the number of pieces that it has claimed to send since its last delivery.
	lostCount int
	// solicitedCount envelopes may still come for the last backfill request. Duplicates among them are not its fault.
	solicitedCount int
}

func (b *Broadcaster) isFeeder(n *neighbor) bool { return b.feed != nil && n == b.feed.feeder }

// GetFeeder returns the link to a slow peer's feeder, or nil.
func (b *Broadcaster) GetFeeder() *link.Link {
	if b.feed == nil || b.feed.feeder == nil {
		return nil
	}
	return b.feed.feeder.link
}

func (b *Broadcaster) computeServiceTime(n *neighbor, size int) time.Duration {
	return link.ComputeTransmitTime(size, min(b.config.Link.DownlinkKbit/b.feed.audit.slowdown, n.class.UplinkKbit))
}

// getReplyTime returns the time within which n has usually answered a request or a grant.
func (b *Broadcaster) getReplyTime(n *neighbor) time.Duration {
	return b.bestRoundTrip*3/4 + b.getRoundTrip(n) + b.computeServiceTime(n, typicalEnvelopeSize)
}

// getGapLimit returns the longest gap that jitter and loss cause in a stream from n.
func (b *Broadcaster) getGapLimit(n *neighbor) time.Duration {
	return b.getRoundTrip(n)/2 + b.computeServiceTime(n, 7*typicalEnvelopeSize)
}

// getFeederRoundTrip returns the least round trip to the feeder. Under large jitter, the samples of all links estimate
// it better than the few of its own.
func (b *Broadcaster) getFeederRoundTrip() time.Duration {
	return max(b.bestRoundTrip*9/8, b.feed.feeder.link.MinRoundTrip()-b.bestRoundTrip*3/2)
}

// hasOutlivedFeeder reports whether n, which has offered orders and owes no acknowledgement,
// has been heard so long after the feeder's last packet that jitter cannot explain it.
func (b *Broadcaster) hasOutlivedFeeder(n *neighbor) bool {
	return b.feed.feeder == nil || n.service.offeredAt > 0 && n.link.UnansweredSince() == wire.Never && n.link.LastHeard() > b.feed.feeder.link.LastHeard()+b.bestRoundTrip*2/3
}

// rateSource ranks a neighbor as a source for a slow peer; more is better. Round trips say little, as the peer's own link dominates them.
func (b *Broadcaster) rateSource(now time.Duration, n *neighbor) float64 {
	s := &n.service
	score := math.Sqrt(n.getWeight() * (0.01 + n.reliability*n.reliability))
	if n.link.HasWasteDebt() {
		score /= 8
	}
	if s.isProven {
		score *= 10
	}
	if s.failedAt > 0 && now-s.failedAt < failureMemory {
		score *= 0.001 + 0.1*float64(now-s.failedAt)/float64(failureMemory)
	}
	if n.link.UnansweredSince() < now-b.getReplyTime(n)/2 {
		score /= 10
	}
	// Whatever stopped the feeder may have stopped others, so the more recent an offer, the better.
	switch age := now - s.offeredAt; {
	case s.offeredAt == 0 || age > failureMemory:
		return score * (0.02 + n.subscription.offerRate) / 50
	case age > 2*maxAnnouncementPeriod && !s.isProven:
		return score / 10
	case !b.hasOutlivedFeeder(n) && now-b.feed.feeder.link.LastHeard() >= b.getGapLimit(b.feed.feeder):
		return score / 15
	}
	return score
}

// reviewFeeder replaces a feeder whose link has closed, one that is a leaf, and an idle one that has never served,
// if a better one is at hand. Any other stays until it fails an audit.
func (b *Broadcaster) reviewFeeder(now time.Duration) {
	f := b.feed
	if n := f.feeder; n == nil || !n.link.IsOpen() || !n.isRelay || n.service.servedAt == 0 && len(b.missing)+len(b.getFetches()) == 0 {
		b.chooseFeeder(now)
	}
	if f.feeder != nil && b.getFeederRoundTrip() < f.statedRoundTrip*15/16 {
		b.subscribe(f.feeder, f.feeder.subscription.copies)
	}
}

// chooseFeeder subscribes to the best neighbor, and asks it for the orders that it would have pushed.
func (b *Broadcaster) chooseFeeder(now time.Duration) {
	f := b.feed
	var best *neighbor
	bestScore := 0.0
	for _, n := range b.neighbors {
		if score := b.rateSource(now, n); score > bestScore {
			best, bestScore = n, score
		}
	}
	if best == f.feeder {
		return
	}
	if f.feeder != nil {
		f.feeder.service.askedAt = now
		b.subscribe(f.feeder, 0)
		b.settleGrants(f.feeder)
	}
	if f.feeder, f.chosenAt, f.streamDueAt, b.grantAt = best, now, wire.Never, now; best == nil {
		return
	}
	b.subscribe(best, uint8(min(max(computeAffordableCopies(b.config.Link), 1), maxCopiesPerLink)), b.encodeBackfill(now)...)
	best.service.askedAt, best.service.solicitedCount = now, recentOrderCount
	isTrialDue := !best.service.isProven
	for _, order := range b.listMissing() {
		if order.feederAskedAt, order.queueTime, order.isOvertaken = 0, 0, false; !order.isCredible() {
			continue
		}
		b.askFeeder(now, order)
		// Other neighbors are asked for one order too, so that a proven successor is at hand if this feeder fails.
		if isTrialDue && len(order.getPendingOffers()) == 0 && len(order.offers)-order.requestedCount > 2 {
			order.deadline, isTrialDue = now, false
			b.requestFromNextAnnouncers(now, order, 2, b.computeRequestWindow())
		}
	}
}

// isFeederServing reports whether the feeder has lately delivered something.
func (b *Broadcaster) isFeederServing(now time.Duration) bool {
	n := b.feed.feeder
	return n != nil && n.service.servedAt > b.feed.chosenAt && now-n.service.servedAt < 2*b.getGapLimit(n)
}

// selectRequestBudget returns the budget for requests to neighbors other than the feeder.
func (b *Broadcaster) selectRequestBudget(now time.Duration) *wire.Budget {
	if n := b.feed.feeder; n == nil || !b.isFeederServing(now) && now-b.feed.audit.filledUntil > b.getGapLimit(n)/2 {
		return &b.feed.idleRequestBudget
	}
	return &b.feed.requestBudget
}

// handleFedAnnouncement follows the announcement of a missing order to a slow peer.
func (b *Broadcaster) handleFedAnnouncement(now time.Duration, announcer *neighbor, order *missingOrder) {
	b.grantAt = min(b.grantAt, now+requestTimerResolution)
	n := b.feed.feeder
	if n == nil {
		order.deadline, b.reviewAt = now, now
		return
	}
	switch {
	case len(order.offers) > 1:
	case len(b.missing) == 1 && !b.isFeederServing(now): // the answer proves a successor, in case the feeder has failed
		order.deadline, order.isTrial = now+b.getGapLimit(n)*3/5, true
	default: // the feeder has the time to retransmit
		order.deadline = now + min((b.getReplyTime(n)+b.getGapLimit(n))*4/3, maxPushWait)
	}
	// A new feeder has announced, and so will not push, what it got before the subscription.
	if announcer == n || now < b.feed.chosenAt+2*b.getReplyTime(n) {
		b.askFeeder(now, order)
	}
}

// askFeeder requests an order that the feeder has not pushed, once. It needs no window, since the feeder paces its answers.
func (b *Broadcaster) askFeeder(now time.Duration, order *missingOrder) {
	if order.feederAskedAt > 0 {
		return
	}
	order.feederAskedAt = now
	b.sendRequest(now, b.feed.feeder, order)
	switch timeout := b.getRequestTimeout(b.feed.feeder); {
	case b.feed.feeder.service.isProven:
		order.deadline = max(order.deadline, min(now+2*timeout, order.announcedAt+maxFeederWait), now+timeout)
	case order.requestedCount == 0 && !order.isTrial:
		order.deadline = max(order.deadline, min(now+2*timeout, order.announcedAt+maxFeederWait))
	}
}

// handleFedEnvelope accounts for a new order from n, and returns the estimated time of its publication.
func (b *Broadcaster) handleFedEnvelope(now time.Duration, n *neighbor, order *record.VerifiedOrder) time.Duration {
	offeredAt := now
	if missing := b.missing[order.ID().Prefix()]; missing != nil {
		offeredAt = missing.announcedAt
		if missing.blamedCount > 0 {
			b.trustOffers(n)
		}
		n.service.isProven = n.service.isProven || findOffer(missing.getPendingOffers(), n) >= 0
	}
	b.recordService(now, n, offeredAt, len(order.Encode()))
	b.addArrival(offeredAt-b.bestRoundTrip, order.Header().PayloadSize)
	return offeredAt - b.bestRoundTrip
}

// trustOffers follows the delivery by n of an order that failed feeders lacked. They were at fault, so its other offers are probably true too.
func (b *Broadcaster) trustOffers(n *neighbor) {
	for _, order := range b.missing {
		if findOffer(order.offers, n) >= 0 {
			order.blamedCount = 0
		}
	}
}

// recordService notes a new envelope or piece of the given size from n.
//
// In a backlog, envelopes queue at the feeder. It sends the oldest first, and has now reached those
// announced at reachedAt. Requesting a later one elsewhere would double the load of a link that is already behind.
// On a single-copy downlink, an earlier one has the time of one retransmission left.
// The feeder earns such delays only by what it delivers.
func (b *Broadcaster) recordService(now time.Duration, n *neighbor, reachedAt time.Duration, size int) {
	n.service.servedAt, n.service.lostCount = now, 0
	if !b.isFeeder(n) {
		return
	}
	n.service.isProven = true
	for _, order := range b.missing {
		if !order.isOvertaken {
			order.isOvertaken = max(order.announcedAt, order.feederAskedAt+b.getReplyTime(n)) < reachedAt-b.getRoundTrip(n)/4
			order.queueTime += b.computeServiceTime(n, 2*(size+packetOverhead))
			if !order.isOvertaken || isSingleCopy(b.config.Link) {
				order.deadline = max(order.deadline, min(now+b.getRequestTimeout(n)*4/5, max(order.announcedAt, order.feederAskedAt)+maxPushWait+order.queueTime))
			}
		}
	}
}
