package checker

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// maxWorstPairCount limits GroupResult.WorstPairs, for each class.
const maxWorstPairCount = 3

// Class is the kind of an (order, peer) pair.
type Class int

// The classes whose latencies are reported apart.
const (
	ClassSmall Class = iota
	ClassLarge
	ClassCatchUp
	ClassCount
)

// String returns the prefix of the class's key in the report.
func (c Class) String() string { return [...]string{"small", "large", "catch_up"}[c] }

// Result is the judgement of a run.
type Result struct {
	Elapsed    time.Duration
	Violations Violations
	// ViolationExamples describes the first violations.
	ViolationExamples []string
	// OutsideAssumptionCount counts the orders that ran below one which too few witnesses held when a disk was replaced.
	OutsideAssumptionCount int
	// Misses holds the missed pairs of all groups, by kind.
	Misses [MissKindCount]Misses
	// Groups is indexed like Plan.ReportGroups. Those of hostile groups are zero.
	Groups []GroupResult
}

// GroupResult is the judgement of one group. Its counts are of (order, peer) pairs.
type GroupResult struct {
	MissedCount, BeyondPromiseCount, RefusedSupersededCount int
	Outcomes
	// UndeliveredCount is the number of due pairs without a delivery.
	UndeliveredCount int
	// Latencies holds the sorted latencies of each class. A missed pair without a delivery counts with
	// the time for which it waited.
	Latencies [ClassCount][]time.Duration
	// OwnLatencies covers only the orders that target the peer, and SettledLatencies only the peers that had been running
	// for StablePeriod when the order fell due.
	OwnLatencies, SettledLatencies [ClassCount][]time.Duration
	// WorstPairs holds the slowest pairs of each class, missed ones first.
	WorstPairs [ClassCount][]Pair
	// DeliveredBytes and CatchUpDeliveredBytes are totals of the group.
	DeliveredBytes, CatchUpDeliveredBytes int64
	// CatchUpPeriods holds, for each peer of the group, the periods from a return until it was complete.
	CatchUpPeriods []scenario.Intervals
}

// Pair describes the delivery of one order at one peer.
type Pair struct {
	Class                                 Class
	OrderIndex, PeerIndex, EntryPeerIndex int
	DueAt, Deadline, Latency              time.Duration
	IsDelivered, IsMissed                 bool
	// IsOwn and IsSettled mark the pairs of GroupResult.OwnLatencies and SettledLatencies.
	IsOwn, IsSettled bool
	// LoggedAt is when the order was in the log, and SelectedAt when the consumer asked for it. Either may be scenario.Forever.
	LoggedAt, SelectedAt time.Duration
}

// evaluator judges one peer after another. Its slices are reused between peers.
type evaluator struct {
	*holders
	succession
	now            time.Duration
	result         Result
	pendingCount   int
	isLiveInGroup  []bool
	unsealedOrders map[int]bool
	// recoveringTimes holds, for each witness, when it is recovering itself.
	recoveringTimes map[int]scenario.Intervals
	// isPendingOnly omits the work that cannot change pendingCount.
	isPendingOnly bool
	found         findings   // of the current peer
	progress      []progress // by order, on the current disk
	obligations   []obligation
	windows       []window
	// queueDoneTimes holds, by order, when the ideal queue finishes its latest copy.
	queueDoneTimes []time.Duration
	// cellArrivals caches the result of listCellArrivals for cell.
	cell         *scenario.CellPeers
	cellArrivals []queueArrival
	// access and knownTimes cache the results for one disk.
	access        *witnessAccess
	knownTimes    map[int32][]scenario.Interval
	knownTimesKey diskKey
}

// Evaluate judges the run up to now, which is at least plan.End.
func (c *Checker) Evaluate(now time.Duration) *Result {
	e := c.evaluatePeers(now, false)
	e.checkConfirmations()
	for index := range e.result.Groups {
		group := &e.result.Groups[index]
		for _, latencies := range slices.Concat(group.Latencies[:], group.OwnLatencies[:], group.SettledLatencies[:]) {
			slices.Sort(latencies)
		}
	}
	return &e.result
}

// CountPending returns the number of due pairs that are neither delivered nor past their deadline at now,
// which is at least plan.End. The run goes on until it is 0.
func (c *Checker) CountPending(now time.Duration) int {
	return c.evaluatePeers(now, true).pendingCount
}

