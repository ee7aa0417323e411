package broadcast

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// minEagerLinkCount pushes hide a few droppers without any timeout. Peers with fast uplinks choose more,
	// because many others wait for them.
	minEagerLinkCount = 4
	maxEagerLinkCount = 16
	maxCopiesPerLink  = 2
	// maxMissRate is the accepted probability that all pushes are lost. It is per order and peer, so
	// it has to be small against the size of a fleet.
	maxMissRate = 1e-5

	// maxEagerBacklog is the transfer time of pending bodies above which a peer halves its pushes.
	maxEagerBacklog = 2 * time.Second

	// offerRateGain is the weight of one order in a neighbor's offer rate.
	offerRateGain = 0.35
	// minOfferRate is reached after two orders that a new neighbor has not offered.
	minOfferRate = 0.3
	// incumbentAdvantage keeps noise from changing subscriptions.
	incumbentAdvantage = 2
)

// subscription is what this peer asked one neighbor to push, and how useful the neighbor has been.
type subscription struct {
	copies uint8
	// offerCount counts the neighbor's offers since the last review. A subscribed neighbor must push to be counted.
	offerCount               int
	creditedSlots, sentSlots uint32 // bits of recentOrders: those it has credit for, and those whose envelope it has sent
	offerRate                float64
	// penalty grows each time the neighbor loses its subscription for silence, because announcing
	// without pushing would otherwise win it back.
	penalty float64
}

func newSubscription() subscription { return subscription{offerRate: 0.7, penalty: 1} }

// GetOfferRate returns the share of recent orders that the neighbor at l has offered. A new neighbor starts at 0.7.
func (b *Broadcaster) GetOfferRate(l *link.Link) float64 {
	if n := b.byLink.Get(l); n != nil {
		return n.subscription.offerRate
	}
	return 0
}

type offerType uint8

const (
	offerAnnounced offerType = iota
	offerPushed
	offerPushedFirst
)

// creditOffer records that n has offered a verified order. It returns false for an order that is old,
// or whose envelope n has sent before.
func (b *Broadcaster) creditOffer(now time.Duration, n *neighbor, prefix uint64, how offerType) bool {
	s, slot := &n.subscription, slices.Index(b.recent.prefixes[:], prefix)
	if slot < 0 || s.sentSlots>>slot&1 == 1 {
		return false
	}
	if how != offerAnnounced {
		s.sentSlots |= 1 << slot
	}
	if s.creditedSlots>>slot&1 == 1 {
		return true
	}
	if how != offerAnnounced || n.isReliable() {
		b.config.OnOffered(now, n.link, how == offerPushedFirst)
	}
	if how != offerAnnounced || s.copies == 0 {
		s.creditedSlots |= 1 << slot
		s.offerCount++
	}
	return true
}

// scheduleReview waits for the offers of the current order, and for further changes of neighbors.
func (b *Broadcaster) scheduleReview(now time.Duration) {
	b.reviewAt = min(b.reviewAt, now+500*time.Millisecond+getAnnouncementPeriod(b.config.Link))
}

// planPushes returns the number of neighbors that should push each envelope, and the number of copies from each.
func planPushes(class record.LinkClass, neighborCount int, lossRate float64) (linkCount int, copies uint8) {
	affordableCount := max(1, computeAffordableCopies(class))
	if class.Metered { // one push keeps it under twice the bytes that it delivers
		affordableCount = 1
	}
	linkCount = min(max(minEagerLinkCount, int(3*math.Sqrt(class.UplinkKbit/1000))), maxEagerLinkCount, affordableCount, neighborCount)
	if linkCount*maxCopiesPerLink <= affordableCount && math.Pow(lossRate, float64(linkCount)) > maxMissRate {
		return linkCount, maxCopiesPerLink
	}
	return linkCount, 1
}

// estimateCost ranks a neighbor as a source of envelopes; less is better. A fast uplink stands for a position
// near the center of the overlay, as well as for a short queue.
func (b *Broadcaster) estimateCost(n *neighbor) float64 {
	latency := n.link.MinRoundTrip()/2 + link.ComputeTransmitTime(16<<10, n.class.UplinkKbit) + 10*time.Millisecond
	cost := latency.Seconds() * n.subscription.penalty / (0.02 + n.subscription.offerRate)
	if n.class.Metered || !n.link.IsResponsive() {
		cost *= 100
	}
	if n.subscription.copies > 0 {
		cost /= incumbentAdvantage
	}
	return cost
}

