package chain

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// oldSealTimeout is how long the pages of a seal from before the retention window are sought for an order.
const oldSealTimeout = 10 * time.Minute

// pageSet holds the pages of one record.PagedSet of one rotation.
type pageSet struct {
	generation  uint32 // that the rotation starts
	hash        record.Hash
	index       int // in Rotation.ListSets
	descriptors record.PagedSet
	pages       []record.Page // nil where missing
	isNeeded    []bool        // missing, and an order or a certificate may wait for it
	keys        []uint64      // of the pages, once a request has needed them
	// hasUnsavedPage means that a needed page has arrived since the last write.
	hasUnsavedPage bool
	// Until neededUntil, a seal stays in use for an order that is being fetched, however old that is.
	neededUntil time.Duration
	evictionState
}

func (p *pageSet) getStateName() string {
	return fmt.Sprintf("%s%d-%d", pageStatePrefix, p.generation, p.index)
}

func (p *pageSet) hasNeededPage() bool { return slices.Contains(p.isNeeded, true) }

func (p *pageSet) isComplete() bool {
	return !slices.ContainsFunc(p.pages, func(page record.Page) bool { return page == nil })
}

func (p *pageSet) isRetirement() bool { return p.index >= record.SetFirstRetirement }

// isPrefetching reports whether the peer fetches the pages of set that it does not need yet, in order to serve them.
func (s *Synchronizer) isPrefetching(set *pageSet) bool {
	return set.isRetirement() && !set.isComplete() && !s.config.IsLeaf()
}

// store keeps page if it is the one committed to at pageIndex.
func (p *pageSet) store(pageIndex int, page record.Page, intern func([]byte) []byte) error {
	if err := p.descriptors[pageIndex].Verify(page); err != nil {
		return err
	}
	p.hasUnsavedPage = p.hasUnsavedPage || p.isNeeded[pageIndex]
	p.pages[pageIndex], p.isNeeded[pageIndex] = intern(page), false
	return nil
}

// storeEncoded keeps the missing pages in a sequence of appendPage results, and returns their size.
func (p *pageSet) storeEncoded(reader *wire.Reader, intern func([]byte) []byte) (storedSize int, err error) {
	for reader.Len() > 0 {
		pageIndex, page := reader.Count(len(p.pages)-1), reader.LengthPrefixed()
		if err := reader.Err(); err != nil {
			return storedSize, err
		}
		if p.pages[pageIndex] == nil {
			if err := p.store(pageIndex, page, intern); err != nil {
				return storedSize, err
			}
			storedSize += len(page)
		}
	}
	return storedSize, nil
}

func (p *pageSet) appendPage(encoded []byte, pageIndex int) []byte {
	return wire.AppendLengthPrefixed(binary.AppendUvarint(encoded, uint64(pageIndex)), p.pages[pageIndex])
}

func (s *Synchronizer) saveSet(set *pageSet) {
	set.hasUnsavedPage = false
	if set.isSaveDeferred = set.hasEvictedPage(); set.isSaveDeferred {
		s.readSet(set)
		return
	}
	s.saver.add(save{name: set.getStateName(), encode: func() (encoded []byte) {
		set.markPagesSaved()
		for pageIndex, page := range set.pages {
			if page != nil {
				encoded = set.appendPage(encoded, pageIndex)
			}
		}
		return s.config.Intern(encoded)
	}})
}

func (s *Synchronizer) removeState(name string) {
	s.saver.add(save{name: name, encode: func() []byte { return nil }})
}

func (s *Synchronizer) findSet(generation *record.Generation, index int) *pageSet {
	for _, set := range s.sets {
		if generation != nil && set.index == index && set.hash == generation.Hash {
			return set
		}
	}
	return nil
}

func (s *Synchronizer) findRetirementSet(issuer record.IssuerID) *pageSet {
	retirement := s.chain.FindRetirement(issuer)
	if retirement == nil {
		return nil
	}
	for _, set := range s.sets {
		if set.index >= record.SetFirstRetirement && s.chain.Contains(set.generation, set.hash) &&
			&s.chain.At(set.generation).Rotation.Retirements[set.index-record.SetFirstRetirement] == retirement {
			return set
		}
	}
	panic(fmt.Sprintf("chain: no page set for the retired issuer %x", issuer))
}

func (s *Synchronizer) addSet(generation *record.Generation, index int) *pageSet {
	descriptors := generation.Rotation.ListSets()[index]
	set := &pageSet{
		generation: generation.Number, hash: generation.Hash, index: index, descriptors: descriptors,
		pages: make([]record.Page, len(descriptors)), isNeeded: make([]bool, len(descriptors)), neededUntil: wire.Past,
		evictionState: evictionState{isSaved: make([]bool, len(descriptors))},
	}
	s.sets = append(s.sets, set)
	return set
}

