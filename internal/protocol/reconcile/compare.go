package reconcile

import (
	"fmt"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The first query has ranges of firstRangeSize known orders, then firstRangeGrowth times as many
	// in each older range, because most differences are recent.
	firstRangeSize   = 8
	firstRangeGrowth = 4
	// A range that differs is split into partsPerDifference parts for each order that the counts differ by,
	// within these bounds. Most parts then lack at most one order, which the checksum identifies.
	partsPerDifference = 3
	minPartCount       = 8
	maxPartCount       = 256
	// A range is sent as a list if it has at most maxListSize known orders, and split into such lists
	// if its parts would have fewer than minPartSize, because short IDs are then smaller than fingerprints.
	maxListSize = 48
	minPartSize = 5
	// maxPendingRanges limits the ranges of one comparison. Newest-first order keeps honest ones far below it.
	maxPendingRanges = 4096

	// A query and an answer each take about messageTime of the slower link, within these bounds.
	messageTime    = 400 * time.Millisecond
	minQueryBytes  = 400
	maxQueryBytes  = 10000
	minEntryLimit  = 16
	queryRangeSize = 17

	// lookaheadTime is how much fetching the list of missing headers must cover before listing pauses.
	// Without the pause, a slow link would spend minutes on the list before the first order.
	lookaheadTime = 20 * time.Second
	// headerBytes is the least that an order takes of the downlink.
	headerBytes = 300
	// maxListingTime bounds the downlink time of one answer.
	maxListingTime = 2 * time.Second
	// maxExclusiveQueries that find nothing end a comparison's precedence over the others.
	maxExclusiveQueries = 4
	maxRandomFactor     = 6
	// A listing is worth receiving twice to save waiting if its downlink time is below cheapListingTime,
	// or below the retransmission timeout divided by cheapListingDivisor.
	cheapListingTime    = 4 * time.Millisecond
	cheapListingDivisor = 50
	// maxQueryCost probe intervals pass between the queries of a comparison that finds nothing.
	maxQueryCost = 32
	// One query passes in each maxYieldTime, since a neighbor can keep a slow downlink full.
	maxYieldTime = 30 * time.Second
	// queryTimeoutBase allows for the partner's queue.
	queryTimeoutBase = 4 * time.Second
)

// pendingRange is a range that has yet to be compared.
type pendingRange struct {
	keys        orderset.Range
	isDifferent bool // a fingerprint would tell nothing new
	remoteCount int  // the partner's orders in the range, or 0 if unknown
}

// comparison is the search for the orders that one partner holds and this peer does not know.
type comparison struct {
	pending           []pendingRange // disjoint, oldest first
	query             *query
	startedAt         time.Duration
	isRestartDue      bool // begin with the range of the partner's latest digest
	fetchedCount      int  // progress.fetchedCount when the digest was evaluated
	queryCount        int
	unproductiveCount int // queries since the last one that found an order in time
	prunedCount       int // of the listed orders
	emptyCount        int // consecutive answers after which no order was missing
	// randomFactor multiplies the partner's estimated time. Attackers can afford the fastest links,
	// so always asking the fastest partner first would mean asking all of them first.
	randomFactor float64
}

// query is a Query whose answer has not been applied.
type query struct {
	Query
	sentAt, timeoutAt time.Duration
	answer            *Answer // nil until it arrives; it then waits while the link is blocked
	// From overdueAt, the query no longer keeps this peer unsynchronized.
	overdueAt, answeredAt time.Duration
}

func (r *Reconciler) startComparison(now time.Duration, p *partner) {
	if p.comparison == nil {
		p.comparison = &comparison{startedAt: now, randomFactor: 1 + float64(r.config.Random.IntN(maxRandomFactor))}
	}
	p.comparison.isRestartDue, p.comparison.fetchedCount = true, r.progress.fetchedCount
}

func (r *Reconciler) endComparison(p *partner) {
	if p.comparison != nil && p.comparison.query == r.activeQuery {
		r.activeQuery = nil
	}
	p.comparison = nil
}

func (r *Reconciler) completeComparison(p *partner) {
	p.mayHaveUnlisted = p.comparison.prunedCount >= maxPrunedEntries
	r.endComparison(p)
	r.confirmPartner(p)
	p.isFinalDue, p.compared = true, p.digest
	p.isProvisional = p.isProvisional || r.transfer.CountListed() > 0
}

