package orderset

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"sync"
)

// subjectIndex holds the indexes of a frozenRun's entries, by subject and then by descending precedence.
// It is built at its first use.
type subjectIndex struct {
	once    sync.Once
	indexes []uint32
}

func (s *subjectIndex) getIndexes(entries []Entry) []uint32 {
	s.once.Do(func() {
		s.indexes = make([]uint32, len(entries))
		for index := range s.indexes {
			s.indexes[index] = uint32(index)
		}
		slices.SortFunc(s.indexes, func(a, b uint32) int {
			first, second := &entries[a], &entries[b]
			return cmp.Or(cmp.Compare(first.SubjectHash, second.SubjectHash), second.Precedence().Compare(first.Precedence()))
		})
	})
	return s.indexes
}

// Successors yields the entries that supersede earlier for a reader that obeys targets, roughly the latest first.
// The caller must modify neither them nor, meanwhile, x.
func (x *Index) Successors(earlier *Entry, targets []string) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for entry := range x.IterateLater(earlier) {
			if entry.Targets.Matches(targets) && !yield(entry) {
				return
			}
		}
	}
}

// IterateLater is Successors for a reader that obeys every target.
func (x *Index) IterateLater(earlier *Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		if earlier.OneShot {
			return
		}
		for index := len(x.recent.entries) - 1; index >= 0; index-- {
			if entry := &x.recent.entries[index]; entry.SubjectHash == earlier.SubjectHash && x.discounts.IsLater(entry, earlier) && !yield(entry) {
				return
			}
		}
		entries, indexes := x.base.entries, x.base.bySubject.getIndexes(x.base.entries)
		start := sort.Search(len(indexes), func(i int) bool { return entries[indexes[i]].SubjectHash >= earlier.SubjectHash })
		lowest := Precedence{earlier.Generation, Key{IssuedAt: x.discounts.GetEffectiveTime(earlier)}}
		for _, index := range indexes[start:] {
			entry := &entries[index]
			if entry.SubjectHash != earlier.SubjectHash || entry.Precedence().Compare(lowest) < 0 {
				return
			}
			if x.discounts.IsLater(entry, earlier) && !yield(entry) {
				return
			}
		}
	}
}

// ListCoveringSuccessors returns a few of the selected successors of earlier, such that every consumer of a device
// that would get earlier, and for which some selected entry supersedes it, has a successor among them.
// A consumer obeys any subset of deviceTargets. isCovered is true if that leaves no consumer without a successor.
func (x *Index) ListCoveringSuccessors(earlier *Entry, deviceTargets []string, isSelected func(*Entry) bool) (successors []*Entry, isCovered bool) {
	if !earlier.Targets.Matches(deviceTargets) {
		return nil, true
	}
	var coveredTargets []string
	for successor := range x.Successors(earlier, deviceTargets) {
		if !isSelected(successor) {
			continue
		}
		if successor.Targets.isUniversal() || successor.Targets == earlier.Targets {
			return []*Entry{successor}, true
		}
		previousCount := len(coveredTargets)
		for index, target := range deviceTargets {
			if successor.Targets.Matches(deviceTargets[index:index+1]) && !slices.Contains(coveredTargets, target) {
				coveredTargets = append(coveredTargets, target)
			}
		}
		if len(coveredTargets) > previousCount {
			successors = append(successors, successor)
		}
	}
	return successors, false
}

// IsSuperseded reports whether every consumer of a device that would get earlier has a successor in x.
func (x *Index) IsSuperseded(earlier *Entry, deviceTargets []string) bool {
	_, isCovered := x.ListCoveringSuccessors(earlier, deviceTargets, func(*Entry) bool { return true })
	return isCovered
}
