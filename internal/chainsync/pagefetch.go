package chainsync

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/wire"
	"marrowbasin.example/quorumcast/record"
)

// After a round in which no link had a needed page, the delay doubles between these bounds. The upper
// one keeps a page that nobody holds within the idle byte budget.
const (
	minPageRetryDelay = 250 * time.Millisecond
	maxPageRetryDelay = time.Hour
)

// pageFetch asks the links for missing pages in turn, one request at a time.
type pageFetch struct {
	source     *link.Link    // has an outstanding request
	nextAt     time.Duration // of the next request, or of the timeout of source
	retryDelay time.Duration
	setCursor  int
	// hasNewSealPages defers Config.OnSealChanged until the fetch pauses.
	hasNewSealPages bool
}

func (s *Synchronizer) requirePage(set *pageSet, pageIndex int) {
	if !set.isNeeded[pageIndex] {
		set.isNeeded[pageIndex], s.pageFetch.retryDelay = true, 0
		s.offerPageSource()
	}
}

// offerPageSource ends a retry delay, because there is a new page to fetch or a new link to ask.
func (s *Synchronizer) offerPageSource() {
	if s.pageFetch.source == nil && slices.ContainsFunc(s.sets, (*pageSet).hasNeededPage) {
		s.pageFetch.nextAt = s.now
		s.scheduleAt(s.now)
	}
}

func (s *Synchronizer) requestPages() {
	fetch := &s.pageFetch
	if s.now >= fetch.nextAt {
		if fetch.source != nil {
			s.links.Get(fetch.source).hasIgnoredPageRequest = true
		}
		fetch.source, fetch.nextAt = nil, wire.Never
		if slices.ContainsFunc(s.sets, (*pageSet).hasNeededPage) {
			s.askNextLink()
		}
		if fetch.source == nil && fetch.hasNewSealPages {
			fetch.hasNewSealPages = false
			s.noteSealChange()
		}
	}
	s.scheduleAt(fetch.nextAt)
}

// askNextLink sends one request, or ends the round if every link has been asked.
func (s *Synchronizer) askNextLink() {
	fetch := &s.pageFetch
	for fetch.setCursor %= len(s.sets); !s.sets[fetch.setCursor].hasNeededPage(); {
		fetch.setCursor = (fetch.setCursor + 1) % len(s.sets)
	}
	set := s.sets[fetch.setCursor]
	for l, state := range s.links.All() {
		if !l.IsOpen() || state.isChainOnly || state.isAskedForPages || state.hasIgnoredPageRequest ||
			state.head.Generation < set.generation || !state.head.isIn(s.chain) {
			continue
		}
		request, expectedSize := s.encodePageRequest(set)
		l.Send(link.Message{Kind: KindPageRequest, Priority: link.PriorityControl, Body: request})
		state.isAskedForPages = true
		fetch.source, fetch.nextAt = l, s.now+4*l.RetransmitTimeout()+s.estimateTransferTime(l, expectedSize)
		return
	}
	for _, state := range s.links.All() {
		state.isAskedForPages, state.hasIgnoredPageRequest = false, false
	}
	fetch.setCursor++
	fetch.retryDelay = min(max(2*fetch.retryDelay, minPageRetryDelay), maxPageRetryDelay)
	fetch.nextAt = s.now + fetch.retryDelay
}

func (s *Synchronizer) encodePageRequest(set *pageSet) (request []byte, expectedSize int) {
	bitmap, largestSize := make([]byte, (len(set.pages)+7)/8), 0
	for pageIndex, isNeeded := range set.isNeeded {
		if isNeeded {
			bitmap[pageIndex/8] |= 1 << (pageIndex % 8)
			size := set.descriptors[pageIndex].EntryCount * len(record.Hash{})
			expectedSize, largestSize = expectedSize+size, max(largestSize, size)
		}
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
	if set := s.findSet(s.chain.At(generation), index); set != nil && state.servingBudget.Available(s.now) > 0 {
		for pageIndex := min(len(set.pages), 8*len(bitmap)) - 1; pageIndex >= 0; pageIndex-- {
			page := set.pages[pageIndex]
			if page == nil || bitmap[pageIndex/8]>>(pageIndex%8)&1 == 0 {
				continue
			}
			if len(pages) > 0 && uint64(len(pages)+len(page)) > sizeLimit {
				break
			}
			pages = set.appendPage(pages, pageIndex)
		}
	}
	state.servingBudget.Charge(s.now, float64(len(pages)))
	l.Send(link.Message{Kind: KindPages, Priority: link.PriorityCatchUp, Body: appendSetName(nil, generation, index), Tail: pages})
	return nil
}

// handlePages also accepts late answers: a page is checked by its hash, whoever sent it.
func (s *Synchronizer) handlePages(l *link.Link, state *linkState, body []byte) error {
	reader := wire.NewReader(body)
	generation, index := readSetName(reader)
	if err := reader.Err(); err != nil {
		return err
	}
	if s.pageFetch.source == l {
		s.pageFetch.source, s.pageFetch.nextAt = nil, s.now
	}
	set := s.findSet(s.chain.At(generation), index)
	if set == nil || len(set.pages) == 0 || !state.head.isIn(s.chain) {
		return nil
	}
	storedCount, err := set.storeEncoded(reader, s.config.Intern)
	if storedCount == 0 {
		return err
	}
	// A link that fills its response is asked again. One that trickles pages waits for its next turn.
	state.isAskedForPages, state.hasIgnoredPageRequest = 2*len(body) < s.getResponseSize() && set.hasNeededPage(), false
	s.pageFetch.retryDelay = 0
	s.applyPages(set)
	return err
}

// applyPages acts on new pages of a set that the chain in use commits to.
func (s *Synchronizer) applyPages(set *pageSet) {
	if set.isDurable && !set.hasNeededPage() {
		s.saveSet(set)
	}
	switch set.index {
	case record.SetSeal:
		if s.pageFetch.hasNewSealPages = true; s.pageFetch.source == nil {
			s.pageFetch.nextAt = s.now
		}
	case record.SetRevokedDevices:
		s.applyRevokedPages()
	default:
		s.recheckCertificates()
	}
}
