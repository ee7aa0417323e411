package surveys

import (
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/resultrange"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A page of stations ends at maxPageLength of them, or when their ranges have maxPageRangeSize bytes.
	maxPageLength    = 2000
	maxPageRangeSize = 4 << 20
	// maxListedResultCount is the product of groups and orders above which ListResults tries a coarser time.
	maxListedResultCount = 200_000
)

// timeResolutions round the times of ListResults down, so that stations with equal results share one group.
var timeResolutions = []time.Duration{time.Second, time.Minute, time.Hour, 24 * time.Hour}

// ListResults returns the latest result of each station for orderIDs.
func (s *Store) ListResults(orderIDs []record.OrderID) (listed client.SavedResultList, err error) {
	var sorter indexSorter
	encodings := map[stationID][]byte{}
	if err := s.updateRecord(false, func() error {
		sorter = newIndexSorter(slicesx.Map(orderIDs, func(id record.OrderID) uint32 { return s.indexes.byPrefix[id.Prefix()] }))
		for id, t := range s.stations {
			encodings[id] = t.ranges
		}
		listed.LostUntil.Time = s.lostUntil
		return nil
	}); err != nil {
		return listed, err
	}
	indexes, selections := slicesx.Map(sorter, func(element uint64) uint32 { return uint32(element >> 32) }), map[stationID]resultrange.Ranges{}
	for id, encoded := range encodings {
		ranges, _ := resultrange.Decode(encoded) // The store has encoded or checked them.
		if selected := ranges.Select(indexes); len(selected) > 0 {
			selections[id] = selected
		}
	}
	var groups map[string][]stationID
	for _, resolution := range timeResolutions {
		if groups = groupStations(selections, resolution.Milliseconds()); len(groups)*len(orderIDs) <= maxListedResultCount {
			break
		}
	}
	listed.Groups = []client.SavedResults{}
	for encoded, ids := range groups {
		ranges, _ := resultrange.Decode([]byte(encoded))
		listed.Groups = append(listed.Groups, client.SavedResults{Results: sorter.describeResults(ranges), Stations: slicesx.Map(ids, stationID.describe)})
	}
	return listed, nil
}

// groupStations returns the stations by the encoding of their ranges, with times in multiples of resolution.
func groupStations(selections map[stationID]resultrange.Ranges, resolution int64) map[string][]stationID {
	groups := map[string][]stationID{}
	for id, selected := range selections {
		key := string(selected.Transform(func(result resultrange.Result) resultrange.Result {
			result.ReceivedAt, result.AppliedAt = result.ReceivedAt/resolution*resolution, result.AppliedAt/resolution*resolution
			return result
		}).Encode(nil))
		groups[key] = append(groups[key], id)
	}
	return groups
}

// describeResults takes ranges of positions in the sorter, and returns runs in the original sequence of its orders.
func (sorter indexSorter) describeResults(ranges resultrange.Ranges) (runs []client.OrderResult) {
	byOrder := make([]resultrange.Result, len(sorter))
	for _, current := range ranges {
		for _, element := range sorter[current.First:current.End] {
			byOrder[uint32(element)] = current.Result
		}
	}
	for index, result := range byOrder {
		if index > 0 && result == byOrder[index-1] {
			runs[len(runs)-1].Count++
		} else {
			runs = append(runs, result.Describe())
		}
	}
	return runs
}

// listChanged returns the first page of the stations that isSelected accepts and that have changed after cursor. It requires s.mutex.
func (s *Store) listChanged(cursor uint64, isSelected func(*station) bool) (page []*station, listed client.StationStateList) {
	listed = client.StationStateList{Cursor: s.lastCursor, LostUntil: client.Timestamp{Time: s.lostUntil}}
	if err := s.getSaveError(); err != nil {
		listed.SaveError = err.Error()
	}
	size := 0
	for _, change := range s.changes[sort.Search(len(s.changes), func(index int) bool { return s.changes[index].cursor > cursor }):] {
		if change.isOutdated() || !isSelected(change.station) {
			continue
		}
		if page, size = append(page, change.station), size+len(change.station.ranges); len(page) == maxPageLength || size >= maxPageRangeSize {
			listed.Cursor = change.cursor
			break
		}
	}
	return page, listed
}

// checkCursor returns 0 for a cursor of an earlier process, which is too high if the clock was set back. It requires s.mutex.
func (s *Store) checkCursor(cursor uint64) uint64 {
	if cursor < s.firstCursor || cursor > s.lastCursor {
		return 0
	}
	return cursor
}

func (t *station) describeState() (described client.StationState, heads *survey.Heads) {
	state, signer := t.getState(), t.id.describe()
	described.Serial, described.KeyPrefix = signer.Serial, signer.KeyPrefix
	receipt, err := survey.DecodeReceipt(state.Signed, 1)
	if err != nil { // The station has no state.
		return described, nil
	}
	described.Receipt, described.Nonce, described.Carried = describeReceipt(signer.Serial, receipt, nil, state.IsOtherBranch), formatPrefix(state.Nonce), state.IsCarried
	described.SurveyedAt, described.ReceivedAt = client.NewTimestamp(state.SurveyedAt), client.NewTimestamp(state.ReceivedAt)
	return described, receipt.Heads
}

// ListStates returns the first page of the states that have changed after cursor.
func (s *Store) ListStates(cursor uint64) (listed client.StationStateList, err error) {
	err = s.updateRecord(false, func() error {
		var page []*station
		page, listed = s.listChanged(s.checkCursor(cursor), func(t *station) bool { return len(t.state) > 0 })
		listed.States = []client.StationState{}
		for _, t := range page {
			described, heads := t.describeState()
			if described.History = map[string]client.OrderResult{}; heads != nil {
				ranges := t.getRanges()
				for _, prefix := range heads.Named {
					if result := ranges.Find(s.indexes.byPrefix[prefix]); !result.IsZero() {
						described.History[formatPrefix(prefix)] = result.Describe()
					}
				}
			}
			listed.States = append(listed.States, described)
		}
		return nil
	})
	return listed, err
}

// ListRecords returns the first page of the records that have changed after cursor, with every index that they can refer to.
func (s *Store) ListRecords(cursor uint64) (listed client.StationRecordList, err error) {
	err = s.updateRecord(false, func() error {
		cursor = s.checkCursor(cursor)
		var page []*station
		page, listed.StationStateList = s.listChanged(cursor, func(*station) bool { return true })
		listed.Records, listed.OrderIndexes, listed.IsFirstPage = []client.StationRecord{}, map[string]uint32{}, cursor == 0
		if listed.IsFirstPage {
			for prefix, index := range s.indexes.byPrefix {
				listed.OrderIndexes[formatPrefix(prefix)] = index
			}
		} else {
			for _, added := range s.assigned[sort.Search(len(s.assigned), func(index int) bool { return s.assigned[index].cursor > cursor }):] {
				listed.OrderIndexes[formatPrefix(added.prefix)] = s.indexes.byPrefix[added.prefix]
			}
		}
		listed.Records = slices.Grow(listed.Records, len(page))
		for _, t := range page {
			described, _ := t.describeState()
			listed.Records = append(listed.Records, client.StationRecord{
				StationState: described, Ranges: t.ranges, Matches: t.describeMatches(), Values: t.values,
			})
		}
		return nil
	})
	return listed, err
}