func (c *Checker) evaluatePeers(now time.Duration, isPendingOnly bool) *evaluator {
	e := &evaluator{
		holders: newHolders(c), now: now, result: Result{Elapsed: now, Groups: make([]GroupResult, len(c.plan.ReportGroups))},
		isLiveInGroup: make([]bool, len(c.orders)), unsealedOrders: map[int]bool{}, progress: make([]progress, len(c.orders)),
		succession: newSuccession(c.plan.Orders), isPendingOnly: isPendingOnly, queueDoneTimes: make([]time.Duration, len(c.orders)),
	}
	e.findRecoveringTimes()
	for resultIndex, group := range c.plan.ReportGroups {
		if !c.plan.Scenario.Groups[group.GroupIndex].IsHonest() {
			continue
		}
		for orderIndex := range c.orders {
			e.isLiveInGroup[orderIndex] = e.isLive(orderIndex, group.GroupIndex)
		}
		for _, peerIndex := range group.Peers {
			if result := &e.result.Groups[resultIndex]; c.peers[peerIndex].isExcluded {
				result.CatchUpPeriods = append(result.CatchUpPeriods, nil)
			} else {
				e.evaluatePeer(peerIndex, result)
			}
		}
	}
	return e
}

func (e *evaluator) evaluatePeer(peerIndex int, group *GroupResult) {
	peer, cellArrivals := &e.peers[peerIndex], e.listCellArrivals(peerIndex)
	e.found = findings{}
	returnTimes := e.plan.ListReturnTimes(peerIndex)
	var catchUpPeriods []scenario.Interval
	for _, disk := range e.listDisks(peerIndex) {
		if e.collectProgress(peerIndex, disk) && e.isPendingOnly {
			continue
		}
		e.collectObligations(peerIndex, disk)
		e.extendDeadlines(peerIndex, cellArrivals)
		for index := range e.obligations {
			o := &e.obligations[index]
			isRefused := e.isRightlyRefused(o)
			e.checkSkip(peerIndex, disk, o, isRefused || e.Checker.orders[o.orderIndex].isRefused, group)
			if isRefused {
				group.RefusedSupersededCount += min(len(o.windows), 1)
				continue
			}
			e.countPair(peerIndex, o, group)
			for _, window := range o.windows {
				if _, isReturn := slices.BinarySearch(returnTimes, window.Start); isReturn && !o.isLive {
					catchUpPeriods = append(catchUpPeriods, scenario.Interval{Start: window.Start, End: min(window.End, o.arrivedAt, e.now)})
				}
			}
		}
	}
	if e.isPendingOnly {
		return
	}
	e.checkHandouts(peerIndex)
	group.StartTimeouts += e.countStartTimeouts(peerIndex)
	e.result.addFindings(&peer.findings)
	e.result.addFindings(&e.found)
	periods := slices.Clone(scenario.MergeIntervals(catchUpPeriods))
	group.CatchUpPeriods = append(group.CatchUpPeriods, periods)
	for _, delivery := range peer.deliveries {
		size := int64(e.plan.Orders[delivery.orderIndex].PayloadSize + OrderOverhead)
		group.DeliveredBytes += size
		// A period ends with its last delivery.
		if periods.Contains(delivery.at - 1) {
			group.CatchUpDeliveredBytes += size
		}
	}
}

// listDiskTimes returns when a peer is available with one of its disks.
func (c *Checker) listDiskTimes(peerIndex int, disk diskPeriod) scenario.Intervals {
	return scenario.AppendIntersection(nil, c.plan.ListAvailableTimes(peerIndex), scenario.Intervals{disk.Interval})
}

// collectObligations fills e.obligations from e.progress, for one disk of a peer.
func (e *evaluator) collectObligations(peerIndex int, disk diskPeriod) {
	available := e.listDiskTimes(peerIndex, disk)
	e.obligations, e.windows = e.obligations[:0], e.windows[:0]
	for orderIndex := disk.historyCount; orderIndex < len(e.progress); orderIndex++ {
		o := obligation{orderIndex: orderIndex, isOwn: e.plan.IsOwn(orderIndex, peerIndex), progress: e.progress[orderIndex]}
		o.isOwnOnLink = o.isOwn || e.plan.IsOwnInCell(orderIndex, peerIndex)
		o.isLive = e.isLiveInGroup[orderIndex] && available.Covers(e.getLivePeriod(orderIndex))
		first := len(e.windows)
		e.windows = e.appendWindows(e.windows, &o, e.plan.Peers[peerIndex].GroupIndex, available)
		o.windows = e.windows[first:]
		for index := range o.windows {
			o.windows[index].wait = e.findWait(peerIndex, disk, orderIndex, o.windows[index].Start)
		}
		e.obligations = append(e.obligations, o)
	}
}

