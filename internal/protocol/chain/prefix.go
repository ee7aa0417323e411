package chain

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// IsPrefixUnsealed is isUnsealed for an order of which only the precedence, and so only an ID prefix, is known.
// It is false while a seal page that may list the order is missing.
func (s *Synchronizer) IsPrefixUnsealed(precedence orderset.Precedence) bool {
	order := orderset.Entry{IssuedAt: precedence.IssuedAt, Generation: precedence.Generation}
	binary.BigEndian.PutUint64(order.ID[:], precedence.Prefix)
	return s.searchSeals(&order, s.searchSealByPrefix) == entryAbsent && !s.isPrefixAdopted(precedence.Prefix)
}

// searchSealByPrefix is searchSeal that compares only the ID prefix. The seal must have a page for entry.
func (s *Synchronizer) searchSealByPrefix(sealer *record.Generation, entry record.SetEntry) lookupResult {
	if result := s.searchSeal(sealer, entry); result != entryAbsent {
		return result
	}
	page, prefix := s.findSet(sealer, record.SetSeal).pages[sealer.Rotation.Seal.FindPage(entry)], record.OrderID(entry.Value).Prefix()
	index := sort.Search(page.Len(), func(i int) bool { return record.OrderID(page.At(i)).Prefix() >= prefix })
	if index < page.Len() && record.OrderID(page.At(index)).Prefix() == prefix {
		return entryPresent
	}
	return entryAbsent
}

// isPrefixAdopted is isAdopted for an ID prefix.
func (s *Synchronizer) isPrefixAdopted(prefix uint64) bool {
	containsPrefix := func(ids []record.OrderID) bool {
		return slices.ContainsFunc(ids, func(id record.OrderID) bool { return id.Prefix() == prefix })
	}
	return slices.ContainsFunc(s.amendments.current, func(held heldAmendment) bool { return containsPrefix(held.AdoptedOrders) }) ||
		slices.ContainsFunc(s.chain.ListGenerations()[1:], func(g *record.Generation) bool { return containsPrefix(g.Rotation.AdoptedOrders) })
}

// HandleClocksAgreed has no effect.
func (s *Synchronizer) HandleClocksAgreed(time.Duration) {}

// IsSealAwaited reports whether a verified rotation that is not in use yet ends the generation of entry.
func (s *Synchronizer) IsSealAwaited(entry *orderset.Entry) bool {
	return entry.Generation == s.chain.Generation() && entry.Generation < s.getTip().Generation()
}
