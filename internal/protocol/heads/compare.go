package heads

import (
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A page takes about pageTime of the downlink, and lists at least minPageLength heads.
	pageTime      = 500 * time.Millisecond
	minPageLength = 10
	// maxOfferLength heads are offered with each page.
	maxOfferLength = 128
	// The interval at which a request is repeated, or the missing heads are listed again, doubles up to stallTimeout.
	// It then grows with the time without progress, since a witness with a disk cap never answers.
	minRetryInterval    = time.Second
	maxRetryInterval    = time.Hour
	stalledRetryDivisor = 4
	// stallTimeout without progress, a comparison no longer keeps a visit open.
	stallTimeout = 30 * time.Second
	// comparisonInterval after the last comparison, a peer compares again at its next contact with a witness. That covers
	// an outage of any length, and an old head that was published anew.
	comparisonInterval = 20 * time.Hour
	// A routine comparison reaches one to two windowMargin into the retention window, which moves on during a catch-up.
	windowMargin = 6 * time.Hour
	// minComparisonInterval separates the comparisons that no start has asked for.
	minComparisonInterval = time.Minute
)

// comparison is the state of the asking peer on one link.
type comparison struct {
	own headList
	// request is the latest one. Its Bound is that of the next page.
	request Request
	page    *Page // the answer to request, while its headers are missing
	// checksum is that of the first page.
	checksum uint32
	// chainHash is the head of the chain at the first page.
	chainHash record.Hash
	// missing holds the listed heads that are not on disk, by descending rank.
	missing []Head
	// passedRank and isDone are the results of GetProgress. isFinished means that no page remains to be asked for.
	passedRank         record.Rank
	isDone, isFinished bool
	// offeredCount heads were offered in this pass, and previousOfferedCount in the one before, if there was one.
	offeredCount, previousOfferedCount int

	isRequested                   bool
	retryInterval                 time.Duration
	requestAt, fetchAt, busyUntil time.Duration
}

// Compare starts a comparison with the witness on l, in place of an earlier one. It goes on while l is open.
func (c *Comparer) Compare(now time.Duration, l *link.Link, scope Scope) {
	c.startedAt, c.isRequested = now, false
	c.restartComparison(now, c.comparisons.Add(l), scope)
	c.config.OnStarted()
}

func (c *Comparer) restartComparison(now time.Duration, comparison *comparison, scope Scope) {
	*comparison = newComparison(now, scope)
	c.wakeAt(now)
}

func newComparison(now time.Duration, scope Scope) comparison {
	return comparison{
		own: headList{expiresAt: now}, request: Request{Scope: scope, Bound: record.MaxRank}, passedRank: record.MaxRank,
		requestAt: now, fetchAt: wire.Never, busyUntil: now + stallTimeout,
	}
}

// GetRoutineScope returns the scope of a comparison outside a fence. It leaves the retention window to the neighbors, unless this
// peer has pruned an order there that it should keep.
func (c *Comparer) GetRoutineScope(now time.Duration, isFleet bool) Scope {
	knownTime, isKnown := c.config.GetKnownTime(now)
	if !isKnown || !c.config.HasDiskCap && c.hasPrunedHeadInWindow() {
		return Scope{IsFleet: isFleet}
	}
	step := windowMargin.Milliseconds() // Stations that name the same time share a part of the witness's work.
	return Scope{Before: max((knownTime-orderset.Retention.Milliseconds())/step+2, 1) * step, IsFleet: isFleet, IsBeforeOnly: true}
}

func (c *Comparer) hasPrunedHeadInWindow() bool {
	orders := c.config.OrderSet
	window := orderset.Range{From: orderset.Key{IssuedAt: orders.WindowStart()}, To: orderset.MaxKey}
	for entry := range orders.Index().Descending(window) {
		if entry.Pruned && orders.IsKept(entry) {
			return true
		}
	}
	return false
}

// GetProgress describes the comparison on l. Every head of that witness at or above passedRank has a verified header here
// that a crash would not lose, or is invalid or displaced. isDone means that this holds for all.
func (c *Comparer) GetProgress(l *link.Link) (passedRank record.Rank, isDone bool) {
	if comparison := c.comparisons.Get(l); comparison != nil {
		return comparison.passedRank, comparison.isDone
	}
	return record.MaxRank, false
}

// IsCompared reports whether this peer has had the header of every old head of some witness since its chain last changed.
func (c *Comparer) IsCompared() bool { return c.comparedChain == c.config.Chain.Chain().HeadHash() }

func (c *Comparer) markCompared(chainHash record.Hash) {
	wasCompared := c.IsCompared()
	if c.comparedChain = chainHash; !wasCompared && c.IsCompared() {
		c.config.OnCompared()
	}
}

