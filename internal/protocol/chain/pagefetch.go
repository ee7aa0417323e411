package chain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// After each request that a link does not fill, its delay doubles between these bounds. The upper one
	// keeps a page that nobody holds within the idle byte budget.
	minPageRetryDelay = 250 * time.Millisecond
	maxPageRetryDelay = time.Hour
	// meteredPageDelay lets the other links supply a page before a metered peer pays for it.
	meteredPageDelay  = 2 * time.Second
	maxSilencePenalty = 15 * time.Second
	// pageOverdueDelay exceeds the time of the largest page on the slowest link.
	pageOverdueDelay = 2 * time.Minute
	// A leaf fetches a page for a neighbor that has asked for needed pages minUnfilledRequestCount times in vain.
	minUnfilledRequestCount = 3
	// It fetches relayedPageBurst such pages at once, and then one in each relayedPageInterval.
	relayedPageBurst    = 16
	relayedPageInterval = time.Minute
	// pageRequestNeeded follows the bitmap of a request unless that is a prefetch.
	pageRequestNeeded = 1
)

// outstandingFetch is the one unanswered request for pages, or for an amendment.
type outstandingFetch struct {
	source                 *link.Link // nil if there is none
	requestedAt, expiresAt time.Duration
}

// pageSource is a link's position in the queue of links to ask. The earliest askAt goes first, so a link
// that fails, or a new one, goes to the back.
type pageSource struct {
	askAt, retryDelay time.Duration
	setCursor         int
	// isPrefetchNext keeps a needed page that the link lacks from stopping a prefetch.
	isPrefetchNext bool
}

func (s *Synchronizer) requirePage(set *pageSet, pageIndex int) {
	if set.isNeeded[pageIndex] {
		return
	}
	set.isNeeded[pageIndex] = true
	for _, state := range s.links.All() {
		s.resetPageSource(state)
	}
	s.scheduleAt(s.now)
}

func (s *Synchronizer) resetPageSource(state *linkState) {
	state.pageSource.askAt, state.pageSource.retryDelay, state.pageSource.isPrefetchNext = s.now, 0, false
}

func (s *Synchronizer) postponePageSource(state *linkState) {
	source := &state.pageSource
	source.retryDelay = min(max(2*source.retryDelay, minPageRetryDelay), maxPageRetryDelay)
	source.askAt = s.now + source.retryDelay
	if !source.isPrefetchNext || !slices.ContainsFunc(s.sets, s.isPrefetching) { // once for both kinds of request
		source.setCursor++
	}
}

func (s *Synchronizer) requestPages() {
	fetch := &s.pageFetch
	if fetch.source != nil {
		if expiresAt := min(fetch.expiresAt, computeSilentAt(fetch.source, fetch.requestedAt)); s.now < expiresAt {
			s.scheduleAt(expiresAt)
			return
		}
		s.postponePageSource(s.links.Get(fetch.source))
		fetch.source = nil
	}
	var incomplete, prefetched []*pageSet
	for _, set := range slices.Backward(s.sets) { // live orders wait for the newest
		if set.hasNeededPage() && !s.schedulePages(set) {
			incomplete = append(incomplete, set)
		}
		if s.isPrefetching(set) {
			prefetched = append(prefetched, set)
		}
	}
	if len(incomplete)+len(prefetched) == 0 {
		s.pagesOverdueAt = wire.Never
		return
	}
	s.pagesOverdueAt = min(s.pagesOverdueAt, s.now+pageOverdueDelay)
	source, askAt := s.selectPageSource()
	if s.now < askAt {
		s.scheduleAt(askAt)
		return
	}
	state := &s.links.Get(source).pageSource
	isPrefetch := len(incomplete) == 0 || len(prefetched) > 0 && state.isPrefetchNext
	if state.isPrefetchNext = !isPrefetch; isPrefetch {
		incomplete = prefetched
	}
	request, expectedSize := s.encodePageRequest(incomplete[state.setCursor%len(incomplete)], isPrefetch)
	s.sendExchange(source, link.Message{Kind: KindPageRequest, Priority: link.PriorityControl, Body: request})
	s.config.ReserveDownlink(min(expectedSize, maxUnpacedSize))
	fetch.source, fetch.expiresAt = source, s.now+s.estimateResponseTime(source, expectedSize)
	fetch.requestedAt = s.now
	s.scheduleAt(min(fetch.expiresAt, computeSilentAt(source, s.now)))
}

