package surveys

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/journal"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	statesFileName = "states"
	// maxHistoryLength limits client.StationState.History. The oldest result is removed.
	maxHistoryLength = 8
	// maxStatePageLength limits the states of one response.
	maxStatePageLength = 2000
)

// stateTable has the latest receipt of each device in a state survey. Its file is a journal, whose size limit bounds it.
type stateTable struct {
	mutex sync.Mutex
	// contents is nil until the file has been read.
	contents *journal.Journal
	states   map[stationID]savedState
	// lastCursor starts at the time of loading, so a cursor of an earlier process lists every state.
	lastCursor uint64
	saveError  error
}

type savedState struct {
	*client.StationState
	cursor uint64
}

type journalFile struct{ *os.File }

func (f journalFile) SyncData() error { return f.Sync() }

// loadStates requires s.table.mutex.
func (s *Store) loadStates() error {
	table := &s.table
	if table.contents != nil {
		return nil
	}
	content, err := safefile.ParseStream(filepath.Join(s.Directory, statesFileName), journal.MaxFileSize, io.ReadAll)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		table.contents, err = journal.Load(content)
	}
	if err != nil {
		return fmt.Errorf("read the saved states: %w", err)
	}
	if len(content) > 0 && table.contents.GetSequence() == 0 {
		s.mutex.Lock()
		s.recordLoss(time.Now())
		s.mutex.Unlock()
	}
	table.states, table.lastCursor = map[stationID]savedState{}, uint64(time.Now().UnixNano())
	for key, value := range table.contents.CopyValues() {
		if state := new(client.StationState); len(key) == stationIDSize && json.Unmarshal(value, state) == nil {
			table.lastCursor++
			table.states[stationID([]byte(key))] = savedState{state, table.lastCursor}
		}
	}
	return nil
}

// SaveStates sets the KeyPrefix and History of states, which keys have signed, and retains and syncs them.
// After an error of the disk they are still listed, and the next call writes them.
func (s *Store) SaveStates(keys []record.DeviceKey, states []*client.StationState) error {
	table := &s.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err := s.loadStates(); err != nil || len(states) == 0 {
		return cmp.Or(err, table.saveError)
	}
	var writes []wire.JournalWrite
	for index, state := range states {
		id := newStationID(state.Serial, keys[index])
		previous := table.states[id].StationState
		if previous != nil && previous.ReceivedAt.After(state.SurveyedAt.Time) && survey.IsSignedAfter(previous.Signed, state.Signed) {
			continue // Two surveys overlap, and this receipt was delayed.
		}
		state.KeyPrefix, state.History = id.describe().KeyPrefix, extendHistory(previous, state)
		table.lastCursor++
		table.states[id] = savedState{state, table.lastCursor}
		value, _ := json.Marshal(state) // No field can fail.
		writes = append(writes, wire.JournalWrite{Key: string(id[:]), Value: value})
	}
	err := safefile.MakeDirectory(s.Directory, directoryMode)
	output, openErr := os.OpenFile(filepath.Join(s.Directory, statesFileName), os.O_WRONLY|os.O_CREATE, fileMode)
	if err = errors.Join(err, openErr); err != nil {
		table.contents.DeferWrites(writes)
	} else if err = table.contents.Commit(journalFile{output}, writes); table.contents.GetSequence() == 1 {
		err = errors.Join(err, safefile.SyncDirectory(s.Directory))
	}
	if output != nil {
		err = errors.Join(err, output.Close())
	}
	table.saveError = err
	return err
}

// extendHistory takes nil for a device's first state.
func extendHistory(previous, state *client.StationState) map[string]client.OrderResult {
	history := map[string]client.OrderResult{}
	if previous != nil {
		maps.Copy(history, previous.History)
	}
	if state.Heads == nil {
		return history
	}
	for index, result := range client.ExpandResults(state.Heads.Results) {
		if index == len(state.Heads.Named) {
			break
		}
		if earlier := history[state.Heads.Named[index]]; result.State != client.ReceiptApplied {
			result.AppliedAt = earlier.GetAppliedAt()
		}
		result.ReceivedAt, result.Cloned = state.ReceivedAt, state.ClonedAlarm
		history[state.Heads.Named[index]] = result
	}
	prefixes := slices.SortedFunc(maps.Keys(history), func(a, b string) int { return history[b].ReceivedAt.Compare(history[a].ReceivedAt.Time) })
	for _, prefix := range prefixes[min(len(prefixes), maxHistoryLength):] {
		delete(history, prefix)
	}
	return history
}

// ListStates returns the first page of the states that have changed after cursor.
func (s *Store) ListStates(cursor uint64) (client.StationStateList, error) {
	table := &s.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err := s.loadStates(); err != nil {
		return client.StationStateList{}, err
	}
	if cursor > table.lastCursor { // The clock was set back before this process started.
		cursor = 0
	}
	listed := client.StationStateList{States: []client.StationState{}, Cursor: cursor}
	if table.saveError != nil {
		listed.SaveError = table.saveError.Error()
	}
	if cursor == table.lastCursor {
		return listed, nil
	}
	var changed []savedState
	for _, saved := range table.states {
		if saved.cursor > cursor {
			changed = append(changed, saved)
		}
	}
	slices.SortFunc(changed, func(a, b savedState) int { return cmp.Compare(a.cursor, b.cursor) })
	for _, saved := range changed[:min(len(changed), maxStatePageLength)] {
		listed.States, listed.Cursor = append(listed.States, *saved.StationState), saved.cursor
	}
	return listed, nil
}

// addStateResults replaces those results in latest that a state survey has renewed.
func (s *Store) addStateResults(latest map[stationID]*client.SavedResults, orderIDs []record.OrderID) error {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if err := s.loadStates(); err != nil {
		return err
	}
	indexes := map[string]int{}
	for index, id := range orderIDs {
		indexes[formatPrefix(id.Prefix())] = index
	}
	type transition struct {
		previous *client.SavedResults
		index    int
		result   client.OrderResult
	}
	successors := map[transition]*client.SavedResults{}
	for id, saved := range s.table.states {
		for prefix, result := range saved.History {
			index, isRequested := indexes[prefix]
			if !isRequested {
				continue
			}
			result.ReceivedAt.Time = result.ReceivedAt.Truncate(time.Second)
			key := transition{latest[id], index, result}
			if successors[key] == nil {
				byOrder := expandSavedResults(key.previous, len(orderIDs))
				older, newer := byOrder[index], result
				if older.ReceivedAt.After(newer.ReceivedAt.Time) {
					older, newer = newer, older
				}
				if appliedAt := older.GetAppliedAt(); newer.State != client.ReceiptApplied && appliedAt.After(newer.AppliedAt.Time) {
					newer.AppliedAt = appliedAt
				}
				byOrder[index] = newer
				successors[key] = compressResults(byOrder)
			}
			latest[id] = successors[key]
		}
	}
	return nil
}

func formatPrefix(prefix uint64) string { return fmt.Sprintf("%016x", prefix) }