// RequestComparison makes IsDue true.
func (c *Comparer) RequestComparison() {
	c.repairedAt, c.isRequested = wire.Past, true
	c.wakeAt(wire.Past)
}

// HandleHeadsMissed is RequestComparison for a peer that may lack a head of any target. If it keeps them all, IsDue stays true
// until it has compared them all.
func (c *Comparer) HandleHeadsMissed() {
	c.hasFleetHeads = false
	c.RequestComparison()
}

// ObserveStart takes the time of the peer's latest start, which includes the end of a suspension. It reports whether that start
// has outdated a comparison of all heads, and then makes another one due.
func (c *Comparer) ObserveStart(startedAt time.Duration) (isOutdated bool) {
	isOutdated = startedAt != c.peerStartedAt && c.hasFleetHeads && c.NeedsFleetHeads()
	if c.peerStartedAt = startedAt; isOutdated {
		c.hasFleetHeads = false
		c.wakeAt(wire.Past)
	}
	return isOutdated
}

// RequestHead is RequestComparison for a head that this peer needs now. Only a repeated request waits for minComparisonInterval.
func (c *Comparer) RequestHead(now time.Duration) {
	if now >= c.headRequestedAt+minComparisonInterval {
		c.startedAt = wire.Past
	}
	c.headRequestedAt = now
	c.RequestComparison()
}

// RequestRepair is RequestHead for a damaged head.
func (c *Comparer) RequestRepair(now time.Duration) {
	c.isDigestStale, c.universalLists = true, nil // A cached list still has the head.
	c.RequestHead(now)
}

// IsDue reports whether this peer should compare its heads, which it does as soon as it has a link to a witness.
func (c *Comparer) IsDue(now time.Duration) bool {
	return c.isRequested || now >= c.repairedAt+comparisonInterval || c.NeedsFleetHeads() && !c.hasFleetHeads
}

// NeedsFleetHeads reports whether this peer keeps the heads of all targets, which no Digest covers.
func (c *Comparer) NeedsFleetHeads() bool {
	return c.config.OrderSet.GetKeptScope().IsAll && !c.config.HasDiskCap
}

// HandleWitnessContact reports that a link to a witness has opened, or has carried an exchange.
func (c *Comparer) HandleWitnessContact(now time.Duration) {
	if c.IsDue(now) {
		c.wakeAt(now + idleTimeout/2) // A start has then asked for its own comparison.
	}
}

// startDueComparison replaces no comparison that is in progress.
func (c *Comparer) startDueComparison(now time.Duration) {
	if !c.IsDue(now) {
		return
	}
	links := slices.DeleteFunc(c.config.ListWitnessLinks(now), func(l *link.Link) bool {
		comparison := c.comparisons.Get(l)
		return comparison != nil && (!comparison.isFinished || now < comparison.busyUntil && len(comparison.missing) > 0)
	})
	if len(links) == 0 {
		return
	}
	// The first comparison of all heads follows that of a start at once.
	followsStart := c.NeedsFleetHeads() && !c.hasFleetHeads && c.repairedAt >= c.startedAt
	if dueAt := c.startedAt + minComparisonInterval; now < dueAt && !followsStart {
		c.wakeAt(dueAt)
		return
	}
	// The result of GetProgress stays, since a fence may read it.
	l := links[c.config.Random.IntN(len(links))]
	passedRank, isDone := c.GetProgress(l)
	c.Compare(now, l, c.GetRoutineScope(now, c.NeedsFleetHeads()))
	c.comparisons.Get(l).passedRank, c.comparisons.Get(l).isDone = passedRank, isDone
}

func (c *Comparer) handlePage(now time.Duration, l *link.Link, body []byte) error {
	page, err := DecodePage(body)
	comparison := c.comparisons.Get(l)
	if err != nil || comparison == nil || !comparison.isRequested || page.Salt != comparison.request.Salt ||
		c.config.Chain.IsBlocked(l) {
		return err
	}
	request := &comparison.request
	if len(page.Heads) > request.Limit || len(page.Heads) > 0 && !request.Bound.IsAbove(page.Heads[0].Rank) {
		return fmt.Errorf("%w: page has %d heads, expected at most %d below rank %s",
			wire.ErrMalformed, len(page.Heads), request.Limit, request.Bound)
	}
	if request.Bound != record.MaxRank && page.Checksum != comparison.checksum && !comparison.isDone {
		c.restartComparison(now, comparison, request.Scope)
		comparison.requestAt = now + minRetryInterval
		c.config.OnProgress(now)
		return nil
	}
	if request.Bound == record.MaxRank {
		comparison.chainHash = c.config.Chain.Chain().HeadHash()
	}
	comparison.page, comparison.checksum, comparison.isRequested = &page, page.Checksum, false
	// The previous page overlaps this one if it has been cut short for the offers.
	isListedAgain := func(head Head) bool { return request.Bound.IsAbove(head.Rank) }
	comparison.missing = append(slices.DeleteFunc(comparison.missing, isListedAgain), page.Heads...)
	// The neighbors have the orders of the retention window, so this witness is asked for those only after they have had their time.
	c.fetchHeads(now, l, page.Heads, func(head *Head) bool { return head.IssuedAt >= c.config.OrderSet.WindowStart() })
	comparison.recordProgress(now, l)
	c.wakeAt(now)
	return nil
}