// ArePagesOverdue reports whether pages are missing, and none has arrived for pageOverdueDelay.
func (s *Synchronizer) ArePagesOverdue(now time.Duration) bool { return now >= s.pagesOverdueAt }

// selectPageSource returns the next link to ask and the time to ask it, or wire.Never. Among those that are due,
// a link ranks lower by the time since it was heard, up to maxSilencePenalty, because it may have stopped.
func (s *Synchronizer) selectPageSource() (source *link.Link, askAt time.Duration) {
	askAt = wire.Never
	bestRank := wire.Never
	for l, state := range s.links.All() {
		if !l.IsOpen() || state.isChainOnly || !state.head.isIn(s.chain) || state.head.Generation <= 1 {
			continue
		}
		candidateAt := state.pageSource.askAt
		if l.GetRemoteAccess().IsMetered {
			candidateAt += meteredPageDelay
		}
		rank := candidateAt + min(s.now-l.LastHeard(), maxSilencePenalty)
		if candidateAt = max(candidateAt, s.now); cmp.Or(cmp.Compare(candidateAt, askAt), cmp.Compare(rank, bestRank)) < 0 || candidateAt == askAt && rank == bestRank && l == s.supplier {
			source, askAt, bestRank = l, candidateAt, rank
		}
	}
	return source, askAt
}

func (s *Synchronizer) encodePageRequest(set *pageSet, isPrefetch bool) (request []byte, expectedSize int) {
	bitmap, largestSize := make([]byte, (len(set.pages)+7)/8), 0
	for pageIndex, isNeeded := range set.isNeeded {
		if isNeeded || isPrefetch && set.pages[pageIndex] == nil {
			bitmap[pageIndex/8] |= 1 << (pageIndex % 8)
			size := set.descriptors[pageIndex].EntryCount * len(record.Hash{})
			expectedSize, largestSize = expectedSize+size, max(largestSize, size)
		}
	}
	if !isPrefetch && set.isRetirement() {
		bitmap = append(bitmap, pageRequestNeeded)
	}
	request = binary.AppendUvarint(appendSetName(nil, set.generation, set.index), uint64(s.getResponseSize()))
	return append(request, bitmap...), max(largestSize, min(expectedSize, s.getResponseSize()))
}

func appendSetName(encoded []byte, generation uint32, index int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(generation)), uint64(index))
}

func readSetName(reader *wire.Reader) (generation uint32, index int) {
	return uint32(reader.Count(record.MaxGeneration)), reader.Count(record.SetFirstRetirement + record.MaxEnrollmentKeyCount)
}

// servePages answers with the requested pages that this peer has, newest first, and possibly with none.
func (s *Synchronizer) servePages(l *link.Link, state *linkState, body []byte) error {
	reader := wire.NewReader(body)
	generation, index := readSetName(reader)
	sizeLimit, bitmap := min(reader.Uvarint(), maxResponseSize), reader.Rest()
	if err := reader.Err(); err != nil {
		return err
	}
	var pages []byte
	isRepeated := state.servedPageBytes >= s.countCommittedBytes()
	if set := s.findSet(s.chain.At(generation), index); set != nil && (!isRepeated || state.servingBudget.Available(s.now) > 0) {
		if s.deferPageRequest(state, set, bitmap, body) {
			return nil
		}
		for pageIndex := min(len(set.pages), 8*len(bitmap)) - 1; pageIndex >= 0; pageIndex-- {
			page := set.pages[pageIndex]
			if page == nil || !isPageRequested(bitmap, pageIndex) {
				continue
			}
			if len(pages) > 0 && uint64(len(pages)+len(page)) > sizeLimit {
				break
			}
			pages = set.appendPage(pages, pageIndex)
		}
		if len(pages) == 0 {
			s.fetchPageForLink(state, set, bitmap)
		} else if state.unfilledRequestCount = 0; !isRepeated && s.config.OnPagesServed != nil {
			s.config.OnPagesServed(s.now, set.hash)
		}
	}
	l.RecordRequest()
	priority := link.PriorityCatchUp
	if !isRepeated && len(pages) <= maxUnpacedSize {
		priority = link.PriorityOrder // orders that were in flight during the rotation wait for it
	}
	if isRepeated {
		state.servingBudget.Charge(s.now, float64(len(pages)))
	} else {
		state.servedPageBytes += len(pages)
	}
	s.sendExchange(l, link.Message{Kind: KindPages, Priority: priority, Body: appendSetName(nil, generation, index), Tail: pages})
	return nil
}

