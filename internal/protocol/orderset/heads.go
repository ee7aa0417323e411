package orderset

import (
	"iter"
	"math"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/record"
)

// Validity says whether the administrator chain still authorizes a verified order.
type Validity uint8

// The values of Validity.
const (
	Valid Validity = iota
	// SealAwaited means that the order's generation has ended, and that the seal may or may not list it.
	SealAwaited
	// Invalid means that no seal or supplement lists the order. It supersedes nothing, and is no head.
	Invalid
)

// ValidityTest returns the validity of an order. nil makes every order valid.
type ValidityTest func(*Entry) Validity

func (test ValidityTest) apply(entry *Entry) Validity {
	if test == nil {
		return Valid
	}
	return test(entry)
}

// Scope selects the orders for a device with Targets, or with IsAll those for every device.
type Scope struct {
	Targets []string
	IsAll   bool
	// OmitsUniversal makes ListHeads omit the orders that address every device.
	OmitsUniversal bool
	// Subjects, with IsAll, limits ListHeads to these subjects, at a cost that is linear in their orders.
	Subjects []string
}

// AllTargets is the scope of a witness and of an operator's peer.
var AllTargets = Scope{IsAll: true}

// Includes reports whether entry is in s.
func (s Scope) Includes(entry *Entry) bool { return s.IsAll || entry.Targets.Matches(s.Targets) }

// AnyTime is the argument issuedBefore that excludes no order.
const AnyTime = math.MaxInt64

// earlyTableDivisor is about the cost of adding an order to a table, in units of passing over one.
const earlyTableDivisor = 16

// headSearch collects heads. An order whose seal is awaited is collected, and displaces no other.
type headSearch struct {
	view         seriesView
	getValidity  ValidityTest
	issuedBefore int64
	// ceiling is above every collected order.
	ceiling record.Rank
	// needsLower, if it is not nil, continues the search below a valid command.
	needsLower func(command *Entry) bool
	entries    []*Entry
}

// searchFloors are the ranks of the highest valid setpoint or tombstone, and of the highest order that displaces commands.
type searchFloors struct{ setpoint, command record.Rank }

// searchTarget collects the heads of one subject and target above floors, and returns their own floors.
func (s *headSearch) searchTarget(subject Subject, target string, floors searchFloors) searchFloors {
	if floors.setpoint = s.searchSeries(target, seriesKey{subject, false}, floors.setpoint); floors.setpoint.IsAbove(floors.command) {
		floors.command = floors.setpoint
	}
	if floor := s.searchSeries(target, seriesKey{subject, true}, floors.command); s.needsLower == nil {
		floors.command = floor
	}
	return floors
}

// searchSeries returns the rank of the order that has ended the search, or floor.
func (s *headSearch) searchSeries(target string, key seriesKey, floor record.Rank) record.Rank {
	for entry := range s.view.iterateSeries(target, key, s.ceiling) {
		if !entry.Rank().IsAbove(floor) {
			break
		}
		if entry.IssuedAt >= s.issuedBefore {
			continue
		}
		validity := s.getValidity.apply(entry)
		if validity != Invalid {
			s.entries = append(s.entries, entry)
		}
		if validity == Valid && (!key.isCommand || s.needsLower == nil || !s.needsLower(entry)) {
			return entry.Rank()
		}
	}
	return floor
}

// searchSubject searches the universal target and targets.
func (s *headSearch) searchSubject(subject Subject, targets []string) []*Entry {
	floors := s.searchTarget(subject, universalTarget, searchFloors{})
	for _, target := range targets {
		s.searchTarget(subject, target, floors)
	}
	return s.finish()
}

func (s *headSearch) finish() []*Entry {
	slices.SortFunc(s.entries, CompareRanks)
	return slices.Compact(s.entries)
}