func (s *Synchronizer) getWindowStart() int64 { return s.config.Index.FindWindowStart() }

// HandleWindowChanged takes up the seals again that are back in the retention window.
func (s *Synchronizer) HandleWindowChanged(now time.Duration) {
	s.now = now
	s.createSets(nil)
}

func getLastPosition(set record.PagedSet) int64 {
	if len(set) == 0 {
		return -1
	}
	return set[len(set)-1].LastPosition
}

// loadSets restores the saved pages, and removes the states of sets that are no longer in use.
func (s *Synchronizer) loadSets() {
	s.createSets(s.config.State)
	for _, name := range slices.Sorted(maps.Keys(s.config.State)) {
		isInUse := slices.ContainsFunc(s.sets, func(set *pageSet) bool { return set.getStateName() == name })
		if IsPageState(name) && (len(s.config.State[name]) > 0 || s.config.LoadState != nil) && !isInUse {
			s.removeState(name)
		}
	}
	s.config.State = nil
}

// createSets makes s.sets match the chain: every retirement, the head's revoked devices, and the seals
// that are in use.
func (s *Synchronizer) createSets(state map[string][]byte) {
	rotations, windowStart := s.chain.ListGenerations()[1:], s.getPageWindowStart()
	s.dropExpiredSets()
	for _, generation := range rotations {
		for index, descriptors := range generation.Rotation.ListSets() {
			isInUse := index >= record.SetFirstRetirement ||
				index == record.SetSeal && s.isSealInUse(descriptors, windowStart) ||
				index == record.SetRevokedDevices && len(descriptors) > 0 && generation == s.chain.Head()
			if isInUse && s.findSet(generation, index) == nil {
				set := s.addSet(generation, index)
				saved, isSaved := state[set.getStateName()]
				if isSaved && saved == nil && s.config.LoadState != nil {
					saved = s.config.LoadState(set.getStateName())
				}
				s.fillSet(set, saved, windowStart)
				s.evictPages(set)
			}
		}
	}
	s.applyRevokedPages()
	// Each peer holds the page that lists its own certificate, so any two can verify each other without a third.
	if set := s.findRetirementSet(s.config.Certificate.Issuer); set != nil {
		s.lookUp(set, s.config.Certificate.SetEntry(s.chain.NetworkID()))
	}
}

// fillSet takes a new set's pages from the saved state, rebuilds others, and requests the rest.
func (s *Synchronizer) fillSet(set *pageSet, saved []byte, windowStart int64) {
	if _, err := set.storeEncoded(wire.NewReader(saved), func(page []byte) []byte { return page }); err != nil {
		s.config.Logger.Warn("saved pages are unusable and will be fetched again", "name", set.getStateName(), "error", err)
	}
	set.markPagesSaved()
	rebuiltCount := s.rebuildPages(set)
	for pageIndex, page := range set.pages {
		if page == nil && (!set.isRetirement() || len(set.pages) == 1) && (set.index != record.SetSeal || set.descriptors[pageIndex].LastPosition >= windowStart) {
			s.requirePage(set, pageIndex)
		}
	}
	if rebuiltCount > 0 && !set.hasNeededPage() {
		s.saveSet(set)
		s.scheduleAt(s.now)
	}
}

// rebuildPages computes missing pages from the local log or the known revocations, and returns the
// number whose hashes match.
func (s *Synchronizer) rebuildPages(set *pageSet) (rebuiltCount int) {
	if set.isComplete() {
		return 0
	}
	values := make([][][32]byte, len(set.pages))
	collect := func(entry record.SetEntry) {
		if pageIndex := set.descriptors.FindPage(entry); pageIndex >= 0 && set.pages[pageIndex] == nil {
			values[pageIndex] = append(values[pageIndex], entry.Value)
		}
	}
	switch set.index {
	case record.SetSeal:
		for _, entry := range s.listKnownOrders(set.descriptors) {
			if s.isExpectedInSeal(entry, set.generation) {
				collect(record.NewSealEntry(entry.ID, entry.IssuedAt))
			}
		}
	case record.SetRevokedDevices:
		for _, key := range listPageValues(s.amendments.revoked.keys) {
			collect(record.SetEntry{Value: key})
		}
		laterKeys := record.NewPage(listRevokedKeys(s.amendments.current)) // After a pin back, these may follow the rotation.
		for pageIndex := range values {
			if len(values[pageIndex]) > set.descriptors[pageIndex].EntryCount {
				values[pageIndex] = slices.DeleteFunc(values[pageIndex], laterKeys.Contains)
			}
		}
	}
	for pageIndex := range values {
		if len(values[pageIndex]) == set.descriptors[pageIndex].EntryCount && set.store(pageIndex, record.NewPage(values[pageIndex]), s.config.Intern) == nil {
			rebuiltCount++
		}
	}
	return rebuiltCount
}

