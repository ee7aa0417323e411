package chain

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// ErrNotSealed means that the order's generation is superseded, and neither a seal nor a supplement lists it.
var ErrNotSealed = errors.New("order is not sealed")

// CheckSealed returns nil unless the order's generation is superseded and the order is not known to be
// sealed or adopted. It requests a page that it lacks, and does not check signatures.
func (s *Synchronizer) CheckSealed(envelope *record.Envelope) error {
	order := newEntry(envelope)
	switch s.searchSeals(&order, s.lookUpSeal) {
	case entryPresent:
		return nil
	case entryPending:
		return fmt.Errorf("%w: the order is of generation %d, the current one is %d; try again when the peer has neighbors",
			orderset.ErrSealPending, order.Generation, s.chain.Generation())
	}
	return fmt.Errorf("%w: it is of %w %d, the current one is %d; if it is genuine, sign a supplement that adopts it",
		ErrNotSealed, record.ErrSuperseded, order.Generation, s.chain.Generation())
}

func newEntry(envelope *record.Envelope) orderset.Entry {
	return orderset.Entry{ID: envelope.ID(), IssuedAt: envelope.Header().IssuedAt, Generation: envelope.Header().Generation}
}

// IsSealed reports whether the order is of the current generation, or a held seal page or a supplement lists it.
// Unlike CheckSealed, it requests no page.
func (s *Synchronizer) IsSealed(entry orderset.Entry) bool {
	return s.searchSeals(&entry, s.searchSeal) == entryPresent
}

// GetValidity is an orderset.ValidityTest for an order whose signatures are valid. It requests no page.
func (s *Synchronizer) GetValidity(entry *orderset.Entry) orderset.Validity {
	switch result := s.searchSeals(entry, s.searchSeal); {
	case entry.Generation == s.chain.Generation() && entry.Generation < s.getTip().Generation():
		return orderset.SealAwaited // A verified rotation is not in use yet.
	case result == entryPresent || s.wasValidAtUpgrade(entry, result):
		return orderset.Valid
	case result == entryPending:
		return orderset.SealAwaited
	}
	return orderset.Invalid
}

// IsUnlisted reports whether no seal or supplement lists the order, so that every peer which lacks it refuses it.
func (s *Synchronizer) IsUnlisted(entry *orderset.Entry) bool {
	return s.searchSeals(entry, s.searchSeal) == entryAbsent
}

// RequireSeal requests the missing pages that may list the order.
func (s *Synchronizer) RequireSeal(entry *orderset.Entry) { s.searchSeals(entry, s.lookUpSeal) }

// mayPrecedeSeal reports whether an order is older than the retention window that its generation's seal covers. That seal
// then omits it if a higher order had displaced it.
func (s *Synchronizer) mayPrecedeSeal(entry *orderset.Entry) bool {
	sealer := s.chain.At(entry.Generation + 1)
	if sealer == nil {
		return false
	} else if len(sealer.Rotation.Seal) == 0 {
		// An empty seal covers the window at its rotation's time, or the present one if that states no time.
		return entry.IssuedAt < orderset.ComputeWindowStart(cmp.Or(sealer.Rotation.IssuedAt, s.config.Index.FindNewestIssuedAt()))
	}
	return entry.IssuedAt < max(s.computeSealWindowStart(sealer.Number), orderset.ComputeLatestSealStart(sealer.Rotation))
}

// computeSealWindowStart returns the start of the retention window at the rotation to generation. Its seal lists no older order.
func (s *Synchronizer) computeSealWindowStart(generation uint32) (windowStart int64) {
	for number := uint32(2); number <= generation; number++ {
		windowStart = max(windowStart, orderset.ComputeSealedWindowStart(s.chain.At(number).Rotation))
	}
	return windowStart
}

// getPageWindowStart returns the issue time from which seal pages are fetched. A peer with an empty disk has no
// window yet, but the seals show how recent the newest order is.
func (s *Synchronizer) getPageWindowStart() int64 {
	return max(s.getWindowStart(), s.computeSealWindowStart(s.chain.Generation()))
}

// isSealInUse reports whether seal reaches into the window, or decides about a held order.
func (s *Synchronizer) isSealInUse(seal record.PagedSet, windowStart int64) bool {
	return len(seal) > 0 && (getLastPosition(seal) >= windowStart || s.config.Index.Summarize(getSealRange(seal)).Count > 0)
}

func getSealRange(seal record.PagedSet) orderset.Range {
	return orderset.Range{From: orderset.Key{IssuedAt: seal[0].FirstPosition}, To: orderset.Key{IssuedAt: getLastPosition(seal) + 1}}
}

