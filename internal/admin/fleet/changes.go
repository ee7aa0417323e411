package fleet

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/resultrange"
)

const (
	// maxChangeNameCount limits Change.Stations.
	maxChangeNameCount = 1000
	// maxAwaitedCount is the number of newest indexes, of each kind, whose orders may still be on their way to the log.
	maxAwaitedCount = 1024
	// reportHeaderKey is the key of the reportHeader among the values of Options.OnChanges. The others are those of getReportKey.
	reportHeaderKey = "header"
)

// ChangeKind is the type of a Change.
type ChangeKind int

// The values of ChangeKind.
const (
	// ChangeResult means that the stations have reported a new result of an order.
	ChangeResult ChangeKind = iota
	// ChangeDark means that they have not answered a survey, and ChangeReturned that they answer again.
	ChangeDark
	ChangeReturned
	// ChangeFault means that an applied setpoint may no longer hold. Change.Detail is the survey fault.
	ChangeFault
)

// Change is news about some stations.
type Change struct {
	Kind    ChangeKind     `json:"-"`
	OrderID string         `json:"order_id,omitempty"`
	Subject string         `json:"subject,omitempty"`
	State   coverage.State `json:"state,omitempty"`
	Detail  string         `json:"detail,omitempty"`
	// IsWatched means that Options.Watch includes the stations.
	IsWatched    bool `json:"watched"`
	StationCount int  `json:"station_count"`
	// Stations has up to maxChangeNameCount names.
	Stations []string `json:"stations"`
}

type changeKey struct {
	kind ChangeKind
	// A ChangeFault and a ChangeResult have an order.
	order     *order
	state     coverage.State
	detail    string
	isWatched bool
}

// reportTable records what has been reported. A change is a difference from it, whichever way the news has come, and in whichever process.
type reportTable struct {
	header    reportHeader
	byStation map[string]report
	// unreported has the stations that may differ from their reports.
	unreported map[*station]bool
}

type reportHeader struct {
	// Generation rises when the peer has lost the indexes that Indexes describes. That voids the results of the earlier reports.
	Generation int
	Indexes    indexDigest
}

// report is what has been reported of one station.
type report struct {
	Generation int
	// Ranges encodes the results, without their times.
	Ranges []byte
	// SilentAt is zero unless the station is silent. ContactAt is then its station.contactAt.
	SilentAt  time.Time `json:",omitzero"`
	ContactAt time.Time `json:",omitzero"`
}

func (s *station) getReportKey() string {
	return strconv.FormatUint(uint64(s.Serial), 10) + "/" + s.keyPrefix
}

// removeTimes keeps a ReceivedAt, by which a row has a result.
func removeTimes(result resultrange.Result) resultrange.Result {
	return resultrange.Result{Value: result.Value, ReceivedAt: 1}
}

// RestoreReports follows Load, and takes the latest values of Options.OnChanges in earlier processes. Without any, the results
// up to reportedUntil count as reported, which is all that an earlier release has saved. One that does not decode is reported again.
func (f *Fleet) RestoreReports(values map[string][]byte, reportedUntil time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.reports = &reportTable{byStation: map[string]report{}, unreported: map[*station]bool{}}
	hasHeader := json.Unmarshal(values[reportHeaderKey], &f.reports.header) == nil
	for key, value := range values {
		var saved report
		if hasHeader && key != reportHeaderKey && json.Unmarshal(value, &saved) == nil {
			f.reports.byStation[key] = saved
		}
	}
	for _, s := range f.stations {
		saved := f.reports.byStation[s.getReportKey()]
		if !saved.SilentAt.IsZero() && !s.isRevoked && (s.contactAt.IsZero() || s.contactAt.Equal(saved.ContactAt)) {
			f.updateStation(s, func() { s.isSilent, s.silentAt, s.contactAt = true, saved.SilentAt, saved.ContactAt })
		}
		if f.markUnreported(s); !hasHeader && !reportedUntil.IsZero() {
			f.reports.byStation[s.getReportKey()] = report{Generation: unsavedGeneration, Ranges: s.results.Transform(func(result resultrange.Result) resultrange.Result {
				if result.ReceivedAt > reportedUntil.UnixMilli() {
					return resultrange.Result{}
				}
				return removeTimes(result)
			}).Encode(nil)}
		}
	}
}

// unsavedGeneration is that of a valid report which the database lacks.
const unsavedGeneration = -1

// markUnreported requires f.mutex, as do the other methods of this file except reportChanges.
func (f *Fleet) markUnreported(s *station) {
	if f.reports != nil {
		f.reports.unreported[s] = true
	}
}

// listAwaitedRanges covers the orders that have an index, and that the log may yet get. Their results cannot be reported so far.
func (f *Fleet) listAwaitedRanges() (awaited resultrange.Ranges) {
	placeholder := resultrange.NewResult(client.OrderResult{})
	for _, last := range []uint32{f.indexes.digest.LastShared, f.indexes.digest.LastTargeted} {
		for index := last - min(last, maxAwaitedCount) + 1; index <= last; index++ {
			if prefix, isAssigned := f.indexes.byIndex[index]; isAssigned && !f.log.wasListed[prefix] {
				awaited = awaited.Append(resultrange.Range{First: index, End: index + 1, Result: placeholder})
			}
		}
	}
	return awaited
}