// isRightlyRefused reports whether a rotation left the order of o unsealed before its deadline had passed, and the
// consumer never got it.
func (e *evaluator) isRightlyRefused(o *obligation) bool {
	if o.handedAt != scenario.Forever || o.arrivedAt != scenario.Forever && o.arrivedAt == o.loggedAt || !e.isRefusable(o.orderIndex) {
		return false
	}
	return !o.computeVerdict(e.rotations[e.plan.Orders[o.orderIndex].Generation-1].at).isMissed
}

func (e *evaluator) isRefusable(orderIndex int) bool {
	isUnsealed, found := e.unsealedOrders[orderIndex]
	if !found {
		isUnsealed = e.isUnsealed(orderIndex)
		e.unsealedOrders[orderIndex] = isUnsealed
	}
	return isUnsealed
}

func (e *evaluator) countPair(peerIndex int, o *obligation, group *GroupResult) {
	if len(o.windows) == 0 {
		return
	}
	verdict := o.computeVerdict(e.now)
	doneAt := o.arrivedAt
	if verdict.isLogJudged {
		doneAt = o.loggedAt
	}
	pair := Pair{
		OrderIndex: o.orderIndex, PeerIndex: peerIndex, EntryPeerIndex: e.Checker.orders[o.orderIndex].entry.peerIndex,
		DueAt: verdict.last.Start, Deadline: verdict.last.deadline, IsDelivered: doneAt != scenario.Forever, IsMissed: verdict.isMissed,
		IsOwn: o.isOwn, LoggedAt: o.loggedAt, SelectedAt: o.selectedAt,
	}
	if e.Checker.orders[o.orderIndex].isRefused && !e.isRefusable(o.orderIndex) {
		pair.IsMissed, verdict.isBeyondPromise, verdict.isPending = true, true, false
	}
	e.pendingCount += countTrue(verdict.isPending)
	group.HeldForWitness += countTrue(verdict.isHeld)
	group.MissedCount += countTrue(pair.IsMissed)
	group.BeyondPromiseCount += countTrue(verdict.isBeyondPromise)
	group.UndeliveredCount += countTrue(!pair.IsDelivered)
	if !pair.IsDelivered && !pair.IsMissed {
		return
	}
	pair.Class = ClassCatchUp
	if o.isLive {
		pair.Class, pair.DueAt = ClassSmall, o.windows[0].Start
		if e.plan.Orders[o.orderIndex].PayloadSize > MaxSmallPayloadSize {
			pair.Class = ClassLarge
		}
	}
	pair.Latency = max(min(doneAt, e.now)-pair.DueAt, 0)
	group.Latencies[pair.Class] = append(group.Latencies[pair.Class], pair.Latency)
	if pair.IsOwn {
		group.OwnLatencies[pair.Class] = append(group.OwnLatencies[pair.Class], pair.Latency)
	}
	if pair.IsSettled = e.plan.Peers[peerIndex].Running.Covers(scenario.Interval{Start: pair.DueAt - StablePeriod, End: pair.DueAt}); pair.IsSettled {
		group.SettledLatencies[pair.Class] = append(group.SettledLatencies[pair.Class], pair.Latency)
	}
	if e.OnPair != nil && !e.isPendingOnly {
		e.OnPair(pair)
	}
	group.WorstPairs[pair.Class] = insertWorstPair(group.WorstPairs[pair.Class], pair)
	if pair.IsMissed && !e.isPendingOnly {
		e.classifyMiss(pair)
	}
}

func insertWorstPair(pairs []Pair, pair Pair) []Pair {
	position := slices.IndexFunc(pairs, func(other Pair) bool {
		return cmp.Or(countTrue(pair.IsMissed)-countTrue(other.IsMissed), cmp.Compare(pair.Latency, other.Latency)) > 0
	})
	if position < 0 {
		position = len(pairs)
	}
	if position == maxWorstPairCount {
		return pairs
	}
	pairs = slices.Insert(pairs, position, pair)
	return pairs[:min(len(pairs), maxWorstPairCount)]
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