// ListHeads returns by ascending rank the heads among the orders in scope that were issued before issuedBefore: for each subject
// and target, the highest order and the highest setpoint or tombstone. The result is valid until x changes.
func (x *Index) ListHeads(scope Scope, issuedBefore int64, getValidity ValidityTest) []*Entry {
	if len(scope.Subjects) > 0 {
		return x.listSubjectHeads(scope.Subjects, issuedBefore, getValidity)
	}
	view := x.newSeriesView(func(entry *Entry) bool { return entry.IssuedAt < issuedBefore && scope.Includes(entry) })
	// A table of a few early orders costs less than passing over all later ones.
	if earlyCount := x.base.searchKey(Key{IssuedAt: issuedBefore}); earlyCount < len(x.base.entries)/earlyTableDivisor {
		view[0].table = buildSeriesTable(x.base.entries[:earlyCount], scope.Includes)
	}
	search := headSearch{getValidity: getValidity, issuedBefore: issuedBefore, ceiling: record.MaxRank}
	for subject, narrowed := range view.iterateSubjects(universalTarget) {
		if scope.OmitsUniversal {
			break
		}
		search.view = *narrowed
		search.searchTarget(subject, universalTarget, searchFloors{})
	}
	// Few subjects have both kinds of targets, so their universal heads are found again rather than remembered.
	universal := search
	universal.view, universal.entries = view, nil
	for _, target := range view.listTargets(scope) {
		for subject, narrowed := range view.iterateSubjects(target) {
			search.view, universal.entries = *narrowed, universal.entries[:0]
			search.searchTarget(subject, target, universal.searchTarget(subject, universalTarget, searchFloors{}))
		}
	}
	return search.finish()
}

func (x *Index) listSubjectHeads(names []string, issuedBefore int64, getValidity ValidityTest) []*Entry {
	subjects := map[Subject]bool{}
	for _, name := range names {
		subjects[NewSubject(name)] = true
	}
	view := x.newSeriesView(func(entry *Entry) bool { return subjects[entry.Subject] })
	search := headSearch{view: view, getValidity: getValidity, issuedBefore: issuedBefore, ceiling: record.MaxRank}
	for subject := range subjects {
		floors, isSearched := search.searchTarget(subject, universalTarget, searchFloors{}), map[string]bool{}
		for _, isCommand := range []bool{false, true} {
			for entry := range view.iterateSeries(anyTarget, seriesKey{subject, isCommand}, record.MaxRank) {
				for _, target := range entry.Targets.List() {
					if !isSearched[target] {
						isSearched[target] = true
						search.searchTarget(subject, target, floors)
					}
				}
			}
		}
	}
	return search.finish()
}

// IsHead reports whether ListHeads would return entry if x had it and it were valid.
func (x *Index) IsHead(entry *Entry, scope Scope, issuedBefore int64, getValidity ValidityTest) bool {
	return entry.IssuedAt < issuedBefore && scope.Includes(entry) && x.FindDisplacing(entry, scope, issuedBefore, getValidity) == nil
}

// FindDisplacing returns an order from before issuedBefore that keeps entry from being a head, or nil if there is
// a target of entry in scope at which none does.
func (x *Index) FindDisplacing(entry *Entry, scope Scope, issuedBefore int64, getValidity ValidityTest) (displacing *Entry) {
	targets := slices.DeleteFunc(entry.Targets.List(), func(target string) bool { return !scope.IsAll && !slices.Contains(scope.Targets, target) })
	view := x.newSubjectView()
	findAt := func(target string) *Entry {
		for higher := range view.iterateAbove(target, entry) {
			if higher.IssuedAt < issuedBefore && getValidity.apply(higher) == Valid {
				return higher
			}
		}
		return nil
	}
	if displacing = findAt(universalTarget); displacing != nil {
		return displacing
	}
	for _, target := range targets {
		if displacing = findAt(target); displacing == nil {
			break
		}
	}
	return displacing
}

// iterateAbove yields the higher setpoints and tombstones of the subject of lower, and for a command then the higher commands.
func (v *seriesView) iterateAbove(target string, lower *Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, isCommand := range slices.Compact([]bool{false, lower.OneShot}) {
			for entry := range v.iterateSeries(target, seriesKey{lower.Subject, isCommand}, record.MaxRank) {
				if CompareRanks(entry, lower) <= 0 {
					break
				}
				if !yield(entry) {
					return
				}
			}
		}
	}
}

func (x *Index) newSubjectSearch(getValidity ValidityTest) headSearch {
	view := x.newSubjectView()
	return headSearch{view: view, getValidity: getValidity, issuedBefore: AnyTime, ceiling: record.MaxRank}
}

