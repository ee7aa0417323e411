package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/resultrange"
)

// indexTable is a copy of the indexes that the peer's record of results gives the orders.
type indexTable struct {
	byPrefix map[uint64]uint32
	byIndex  map[uint32]uint64
	digest   indexDigest
}

// indexDigest tells whether a table continues an earlier one. After a loss at the peer, an index may stand for another order.
type indexDigest struct {
	// The highest index below resultrange.FirstTargetedIndex, and the highest one from it. Each is 0 if there is none.
	LastShared, LastTargeted uint32
	Checksum                 uint64
}

func (d *indexDigest) addIndex(prefix uint64, index uint32) {
	if d.Checksum += prefix * (2*uint64(index) + 1); index < resultrange.FirstTargetedIndex {
		d.LastShared = max(d.LastShared, index)
	} else {
		d.LastTargeted = max(d.LastTargeted, index)
	}
}

func (t *indexTable) continuesTable(earlier indexDigest) bool {
	var digest indexDigest
	for prefix, index := range t.byPrefix {
		if index <= earlier.LastShared || index >= resultrange.FirstTargetedIndex && index <= earlier.LastTargeted {
			digest.addIndex(prefix, index)
		}
	}
	return digest == earlier
}

func (f *Fleet) takeUnsentTargets() (stations []client.StationTargets) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.hasUnsentTargets {
		return nil
	}
	for _, s := range f.stations {
		if s.HasDeviceKey() {
			stations = append(stations, client.StationTargets{SavedStation: client.SavedStation{Serial: s.Serial, KeyPrefix: s.keyPrefix}, Targets: s.targets})
		}
	}
	f.hasUnsentTargets = false
	return stations
}

// sendTargets lets the peer decode the stations' state receipts. It requires f.readMutex.
func (f *Fleet) sendTargets(ctx context.Context) error {
	err := f.peer.SetStationTargets(ctx, f.takeUnsentTargets())
	if err != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.hasUnsentTargets = true
	}
	if client.HasCode(err, client.CodeNotFound) {
		return fmt.Errorf("the peer runs an earlier release; restart it with this one: %w", err)
	}
	return err
}

// readStates takes over the records that the peer has changed since the last call, whoever has asked for their receipts.
func (f *Fleet) readStates(ctx context.Context) error {
	f.readMutex.Lock()
	defer f.readMutex.Unlock()
	for {
		if err := f.sendTargets(ctx); err != nil {
			return err
		}
		f.mutex.Lock()
		cursor := f.stateCursor
		f.mutex.Unlock()
		listed, err := f.peer.ListStationRecords(ctx, cursor)
		if err == nil {
			err = f.setRecords(cursor, &listed)
		}
		if err != nil || len(listed.Records) == 0 {
			return err
		}
	}
}

// setRecords takes the page that follows cursor.
func (f *Fleet) setRecords(cursor uint64, listed *client.StationRecordList) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasUnsentTargets = f.hasUnsentTargets || listed.IsFirstPage && cursor != 0
	f.setIndexes(listed.OrderIndexes, listed.IsFirstPage)
	for index := range listed.Records {
		if err := f.setRecord(&listed.Records[index]); err != nil {
			return err
		}
	}
	if len(listed.Records) == 0 {
		f.setRevokedKeys(listed.RevokedKeyPrefixes)
	}
	if f.saveError, f.lostUntil = listed.SaveError, listed.LostUntil.Time; f.stateCursor == cursor { // Otherwise a new roster has reset it.
		f.stateCursor = listed.Cursor
	}
	return nil
}

// setIndexes replaces the table if isWhole is set. It requires f.mutex, as do the remaining methods of this file.
func (f *Fleet) setIndexes(listed map[string]uint32, isWhole bool) {
	previous := f.indexes.digest
	if isWhole || f.indexes.byPrefix == nil {
		f.indexes = indexTable{byPrefix: map[uint64]uint32{}, byIndex: map[uint32]uint64{}}
	}
	var broadcastIndexes []uint32
	for text, index := range listed {
		prefix := parsePrefix(text)
		if f.indexes.byPrefix[prefix] != 0 { // A page has the indexes of the following ones too.
			continue
		}
		f.indexes.byPrefix[prefix], f.indexes.byIndex[index] = index, prefix
		f.indexes.digest.addIndex(prefix, index)
		if o := f.log.byPrefix[prefix]; o != nil {
			if o.index = index; len(o.TargetGroups) == 0 {
				broadcastIndexes = append(broadcastIndexes, index)
			}
		}
	}
	if isWhole && !f.indexes.continuesTable(previous) {
		for _, s := range f.stations {
			s.results, s.values, s.isComplete = nil, nil, false
		}
	}
	slices.Sort(broadcastIndexes)
	if isWhole || slices.ContainsFunc(broadcastIndexes, func(index uint32) bool { return !f.log.addBroadcastIndex(index) }) {
		f.recount()
	}
}

// setRevokedKeys takes ascending prefixes, of which a pin can remove some.
func (f *Fleet) setRevokedKeys(prefixes []string) {
	if slices.Equal(prefixes, f.revokedPrefixes) {
		return
	}
	f.revokedPrefixes = prefixes
	for _, s := range f.stations {
		if _, isRevoked := slices.BinarySearch(prefixes, s.keyPrefix); isRevoked != s.isRevoked {
			f.updateStation(s, func() { s.isRevoked, s.isSilent = isRevoked, false })
		}
	}
}

func (f *Fleet) setRecord(listed *client.StationRecord) error {
	s := f.bySerial[listed.Serial]
	if s == nil || s.keyPrefix != listed.KeyPrefix {
		return nil
	}
	results, err := resultrange.Decode(listed.Ranges)
	if err != nil {
		return fmt.Errorf("decode the results of serial number %d: %w", listed.Serial, err)
	}
	// A courier's receipt answers no request, and its time is not that of its arrival.
	isAnswer := !listed.ReceivedAt.IsZero() && !listed.Carried && !listed.ReceivedAt.Equal(s.contactAt)
	// The other matches are those of readers with other rosters.
	var match client.StateMatch
	if index := slices.IndexFunc(listed.Matches, func(other client.StateMatch) bool { return slices.Equal(other.Targets, s.targets) }); index >= 0 {
		match = listed.Matches[index]
	} else {
		f.hasUnsentTargets = true
	}
	f.updateStation(s, func() {
		s.results, s.values, s.isComplete, s.logSequence, s.hasUnexpectedHead = results, listed.Values, match.IsComplete, match.LogSequence, match.HasUnexpectedHead
		if !listed.ReceivedAt.IsZero() {
			s.state = new(listed.StationState)
			s.state.Signed = nil
		}
		if isAnswer {
			s.isSilent, s.contactAt = false, listed.ReceivedAt.Time
		}
	})
	if isAnswer {
		s.hasNewState = !listed.ReceivedAt.Before(f.createdAt)
		if !s.askedAt.IsZero() && !listed.ReceivedAt.Before(s.askedAt.Truncate(time.Millisecond)) {
			f.finishRequest(s)
		}
	}
	return nil
}