func isPageRequested(bitmap []byte, pageIndex int) bool {
	return bitmap[pageIndex/8]>>(pageIndex%8)&1 != 0
}

// fetchPageForLink follows a request for pages that this peer lacks. A leaf may be its neighbor's only path to them.
func (s *Synchronizer) fetchPageForLink(state *linkState, set *pageSet, bitmap []byte) {
	bitmapSize := (len(set.pages) + 7) / 8
	if state.isProvisional || !set.isRetirement() || len(bitmap) <= bitmapSize || bitmap[bitmapSize] != pageRequestNeeded {
		return
	}
	if state.unfilledRequestCount++; state.unfilledRequestCount < minUnfilledRequestCount {
		return
	}
	for pageIndex, isNeeded := range set.isNeeded {
		if !isNeeded && isPageRequested(bitmap, pageIndex) && s.relayedPageBudget.Take(s.now, 1) {
			s.requirePage(set, pageIndex)
		}
	}
}

// countCommittedBytes returns the size of all pages in use: what one link may fetch free of its budget.
func (s *Synchronizer) countCommittedBytes() (byteCount int) {
	for _, set := range s.sets {
		byteCount += set.descriptors.Count() * len(record.Hash{})
	}
	return byteCount
}

// handlePages also accepts late answers: a page is checked by its hash, whoever sent it.
func (s *Synchronizer) handlePages(l *link.Link, state *linkState, body []byte) error {
	reader := wire.NewReader(body)
	generation, index := readSetName(reader)
	if err := reader.Err(); err != nil {
		return err
	}
	if generation > s.chain.Generation() && len(body) <= maxEarlyPagesSize+2*binary.MaxVarintLen32 && s.config.GetAccess().IsSlow() {
		state.earlyPages = bytes.Clone(body)
		return nil
	}
	var storedSize int
	var err error
	set := s.findSet(s.chain.At(generation), index)
	if set != nil && len(set.pages) > 0 && state.head.isIn(s.chain) {
		storedSize, err = set.storeEncoded(reader, s.config.Intern)
	}
	if storedSize > 0 {
		state.pageSource.retryDelay, state.pageSource.isPrefetchNext = 0, false
		s.applyPages(set)
	}
	if s.pageFetch.source == l {
		s.pageFetch.source = nil
		// A link that sends little where more would fit is not asked again before the others.
		if storedSize == 0 || (set.hasNeededPage() || s.isPrefetching(set)) && 3*storedSize < s.getResponseSize() {
			s.postponePageSource(state)
		}
	}
	return err
}

// applyPages acts on new pages of a set that the chain in use commits to.
func (s *Synchronizer) applyPages(set *pageSet) {
	s.pagesOverdueAt = wire.Never
	if set.index == record.SetSeal {
		s.invalidateUnsealedOrders()
	}
	if s.isSaveDue(set) {
		s.saveSet(set)
	}
	switch set.index {
	case record.SetSeal:
		s.noteSealChange()
	case record.SetRevokedDevices:
		s.applyRevokedPages()
	default:
		s.recheckCertificates()
	}
}

// isSaveDue keeps a long fetch from rewriting set for every page. A leaf needs few pages of a retirement. A page that
// omits a held order is saved at once, because no neighbor may supply it after the retention window.
func (s *Synchronizer) isSaveDue(set *pageSet) bool {
	return set.isComplete() || set.hasUnsavedPage &&
		(!set.hasNeededPage() || set.isRetirement() && s.config.IsLeaf() || set.index == record.SetSeal && s.HasUnsealedOrders())
}
