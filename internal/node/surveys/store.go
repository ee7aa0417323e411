package surveys

import (
	"iter"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/resultrange"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxStoreSize leaves room for the stations' states and targets in a journal of journal.MaxFileSize, which has two copies.
	MaxStoreSize = 128 << 20
	// maxStationCount bounds the memory that SetTargets can take.
	maxStationCount = 1 << 20
)

// Store is the record of results: the latest verified one of each device key and order, from surveys of either kind and from
// couriers. It answers from memory, and reads Directory at its first use. It is safe for concurrent use, and must not be copied.
type Store struct {
	Directory string
	// MaxSize bounds the encoded results, in bytes. The oldest are deleted first.
	MaxSize int64
	// ListOrders, if set, iterates over the peer's log. ListInvalidOrders, if set, returns those orders that are nobody's heads.
	ListOrders        func(afterSequence uint64) iter.Seq[LoggedOrder]
	ListInvalidOrders func() []record.OrderID
	// Epoch changes when the peer's data is lost or restored, which was noticed at OpenedAt. In the first epoch, it never was.
	Epoch        uint64
	IsFirstEpoch bool
	OpenedAt     time.Time
	// GetRestoreTime, if set, returns the date of the latest loss or restore of the peer's data, or zero. It covers those that
	// leave no other epoch in the record: a disk image, which only the witnesses reveal, and a backup of an earlier release.
	GetRestoreTime func() time.Time

	// mutex guards the fields below. It is not held during a write.
	mutex sync.Mutex
	// stations is nil until Directory has been read.
	stations map[stationID]*station
	indexes  indexTable
	log      headLog
	// unmatched has the time of each state that matches no start of the log.
	unmatched map[*station]int64
	// firstCursor is the time of loading, so a cursor of an earlier process lists everything.
	firstCursor, lastCursor uint64
	// changes has each station at its present cursor, and possibly at earlier ones, in ascending order of cursor.
	changes []stationChange
	// assigned has the indexes of this process, in ascending order of cursor.
	assigned []assignedIndex
	// lostUntil is the time of the newest result that may be missing, or zero.
	lostUntil time.Time
	saver
}

type stationChange struct {
	station *station
	cursor  uint64
}

func (c stationChange) isOutdated() bool { return c.cursor != c.station.cursor }

type assignedIndex struct{ prefix, cursor uint64 }

// Entry is the results of one verified receipt of a survey of orders.
type Entry struct {
	Serial  uint32
	Key     record.DeviceKey
	Results []client.OrderResult
	Signed  []byte
}

// SaveEntries takes receipts for orderIDs, with times in Unix milliseconds. It waits up to saveTimeout for the disk. After an
// error of the disk the results are still listed, and a later call writes them.
func (s *Store) SaveEntries(orderIDs []record.OrderID, surveyedAt, receivedAt int64, entries []Entry) error {
	return s.updateRecord(len(entries) > 0, func() error {
		s.addEntries(orderIDs, surveyedAt, receivedAt, entries)
		return nil
	})
}

// updateRecord runs update with s.mutex, and starts to save its changes. Its caller waits for that only if isAwaited is set.
func (s *Store) updateRecord(isAwaited bool, update func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.refreshRecord(); err != nil {
		return err
	}
	err := update()
	if s.startSaving(); err != nil || !isAwaited {
		return err
	}
	return s.waitUntilSaved()
}

// addEntries and the remaining methods of this file require s.mutex.
func (s *Store) addEntries(orderIDs []record.OrderID, surveyedAt, receivedAt int64, entries []Entry) {
	if len(entries) == 0 {
		return
	}
	sorter := s.newOrderSorter(orderIDs)
	for _, entry := range entries {
		t := s.getStation(newStationID(entry.Serial, entry.Key))
		t.addResults(sorter.buildRanges(entry.Results, receivedAt), entry.Signed, surveyedAt, receivedAt)
		if state := t.getState(); state.ReceivedAt >= receivedAt { // The clock was set back, and the state must not follow these results.
			state.ReceivedAt = receivedAt - 1
			t.state = state.encode()
		}
		s.markChanged(t)
	}
}

func (s *Store) newOrderSorter(orderIDs []record.OrderID) indexSorter {
	return newIndexSorter(slicesx.Map(orderIDs, func(id record.OrderID) uint32 { return s.assignIndex(id.Prefix(), false) }))
}

func (s *Store) getStation(id stationID) *station {
	if s.stations[id] == nil {
		s.stations[id] = &station{id: id}
	}
	return s.stations[id]
}