// advanceComparisons sends the next query. Only one is normally unanswered, so that several partners do not
// list the same orders; another partner waits for it no longer than its own answer could take.
func (r *Reconciler) advanceComparisons(now time.Duration) {
	var next *partner
	for _, p := range r.active.All() {
		if p.comparison == nil {
			continue
		}
		r.refundProven(now, p)
		r.wakeAfter(now, max(p.backoffUntil, p.exchangeBudget.ReadyAt(now, 1)))
		if r.isReadyToQuery(now, p) && (next == nil || r.hasPrecedence(now, p, next)) {
			next = p
		}
	}
	if next == nil {
		return
	}
	if r.yieldsToLiveOrders(now, next) {
		r.wakeAt(now + pollInterval)
		return
	}
	if active := r.activeQuery; active != nil {
		if readyAt := active.sentAt + r.computeQueryDelay(active, next); now < readyAt {
			r.wakeAt(readyAt)
			return
		}
	}
	if r.hasOvertaken(next) {
		r.endComparison(next)
		r.sendDigest(now, next, StageProbe)
	} else if !r.sendQuery(now, next) {
		r.completeComparison(next)
	}
	r.wakeAt(now) // for the partners that wait
}

// yieldsToLiveOrders reports whether the next query of p waits. During a backlog, a difference from a partner that
// has once been confirmed is mostly that backlog, and the answer would only delay it. Own bodies precede
// the listing of any partner, which would name mostly other orders.
func (r *Reconciler) yieldsToLiveOrders(now time.Duration, p *partner) bool {
	hasBacklog := r.transfer.HasLiveBacklog(now) && (p.isConfirmed || r.transfer.MayPostponeNewPartners(now)) ||
		r.transfer.HasOwnBodyBacklog()
	return hasBacklog && now < max(r.queriedAt, p.comparison.startedAt)+maxYieldTime
}

// computeQueryDelay returns how long next waits for another partner's answer to active. The wait only saves
// a second listing, so it is short if that would cost little.
func (r *Reconciler) computeQueryDelay(active *query, next *partner) time.Duration {
	heldCount := r.orderSet.HeldIndex().Summarize(next.digest.getRange()).Count
	unknownCount := min(max(next.digest.Count-heldCount-r.transfer.CountListed(), 0), transfer.MaxListedCount)
	access, timeout := r.getAccess(), r.getTimeout(next)
	cheapBytes := access.Downlink.ComputeBytesIn(max(cheapListingTime, timeout/cheapListingDivisor))
	isMetered := access.IsMetered || next.link.GetRemoteAccess().IsMetered
	if !isMetered && minQueryBytes+unknownCount*listedEntrySize < cheapBytes {
		return timeout
	}
	return r.estimateAnswerTime(active, next)
}

// hasOvertaken reports whether orders from other partners have made p the one that holds less, and so
// the one to compare first.
func (r *Reconciler) hasOvertaken(p *partner) bool {
	return p.comparison.fetchedCount != r.progress.fetchedCount && r.knowsIssueTime(p.digest.Until) &&
		p.digest.Count < r.orderSet.HeldIndex().Summarize(p.digest.getRange()).Count
}

// estimateAnswerTime returns the time in which p would usually answer q, at 20% loss.
func (r *Reconciler) estimateAnswerTime(q *query, p *partner) time.Duration {
	// An answer on a slow link is one or two packets, and so needs fewer rounds of retransmission.
	timeout := r.getTimeout(p)
	transmitTime := r.getAccess().Downlink.ComputeTransmitTime(2 * q.EntryLimit * listedEntrySize)
	return min(5*timeout, timeout+2*time.Second) + transmitTime
}

// hasPrecedence prefers a comparison that is under way and productive, and then the faster partner.
func (r *Reconciler) hasPrecedence(now time.Duration, a, b *partner) bool {
	rank := func(c *comparison) int {
		switch {
		case c.unproductiveCount >= maxExclusiveQueries:
			return c.unproductiveCount / maxExclusiveQueries * 2
		case c.queryCount == 0:
			return 1
		}
		return 0
	}
	if rankA, rankB := rank(a.comparison), rank(b.comparison); rankA != rankB {
		return rankA < rankB
	}
	return r.transfer.EstimateCost(now, a.link)*a.comparison.randomFactor <
		r.transfer.EstimateCost(now, b.link)*b.comparison.randomFactor
}

func (r *Reconciler) isReadyToQuery(now time.Duration, p *partner) bool {
	c := p.comparison
	if c == nil || c.query != nil || !r.isUsable(now, p) && !r.mayQueryBlockedPartner(now, p) {
		return false
	}
	if !c.isRestartDue && r.isListingPaused(now, p) || r.transfer.CountListed()+minEntryLimit > transfer.MaxListedCount {
		return false
	}
	return p.exchangeBudget.Available(now) >= 1
}

