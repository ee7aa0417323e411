package checker

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// obligation is one order that one disk of one peer is owed.
type obligation struct {
	orderIndex int
	// isOwn means that the order targets the peer, and isOwnOnLink that it targets the peer or another station of its cell.
	isLive, isOwn, isOwnOnLink bool
	progress
	// windows are the periods that start before the arrival, in time order.
	windows []window
}

// window is an uninterrupted period in which a peer could obtain an order. Each has its own deadline.
type window struct {
	scenario.Interval
	// promise is the plain deadline, and deadline the one with the extension for slow links.
	promise, deadline time.Duration
	isExtensible      bool
	wait              wait
}

// appendWindows appends the windows of o, on a disk of a peer that is available at the given times.
func (h *holders) appendWindows(windows []window, o *obligation, groupIndex int, available scenario.Intervals) []window {
	order := &h.plan.Orders[o.orderIndex]
	var buffer [4]scenario.Interval
	periods := scenario.AppendIntersection(buffer[:0], available, h.listReachableTimes(o.orderIndex, groupIndex))
	if o.isLive {
		periods = scenario.MergeIntervals(append(periods, h.getLivePeriod(o.orderIndex)))
	}
	for index, period := range periods {
		if period.Start > o.arrivedAt || period.Start-order.At > Retention {
			break
		}
		next := window{Interval: period, promise: period.Start + CatchUpTimeout, isExtensible: true}
		if o.isLive && index == 0 {
			next.promise, next.isExtensible = period.Start+LiveTimeout, !o.isOwnOnLink || order.PayloadSize > MaxSmallPayloadSize
		}
		next.deadline = next.promise
		windows = append(windows, next)
	}
	return windows
}

// queueArrival is an order that falls due on a link. window is nil if it falls due at another station of the cell.
type queueArrival struct {
	orderIndex int
	at         time.Duration
	isOwn      bool
	window     *window
}

// extendDeadlines gives the own orders of a peer's link an ideal queue to themselves, and the others one that holds all orders.
func (e *evaluator) extendDeadlines(peerIndex int, cellArrivals []queueArrival) {
	arrivals := slices.Clone(cellArrivals)
	for _, o := range e.obligations {
		for index := range o.windows {
			arrivals = append(arrivals, queueArrival{o.orderIndex, o.windows[index].Start, o.isOwnOnLink, &o.windows[index]})
		}
	}
	slices.SortStableFunc(arrivals, func(a, b queueArrival) int { return cmp.Compare(a.at, b.at) })
	if isOther := func(arrival queueArrival) bool { return !arrival.isOwn }; slices.ContainsFunc(arrivals, isOther) {
		e.drainIdealQueue(arrivals, peerIndex, false)
		arrivals = slices.DeleteFunc(arrivals, isOther)
	}
	e.drainIdealQueue(arrivals, peerIndex, true)
}

// drainIdealQueue feeds arrivals into an ideal queue that drains at half of the peer's downlink rate, and extends the
// deadline of each one whose isOwn equals isOwnQueue to the end of the busy period that contains it.
// An order that falls due again replaces what the queue still holds of it.
func (e *evaluator) drainIdealQueue(arrivals []queueArrival, peerIndex int, isOwnQueue bool) {
	clock := drainClock{e.plan.GetGroup(peerIndex).Link.DownKbit, e.plan.Peers[peerIndex].LinkChanges}
	for _, arrival := range arrivals {
		e.queueDoneTimes[arrival.orderIndex] = 0
	}
	var emptyAt time.Duration
	busyStart := 0
	for index, current := range arrivals {
		now := clock.convertToDrainTime(current.at)
		size := e.plan.Orders[current.orderIndex].PayloadSize + OrderOverhead
		serviceTime := scenario.ConvertMilliseconds(float64(size) * 8 / (clock.initialKbit / 2))
		remaining := min(max(e.queueDoneTimes[current.orderIndex]-now, 0), serviceTime)
		emptyAt = max(emptyAt, now) - remaining + serviceTime
		e.queueDoneTimes[current.orderIndex] = emptyAt
		if index+1 < len(arrivals) && clock.convertToDrainTime(arrivals[index+1].at) < emptyAt {
			continue
		}
		for _, finished := range arrivals[busyStart : index+1] {
			if finished.window != nil && finished.window.isExtensible && finished.isOwn == isOwnQueue {
				finished.window.deadline = max(finished.window.deadline, clock.convertToScenarioTime(emptyAt))
			}
		}
		busyStart = index + 1
	}
}

// drainClock converts between scenario time and drain time, in which the ideal queue keeps its initial rate:
// drain time advances in proportion to the current downlink rate.
type drainClock struct {
	initialKbit float64
	changes     []scenario.LinkChange
}

// findSegment returns the start, on both clocks, and the speed of the last period of constant rate whose start is reached.
func (c drainClock) findSegment(isReached func(start, drainStart time.Duration) bool) (start, drainStart time.Duration, speed float64) {
	speed = 1
	for _, change := range c.changes {
		drainTime := drainStart + time.Duration(float64(change.At-start)*speed)
		if !isReached(change.At, drainTime) {
			break
		}
		start, drainStart, speed = change.At, drainTime, change.Link.DownKbit/c.initialKbit
	}
	return start, drainStart, speed
}

func (c drainClock) convertToDrainTime(at time.Duration) time.Duration {
	start, drainStart, speed := c.findSegment(func(start, _ time.Duration) bool { return start <= at })
	return drainStart + time.Duration(float64(at-start)*speed)
}

func (c drainClock) convertToScenarioTime(drainTime time.Duration) time.Duration {
	start, drainStart, speed := c.findSegment(func(_, drainStart time.Duration) bool { return drainStart <= drainTime })
	return start + time.Duration(float64(drainTime-drainStart)/speed)
}

// verdict is the state of an obligation at one time.
type verdict struct {
	isMissed, isBeyondPromise bool
	// isPending is whether a deadline can still be missed.
	isPending bool
	// isLogJudged is whether the deadline applied to the log, because the peer could not reach enough witnesses.
	isLogJudged bool
	// isHeld is whether the order waited in the log under that allowance.
	isHeld bool
	// last is the window that decided the verdict.
	last window
}

func (o *obligation) computeVerdict(now time.Duration) verdict {
	var result verdict
	for _, window := range o.windows {
		allowance, doneAt := window.wait, o.arrivedAt
		result.isLogJudged = allowance.blockedAt <= window.deadline && window.promise < allowance.consumerDeadline
		if result.isLogJudged {
			doneAt = o.loggedAt
			heldAt := max(o.loggedAt, window.Start, allowance.blockedAt)
			result.isHeld = result.isHeld || heldAt < min(o.arrivedAt, window.End, now)-minHoldTime
		}
		// The window is half-open, and the live period may be all of it.
		isOverdue := func(deadline, doneAt time.Duration) bool {
			return deadline <= window.End && deadline < min(doneAt, now)
		}
		result.last = window
		result.isBeyondPromise = result.isBeyondPromise || isOverdue(window.promise, doneAt)
		result.isMissed = isOverdue(window.deadline, doneAt)
		if result.isLogJudged && !result.isMissed && allowance.consumerDeadline != scenario.Forever {
			doneAt = o.arrivedAt
			if deadline := max(window.deadline, allowance.consumerDeadline); isOverdue(deadline, doneAt) {
				result.isMissed, result.isBeyondPromise, result.isLogJudged, result.last.deadline = true, true, false, deadline
			}
		}
		if result.isPending = !result.isMissed && doneAt == scenario.Forever && window.End > now; result.isMissed {
			break
		}
	}
	return result
}
