package store

import (
	"slices"
	"sort"
)

// numbering lists, in ascending order, the entry numbers of which no record remains. An entry's sequence number is
// its entry number less the lost ones below it, so closing a gap rewrites no file.
type numbering []uint64

// findSequence returns false for a lost entryNumber.
func (n numbering) findSequence(entryNumber uint64) (uint64, bool) {
	lostCount, isLost := slices.BinarySearch(n, entryNumber)
	return entryNumber - uint64(lostCount), !isLost
}

func (n numbering) findEntryNumber(sequence uint64) uint64 {
	return sequence + uint64(sort.Search(len(n), func(index int) bool { return n[index]-uint64(index) > sequence }))
}

// IsRenumbered reports whether an entry before the one at sequence was lost, so that sequence once named another order.
func (s *Store) IsRenumbered(sequence uint64) bool {
	return s.numbering.findEntryNumber(sequence) != sequence
}

// closeGaps removes the entries in StateLost from the table of a log that was just loaded. That invalidates the cursors
// after the first of them. It keeps the gaps with which an earlier version has run, since no further entry was lost then.
func (s *Store) closeGaps(evidence *epochEvidence) {
	if s.stateCounts[StateLost] == len(s.numbering) || evidence.isEmpty() {
		return
	}
	lost, table := slices.Clone(s.numbering), newEntryTable(s.table.retiredCount, s.table.retiredDigest)
	isGapCovered, newest := false, evidence.markers.newest
	for sequence, entry := range s.table.iterateEntries() {
		if entry.state == StateLost && sequence > table.retiredCount {
			lost, isGapCovered = append(lost, s.numbering.findEntryNumber(sequence)), isGapCovered || sequence <= newest.entryCount
		} else {
			table.set(min(sequence, table.count+1), *entry)
		}
	}
	if !isGapCovered || newest.entryCount > s.table.count || s.table.updateDigest(0, 0, newest.entryCount) != newest.entryDigest {
		s.table, s.numbering = table, lost
	}
}