// mayQueryBlockedPartner lets a returning peer send one query while it fetches the rotations that it has missed,
// which saves a round trip. The answer has no effect until the link is unblocked.
func (r *Reconciler) mayQueryBlockedPartner(now time.Duration, p *partner) bool {
	return r.config.IsChainPending() && r.activeQuery == nil && r.transfer.CountListed() == 0 &&
		p.isAhead && p.comparison.queryCount == 0 && p.link.IsOpen() && now >= p.backoffUntil
}

// isListingPaused reports whether a comparison waits for fetching. Its first query never does,
// so a lost live order is found during a long catch-up too.
func (r *Reconciler) isListingPaused(now time.Duration, p *partner) bool {
	if r.hasEnoughListed() || r.transfer.GetListingAllowance(p.link) < minEntryLimit {
		return true
	}
	// A partner that holds fewer orders than this peer knows of is probably catching up as well.
	// Searching its scattered gaps would be long and find nothing.
	heldCount := r.orderSet.HeldIndex().Summarize(p.digest.getRange()).Count
	return p.digest.Count <= heldCount+r.transfer.CountListed()-r.transfer.CountDemoted() && r.transfer.IsBehind(now)
}

func (r *Reconciler) hasEnoughListed() bool {
	lookahead := r.getAccess().Downlink.ComputeBytesIn(lookaheadTime) / headerBytes
	return r.transfer.CountOwnOldHeaders() > max(lookahead, 2*minEntryLimit)
}

// computeEntryLimit returns the length of the next answer of p, which must list more than the downlink can fetch
// in the round trip until the one after it.
func (r *Reconciler) computeEntryLimit(p *partner) int {
	limit := minEntryLimit
	isUnexpected := r.progress.isSynchronized && r.transfer.CountProven(p.link) == 0 && p.freeListingCount == 0
	if !r.hasEnoughListed() && !isUnexpected {
		rate := min(r.getAccess().Downlink, p.link.GetRemoteAccess().Uplink)
		affordable := rate.ComputeBytesIn(min(messageTime+p.link.MinRoundTrip()/2, maxListingTime)) / listedEntrySize
		limit = min(max(affordable, minEntryLimit), MaxListedEntries)
	}
	return min(limit, r.transfer.GetListingAllowance(p.link))
}

// sendQuery sends the newest pending ranges. It returns false if the comparison is complete.
func (r *Reconciler) sendQuery(now time.Duration, p *partner) bool {
	c, local, remote := p.comparison, r.getAccess(), p.link.GetRemoteAccess()
	sendRate, receiveRate := min(local.Uplink, remote.Downlink), min(local.Downlink, remote.Uplink)
	if p.digest.matches(r.summarizeKnown(p.digest.getRange())) {
		return false
	}
	q := &query{sentAt: now, Query: Query{Salt: r.config.Random.Uint32(), EntryLimit: r.computeEntryLimit(p)}}
	// Digests can come faster than the budget allows queries, so a search that has found nothing yet ends first.
	if c.isRestartDue && (c.emptyCount == 0 || len(c.pending) == 0) {
		c.isRestartDue, c.pending = false, r.splitRange(p.digest.getRange(), firstRangeSize, firstRangeGrowth)
		c.pending[len(c.pending)-1].isDifferent = true // as a list, it repairs a recent loss in one round trip
	}
	byteLimit := min(max(sendRate.ComputeBytesIn(messageTime), minQueryBytes), maxQueryBytes)
	for byteCount := 0; byteCount < byteLimit && len(c.pending) > 0 && len(q.Ranges) < MaxQueryRanges; {
		if described, isDescribed := r.describeNewestRange(c, q.Salt); isDescribed {
			q.Ranges = append(q.Ranges, described)
			byteCount += queryRangeSize + 4*len(described.ShortIDs)
		}
	}
	if len(q.Ranges) == 0 {
		return c.isRestartDue && r.sendQuery(now, p)
	}
	body := q.Encode()
	r.queriedAt = now
	transmitTime := sendRate.ComputeTransmitTime(len(body)) + receiveRate.ComputeTransmitTime(q.EntryLimit*listedEntrySize)
	q.timeoutAt = now + queryTimeoutBase + 8*p.link.RetransmitTimeout() + 4*transmitTime
	q.overdueAt = now + 2*r.estimateAnswerTime(q, p)
	c.query, r.activeQuery = q, q
	c.queryCount++
	p.isProvisional = p.isProvisional || r.transfer.CountListed() > 0
	r.progress.queryCount++
	message := link.Message{Kind: KindQuery, Priority: link.PriorityOrder, Body: body}
	if len(body) <= p.link.MaxUnfragmentedSize() {
		message.Copies = p.link.ComputeCopies(len(body))
	}
	p.link.Send(message)
	return true
}

