package orderset

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"marrowbasin.example/quorumcast/record"
)

// The targets of a seriesTable that are no element of a TargetSet.
const (
	// universalTarget has the orders that address every device.
	universalTarget = ""
	// anyTarget has every order.
	anyTarget = targetSeparator
)

// seriesTable holds, for each target, the indexes of the entries of one run that name it, sorted by compareInSeries.
// A series is the setpoints and tombstones, or the commands, of one subject and target. So the cost of a lookup grows
// neither with the history of a subject nor with the number of other devices that share it.
type seriesTable map[string][]uint32

// seriesKey identifies a series of one target.
type seriesKey struct {
	subject   Subject
	isCommand bool
}

func (e *Entry) compareSeries(key seriesKey) int {
	switch {
	case e.Subject != key.subject:
		return strings.Compare(e.Subject.String(), key.subject.String())
	case e.OneShot == key.isCommand:
		return 0
	case e.OneShot:
		return 1
	}
	return -1
}

// compareInSeries sorts by series, and then by descending rank.
func compareInSeries(a, b *Entry) int {
	return cmp.Or(a.compareSeries(seriesKey{b.Subject, b.OneShot}), CompareRanks(b, a))
}

// buildSeriesTable groups the entries by series first. Within one, their keys have nearly the sequence of their ranks.
func buildSeriesTable(entries []Entry, isSelected func(*Entry) bool) seriesTable {
	var bySeries map[seriesKey][]uint32
	for index := len(entries) - 1; index >= 0; index-- {
		if entry := &entries[index]; isSelected(entry) {
			if bySeries == nil {
				bySeries = map[seriesKey][]uint32{}
			}
			key := seriesKey{entry.Subject, entry.OneShot}
			bySeries[key] = append(bySeries[key], uint32(index))
		}
	}
	if bySeries == nil {
		return nil
	}
	table, series := seriesTable{}, slices.Collect(maps.Values(bySeries))
	slices.SortFunc(series, func(a, b []uint32) int { return compareInSeries(&entries[a[0]], &entries[b[0]]) })
	for _, indexes := range series {
		slices.SortFunc(indexes, func(a, b uint32) int { return CompareRanks(&entries[b], &entries[a]) })
		table[anyTarget] = append(table[anyTarget], indexes...)
		for _, index := range indexes {
			for target := range strings.SplitSeq(entries[index].Targets.Encode(), targetSeparator) {
				table[target] = append(table[target], index)
			}
		}
	}
	return table
}

func selectAll(*Entry) bool { return true }

// getSeriesTable builds the table at its first use.
func (r *frozenRun) getSeriesTable() seriesTable {
	if r.series.Load() == nil {
		r.series.Store(new(buildSeriesTable(r.entries, selectAll)))
	}
	return *r.series.Load()
}

// mergeSeriesTables returns the table of merged in linear time. largeIndexes and smallIndexes map the indexes of the tables to merged.
func mergeSeriesTables(merged []Entry, large, small seriesTable, largeIndexes, smallIndexes []uint32) seriesTable {
	table := make(seriesTable, len(large))
	mergeTarget := func(target string) {
		remaining, indexes := large[target], make([]uint32, 0, len(large[target])+len(small[target]))
		copyLarge := func(count int) {
			for _, index := range remaining[:count] {
				indexes = append(indexes, largeIndexes[index])
			}
			remaining = remaining[count:]
		}
		for _, index := range small[target] {
			added := &merged[smallIndexes[index]]
			copyLarge(sort.Search(len(remaining), func(i int) bool { return compareInSeries(&merged[largeIndexes[remaining[i]]], added) > 0 }))
			indexes = append(indexes, smallIndexes[index])
		}
		copyLarge(len(remaining))
		table[target] = indexes
	}
	for target := range large {
		mergeTarget(target)
	}
	for target := range small {
		if large[target] == nil {
			mergeTarget(target)
		}
	}
	return table
}

// seriesView has the tables of both runs of an Index. The second may omit the entries that its user does not need.
type seriesView [2]struct {
	entries []Entry
	table   seriesTable
}

func (x *Index) newSeriesView(isNeeded func(*Entry) bool) seriesView {
	return seriesView{{x.base.entries, x.base.getSeriesTable()}, {x.recent.entries, buildSeriesTable(x.recent.entries, isNeeded)}}
}

// iterateSeries yields the part of one series below ceiling, by descending rank.
func (v *seriesView) iterateSeries(target string, key seriesKey, ceiling record.Rank) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var remaining [len(v)][]uint32
		for run := range v {
			entries, indexes := v[run].entries, v[run].table[target]
			remaining[run] = indexes[sort.Search(len(indexes), func(i int) bool {
				entry := &entries[indexes[i]]
				position := entry.compareSeries(key)
				return position > 0 || position == 0 && ceiling.IsAbove(entry.Rank())
			}):]
		}
		for {
			var highest *Entry
			highestRun := 0
			for run, indexes := range remaining {
				if len(indexes) == 0 {
					continue
				}
				if entry := &v[run].entries[indexes[0]]; entry.compareSeries(key) == 0 && (highest == nil || CompareRanks(entry, highest) > 0) {
					highest, highestRun = entry, run
				}
			}
			if highest == nil || !yield(highest) {
				return
			}
			remaining[highestRun] = remaining[highestRun][1:]
		}
	}
}

// appendSubjects appends the subjects that have a series of target. One can appear twice.
func (v *seriesView) appendSubjects(subjects []Subject, target string) []Subject {
	for run := range v {
		entries := v[run].entries
		for indexes := v[run].table[target]; len(indexes) > 0; {
			subject := entries[indexes[0]].Subject
			subjects = append(subjects, subject)
			indexes = indexes[sort.Search(len(indexes), func(i int) bool { return entries[indexes[i]].Subject != subject }):]
		}
	}
	return subjects
}

// listTargets returns the targets that scope includes, apart from universalTarget, in any order. One can appear twice.
func (v *seriesView) listTargets(scope Scope) (targets []string) {
	if !scope.IsAll {
		return scope.Targets
	}
	for run := range v {
		for target := range v[run].table {
			if target != universalTarget && target != anyTarget {
				targets = append(targets, target)
			}
		}
	}
	return targets
}
