package broadcast

import (
	"math"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// An order is due within liveTimeout, or when an ideal queue next falls empty. The promise drains that queue at
	// half the downlink rate, with orderOverhead for each order. The larger queueDrainShare errs towards an earlier deadline.
	liveTimeout     = 30 * time.Second
	orderOverhead   = 300
	queueDrainShare = 0.52
	maxArrivalCount = 64

	// On a slow downlink a round trip takes seconds and waste delays every other body. So a fetch gets a margin only
	// when few attempts remain before its deadline: maxMargin for the last, and marginStep less for each further one.
	maxMargin  = 6.0
	marginStep = 2.4
	// backlogMargin is the most while other bodies with about the same deadline wait, which its surplus would make late.
	backlogMargin = 1.0
	// spareMargin is the least while the downlink would otherwise fall idle.
	spareMargin = 0.5
)

// arrival is an order in the ideal queue.
type arrival struct{ publishedAt, serviceTime time.Duration }

func (b *Broadcaster) addArrival(publishedAt time.Duration, payloadSize int) {
	f := b.feed
	if len(f.arrivals) == maxArrivalCount { // the oldest two become one that leaves the queue when they do
		first, second := f.arrivals[0], &f.arrivals[1]
		second.serviceTime += max(0, first.publishedAt+first.serviceTime-second.publishedAt)
		f.arrivals = slices.Delete(f.arrivals, 0, 1)
	}
	position := sort.Search(len(f.arrivals), func(index int) bool { return f.arrivals[index].publishedAt > publishedAt })
	serviceTime := link.ComputeTransmitTime(payloadSize+orderOverhead, queueDrainShare*b.config.Link.DownlinkKbit)
	f.arrivals = slices.Insert(f.arrivals, position, arrival{publishedAt, serviceTime})
}

// computeDeadline returns when the order of t is due. A queue that is nearly empty counts as empty, since the times are estimates.
func (b *Broadcaster) computeDeadline(t *transfer) time.Duration {
	emptyAt := time.Duration(math.MinInt64)
	for index, next := range b.feed.arrivals {
		if index > 0 && next.publishedAt > t.startedAt && next.publishedAt+b.bestRoundTrip > emptyAt {
			break
		}
		emptyAt = max(emptyAt, next.publishedAt) + next.serviceTime
	}
	return max(t.startedAt+liveTimeout, emptyAt)
}

// getDeadlineMargin returns the margin that t needs to meet its deadline, ahead of the later fetches. It is negative while there is ample time.
func (b *Broadcaster) getDeadlineMargin(now time.Duration, t *transfer, later []*transfer) float64 {
	remaining := t.fetch.deadline - now
	attemptTime := 2*b.bestRoundTrip + feederQueueTarget // from a grant until its losses are known
	if remaining < attemptTime/4 {                       // a margin could only make other bodies late as well
		return 0
	}
	margin := min(maxMargin, maxMargin-marginStep*(float64(remaining)/float64(attemptTime)-1))
	var backlog time.Duration
	for _, other := range later {
		if other.fetch.deadline <= t.fetch.deadline+2*attemptTime {
			backlog += time.Duration(other.getMissingCount()) * b.getPieceTime(other)
		}
	}
	if backlog > attemptTime/10 {
		return min(margin, backlogMargin)
	}
	return margin
}