// describeNewestRange takes the newest pending range and describes it, unless it has left the window or must be split.
func (r *Reconciler) describeNewestRange(c *comparison, salt uint32) (QueryRange, bool) {
	next := c.pending[len(c.pending)-1]
	c.pending = c.pending[:len(c.pending)-1]
	if start := r.orderSet.WindowStart(); next.keys.From.IssuedAt < start {
		next.keys.From = orderset.Key{IssuedAt: start}
	}
	described := QueryRange{Keys: next.keys}
	if next.keys.IsEmpty() {
		return described, false
	}
	switch known := r.summarizeKnown(next.keys); {
	case known.Count <= 2 || next.isDifferent && known.Count <= maxListSize:
		described.IsList = true
		for entry := range r.orderSet.HeldIndex().Descending(next.keys) {
			described.ShortIDs = append(described.ShortIDs, computeShortID(salt, &entry.ID))
		}
		for listing := range r.transfer.Listings(next.keys) {
			described.ShortIDs = append(described.ShortIDs, computeShortID(salt, &listing.ID))
		}
	case !next.isDifferent:
		described.Fingerprint, described.Checksum = computeFingerprint(salt, known), known.Checksum()
	default:
		c.pending = append(c.pending, r.splitDifferentRange(next, known.Count)...)
		return described, false
	}
	return described, true
}

// splitDifferentRange returns the parts of a range that differs, oldest first.
func (r *Reconciler) splitDifferentRange(different pendingRange, knownCount int) []pendingRange {
	surplus := min(different.remoteCount-knownCount, maxPartCount)
	partSize := knownCount / min(max(partsPerDifference*surplus, minPartCount), maxPartCount)
	isDense := partSize < minPartSize
	if isDense {
		partSize = maxListSize / 4 // a part can be larger than asked for
	}
	parts := r.splitRange(different.keys, partSize, 1)
	if len(parts) == 1 { // false listings with one key; no split can separate them
		return nil
	}
	for index := range parts {
		parts[index].isDifferent = isDense
	}
	return parts
}

// splitRange returns parts of keys, oldest first. The newest part has about size known orders,
// and each older one growth times as many.
func (r *Reconciler) splitRange(keys orderset.Range, size, growth int) []pendingRange {
	var pending []pendingRange
	for ; ; size *= growth {
		bound, found := r.findKnownSplitKey(keys.To, size)
		if !found || bound.Compare(keys.From) <= 0 {
			break
		}
		// A bound needs its ID prefix only between orders with the same issue time.
		if short := (orderset.Key{IssuedAt: bound.IssuedAt}); short.Compare(keys.From) > 0 &&
			r.summarizeKnown(orderset.Range{From: short, To: bound}).Count == 0 {
			bound = short
		}
		pending, keys.To = append(pending, pendingRange{keys: orderset.Range{From: bound, To: keys.To}}), bound
	}
	pending = append(pending, pendingRange{keys: keys})
	slices.Reverse(pending)
	return pending
}

func (r *Reconciler) expireQuery(now time.Duration, p *partner) {
	c := p.comparison
	if c == nil || c.query == nil || c.query.answer != nil {
		return
	}
	if now >= c.query.overdueAt {
		r.HandleSourceStalled(now, p.link)
	}
	if now < c.query.timeoutAt {
		r.wakeAt(c.query.timeoutAt)
		r.wakeAfter(now, c.query.overdueAt)
		return
	}
	r.endComparison(p)
	r.startComparison(now, p)
	p.comparison.unproductiveCount = c.unproductiveCount + maxExclusiveQueries
	p.exchangeBudget.Charge(now, 1)
	r.backOff(now, p, "query timed out")
}

func (r *Reconciler) handleAnswer(now time.Duration, p *partner, body []byte) error {
	answer, err := DecodeAnswer(body)
	c := p.comparison
	if err != nil || c == nil || c.query == nil || c.query.answer != nil || answer.Salt != c.query.Salt {
		return err
	}
	if err := checkAnswer(&c.query.Query, &answer); err != nil {
		return err
	}
	c.query.answer, c.query.answeredAt = &answer, now
	r.applyAnswer(now, p)
	return nil
}

