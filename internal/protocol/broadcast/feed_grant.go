package broadcast

import (
	"sort"
	"time"
)

const (
	// feederQueueTarget is the queue, at the feeder and on the downlink together, that keeps the downlink busy.
	feederQueueTarget = 3 * time.Second
	// minFeederWindowCount pieces keep a very slow link busy while some of them await retransmission.
	minFeederWindowCount = 7
	// marginTolerance keeps every loss from causing another grant.
	marginTolerance = 0.7
	// maxPassedCount grants of one body that the feeder has passed over hand that body to another source.
	maxPassedCount = 2
)

// grantFeeder is grantPieces for a slow downlink.
func (b *Broadcaster) grantFeeder(now time.Duration) {
	fetches := b.getFetches()
	auditAt := b.auditSources(now)
	sort.SliceStable(fetches, func(i, j int) bool { return fetches[i].getRank(b.config.Link) < fetches[j].getRank(b.config.Link) })
	for _, t := range fetches {
		t.fetch.deadline = b.computeDeadline(t)
		if feeder := b.feed.feeder; feeder != nil && feeder.isRelay {
			b.presumeSource(now, t, feeder)
		}
		b.recruitSources(now, t)
	}
	// The feeder sends in the order of fetches, so the grants of later ones do not count against the window of earlier ones.
	isFull, awaitedCount := false, 0
	for index, t := range fetches {
		awaitedCount += t.fetch.countAwaited()
		isFull = isFull || b.grantFedFetch(now, t, b.getDeadlineMargin(now, t, fetches[index+1:]), feederQueueTarget, &awaitedCount)
	}
	b.grantAt = auditAt
	for _, t := range fetches {
		isFull = isFull || b.grantFedFetch(now, t, max(spareMargin, b.getDeadlineMargin(now, t, nil)), 0, &awaitedCount)
		b.checkStall(now, t)
	}
	if awaitedCount > 0 { // the next audit must cover the new grants
		b.grantAt = min(b.grantAt, now+b.bestRoundTrip)
	}
}

func (f *fetch) countAwaited() (count int) {
	for _, s := range f.sources {
		count += s.getAwaitedCount()
	}
	return count
}

// canFillDownlink reports whether n alone is fast enough for this slow peer.
func (b *Broadcaster) canFillDownlink(n *neighbor) bool {
	return n.class.UplinkKbit >= 2*b.config.Link.DownlinkKbit
}

// selectFedSource returns the source for the next grant, or nil. That is the feeder, unless it is too slow or withholds this body.
func (b *Broadcaster) selectFedSource(now time.Duration, t *transfer) (best *source) {
	for _, s := range t.fetch.sources {
		if !t.canServe(s) {
			continue
		}
		s.weight = b.rateSource(now, s.neighbor) / float64(1+100*s.passedCount)
		switch {
		case !b.canFillDownlink(s.neighbor): // such sources share the body
			s.weight /= float64(1 + s.getAwaitedCount())
		case b.isFeeder(s.neighbor) && s.passedCount < maxPassedCount:
			return s
		case s.getAwaitedCount() > 0: // each further sender would add its window to the queue
			s.weight *= 100
		}
		if best == nil || s.weight > best.weight {
			best = s
		}
	}
	return best
}

// grantFedFetch tops up the grants of one fetch, while awaitedCount is less than a round trip plus queueTarget of the downlink.
// It reports whether the fetch is waiting for room, which later fetches must then not take.
func (b *Broadcaster) grantFedFetch(now time.Duration, t *transfer, margin float64, queueTarget time.Duration, awaitedCount *int) (isWaiting bool) {
	for s := b.selectFedSource(now, t); s != nil; s = b.selectFedSource(now, t) {
		lossRate := b.getLossRate()
		if t.isSentReliably(s.neighbor) {
			lossRate, margin = 0, 0
		}
		ownCount := t.fetch.countAwaited()
		if ownCount >= computeTargetCount(t.getMissingCount(), lossRate, margin-marginTolerance) {
			break
		}
		neededCount := computeTargetCount(t.getMissingCount(), lossRate, margin) - ownCount
		windowCount := max(b.countPiecesIn(t, 2*b.bestRoundTrip+queueTarget, lossRate), minFeederWindowCount)
		count := min(neededCount, windowCount-*awaitedCount)
		if count < min(neededCount, max(2, windowCount/6)) {
			return true
		}
		if !b.canFillDownlink(s.neighbor) {
			count = min(count, minGrantCount)
		}
		count = min(count, getPieceLimit(t.body)-s.grantedCount)
		b.sendGrant(t, s, count, count)
		b.awaitGrants(now, t, s, 0)
		*awaitedCount += count
	}
	return false
}
