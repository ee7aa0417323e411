package transfer

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// liveDeadline is the promised time from the publication of an order to its delivery.
	liveDeadline = 30 * time.Second
	// A live body that takes x seconds of the downlink ranks as if it had come x+x*x/rankSeconds seconds later.
	// So one that can meet liveDeadline is not overtaken for long, and a larger one goes last.
	rankSeconds = 3
	// No body that is published in the last precedenceShare of liveDeadline before its deadline overtakes it.
	precedenceShare = 0.85
	// The largest bodies of a backlog yield yieldShare of the time by which it extends their deadline, and others in proportion.
	yieldShare = 0.75
)

// stage is one of the queues of the missing set, in the order in which the scheduler serves them.
type stage uint8

const (
	stageLiveHeader stage = iota
	stageLiveBody
	stageOldHeader
	stageOldBody
	// stageStalledBody holds the bodies that no neighbor serves.
	stageStalledBody
	// stageWaiting holds what has arrived, and waits for the chain or the disk.
	stageWaiting
	stageCount
)

// item is an order that this peer lacks. Until its envelope is verified, it may not exist.
type item struct {
	prefix uint64
	stage  stage
	// isOther and then rank give its position in its queue.
	isOther bool
	rank    int64

	isLive               bool // it can still meet liveDeadline
	isNew                bool // other neighbors probably lack it too, so it is offered to them
	isDisputed           bool // unproven data for it was false, so only provable forms are requested
	isAmbiguous          bool // a held order has the same prefix
	isAwaited            bool // data of an older order waits for its header
	isUrgent             bool // it is a head, or a command waits for it, so it precedes the other old orders
	isPredecessor        bool // a command waits for its header, which alone is urgent
	isCharged            bool // it counts as a false offer of its creator
	isVerifiedEarly      bool // a deferred copy of its envelope has been verified
	wasDeferred          bool // its envelope has once waited for a successor
	isStalled            bool // no neighbor serves its body
	isOtherOffer         bool // it counts against the otherOfferAllowance of its creator
	isFirstOther         bool // no other such offer was open, so no backlog extends its deadline
	evidence             evidence
	addedAt, publishedAt time.Duration
	// neededSince is the publication time of the oldest live order that waits for its header, or wire.Never.
	neededSince time.Duration
	// namedAt is when the witnesses claim to have received it, or wire.Past. See dateNamedHeaders.
	namedAt time.Duration
	// readyAt ends the wait for a push, or that in stageWaiting.
	readyAt time.Duration
	// progressAt is the time of the last recordProgress, and retriedAt that of its last turn as a stalled body.
	progressAt, retriedAt time.Duration
	// failureCount counts the requests that have failed since the last progress.
	failureCount int

	// chainDataSize is 0 for an order. See ChainStore.
	chainDataSize int

	// creator is the neighbor whose offer added it, until its envelope is verified.
	creator  *neighbor
	listing  *Listing
	holders  []holder
	requests []*request

	deferral  *deferral // nil unless a slow peer has had a complete envelope wait for successors
	parts     *envelopeParts
	postponed *postponedData
	order     *record.VerifiedOrder
	targets   orderset.TargetSet // of order
	body      *partialBody       // nil until the first piece is requested
	// deadline is when a live body is due, or 0 while the backlog that it belongs to grows.
	deadline time.Duration
	// jobs are the requests of neighbors for pieces that this peer has yet to receive.
	jobs []*job
}

// holder is what is known about one neighbor as a source of one item.
type holder struct {
	neighbor *neighbor
	// keptUntil is the latest request.keptUntil of its closed requests.
	keptUntil time.Duration
	// retryAt is when it may be asked again.
	retryAt      time.Duration
	claim        claim
	mark         Mark
	isPartial    bool
	isWitness    bool // see AddWitnessOffer
	wasRequested bool // it has been sent a request for the item
	// hasOfferedWhole is set by its first offer that is not partial.
	hasOfferedWhole bool
	hasSentPieces   bool
	failureCount    uint8
	// pieceCredit is the number of pieces that it was asked for and has not sent.
	pieceCredit int32
	window      sourceWindow
}