// listKnownOrders returns the orders that seal may list. A slow peer has many headers whose bodies are still missing.
func (s *Synchronizer) listKnownOrders(seal record.PagedSet) []*orderset.Entry {
	entries := slices.Collect(s.config.Index.Descending(getSealRange(seal)))
	if s.scheduler != nil {
		for _, entry := range s.scheduler.ListPendingHeaders() {
			entries = append(entries, &entry)
		}
	}
	return entries
}

// applyRevokedPages puts the revocations that the head commits to into force.
func (s *Synchronizer) applyRevokedPages() {
	if set := s.findSet(s.chain.Head(), record.SetRevokedDevices); set != nil {
		s.revokeDevices(listPageValues(slices.Concat(set.pages...)))
	}
}

// dropExpiredSets releases seals that are no longer in use, and sets that the chain has left behind.
func (s *Synchronizer) dropExpiredSets() {
	if len(s.sets) == 0 {
		return
	}
	// While delivery is held, the index can hold orders that will be refused, so its window is not reliable.
	windowStart := int64(math.MinInt64)
	if s.config.Index.Count() > 0 && !s.IsDeliveryHeld() && s.now >= s.announceUntil {
		windowStart = s.getWindowStart()
	}
	s.sets = slices.DeleteFunc(s.sets, func(set *pageSet) bool {
		if set.index == record.SetSeal && getLastPosition(set.descriptors) < windowStart && s.now >= set.neededUntil {
			clear(set.isNeeded)
		}
		isExpired := !s.chain.Contains(set.generation, set.hash) && !s.getTip().Contains(set.generation, set.hash) ||
			set.index == record.SetSeal && !s.isSealInUse(set.descriptors, windowStart) && s.now >= set.neededUntil ||
			set.index == record.SetRevokedDevices && set.generation < s.chain.Generation()
		if isExpired {
			s.removeState(set.getStateName())
		} else if set.index == record.SetSeal && s.now >= set.neededUntil && !s.getKeptScope().IsAll {
			s.releasePages(set, windowStart)
		}
		return isExpired
	})
}

// releasePages drops the pages of a seal that are not in use. One old head would otherwise keep 300 kB of each seal at a station.
func (s *Synchronizer) releasePages(set *pageSet, windowStart int64) {
	isChanged := false
	for index, page := range set.pages {
		if (page != nil || set.isSaved[index]) && !s.isSealInUse(set.descriptors[index:index+1], windowStart) {
			set.pages[index], set.isSaved[index], isChanged = nil, false, true
			maps.DeleteFunc(set.verdicts, func(entry record.SetEntry, _ bool) bool { return set.descriptors.FindPage(entry) == index })
		}
	}
	if isChanged {
		for index, page := range set.pages { // Those from a saved state share its memory.
			if page != nil {
				set.pages[index] = s.config.Intern(page)
			}
		}
		s.saveSet(set)
	}
}

// lookupResult is ordered so that the result of searching several sets is the maximum of their results.
type lookupResult uint8

const (
	entryAbsent lookupResult = iota
	entryPending
	entryPresent
)

// setSearch is Synchronizer.lookUp, or pageSet.search where no page may be requested.
type setSearch func(*pageSet, record.SetEntry) lookupResult

// lookUp searches set for entry, and requests the page if it is missing.
func (s *Synchronizer) lookUp(set *pageSet, entry record.SetEntry) lookupResult {
	result := set.search(entry)
	if result == entryPending {
		s.requirePage(set, set.descriptors.FindPage(entry))
	}
	return result
}

func (p *pageSet) search(entry record.SetEntry) lookupResult {
	switch pageIndex := p.descriptors.FindPage(entry); {
	case pageIndex >= 0 && p.pages[pageIndex] == nil:
		if isListed, isKnown := p.verdicts[entry]; isKnown {
			return convertVerdict(isListed)
		}
		return entryPending
	case pageIndex >= 0 && p.pages[pageIndex].Contains(entry.Value):
		return entryPresent
	}
	return entryAbsent
}