// listChanges takes rows of the same orders. The first result of an old order is news only if it needs attention.
func listChanges(before, after []row) (keys []changeKey) {
	for index, r := range after {
		isNews := r.isResult() && (!r.isOld || r.needsAttention() || !before[index].asOf.IsZero()) && (!r.isExcused || r.state != coverage.StateSkipped)
		if r.state != before[index].state && isNews {
			keys = append(keys, changeKey{kind: ChangeResult, order: r.order, state: r.state, detail: r.detail})
		}
		if fault := r.getFault(); fault != "" && fault != before[index].getFault() {
			keys = append(keys, changeKey{kind: ChangeFault, order: r.order, detail: fault})
		}
	}
	return keys
}

func addChange(changes map[changeKey]*Change, key changeKey, added *Change) {
	change := changes[key]
	if change == nil {
		change = &Change{Kind: key.kind, State: key.state, Detail: key.detail, IsWatched: key.isWatched}
		if changes[key] = change; key.order != nil {
			change.OrderID, change.Subject = key.order.ID, key.order.Subject
		}
	}
	change.StationCount += added.StationCount
	change.Stations = append(change.Stations, added.Stations[:min(len(added.Stations), maxChangeNameCount-len(change.Stations))]...)
}

// compareReports returns the changes of stations, and their new reports.
func (f *Fleet) compareReports(stations map[*station]bool, generation int) (changes map[changeKey]*Change, reports map[string]report) {
	// The stations of a transition have the same changes for the orders to every device.
	type transition struct {
		from, to  *profile
		isWatched bool
	}
	changes, reports = map[changeKey]*Change{}, map[string]report{}
	transitions, awaited := map[transition][]string{}, f.listAwaitedRanges()
	for _, s := range slices.SortedFunc(maps.Keys(stations), func(a, b *station) int { return cmp.Compare(a.Serial, b.Serial) }) {
		if f.bySerial[s.Serial] != s {
			continue
		}
		addOwnChange := func(key changeKey) {
			key.isWatched = s.isWatched
			addChange(changes, key, &Change{StationCount: 1, Stations: []string{s.Name}})
		}
		previous, before := f.reports.byStation[s.getReportKey()], &station{Device: s.Device, isRevoked: s.isRevoked}
		if previous.Generation == generation || previous.Generation == unsavedGeneration {
			before.results, _ = resultrange.Decode(previous.Ranges) // Damaged results are reported again.
		}
		reportable := s.results.Transform(removeTimes).Overlay(awaited, func(_, _ resultrange.Result) resultrange.Result { return resultrange.Result{} })
		reported := before.results.Overlay(reportable, func(_, added resultrange.Result) resultrange.Result { return added })
		current := report{Generation: generation, Ranges: reported.Encode(nil)}
		if s.isSilent {
			current.SilentAt, current.ContactAt = s.silentAt, s.contactAt
		}
		wasSilent := !previous.SilentAt.IsZero()
		if s.isSilent && !wasSilent {
			addOwnChange(changeKey{kind: ChangeDark})
		} else if !s.isSilent && wasSilent && !s.isRevoked {
			addOwnChange(changeKey{kind: ChangeReturned})
		}
		hasNewResults := !slices.Equal(reported, before.results)
		if hasNewResults {
			orders, overlaps := f.log.listOwnOrders(s)
			for _, key := range listChanges(before.evaluateOrders(orders), s.evaluateOrders(orders)) {
				addOwnChange(key)
			}
			key := transition{f.findProfile(before, overlaps), s.profile, s.isWatched}
			transitions[key] = append(transitions[key], s.Name)
		}
		if hasNewResults || previous.Generation == unsavedGeneration || !current.SilentAt.Equal(previous.SilentAt) {
			reports[s.getReportKey()] = current
		}
	}
	for shared, names := range transitions {
		for _, key := range listChanges(f.evaluateProfile(shared.from), f.evaluateProfile(shared.to)) {
			key.isWatched = shared.isWatched
			addChange(changes, key, &Change{StationCount: len(names), Stations: names})
		}
	}
	return changes, reports
}

// reportChanges keeps the changes for the next call if save fails.
func (f *Fleet) reportChanges(save func([]Change, map[string][]byte) error) error {
	f.mutex.Lock()
	table := f.reports
	stations, header := table.unreported, table.header
	if len(stations) == 0 || f.indexes.byPrefix == nil {
		f.mutex.Unlock()
		return nil
	}
	if header.Indexes != f.indexes.digest && !f.indexes.continuesTable(header.Indexes) {
		header.Generation++
	}
	table.unreported, header.Indexes = map[*station]bool{}, f.indexes.digest
	taken, reports := f.compareReports(stations, header.Generation)
	f.mutex.Unlock()
	var changes []Change
	for _, key := range slices.SortedFunc(maps.Keys(taken), func(a, b changeKey) int { return int(a.kind - b.kind) }) {
		changes = append(changes, *taken[key])
	}
	values := map[string][]byte{}
	values[reportHeaderKey], _ = json.Marshal(header) // No field of a header or a report can fail.
	for key, current := range reports {
		values[key], _ = json.Marshal(current)
	}
	if len(reports) == 0 {
		return nil
	}
	err := save(changes, values)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil {
		maps.Copy(table.unreported, stations)
		return err
	}
	table.header = header
	maps.Copy(table.byStation, reports)
	return nil
}