// claim says how a neighbor has stated that it holds an order.
type claim uint8

const (
	claimNone claim = iota // it was asked on presumption
	claimOffer
	claimListing
	claimCount
)

func (it *item) findHolder(n *neighbor) *holder {
	for index := range it.holders {
		if it.holders[index].neighbor == n {
			return &it.holders[index]
		}
	}
	return nil
}

// addHolder returns the record of n, which is valid until the next change of it.holders.
func (it *item) addHolder(n *neighbor, how claim) *holder {
	h := it.findHolder(n)
	if h == nil {
		it.holders = append(it.holders, holder{neighbor: n})
		h = &it.holders[len(it.holders)-1]
		n.holderCounts[claimNone]++
	}
	if h.claim == claimNone {
		n.holderCounts[claimNone]--
		n.holderCounts[how]++
		h.claim = how
	}
	return h
}

func (it *item) removeHolder(n *neighbor) {
	if h := it.findHolder(n); h != nil {
		n.holderCounts[h.claim]--
		it.holders = slices.DeleteFunc(it.holders, func(other holder) bool { return other.neighbor == n })
	}
}

// endBackoffs lets every holder be asked again from now.
func (it *item) endBackoffs(now time.Duration) {
	for index := range it.holders {
		it.holders[index].retryAt = now
	}
}

func (it *item) countClaims() (count int) {
	for _, h := range it.holders {
		if h.claim != claimNone {
			count++
		}
	}
	return count
}

// isDemoted reports whether only doubted or demoted neighbors claim it.
func (it *item) isDemoted() bool {
	return !slices.ContainsFunc(it.holders, func(h holder) bool {
		return h.claim != claimNone && !h.neighbor.isDoubted && !h.neighbor.isDemoted
	})
}

func (it *item) computeStage() stage {
	switch {
	case it.postponed != nil:
		return stageWaiting
	case it.isStalled:
		return stageStalledBody
	case it.isLive && it.order == nil:
		return stageLiveHeader
	case it.isLive:
		return stageLiveBody
	case it.order == nil:
		return stageOldHeader
	}
	return stageOldBody
}

// computeRank orders live headers by age, old headers newest first, and old bodies by size class and then newest first.
func (t *Transfer) computeRank(it *item) int64 {
	const issueTimeBits = 48
	switch {
	case it.stage == stageLiveBody:
		size := it.order.Header().PayloadSize
		seconds := t.getAccess().Downlink.ComputeTransmitTime(size).Seconds()
		rank := it.publishedAt + time.Duration((seconds+seconds*seconds/rankSeconds)*float64(time.Second))
		if it.deadline == 0 {
			sizeShare := float64(size) / float64(max(t.missing.getBacklog(it).largestPayloadSize, size))
			rank += scaleDuration(t.getBodyDeadline(it)-it.publishedAt-liveDeadline, yieldShare*sizeShare)
		}
		// The bodies of one backlog share maxRank, and keep their order above it.
		maxRank := t.getBodyDeadline(it) - scaleDuration(liveDeadline, precedenceShare)
		return int64(min(rank, maxRank+(rank-maxRank)/1024))
	case it.stage == stageStalledBody:
		return int64(it.retriedAt)
	case it.isUrgent && it.stage == stageOldBody, (it.isUrgent || it.isPredecessor) && it.stage == stageOldHeader && !it.isDemoted():
		return it.computeUrgentRank()
	case it.stage == stageOldBody:
		header := it.order.Header()
		return int64(bits.Len(uint(header.PayloadSize-1)))<<issueTimeBits - header.IssuedAt
	case it.stage == stageOldHeader && it.listing != nil && it.isDemoted():
		return math.MaxInt64 - it.listing.IssuedAt
	case it.stage == stageOldHeader && it.listing != nil:
		return -it.listing.IssuedAt
	case it.stage == stageOldHeader:
		return math.MinInt64
	}
	return int64(t.computeLiveHeaderRank(it))
}