func (comparison *comparison) recordProgress(now time.Duration, l *link.Link) {
	comparison.retryInterval, comparison.busyUntil = minRetryInterval+4*l.RetransmitTimeout(), now+stallTimeout
	comparison.fetchAt = min(comparison.fetchAt, now+comparison.retryInterval)
}

// isRefused reports whether this peer has examined the order of head, and will never accept it under the present chain.
func (c *Comparer) isRefused(head *Head) bool {
	if !c.config.Transfer.IsRefused(head.Rank.ID.Prefix()) || head.Rank.Generation > c.config.Chain.Chain().Generation() {
		return false
	}
	// The header of an old order is verified before its seal is examined.
	return head.IssuedAt < c.config.OrderSet.WindowStart() || c.config.OrderSet.GetValidity(head.toEntry()) != orderset.SealAwaited
}

// lacksHeader also reports a head that no seal lists while the witness on l may hold the supplement that adopts it.
func (c *Comparer) lacksHeader(l *link.Link, head *Head) bool {
	if c.config.Chain.HasOtherAmendments(l) && c.config.Chain.IsUnlisted(head.toEntry()) {
		return true
	}
	prefix := head.Rank.ID.Prefix()
	return !c.config.Successors.IsHeaderDurable(prefix) && (c.config.Successors.IsHeaderKnown(prefix) || !c.isRefused(head))
}

func (c *Comparer) advanceComparison(now time.Duration, l *link.Link, comparison *comparison) {
	previousCount := len(comparison.missing)
	comparison.missing = slices.DeleteFunc(comparison.missing, func(head Head) bool {
		if c.isUnsealed(comparison.request.Scope, &head) && !c.config.Chain.HasOtherAmendments(l) {
			return c.verifyUnsealed(now, l, &head)
		}
		return !c.lacksHeader(l, &head) && (c.config.OrderSet.Contains(head.Rank.ID) || c.isRefused(&head))
	})
	if len(comparison.missing) < previousCount {
		comparison.recordProgress(now, l)
	}
	if comparison.page != nil {
		c.passHeads(now, l, comparison)
	}
	if len(comparison.missing) == 0 {
		comparison.missing, comparison.fetchAt = nil, wire.Never
	} else if now >= comparison.fetchAt {
		c.fetchHeads(now, l, comparison.missing, func(*Head) bool { return false })
		comparison.fetchAt = now + comparison.extendRetryInterval(now, l)
	}
	c.wakeAt(comparison.fetchAt)
	switch {
	case comparison.page == nil && !comparison.isFinished:
		c.requestPage(now, l, comparison)
	case comparison.isFinished && comparison.missing == nil && comparison.requestAt != wire.Never:
		c.repairedAt, c.hasFleetHeads = now, c.hasFleetHeads || comparison.request.IsFleet
		comparison.own, comparison.requestAt, comparison.busyUntil = headList{}, wire.Never, now
		c.config.OnRepaired(comparison.request.Scope)
		c.config.OnProgress(now)
		if c.IsDue(now) {
			c.wakeAt(now)
		}
	}
}

func (comparison *comparison) extendRetryInterval(now time.Duration, l *link.Link) time.Duration {
	limit := min(max((now-comparison.busyUntil)/stalledRetryDivisor, stallTimeout), maxRetryInterval)
	comparison.retryInterval = min(max(2*comparison.retryInterval, minRetryInterval+4*l.RetransmitTimeout()), limit)
	return comparison.retryInterval
}