// assignIndex returns the existing index of an order, if it has one.
func (s *Store) assignIndex(prefix uint64, isTargeted bool) uint32 {
	index := s.indexes.byPrefix[prefix]
	if index == 0 {
		index = s.indexes.addPrefix(prefix, isTargeted)
		s.lastCursor++
		s.assigned, s.unsavedPages[index/indexPageLength] = append(s.assigned, assignedIndex{prefix, s.lastCursor}), true
	}
	return index
}

func (s *Store) advanceCursor(t *station) {
	s.lastCursor++
	t.cursor = s.lastCursor
	if s.changes = append(s.changes, stationChange{t, t.cursor}); len(s.changes) > 2*len(s.stations) {
		s.changes = slices.DeleteFunc(s.changes, stationChange.isOutdated)
	}
}

func (s *Store) markChanged(t *station) {
	s.advanceCursor(t)
	s.unsavedStations[t] = true
}

// refreshRecord loads the record if necessary, and decodes the states whose orders have arrived since the last call.
func (s *Store) refreshRecord() error {
	if s.stations != nil {
		s.readLog()
	} else if err := s.loadRecord(); err != nil {
		return err
	}
	if s.GetRestoreTime != nil {
		s.recordLoss(s.GetRestoreTime())
	}
	return nil
}

func (s *Store) readLog() {
	var invalidIDs []record.OrderID
	if s.ListInvalidOrders != nil {
		invalidIDs = s.ListInvalidOrders()
	}
	isRebuilt := s.log.subjects == nil || !slices.Equal(invalidIDs, s.log.invalidIDs)
	if isRebuilt {
		s.log = newHeadLog(invalidIDs)
	}
	oldestIssuedAt := int64(orderset.AnyTime)
	if s.ListOrders != nil {
		var isInvalid map[record.OrderID]bool
		for logged := range s.ListOrders(s.log.lastSequence) {
			if isInvalid == nil {
				isInvalid = map[record.OrderID]bool{}
				for _, id := range invalidIDs {
					isInvalid[id] = true
				}
			}
			if index := s.assignIndex(logged.Rank.ID.Prefix(), len(logged.Targets) > 0); !isInvalid[logged.Rank.ID] {
				s.log.addOrder(&logged, index)
			}
			s.log.lastSequence, oldestIssuedAt = logged.Sequence, min(oldestIssuedAt, logged.IssuedAt)
		}
	}
	var due []*station
	if isRebuilt {
		for _, t := range s.stations {
			due = append(due, t)
		}
	} else if oldestIssuedAt != orderset.AnyTime {
		for t, receivedAt := range s.unmatched {
			// A receipt has no order that was issued long after it, unless that was postdated. The receipt then has a surplus head.
			isUnexpected := slices.ContainsFunc(t.matches, func(match headMatch) bool { return match.isUnexpected })
			if isUnexpected || oldestIssuedAt <= receivedAt+orderset.MaxIssueLead.Milliseconds() {
				due = append(due, t)
			}
		}
	}
	for _, t := range due {
		if len(t.state) > 0 {
			s.decodeAgain(t)
		}
	}
}

// recordLoss raises the alarm for the results up to until.
func (s *Store) recordLoss(until time.Time) {
	if until.After(s.lostUntil) {
		s.lostUntil, s.isSummaryUnsaved = until, true
	}
}

// deleteOldestResults removes a tenth of the ranges, by their times.
func (s *Store) deleteOldestResults() {
	counts, totalCount := map[int64]int{}, 0
	for _, t := range s.stations {
		for _, current := range t.getRanges() {
			counts[current.ReceivedAt/1000]++
			totalCount++
		}
	}
	seconds := make([]int64, 0, len(counts))
	for second := range counts {
		seconds = append(seconds, second)
	}
	slices.Sort(seconds)
	var end int64
	for deletedCount := 0; deletedCount*10 < totalCount; seconds = seconds[1:] {
		end, deletedCount = (seconds[0]+1)*1000, deletedCount+counts[seconds[0]]
	}
	for _, t := range s.stations {
		kept := t.getRanges().Transform(func(result resultrange.Result) resultrange.Result {
			if result.ReceivedAt < end {
				return resultrange.Result{}
			}
			return result
		}).Encode(nil)
		if !slices.Equal(kept, t.ranges) {
			t.ranges = kept
			s.markChanged(t)
		}
	}
	s.recordLoss(time.UnixMilli(end))
}