// computeUrgentRank is below the rank of every other old order, and lowest for the newest.
func (it *item) computeUrgentRank() int64 {
	if it.listing == nil {
		return math.MinInt64
	}
	return math.MinInt64/2 - min(max(it.listing.IssuedAt, 0), record.MaxVersion)
}

// missingSet holds the items. It holds no memory while it is empty.
type missingSet struct {
	byPrefix map[uint64]*item
	queues   [stageCount][]*item // ascending by rank
	listed   []*item             // those with a listing, newest first
	// partialBytes is the size of the bodies that have a partialBody.
	partialBytes int
	// ownBacklog sets the deadlines of own bodies, and totalBacklog those of the others.
	ownBacklog, totalBacklog backlog
	// reviewedAt is the time of the last reviewBodies.
	reviewedAt time.Duration
}

// backlog is the queue by which the promise extends deadlines on a slow link.
type backlog struct {
	// endsAt is when half of the downlink would have carried its live orders.
	endsAt time.Duration
	// largestPayloadSize is that of the orders which make up endsAt.
	largestPayloadSize int
}

func (s *missingSet) getBacklog(it *item) *backlog {
	if it.isOther {
		return &s.totalBacklog
	}
	return &s.ownBacklog
}

func compareRanks(x, y *item) int {
	switch {
	case x.isOther && !y.isOther:
		return 1
	case y.isOther && !x.isOther:
		return -1
	case x.rank != y.rank:
		return cmp.Compare(x.rank, y.rank)
	}
	return cmp.Compare(x.prefix, y.prefix)
}

func insertSorted(items []*item, it *item, compare func(x, y *item) int) []*item {
	index, _ := slices.BinarySearchFunc(items, it, compare)
	return slices.Insert(items, index, it)
}

// deleteSorted moves the elements before it, because items complete near the front.
func deleteSorted(items []*item, it *item, compare func(x, y *item) int) []*item {
	if len(items) == 1 {
		return nil
	}
	index, _ := slices.BinarySearchFunc(items, it, compare)
	copy(items[1:], items[:index])
	items[0] = nil
	return items[1:]
}

// addItem adds it, whose prefix must be new, to the missing set. It counts as old until applyAge.
func (t *Transfer) addItem(now time.Duration, it *item) *item {
	it.addedAt, it.publishedAt, it.neededSince, it.namedAt = now, now-MaxAge, wire.Never, wire.Past
	if t.missing.byPrefix == nil {
		t.missing.byPrefix = make(map[uint64]*item)
	}
	t.missing.byPrefix[it.prefix] = it
	t.enqueueItem(it)
	return it
}

func (t *Transfer) enqueueItem(it *item) {
	it.stage, it.isOther = it.computeStage(), t.computeIsOther(it)
	it.rank = t.computeRank(it)
	t.missing.queues[it.stage] = insertSorted(t.missing.queues[it.stage], it, compareRanks)
}

// requeueItem follows a change of anything that the stage or the rank of it depends on.
func (t *Transfer) requeueItem(it *item) {
	t.missing.queues[it.stage] = deleteSorted(t.missing.queues[it.stage], it, compareRanks)
	t.enqueueItem(it)
}

// removeItem forgets it and its requests. It leaves it.holders and it.jobs for the caller to read.
func (t *Transfer) removeItem(it *item) {
	s := &t.missing
	t.removeRequests(it)
	t.discardBody(it)
	it.releaseAllowance()
	for _, h := range it.holders {
		h.neighbor.holderCounts[h.claim]--
	}
	s.queues[it.stage] = deleteSorted(s.queues[it.stage], it, compareRanks)
	if it.listing != nil {
		s.listed = deleteSorted(s.listed, it, compareListings)
	}
	delete(s.byPrefix, it.prefix)
	if len(s.byPrefix) == 0 {
		s.byPrefix = nil
	}
}

// listItems returns a copy of all queues.
func (s *missingSet) listItems() []*item { return slices.Concat(s.queues[:]...) }