// searchSeals searches the supplements, and the seal of every later generation: a rotation seals the adopted
// orders that its AdoptedOrders has no room for.
func (s *Synchronizer) searchSeals(order *orderset.Entry, search func(*record.Generation, record.SetEntry) lookupResult) lookupResult {
	if order.Generation >= s.chain.Generation() || s.IsAdopted(order.ID) {
		return entryPresent
	}
	result, entry := entryAbsent, record.NewSealEntry(order.ID, order.IssuedAt)
	for number := order.Generation + 1; number <= s.chain.Generation() && result != entryPresent; number++ {
		if sealer := s.chain.At(number); sealer.Rotation.Seal.FindPage(entry) >= 0 {
			result = max(result, search(sealer, entry))
		}
	}
	return result
}

func (s *Synchronizer) searchSeal(sealer *record.Generation, entry record.SetEntry) lookupResult {
	if set := s.findSet(sealer, record.SetSeal); set != nil {
		return s.searchEvictable(set, entry)
	}
	return entryPending
}

// lookUpSeal is searchSeal that also rebuilds or requests a missing page.
func (s *Synchronizer) lookUpSeal(sealer *record.Generation, entry record.SetEntry) lookupResult {
	set := s.findSet(sealer, record.SetSeal)
	if set == nil {
		set = s.addSet(sealer, record.SetSeal)
		s.fillSet(set, nil, math.MaxInt64)
	}
	set.neededUntil = s.now + oldSealTimeout
	result := s.searchEvictable(set, entry)
	if pageIndex := set.descriptors.FindPage(entry); result == entryPending && !set.isEvicted(pageIndex) {
		s.requirePage(set, pageIndex)
	}
	return result
}

// isExpectedInSeal predicts whether the rotation to generation seals a held order, so that its page can be rebuilt.
func (s *Synchronizer) isExpectedInSeal(order *orderset.Entry, generation uint32) bool {
	windowStart := orderset.ComputeSealedWindowStart(s.chain.At(generation).Rotation)
	if order.IssuedAt < windowStart && !order.IsWitnessList() && !s.config.Index.IsHead(order, orderset.AllTargets, windowStart, nil) {
		return false
	}
	if order.Generation >= generation-1 {
		return order.Generation == generation-1 && !s.IsAdopted(order.ID)
	}
	return s.searchSeals(order, s.searchSeal) != entryPresent
}

// IsSealPendingAt reports whether a seal page that covers the issue time is being fetched.
func (s *Synchronizer) IsSealPendingAt(issuedAt int64) bool {
	for _, set := range s.sets {
		for pageIndex, isNeeded := range set.isNeeded {
			isNeeded = isNeeded || set.isReading && set.isEvicted(pageIndex)
			if page := &set.descriptors[pageIndex]; isNeeded && set.index == record.SetSeal && page.FirstPosition <= issuedAt && issuedAt <= page.LastPosition {
				return true
			}
		}
	}
	return false
}

// ListRetainedOrders returns the held orders that a seal must list, newest first: those inside the retention window, and the
// heads and lists of witnesses among the older ones.
func (s *Synchronizer) ListRetainedOrders() []*orderset.Entry {
	index, windowStart := s.config.Index, s.getWindowStart()
	heads := index.ListHeads(orderset.AllTargets, windowStart, s.GetValidity)
	for list := range index.IterateWitnessLists(orderset.AllTargets, s.GetValidity) {
		if list.IssuedAt < windowStart && !slices.Contains(heads, list) {
			heads = append(heads, list)
		}
	}
	slices.SortFunc(heads, func(a, b *orderset.Entry) int { return b.Key().Compare(a.Key()) })
	return append(slices.Collect(index.Descending(orderset.Range{From: orderset.Key{IssuedAt: windowStart}, To: orderset.MaxKey})), heads...)
}

// ListStrandedOrders returns the held orders, newest first, that peers accept now and would refuse after
// the rotation in file, which must follow the chain's head.
func (s *Synchronizer) ListStrandedOrders(file *record.File) (ids []record.OrderID) {
	rotation, pages := file.Rotation(), file.Pages()[record.SetSeal]
	for _, order := range s.ListRetainedOrders() {
		if order.Generation < s.chain.Generation() && (!s.amendments.adopts(order.ID) || s.chain.IsAdopted(order.ID)) {
			continue // the rotation does not change whether it is accepted
		}
		pageIndex := rotation.Seal.FindPage(record.NewSealEntry(order.ID, order.IssuedAt))
		if (pageIndex < 0 || !pages[pageIndex].Contains(order.ID)) && !containsOrder(rotation.AdoptedOrders, order.ID) {
			ids = append(ids, order.ID)
		}
	}
	return ids
}

func (s *Synchronizer) noteSealChange() {
	s.invalidateUnsealedOrders()
	s.config.OnSealChanged(s.now)
}
