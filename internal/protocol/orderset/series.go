package orderset

import (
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
	if position := a.compareSeries(seriesKey{b.Subject, b.OneShot}); position != 0 {
		return position
	}
	return CompareRanks(b, a)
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
type seriesView [2]seriesRun

type seriesRun struct {
	entries []Entry
	table   seriesTable
	// indexes replaces table if that is nil. It is sorted like an element of a table, and with needsFilter has other targets too.
	indexes     []uint32
	needsFilter bool
}

// seekSeries returns the indexes from the first entry of a series that is below ceiling.
func (r *seriesRun) seekSeries(target string, key seriesKey, ceiling record.Rank) []uint32 {
	indexes := r.indexes
	if r.table != nil {
		indexes = r.table[target]
	}
	return indexes[sort.Search(len(indexes), func(i int) bool {
		entry := &r.entries[indexes[i]]
		position := entry.compareSeries(key)
		return position > 0 || position == 0 && ceiling.IsAbove(entry.Rank())
	}):]
}

// findNext returns the first entry of a series among indexes, and the indexes from it on, or nil.
func (r *seriesRun) findNext(indexes []uint32, target string, key seriesKey) (*Entry, []uint32) {
	for ; len(indexes) > 0; indexes = indexes[1:] {
		entry := &r.entries[indexes[0]]
		if entry.Subject != key.subject || entry.OneShot != key.isCommand {
			break
		}
		if !r.needsFilter || target == anyTarget || entry.Targets.isUniversal() == (target == universalTarget) && entry.Targets.Matches([]string{target}) {
			return entry, indexes
		}
	}
	return nil, nil
}

// newSubjectView serves iterateSeries without building a table.
func (x *Index) newSubjectView() seriesView {
	return seriesView{{entries: x.base.entries, table: x.base.getSeriesTable()}, {entries: x.recent.entries, indexes: x.recent.bySeries, needsFilter: true}}
}

func (x *Index) newSeriesView(isNeeded func(*Entry) bool) seriesView {
	return seriesView{
		{entries: x.base.entries, table: x.base.getSeriesTable()}, {entries: x.recent.entries, table: buildSeriesTable(x.recent.entries, isNeeded)},
	}
}

// iterateSeries yields the part of one series below ceiling, by descending rank.
func (v *seriesView) iterateSeries(target string, key seriesKey, ceiling record.Rank) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var next [len(v)]*Entry
		var remaining [len(v)][]uint32
		for run := range v {
			next[run], remaining[run] = v[run].findNext(v[run].seekSeries(target, key, ceiling), target, key)
		}
		for next[0] != nil || next[1] != nil {
			run := 0
			if next[0] == nil || next[1] != nil && CompareRanks(next[1], next[0]) > 0 {
				run = 1
			}
			if !yield(next[run]) {
				return
			}
			next[run], remaining[run] = v[run].findNext(remaining[run][1:], target, key)
		}
	}
}

// iterateSubjects yields the subjects that have a series of target, sorted. Each has a view of only those series, until the next.
func (v *seriesView) iterateSubjects(target string) iter.Seq2[Subject, *seriesView] {
	return func(yield func(Subject, *seriesView) bool) {
		narrowed := seriesView{{entries: v[0].entries}, {entries: v[1].entries}}
		for remaining := [...][]uint32{v[0].table[target], v[1].table[target]}; len(remaining[0])+len(remaining[1]) > 0; {
			run := 0
			if len(remaining[0]) == 0 || len(remaining[1]) > 0 &&
				v[1].entries[remaining[1][0]].Subject.String() < v[0].entries[remaining[0][0]].Subject.String() {
				run = 1
			}
			subject := v[run].entries[remaining[run][0]].Subject
			for run, indexes := range remaining {
				count := countLeading(len(indexes), func(i int) bool { return v[run].entries[indexes[i]].Subject == subject })
				narrowed[run].indexes, remaining[run] = indexes[:count], indexes[count:]
			}
			if !yield(subject, &narrowed) {
				return
			}
		}
	}
}

// countLeading returns the number of selected indexes, which must precede all others below length, in time logarithmic in that number.
func countLeading(length int, isSelected func(int) bool) int {
	bound := 1
	for bound <= length && isSelected(bound-1) {
		bound *= 2
	}
	start := bound / 2
	return start + sort.Search(min(bound-1, length)-start, func(i int) bool { return !isSelected(start + i) })
}

// listTargets returns the targets of scope that have a series, apart from universalTarget, in any order.
func (v *seriesView) listTargets(scope Scope) (targets []string) {
	for run := range v {
		candidates := slices.Values(scope.Targets)
		if scope.IsAll {
			candidates = maps.Keys(v[run].table)
		}
		for target := range candidates {
			if target != universalTarget && target != anyTarget && v[run].table[target] != nil && (run == 0 || v[0].table[target] == nil) {
				targets = append(targets, target)
			}
		}
	}
	return targets
}
