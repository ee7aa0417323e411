package chain

import (
	"bytes"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A station evicts the saved pages of seals that precede the retention window, and keeps their verdicts on the orders that
// it knows. It reads a set again to decide about another order, to serve a page, or to rewrite the set's state.
// See journal/retired-entries.md.

// maxVerdictCount limits the verdicts of a set. A seal that covers more held orders stays in memory.
const maxVerdictCount = 1024

// evictionState is the part of a pageSet that relates its pages to its state on disk.
type evictionState struct {
	// isSaved marks the pages that the state has once its pending write has ended. One that is nil in memory is evicted.
	isSaved []bool
	// verdicts tells whether the seal lists an order. Each is from a verified page.
	verdicts map[record.SetEntry]bool
	// isSaveDeferred means that saveSet waits for the read that isReading marks.
	isReading, isSaveDeferred bool
	// isLookupWaiting means that a search was pending because of that read.
	isLookupWaiting bool
}

// IsPageState reports whether the named state holds pages, so that Config.LoadState may supply it.
func IsPageState(name string) bool { return strings.HasPrefix(name, pageStatePrefix) }

func (p *pageSet) isEvicted(pageIndex int) bool {
	return p.isSaved[pageIndex] && p.pages[pageIndex] == nil
}

func (p *pageSet) hasEvictedPage() bool { return p.hasPage(false, true) }

func (p *pageSet) hasEvictablePage() bool { return p.hasPage(true, true) }

func (p *pageSet) hasPageMissingOnDisk() bool { return p.hasPage(true, false) }

func (p *pageSet) hasPage(isInMemory, isSaved bool) bool {
	for pageIndex, page := range p.pages {
		if (page != nil) == isInMemory && p.isSaved[pageIndex] == isSaved {
			return true
		}
	}
	return false
}

// markPagesSaved records that the state has exactly the pages in memory.
func (p *pageSet) markPagesSaved() {
	for pageIndex, page := range p.pages {
		p.isSaved[pageIndex] = page != nil
	}
}

func (p *pageSet) recordVerdict(entry record.SetEntry, result lookupResult) {
	if p.verdicts == nil {
		p.verdicts = map[record.SetEntry]bool{}
	}
	if result != entryPending {
		p.verdicts[entry] = result == entryPresent
	}
}

// searchEvictable is pageSet.search for a seal. It starts the read of an evicted page that has no verdict on entry.
func (s *Synchronizer) searchEvictable(set *pageSet, entry record.SetEntry) lookupResult {
	result := set.search(entry)
	if result == entryPending && set.isEvicted(set.descriptors.FindPage(entry)) {
		if s.config.LoadState == nil {
			set.neededUntil, set.isLookupWaiting = s.now+oldSealTimeout, true
			s.readSet(set)
			return entryPending
		}
		s.restorePages(set, s.config.LoadState(set.getStateName()))
		result = set.search(entry)
		defer s.evictPages(set)
	}
	// The peer also asks repeatedly about headers that are not in the index.
	if s.config.ReadState != nil && set.generation < s.chain.Generation() && len(set.verdicts) < maxVerdictCount {
		set.recordVerdict(entry, result)
	}
	return result
}

// updateEviction evicts the pages that a station no longer needs in memory. A peer that keeps all heads reads them back.
func (s *Synchronizer) updateEviction() {
	s.config.LoadState = nil
	if s.config.ReadState == nil {
		return
	}
	keepsAllHeads := s.getKeptScope().IsAll
	for _, set := range s.sets {
		if !keepsAllHeads {
			s.evictPages(set)
		} else if set.hasEvictedPage() {
			s.readSet(set)
		}
	}
}

// evictPages replaces the saved pages of an old seal by their verdicts. The head's seal is served without a read.
func (s *Synchronizer) evictPages(set *pageSet) {
	if s.config.ReadState == nil || set.index != record.SetSeal || set.generation >= s.chain.Generation() || !set.hasEvictablePage() ||
		set.isReading || s.isSetUnsaved(set) || getLastPosition(set.descriptors) >= s.getPageWindowStart() ||
		s.config.Index.Summarize(getSealRange(set.descriptors)).Count > maxVerdictCount/2 {
		return
	}
	if s.now < set.neededUntil {
		s.scheduleAt(set.neededUntil)
		return
	}
	// At the limit, only the verdicts that are needed or cannot be recomputed remain. The copy frees the memory of deleted ones.
	previous := set.verdicts
	set.verdicts = nil
	for entry, isListed := range previous {
		pageIndex := set.descriptors.FindPage(entry)
		if set.pages[pageIndex] == nil || len(previous) < maxVerdictCount {
			set.recordVerdict(entry, convertVerdict(isListed))
		}
	}
	for _, order := range s.listKnownOrders(set.descriptors) {
		if entry := record.NewSealEntry(order.ID, order.IssuedAt); set.descriptors.FindPage(entry) >= 0 {
			set.recordVerdict(entry, set.search(entry))
		}
	}
	for pageIndex, isSaved := range set.isSaved {
		if isSaved {
			set.pages[pageIndex] = nil
		}
	}
}

func convertVerdict(isListed bool) lookupResult {
	if isListed {
		return entryPresent
	}
	return entryAbsent
}

func (s *Synchronizer) isSetUnsaved(set *pageSet) bool {
	return set.isSaveDeferred || s.saver.isPending(set.getStateName())
}

func (s *Synchronizer) readSet(set *pageSet) {
	if !set.isReading {
		set.isReading = true
		s.config.ReadState(set.getStateName())
	}
}

// deferPageRequest reports whether the request in body is for an evicted page. HandleStateRead then answers it.
func (s *Synchronizer) deferPageRequest(state *linkState, set *pageSet, bitmap, body []byte) bool {
	for pageIndex := range min(len(set.pages), 8*len(bitmap)) {
		if set.isEvicted(pageIndex) && isPageRequested(bitmap, pageIndex) {
			state.deferredPageRequest = bytes.Clone(body[:len(body)-len(bitmap)+min(len(bitmap), (len(set.pages)+7)/8)])
			s.readSet(set)
			return true
		}
	}
	return false
}

// restorePages takes the evicted pages from data. Those that it lacks are fetched again, and their verdicts stay in force.
func (s *Synchronizer) restorePages(set *pageSet, data []byte) (isComplete bool) {
	saved := &pageSet{descriptors: set.descriptors, pages: make([]record.Page, len(set.pages)), isNeeded: make([]bool, len(set.pages))}
	_, err := saved.storeEncoded(wire.NewReader(data), func(page []byte) []byte { return page })
	lostCount := 0
	for pageIndex, page := range saved.pages {
		if !set.isEvicted(pageIndex) {
			continue
		}
		if set.pages[pageIndex] = page; page == nil {
			set.isSaved[pageIndex], set.neededUntil = false, s.now+oldSealTimeout
			s.requirePage(set, pageIndex)
			lostCount++
		}
	}
	if lostCount > 0 {
		s.config.Logger.Warn("saved pages are unusable and will be fetched again", "name", set.getStateName(), "page_count", lostCount, "error", err)
	}
	return lostCount == 0
}

// HandleStateRead takes the result of Config.ReadState, and retains data. A failed read has nil data.
func (s *Synchronizer) HandleStateRead(now time.Duration, name string, data []byte) {
	s.now = now
	isLookupWaiting := false
	for _, set := range s.sets {
		if set.isReading && set.getStateName() == name {
			isLookupWaiting = isLookupWaiting || set.isLookupWaiting
			// A read may fail only once, so a save that adds no page must not erase those that it missed.
			isComplete := s.restorePages(set, data)
			isSaveDue := set.isSaveDeferred && (isComplete || set.hasPageMissingOnDisk())
			if set.isReading, set.isSaveDeferred, set.isLookupWaiting = false, false, false; isSaveDue {
				s.saveSet(set)
			}
		}
	}
	for l, state := range s.links.All() {
		if request := state.deferredPageRequest; request != nil && l.IsOpen() {
			state.deferredPageRequest = nil
			_ = s.servePages(l, state, request) // It has been decoded before.
		}
	}
	if isLookupWaiting {
		s.noteSealChange()
	}
	s.update(now)
}
