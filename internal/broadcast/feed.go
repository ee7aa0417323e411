package broadcast

import (
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/wire"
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
)

// feed is the state of a slow peer.
type feed struct {
	feeder          *neighbor
	chosenAt        time.Duration
	statedRoundTrip time.Duration // in the last subscription
	requestBudget   wire.Budget   // envelopes from reliable neighbors other than the feeder
	audit           audit
	arrivals        []arrival // in order of publication
	earlyPieces     []earlyPiece
}

func newFeed(class record.LinkClass) *feed {
	requestRate := requestShare * link.ConvertToBytesPerSecond(class.DownlinkKbit) / typicalEnvelopeSize
	return &feed{requestBudget: wire.NewBudget(requestRate, requestRate*requestPeriod.Seconds()), audit: newAudit()}
}

// service holds the times of a neighbor's last offer, request, delivery and failure, or 0 before the first.
type service struct{ offeredAt, askedAt, servedAt, failedAt time.Duration }

func (b *Broadcaster) isFeeder(n *neighbor) bool { return b.feed != nil && n == b.feed.feeder }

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

// hasOutlivedFeeder reports whether n has offered an order so long after the feeder's last packet that jitter cannot explain it.
func (b *Broadcaster) hasOutlivedFeeder(n *neighbor) bool {
	return b.feed.feeder == nil || n.service.offeredAt > b.feed.feeder.link.LastHeard()+b.bestRoundTrip*2/3
}

// rateSource ranks a neighbor as a source for a slow peer; more is better. Round trips say little, as the peer's own link dominates them.
func (b *Broadcaster) rateSource(now time.Duration, n *neighbor) float64 {
	s := &n.service
	score := math.Sqrt(n.getWeight() * (0.01 + n.reliability*n.reliability))
	if n.link.HasWasteDebt() {
		score /= 8
	}
	if s.servedAt > 0 {
		score *= 2
	}
	if s.failedAt > 0 && now-s.failedAt < failureMemory {
		score *= 0.001 + 0.1*float64(now-s.failedAt)/float64(failureMemory)
	}
	// Whatever stopped the feeder may have stopped others, so the more recent an offer, the better.
	switch age := now - s.offeredAt; {
	case s.offeredAt == 0 || age > failureMemory:
		return score * (0.02 + n.subscription.offerRate) / 50
	case age > 2*maxAnnouncementPeriod:
		return score / 10
	case age > b.bestRoundTrip/4 && !b.hasOutlivedFeeder(n):
		return score / 7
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
	if f.feeder, f.chosenAt, b.grantAt = best, now, now; best == nil {
		return
	}
	b.subscribe(best, uint8(min(max(computeAffordableCopies(b.config.Link), 1), maxCopiesPerLink)))
	for _, order := range b.listMissing() {
		if order.feederAskedAt = 0; order.isCredible() {
			b.askFeeder(now, order)
		}
	}
}

// handleFedAnnouncement follows the announcement of a missing order to a slow peer.
func (b *Broadcaster) handleFedAnnouncement(now time.Duration, announcer *neighbor, order *missingOrder) {
	b.grantAt = min(b.grantAt, now+requestTimerResolution)
	n := b.feed.feeder
	if n == nil {
		order.deadline = now
		return
	}
	if len(order.offers) == 1 { // the feeder has the time to retransmit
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
	if order.requestedCount == 0 {
		order.deadline = max(order.deadline, min(now+2*b.getRequestTimeout(b.feed.feeder), order.announcedAt+maxFeederWait))
	}
}

// handleFedEnvelope accounts for a new order from n, and returns the estimated time of its publication.
func (b *Broadcaster) handleFedEnvelope(now time.Duration, n *neighbor, order *record.VerifiedOrder) time.Duration {
	offeredAt := now
	if missing := b.missing[order.ID().Prefix()]; missing != nil {
		offeredAt = missing.announcedAt
	}
	b.recordService(now, n, offeredAt, len(order.Encode()))
	b.addArrival(offeredAt-b.bestRoundTrip, order.Header().PayloadSize)
	return offeredAt - b.bestRoundTrip
}

// recordService notes a new envelope or piece of the given size from n.
//
// On a single-copy downlink, envelopes queue at the feeder. It sends the oldest first, and has now reached those
// announced at reachedAt. Requesting a later one elsewhere would double the load of a link that is already behind.
// An earlier one has the time of one retransmission left. The feeder earns such delays only by what it delivers.
func (b *Broadcaster) recordService(now time.Duration, n *neighbor, reachedAt time.Duration, size int) {
	n.service.servedAt = now
	if !b.isFeeder(n) || !isSingleCopy(b.config.Link) {
		return
	}
	for _, order := range b.missing {
		if order.requestedCount == 0 && !order.isOvertaken {
			order.isOvertaken = max(order.announcedAt, order.feederAskedAt+b.getReplyTime(n)) < reachedAt-b.getRoundTrip(n)/4
			order.queueTime += b.computeServiceTime(n, 2*(size+packetOverhead))
			order.deadline = max(order.deadline, min(now+b.getRequestTimeout(n)*4/5, order.announcedAt+maxPushWait+order.queueTime))
		}
	}
}