// rankLeaves moves a relay's leaves behind the other neighbors, and returns linkCount without them, since a subscription
// makes a leaf upload. But a relay to which fewer than two relays offer orders may have no other path, and keeps them.
func (b *Broadcaster) rankLeaves(ranked []*neighbor, linkCount int) int {
	relays, leaves, offeringCount := []*neighbor(nil), []*neighbor(nil), 0
	for _, n := range ranked {
		if !n.isRelay {
			leaves = append(leaves, n)
			continue
		}
		if relays = append(relays, n); n.subscription.offerRate > minOfferRate {
			offeringCount++
		}
	}
	if offeringCount >= 2 || len(leaves) == 0 {
		copy(ranked, append(relays, leaves...))
		return min(linkCount, len(relays))
	}
	// The best leaf gets the last subscription, however much it costs.
	if index := slices.Index(ranked, leaves[0]); index >= linkCount {
		ranked[index], ranked[linkCount-1] = ranked[linkCount-1], ranked[index]
	}
	return linkCount
}

// reviewSubscriptions subscribes to the best neighbors and unsubscribes from the others.
func (b *Broadcaster) reviewSubscriptions(now time.Duration) {
	if b.orderCount > 0 {
		gain := 1 - math.Pow(1-offerRateGain, float64(b.orderCount))
		for _, n := range b.neighbors {
			s := &n.subscription
			s.offerRate += gain * (min(1, float64(s.offerCount)/float64(b.orderCount)) - s.offerRate)
			s.offerCount = max(0, min(s.offerCount-b.orderCount, 1))
		}
	}
	b.orderCount, b.reviewAt = 0, wire.Never
	b.updateBestRoundTrip()
	if b.feed != nil {
		b.reviewFeeder(now)
		return
	}

	ranked := slices.Clone(b.neighbors)
	slices.SortStableFunc(ranked, func(x, y *neighbor) int { return cmp.Compare(b.estimateCost(x), b.estimateCost(y)) })
	linkCount, copies := planPushes(b.config.Link, len(ranked), b.config.Endpoint.LossRate())
	if b.isRelay() {
		linkCount = b.rankLeaves(ranked, linkCount)
	}
	if link.ComputeTransmitTime(b.LiveBacklog(), b.config.Link.DownlinkKbit) > maxEagerBacklog {
		linkCount, copies = max(1, linkCount/2), 1
	}
	b.pushLinkCount = linkCount
	for rank, n := range ranked {
		if rank == linkCount {
			copies = 0
		}
		s := &n.subscription
		if s.copies == copies {
			continue
		}
		if copies == 0 && s.offerRate < 0.5 {
			s.penalty = min(2*s.penalty, 64)
		}
		b.subscribe(n, copies)
	}
}

// subscribe asks n for the given number of copies of each envelope.
func (b *Broadcaster) subscribe(n *neighbor, copies uint8, backfill ...byte) {
	n.subscription.copies = copies
	b.subscriptionVersion++
	body := append(binary.AppendUvarint(nil, b.subscriptionVersion), copies)
	if b.isFeeder(n) && copies > 0 {
		b.feed.statedRoundTrip = b.getFeederRoundTrip()
		body = binary.BigEndian.AppendUint16(body, uint16(b.feed.statedRoundTrip.Milliseconds()))
	}
	b.sendControl(n, link.Message{Kind: KindSubscribe, Body: append(body, backfill...)})
}

func (b *Broadcaster) handleSubscribe(now time.Duration, l *link.Link, reader *wire.Reader) error {
	n, version, copies, roundTrip := b.byLink.Add(l), reader.Uvarint(), reader.Byte(), time.Duration(0)
	if reader.Len() > 0 {
		roundTrip = time.Duration(reader.Uint16()) * time.Millisecond
	}
	backfill := readBackfill(reader)
	if err := reader.Finish(); err != nil || version <= n.pushVersion {
		return err
	}
	n.pushVersion, n.pushCopies = version, min(copies, maxCopiesPerLink)
	if link.IsSlow(l.Certificate().Link) {
		l.SetWindowRoundTrip(roundTrip)
		if backfill.maxAge > 0 && n.link != nil {
			b.sendBackfill(now, n, backfill)
		}
		if copies == 0 { // its next feeder sends all of that again, unless only this peer has it
			for _, prefix := range l.CancelKind(KindEnvelope, link.MaxMessageSize) {
				l.Send(link.Message{Kind: KindAnnounce, Priority: link.PriorityOrder, Body: encodePrefix(prefix), Key: prefix})
			}
			l.CancelKind(KindPiece, 0) // one that lacks only a fragment may still be the first to arrive
			b.forgetAdvances(n)
			n.heldTags = nil
		}
	}
	return nil
}
