package broadcast

import (
	"cmp"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// journal/body-transfer.md has the measurements behind these values.
const (
	// packetOverhead is what a packet adds to a message: IP, UDP, session and frame headers.
	packetOverhead = 56
	// downlinkQueueTarget is the queue that granted pieces may build on the downlink. It covers late grants,
	// and is what a small order may have to wait.
	downlinkQueueTarget = 100 * time.Millisecond
	// minWindowCount pieces keep a link busy while some of them await retransmission.
	minWindowCount = 6
	// A margin is the number of standard deviations of loss that the grants of a fetch cover in advance. It saves round trips,
	// and its surplus is wasted. lossMargin is for the last fetch. The others have none, as it fills their wait for a replacement.
	lossMargin = 3.0
	// maxLossRate bounds the loss that grants allow for.
	maxLossRate = 0.5
	// minGrantCount keeps grants from costing a large share of what they fetch.
	minGrantCount = 4
	// maxGrantCopies limits the extra transmissions of a grant.
	maxGrantCopies = 2
	// stallTimeout without any piece hands a fetch to reconciliation as well.
	stallTimeout = 8 * time.Second

	// Standing grants go to about standingSourceCount sources that are still receiving. Together they are
	// standingFactor times what is needed, within the window.
	standingSourceCount = 6
	standingFactor      = 2
	// standingShardFactor shards are reserved for each piece of a standing grant,
	// because its source will receive only a quarter of all shards.
	standingShardFactor = 3
)

func (t *transfer) getPieceSize() int {
	return pieceHeaderSize + t.body.ShardLength() + t.body.ProofLength() + packetOverhead
}

// getFetches returns the transfers that are being received, those with the least missing first.
func (b *Broadcaster) getFetches() []*transfer {
	fetches := b.fetches[:0]
	for _, t := range b.transfers {
		if t.fetch != nil {
			fetches = append(fetches, t)
		}
	}
	slices.SortStableFunc(fetches, func(x, y *transfer) int { return cmp.Compare(x.getMissingCount(), y.getMissingCount()) })
	b.fetches = fetches
	return fetches
}

// grantPieces divides the downlink among the fetches, and each fetch among its sources.
//
// Pieces are not retransmitted, since any shard is as good as another. Instead each fetch keeps enough pieces
// granted to finish despite loss. A grant that is not served in time stops counting, so a slow,
// busy or hostile source costs one timeout and then gets a smaller share.
func (b *Broadcaster) grantPieces(now time.Duration) {
	fetches, load := b.getFetches(), downlinkLoad{}
	for _, t := range fetches {
		for _, s := range t.fetch.sources {
			if len(s.expiries) > 0 {
				b.expireGrants(now, t, s)
			}
			load.add(s)
		}
		b.recruitSources(now, t)
	}
	b.grantAt = wire.Never
	isFull := false
	for index, t := range fetches {
		margin := 0.0
		if index == len(fetches)-1 {
			margin = lossMargin
		}
		isFull = isFull || b.grantFetch(now, t, margin, &load)
		for _, s := range t.fetch.sources {
			if len(s.expiries) > 0 {
				b.grantAt = min(b.grantAt, b.expireGrants(now, t, s))
			}
		}
		b.checkStall(now, t)
	}
}

// checkStall updates fetch.stalled. A fetch that waits behind others is not stalled, unless it has no whole source to turn to.
func (b *Broadcaster) checkStall(now time.Duration, t *transfer) {
	progressAt := t.activeAt
	for _, s := range t.fetch.sources {
		if s.whole && s.getOverdueCount() == 0 {
			progressAt = max(progressAt, b.lastPieceAt, s.neighbor.service.servedAt)
		}
	}
	stallAt := progressAt + stallTimeout + 8*(b.getPieceTime(t)+b.bestRoundTrip)
	if t.fetch.stalled = now >= stallAt; !t.fetch.stalled {
		b.grantAt = min(b.grantAt, stallAt)
	}
}

// expireGrants is source.expireGrants, which also releases the downlink that grantPaced reserved for late pieces.
func (b *Broadcaster) expireGrants(now time.Duration, t *transfer, s *source) time.Duration {
	overdueCount := s.getOverdueCount()
	deadline := s.expireGrants(now, b.getIdleTime(t, s))
	if expiredCount := s.getOverdueCount() - overdueCount; expiredCount > 0 && isByteLimited(b.config.Link) {
		b.config.Endpoint.ReserveDownlink(-int(float64(expiredCount*t.getPieceSize()) * (1 - b.getLossRate())))
	}
	return deadline
}

func (b *Broadcaster) getLossRate() float64 { return min(b.config.Endpoint.LossRate(), maxLossRate) }

// recruitSources turns to the relays that have not offered a body, once all that have are gone or overdue.
// They probably hold it by now, and a link that opened after the order passed brings no announcement.
func (b *Broadcaster) recruitSources(now time.Duration, t *transfer) {
	isServing := func(s *source) bool {
		return t.canServe(s) && s.getOverdueCount() == 0 && (b.feed == nil || s.passedCount < maxPassedCount)
	}
	if now <= t.activeAt+stallTimeout/2 || slices.ContainsFunc(t.fetch.sources, isServing) {
		return
	}
	for _, n := range b.neighbors {
		if n.isRelay {
			b.presumeSource(now, t, n)
		}
	}
}

// presumeSource treats n as a whole source, whatever it has offered.
func (b *Broadcaster) presumeSource(now time.Duration, t *transfer, n *neighbor) {
	if s := t.fetch.findSource(n); s == nil || !s.whole {
		b.handleTransferOffer(now, t, offer{n, true})
		t.fetch.findSource(n).isPresumed = true
	}
}

// downlinkLoad counts the pieces that are granted: awaited from whole sources, and standing at the others.
type downlinkLoad struct{ awaitedCount, standingCount int }

func (d *downlinkLoad) add(s *source) {
	if s.whole {
		d.awaitedCount += s.getAwaitedCount()
	} else {
		d.standingCount += s.getOutstandingCount()
	}
}

// getPieceTime returns the time that one piece takes on the downlink.
func (b *Broadcaster) getPieceTime(t *transfer) time.Duration {
	return link.ComputeTransmitTime(t.getPieceSize(), b.config.Link.DownlinkKbit)
}

// getIdleTime returns the time from which the gap since the last piece is too long for loss and jitter to explain.
func (b *Broadcaster) getIdleTime(t *transfer, s *source) time.Duration {
	pieceTime := max(b.getPieceTime(t), link.ComputeTransmitTime(t.getPieceSize(), s.neighbor.class.UplinkKbit))
	return b.lastPieceAt + 4*pieceTime + b.getRoundTrip(s.neighbor)/4
}

// computeWindow returns the number of pieces that keep the downlink busy while a grant travels to best and back.
func (b *Broadcaster) computeWindow(t *transfer, best *neighbor, lossRate float64) int {
	windowTime := b.getRoundTrip(best) + downlinkQueueTarget
	if isByteLimited(b.config.Link) { // jitter is large on such links, and grantPaced keeps their queue short
		windowTime *= 3
	}
	return max(b.countPiecesIn(t, windowTime, lossRate), minWindowCount)
}

// countPiecesIn returns the number of pieces to send for those that arrive to fill the downlink for duration.
func (b *Broadcaster) countPiecesIn(t *transfer, duration time.Duration, lossRate float64) int {
	return int(float64(duration) / float64(b.getPieceTime(t)) / (1 - lossRate))
}

// computeTargetCount returns the number of pieces to await for missingCount to arrive, with the given margin.
func computeTargetCount(missingCount int, lossRate, margin float64) int {
	count := float64(missingCount)
	return max(missingCount, int(math.Round((count+margin*math.Sqrt(count*lossRate+0.2))/(1-lossRate))))
}

// grantFetch tops up the grants of one fetch, and adds them to total. It reports whether the fetch
// is waiting for room on the downlink, which later fetches must then not take.
func (b *Broadcaster) grantFetch(now time.Duration, t *transfer, margin float64, total *downlinkLoad) (isWaiting bool) {
	sources, own := t.fetch.sources, downlinkLoad{}
	for _, s := range sources {
		own.add(s)
	}
	lossRate := b.getLossRate()
	if len(sources) == 0 || (own.awaitedCount > 0 && own.awaitedCount >= computeTargetCount(t.getMissingCount(), lossRate, margin*2/3)) {
		return false
	}
	for _, s := range sources {
		s.weight = s.getWeight()
	}
	slices.SortStableFunc(sources, func(x, y *source) int { return cmp.Compare(y.weight, x.weight) })
	if t.isSentReliably(sources[0].neighbor) {
		lossRate, margin = 0, 0
	}
	windowCount := b.computeWindow(t, sources[0].neighbor, lossRate)
	neededCount := computeTargetCount(t.getMissingCount(), lossRate, margin) - own.awaitedCount
	if neededCount > 0 && slices.ContainsFunc(sources, t.canServe) {
		// Unless it completes the body, a grant waits until a quarter of the window is free.
		count, batchCount := min(neededCount, windowCount-total.awaitedCount), windowCount/4
		switch {
		case count < min(neededCount, batchCount):
			count = 0
		case isByteLimited(b.config.Link):
			count = b.grantPaced(now, t, min(count, batchCount), total.awaitedCount, lossRate)
		default:
			count = b.grantWholeSources(now, t, count, total.awaitedCount, windowCount/2)
		}
		total.awaitedCount, neededCount = total.awaitedCount+count, neededCount-count
		isWaiting = neededCount > 0
	}
	if neededCount > 0 {
		limit := min(standingFactor*neededCount, windowCount)
		room := min(limit-own.standingCount, windowCount-total.standingCount)
		total.standingCount += b.grantStanding(t, (limit+standingSourceCount-1)/standingSourceCount, room)
	}
	return isWaiting
}

// canServe reports whether s has the whole body, and may be granted more of it.
func (t *transfer) canServe(s *source) bool { return s.whole && s.grantedCount < getPieceLimit(t.body) }

// grantPaced is grantWholeSources for a byte-limited downlink, on which a whole window would be a queue of seconds.
// It grants only at the rate that other traffic leaves free.
func (b *Broadcaster) grantPaced(now time.Duration, t *transfer, count, queuedCount int, lossRate float64) int {
	if wait := b.config.Endpoint.DownlinkBacklog(link.PriorityBody); wait > 0 {
		b.lastPieceAt, b.grantAt = now, min(b.grantAt, now+wait) // the fetch is yielding, not stalled
		return 0
	}
	count = b.grantWholeSources(now, t, count, queuedCount, math.MaxInt)
	// The pieces are charged now. handlePiece refunds those that arrive, since the endpoint charges them again.
	b.config.Endpoint.ReserveDownlink(int(float64(count*t.getPieceSize()) * (1 - lossRate)))
	if count > 0 { // the next batch may be due at once
		b.grantAt = now
	}
	return count
}

// grantWholeSources divides up to count pieces by weight, and returns the number granted.
// queuedCount pieces are already heading for the downlink. A source gets at most trialCount at a time until it has
// delivered as many, because the first to have a body is also the busiest.
func (b *Broadcaster) grantWholeSources(now time.Duration, t *transfer, count, queuedCount, trialCount int) (grantedCount int) {
	totalWeight := 0.0
	for _, s := range t.fetch.sources {
		if t.canServe(s) {
			totalWeight += s.weight
		}
	}
	for _, s := range t.fetch.sources {
		if !t.canServe(s) || grantedCount == count {
			continue
		}
		share := max(minGrantCount, int(math.Ceil(float64(count)*s.weight/totalWeight)))
		share = min(share, count-grantedCount, getPieceLimit(t.body)-s.grantedCount)
		if room := trialCount - s.getAwaitedCount(); s.settledCount < trialCount && room < share {
			if share = room; share < minGrantCount/2 {
				continue
			}
		}
		b.sendGrant(t, s, share, share)
		b.awaitGrants(now, t, s, queuedCount+count)
		grantedCount += share
	}
	return grantedCount
}

// grantStanding tops up to sourceLimit the grants of sources that are still receiving, so that they forward
// each piece as it arrives. It grants at most room pieces, and returns the number.
func (b *Broadcaster) grantStanding(t *transfer, sourceLimit, room int) (grantedCount int) {
	for _, s := range t.fetch.sources {
		if s.whole || !b.isCutThrough(s.neighbor) {
			continue
		}
		count := min(sourceLimit-s.getOutstandingCount(), room-grantedCount, t.body.DataShardCount()+minGrantCount-s.grantedCount)
		if count > sourceLimit/2 {
			b.sendGrant(t, s, count, count*standingShardFactor)
			grantedCount += count
		}
	}
	return grantedCount
}

// sendGrant lets s send pieceCount more pieces, and adds shardCount shards to its choice.
func (b *Broadcaster) sendGrant(t *transfer, s *source, pieceCount, shardCount int) {
	t.fetch.reserveShards(s, shardCount)
	s.grantedCount += pieceCount
	grant := Grant{Prefix: t.prefix, Limit: s.grantedCount, Shards: s.shards.subtract(t.fetch.held), Held: t.fetch.held}
	// A lost grant costs a round trip, which copies avoid wherever they are cheap against it.
	copies := int(min(b.getRoundTrip(s.neighbor)/20/link.ComputeTransmitTime(2*packetOverhead, b.config.Link.UplinkKbit), maxGrantCopies))
	s.neighbor.link.Cancel(KindGrant, t.prefix)
	b.sendControl(s.neighbor, link.Message{Kind: KindGrant, Body: grant.Encode(), Key: t.prefix, Copies: copies})
}

// awaitGrants sets the expiry of everything granted to a whole source since its last one.
func (b *Broadcaster) awaitGrants(now time.Duration, t *transfer, s *source, queuedCount int) {
	if s.getOutstandingCount() == 0 {
		return
	}
	if b.feed != nil { // auditSources expires the grant
		s.expiries = append(s.expiries, expiry{s.grantedCount, now, now + b.getReplyTime(s.neighbor), wire.Never})
		return
	}
	wait := b.getRoundTrip(s.neighbor)*5/4 + 2*b.getPieceTime(t) + 20*time.Millisecond
	if isByteLimited(b.config.Link) { // a grant that is served after all costs it a second copy
		wait += b.getRoundTrip(s.neighbor) * 3 / 4
	}
	if t.isSentReliably(s.neighbor) {
		wait += 2 * b.getTimeout(s.neighbor)
	}
	serviceTime := max(time.Duration(queuedCount)*b.getPieceTime(t),
		link.ComputeTransmitTime(s.getAwaitedCount()*t.getPieceSize(), s.neighbor.class.UplinkKbit))
	s.expiries = append(s.expiries, expiry{s.grantedCount, now, now + wait, now + wait + serviceTime})
}
