package orderset

import (
	"iter"

	"marrowbasin.example/quorumcast/record"
)

var witnessesSubject = NewSubject(record.WitnessesSubject)

// IsWitnessList reports whether e has the subject of the lists of witnesses. Every peer keeps all of those, however old: a wrong
// list leaves the one below it in effect, and a device that lacks its list may know no witness that still runs.
func (e *Entry) IsWitnessList() bool { return e.Subject == witnessesSubject && !e.OneShot }

// IterateWitnessLists yields by descending rank the lists and their tombstones in scope that are not invalid, even superseded ones.
func (x *Index) IterateWitnessLists(scope Scope, getValidity ValidityTest) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		view := x.newSubjectView()
		for entry := range view.iterateSeries(anyTarget, seriesKey{subject: witnessesSubject}, record.MaxRank) {
			if scope.Includes(entry) && getValidity.apply(entry) != Invalid && !yield(entry) {
				return
			}
		}
	}
}

// IterateWitnessLists is Index.IterateWitnessLists for a device with targets.
func (l *OrderSet) IterateWitnessLists(targets []string) iter.Seq[*Entry] {
	return l.index.IterateWitnessLists(Scope{Targets: targets}, l.config.GetValidity)
}