// ListCurrent returns by ascending rank the orders of a subject that are not invalid, and that are not superseded for a reader
// of some subset of targets. The commands of each target end with the first that is not above floor, or that is pruned and
// from before the window. The result is valid until x changes.
func (x *Index) ListCurrent(subject Subject, targets []string, floor record.Rank, getValidity ValidityTest) []*Entry {
	search := x.newSubjectSearch(getValidity)
	search.needsLower = func(command *Entry) bool {
		return command.Rank().IsAbove(floor) && (!command.Pruned || command.IssuedAt >= x.FindWindowStart())
	}
	return search.searchSubject(subject, targets)
}

// ListLower is ListCurrent for the orders below command, with about commandCount commands at most.
func (x *Index) ListLower(command *Entry, targets []string, commandCount int, getValidity ValidityTest) []*Entry {
	search := x.newSubjectSearch(getValidity)
	search.ceiling, search.needsLower = command.Rank(), func(*Entry) bool { return len(search.entries) < commandCount }
	return search.searchSubject(command.Subject, targets)
}

// ListBelow is ListCurrent for the orders below ceiling, with one valid command for each target.
func (x *Index) ListBelow(subject Subject, targets []string, ceiling record.Rank, getValidity ValidityTest) []*Entry {
	search := x.newSubjectSearch(getValidity)
	search.ceiling, search.needsLower = ceiling, func(*Entry) bool { return false }
	return search.searchSubject(subject, targets)
}

// ListSuccessors returns by ascending rank, for each of targets, the highest setpoint or tombstone that supersedes lower.
func (x *Index) ListSuccessors(lower *Entry, targets []string, getValidity ValidityTest) []*Entry {
	search, key := x.newSubjectSearch(getValidity), seriesKey{subject: lower.Subject}
	floor := search.searchSeries(universalTarget, key, lower.Rank())
	for _, target := range targets {
		search.searchSeries(target, key, floor)
	}
	return search.finish()
}

// ListHigher returns by descending rank the orders of any targets that outrank lower and have its subject, valid or not.
func (x *Index) ListHigher(lower *Entry) []*Entry {
	view, command := x.newSubjectView(), *lower
	command.OneShot = true
	return slices.SortedFunc(view.iterateAbove(anyTarget, &command), func(a, b *Entry) int { return CompareRanks(b, a) })
}

// ListHighest is ListHigher for the selected orders. Its setpoints and tombstones end with the first that addresses every
// reader of lower, and so do its commands. That is all that SelectOverlapping reads, and does not grow with the history.
func (x *Index) ListHighest(lower *Entry, isSelected func(*Entry) bool) (highest []*Entry) {
	view := x.newSubjectView()
	for _, isCommand := range []bool{false, true} {
		for entry := range view.iterateSeries(anyTarget, seriesKey{lower.Subject, isCommand}, record.MaxRank) {
			if CompareRanks(entry, lower) <= 0 {
				break
			} else if !isSelected(entry) {
				continue
			}
			if highest = append(highest, entry); entry.addressesReadersOf(lower) {
				break
			}
		}
	}
	slices.SortFunc(highest, func(a, b *Entry) int { return CompareRanks(b, a) })
	return highest
}

// ListSubjects returns the subjects of the orders in scope, sorted.
func (x *Index) ListSubjects(scope Scope) []Subject {
	view := x.newSeriesView(scope.Includes)
	targets := []string{anyTarget}
	if !scope.IsAll {
		targets = append([]string{universalTarget}, scope.Targets...)
	}
	var subjects []Subject
	for _, target := range targets {
		for subject := range view.iterateSubjects(target) {
			subjects = append(subjects, subject)
		}
	}
	return SortSubjects(subjects)
}

// SortSubjects sorts subjects in place, and removes the duplicates.
func SortSubjects(subjects []Subject) []Subject {
	slices.SortFunc(subjects, func(a, b Subject) int { return strings.Compare(a.String(), b.String()) })
	return slices.Compact(subjects)
}

// HasLowerSetpoint reports whether a setpoint in scope has the subject of higher and a lower rank, valid or not.
func (x *Index) HasLowerSetpoint(higher *Entry, scope Scope) bool {
	targets, view := []string{anyTarget}, x.newSubjectView()
	if !scope.IsAll {
		targets = append([]string{universalTarget}, scope.Targets...)
	}
	for _, target := range targets {
		for entry := range view.iterateSeries(target, seriesKey{subject: higher.Subject}, higher.Rank()) {
			if !entry.Tombstone {
				return true
			}
		}
	}
	return false
}