// passHeads moves passedRank over the heads of the page whose headers have arrived, and ends the page after the last.
func (c *Comparer) passHeads(now time.Duration, l *link.Link, comparison *comparison) {
	page, passedRank, wasDone := comparison.page, comparison.passedRank, comparison.isDone
	passed := page.Heads
	isAwaited := func(head Head) bool { return c.lacksHeader(l, &head) || c.isUnsealed(comparison.request.Scope, &head) }
	if index := slices.IndexFunc(comparison.missing, isAwaited); index >= 0 {
		passed = passed[:max(len(passed)-len(selectBelow(passed, comparison.missing[index].Rank))-1, 0)]
	}
	if len(passed) > 0 && passedRank.IsAbove(passed[len(passed)-1].Rank) {
		comparison.passedRank = passed[len(passed)-1].Rank
	}
	if len(passed) == len(page.Heads) {
		if page.Outcome != OutcomeTruncated {
			comparison.passedRank, comparison.isDone = record.Rank{}, true
			c.markCompared(comparison.chainHash)
		}
		c.endPage(now, l, comparison)
	}
	if comparison.passedRank != passedRank || comparison.isDone != wasDone {
		c.config.OnProgress(now)
	}
}

// endPage offers this peer's heads that the page lacks, and moves the bound below what both ends have now listed.
func (c *Comparer) endPage(now time.Duration, l *link.Link, comparison *comparison) {
	offered, floor := c.selectOffers(now, comparison)
	comparison.page, comparison.requestAt = nil, now
	comparison.request.Bound, comparison.isFinished = floor, floor == record.Rank{}
	if len(offered) > 0 && !c.config.Chain.IsPageAwaited(l) {
		l.Send(link.Message{Kind: KindOffer, Priority: link.PriorityBody, Body: AppendHeads(nil, offered)})
	}
	// A witness drops the offers that exceed its limits, so another pass follows as long as it takes some.
	comparison.offeredCount += len(offered)
	count, previousCount := comparison.offeredCount, comparison.previousOfferedCount
	if comparison.isFinished && count > 0 && (previousCount == 0 || count < previousCount) {
		comparison.request.Bound, comparison.isFinished, comparison.requestAt = record.MaxRank, false, computeBusyUntil(now, l)
		comparison.offeredCount, comparison.previousOfferedCount = 0, count
	}
}

// selectOffers returns the stored heads that the page lacks, down to floor.
func (c *Comparer) selectOffers(now time.Duration, comparison *comparison) (offered []Head, floor record.Rank) {
	listed := comparison.page.Heads
	switch comparison.page.Outcome {
	case OutcomeEqual:
		return nil, floor
	case OutcomeTruncated:
		floor = listed[len(listed)-1].Rank
	}
	for _, head := range selectBelow(c.getOwnHeads(now, comparison), comparison.request.Bound) {
		if floor.IsAbove(head.Rank) {
			break
		}
		index := len(listed) - len(selectBelow(listed, head.Rank)) - 1
		if index >= 0 && listed[index].Rank == head.Rank || !c.config.OrderSet.IsStored(head.Rank.ID) {
			continue
		}
		if offered = append(offered, head); len(offered) == maxOfferLength {
			return offered, head.Rank
		}
	}
	return offered, floor
}

// isOwned includes the heads that a disk cap has pruned and that no actuator needs, so that the fingerprints can match.
func (c *Comparer) isOwned(entry *orderset.Entry) bool {
	return !entry.Damaged && (!entry.Pruned || c.config.HasDiskCap) && c.config.Successors.IsHeaderDurable(entry.ID.Prefix())
}

func (c *Comparer) getOwnHeads(now time.Duration, comparison *comparison) []Head {
	if now >= comparison.own.expiresAt {
		comparison.own = c.listHeads(now, orderset.Scope{Targets: c.config.Targets}, comparison.request.Scope, c.isOwned)
	}
	return comparison.own.heads
}

// requestPage sends the next request or repeats it. A repetition is the same request, so that a late answer counts.
func (c *Comparer) requestPage(now time.Duration, l *link.Link, comparison *comparison) {
	request, allowance := &comparison.request, c.config.Transfer.GetListingAllowance(l)
	switch {
	case now < comparison.requestAt:
	case c.config.Chain.IsBlocked(l) || allowance < minPageLength || l.IsPending(KindRequest, 0):
		comparison.requestAt = now + minRetryInterval/4
	default:
		if !comparison.isRequested {
			rate := min(c.config.Endpoint.GetAccessEstimate().Downlink, l.GetRemoteAccess().Uplink)
			request.Salt = c.config.Random.Uint32()
			request.Limit = min(max(rate.ComputeBytesIn(pageTime)/headSize, minPageLength), allowance, MaxPageLength)
			request.Fingerprint = computeFingerprint(request.Salt, selectBelow(c.getOwnHeads(now, comparison), request.Bound))
			comparison.isRequested, comparison.retryInterval = true, 0
		}
		body := request.Encode()
		l.Send(link.Message{Kind: KindRequest, Priority: link.PriorityOrder, Body: body})
		comparison.requestAt = now + comparison.extendRetryInterval(now, l)
	}
	c.wakeAt(comparison.requestAt)
}