// applyAnswer continues the comparison with p if its answer has arrived and its link is not blocked.
func (r *Reconciler) applyAnswer(now time.Duration, p *partner) {
	c := p.comparison
	if c == nil || c.query == nil || c.query.answer == nil || r.config.IsBlocked(p.link) {
		return
	}
	q := c.query
	if c.query = nil; r.activeQuery == q {
		r.activeQuery = nil
	}
	c.unproductiveCount++
	demotedCount := r.transfer.CountDemoted()
	entries := c.addOpenRanges(q)
	unknownCount := r.addListed(now, p, entries)
	isFree := len(entries) >= minEntryLimit && p.freeListingCount < maxFreeListingCount && r.config.IsWitness(p.link)
	if r.transfer.CountListed() > 0 {
		c.emptyCount = 0
	} else if !isFree || c.emptyCount == 0 {
		c.emptyCount++
	}
	if unknownCount > max(r.transfer.CountDemoted()-demotedCount, 0) {
		c.unproductiveCount = 0
	}
	if q.answeredAt > q.overdueAt {
		c.unproductiveCount += maxExclusiveQueries
	}
	if isFree {
		p.freeListingCount += len(entries)
	} else {
		p.exchangeBudget.Charge(now, c.computeQueryCost())
	}
	if len(c.pending) == 0 && !c.isRestartDue {
		r.completeComparison(p)
	}
	r.wakeAt(now)
}

// computeQueryCost doubles once c has long found nothing. The search of a partner that merely lacks many scattered
// orders would otherwise go on at full rate for hours.
func (c *comparison) computeQueryCost() float64 {
	return min(max(math.Exp2(float64(c.emptyCount-exchangeBurst)), 1), maxQueryCost)
}

// addOpenRanges queues the ranges that the answer to q leaves open, and returns the entries that it lists.
func (c *comparison) addOpenRanges(q *query) []ListedEntry {
	var entries []ListedEntry
	for index, result := range slices.Backward(q.answer.Ranges) {
		keys := q.Ranges[index].Keys
		entries = append(entries, result.Entries...)
		if result.Outcome == OutcomeTruncated && len(result.Entries) > 0 {
			keys.To = result.Entries[len(result.Entries)-1].Key()
		}
		isOpen := result.Outcome == OutcomeTruncated || result.Outcome == OutcomeDifferent && result.Count > 0
		if isOpen && len(c.pending) < maxPendingRanges {
			isDifferent := result.Outcome == OutcomeDifferent || q.Ranges[index].IsList
			c.pending = append(c.pending, pendingRange{keys: keys, isDifferent: isDifferent, remoteCount: result.Count})
		}
	}
	return entries
}

// checkAnswer verifies that an answer stays within its query.
func checkAnswer(q *Query, answer *Answer) error {
	if len(answer.Ranges) != len(q.Ranges) {
		return fmt.Errorf("%w: answer has %d ranges, expected %d", wire.ErrMalformed, len(answer.Ranges), len(q.Ranges))
	}
	entryCount := 0
	for index, result := range answer.Ranges {
		asked := &q.Ranges[index]
		if entryCount += len(result.Entries); entryCount > q.EntryLimit {
			return fmt.Errorf("%w: answer lists more than %d orders", wire.ErrMalformed, q.EntryLimit)
		}
		if asked.IsList && result.Outcome == OutcomeDifferent {
			return fmt.Errorf("%w: range %d of an answer has a count, expected a listing", wire.ErrMalformed, index)
		}
		for _, entry := range result.Entries {
			if !asked.Keys.Contains(entry.Key()) {
				return fmt.Errorf("%w: listed order %s is outside range %d", wire.ErrMalformed, entry.ID, index)
			}
		}
	}
	return nil
}

// addListed records the entries that this peer lacks, and returns the number of those that it did not know.
func (r *Reconciler) addListed(now time.Duration, p *partner, entries []ListedEntry) (unknownCount int) {
	isFew := r.transfer.CountOldHeaders()-r.transfer.CountDemoted()+len(entries) < maxRecentOrders
	recentFrom := r.orderSet.NewestIssuedAt() - maxRecentAge.Milliseconds()
	for _, entry := range entries {
		isRecent := r.progress.wasSynchronized && isFew && entry.IssuedAt > recentFrom
		if entry.Mark = entry.Mark.Resolve(p.link); entry.IsPruned {
			r.addUnavailable(p, entry)
			p.comparison.prunedCount++
		} else if r.transfer.AddListing(now, p.link, entry.Listing, isRecent) {
			unknownCount++
		}
	}
	if unknownCount > 0 {
		p.isProvisional = true
		r.progress.isSynchronized = r.progress.isSynchronized && (isFew || !r.transfer.IsBehind(now))
	}
	return unknownCount
}
