package surveys

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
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
	// carriedFlag encodes State.IsCarried, in the byte of IsOtherBranch. collectedAt and isMisdated then follow that byte.
	carriedFlag = 2
)

// State is a verified receipt of a state survey.
type State struct {
	Serial uint32
	Key    record.DeviceKey
	Signed []byte
	Nonce  uint64
	// SurveyedAt and ReceivedAt are in Unix milliseconds.
	SurveyedAt, ReceivedAt int64
	IsOtherBranch          bool
	// IsCarried means that a courier has brought it. SurveyedAt is then the time of the bundle, and ReceivedAt that of the signature.
	IsCarried bool
	// collectedAt is when a carried state was saved. isMisdated means that the station's time was not between SurveyedAt and that.
	collectedAt int64
	isMisdated  bool
	// history starts with the newest result.
	history []namedResult
}

type namedResult struct {
	prefix uint64
	client.OrderResult
}

func appendFlag(encoded []byte, isSet bool) []byte {
	if isSet {
		return append(encoded, 1)
	}
	return append(encoded, 0)
}

// encode omits Serial and Key, which are in the journal's key.
func (s *State) encode() []byte {
	encoded := binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, s.Nonce), uint64(s.SurveyedAt)), uint64(s.ReceivedAt))
	if encoded = appendFlag(encoded, s.IsOtherBranch); s.IsCarried {
		encoded[len(encoded)-1] |= carriedFlag
		encoded = appendFlag(binary.AppendUvarint(encoded, uint64(s.collectedAt)), s.isMisdated)
	}
	encoded = wire.AppendLengthPrefixed(encoded, s.Signed)
	for _, result := range s.history {
		encoded = append(binary.BigEndian.AppendUint64(encoded, result.prefix), byte(slices.Index(receiptStates[:], result.State)))
		encoded = wire.AppendLengthPrefixed(appendFlag(encoded, result.Cloned), []byte(result.Reason))
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(result.ReceivedAt.UnixMilli())), uint64(max(result.AppliedAt.UnixMilli(), 0)))
	}
	return slices.Clip(encoded)
}

// decodeState returns a State without Signed for nil. The journal's checksums have covered encoded.
func decodeState(encoded []byte) State {
	reader := wire.NewReader(encoded)
	s := State{Nonce: reader.Uint64(), SurveyedAt: int64(reader.Uvarint()), ReceivedAt: int64(reader.Uvarint())}
	flags := reader.Byte()
	if s.IsOtherBranch, s.IsCarried = flags&1 != 0, flags&carriedFlag != 0; s.IsCarried {
		s.collectedAt, s.isMisdated = int64(reader.Uvarint()), reader.Byte() == 1
	}
	s.Signed = reader.LengthPrefixed()
	for reader.Len() > 0 && reader.Err() == nil {
		s.history = append(s.history, namedResult{reader.Uint64(), client.OrderResult{
			Count: 1, State: receiptStates[reader.Count(len(receiptStates)-1)], Cloned: reader.Byte() == 1, Reason: string(reader.LengthPrefixed()),
			ReceivedAt: client.NewTimestamp(int64(reader.Uvarint())), AppliedAt: client.NewTimestamp(int64(reader.Uvarint())),
		}})
	}
	return s
}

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
	id      stationID
	encoded []byte
	cursor  uint64
}

type journalFile struct{ *os.File }

func (f journalFile) SyncData() error { return f.Sync() }

// loadStates requires s.table.mutex.
func (s *Store) loadStates() error {
	table := &s.table
	if table.contents != nil {
		return nil
	}
	content, err := os.ReadFile(filepath.Join(s.Directory, statesFileName))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		table.contents, err = journal.Load(content)
	}
	if err != nil {
		return fmt.Errorf("read the saved states: %w", err)
	}
	hasLoss := len(content) > 0 && table.contents.GetSequence() == 0
	table.states, table.lastCursor = map[stationID]savedState{}, uint64(time.Now().UnixNano())
	for key, value := range table.contents.CopyValues() {
		if _, err := survey.DecodeReceipt(decodeState(value).Signed, 1); err == nil && len(key) == stationIDSize {
			table.setState(stationID([]byte(key)), value)
		} else {
			hasLoss = true
			table.contents.DeferWrites([]wire.JournalWrite{{Key: key}})
		}
	}
	if hasLoss {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recordLoss(time.Now())
	}
	return nil
}

func (t *stateTable) setState(id stationID, encoded []byte) {
	t.lastCursor++
	t.states[id] = savedState{id, encoded, t.lastCursor}
}

// SaveStates syncs states. After an error of the disk they are still listed, and the next call with any writes them.
func (s *Store) SaveStates(states []State) error {
	table := &s.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err := s.loadStates(); err != nil || len(states) == 0 {
		return cmp.Or(err, table.saveError)
	}
	var writes []wire.JournalWrite
	for _, state := range states {
		id := newStationID(state.Serial, state.Key)
		previous := decodeState(table.states[id].encoded)
		if previous.ReceivedAt > state.SurveyedAt && survey.IsSignedAfter(previous.Signed, state.Signed) {
			// Two surveys overlap, and this receipt is delayed or unchanged. It counts as an answer, but replaces nothing.
			state.Signed, state.Nonce, state.SurveyedAt, state.IsOtherBranch = previous.Signed, previous.Nonce, previous.SurveyedAt, previous.IsOtherBranch
		}
		state.extendHistory(previous.history)
		table.setState(id, state.encode())
		writes = append(writes, wire.JournalWrite{Key: string(id[:]), Value: table.states[id].encoded})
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

func (s *State) extendHistory(earlier []namedResult) {
	for index := range earlier { // The clock may have been set back.
		earlier[index].ReceivedAt = client.NewTimestamp(min(earlier[index].ReceivedAt.UnixMilli(), s.ReceivedAt-1))
	}
	if receipt, err := survey.DecodeReceipt(s.Signed, 1); err == nil && receipt.Heads != nil {
		prefixes := receipt.Heads.Named
		for _, run := range convertResults(receipt.Heads.Results) {
			count := min(run.Count, len(prefixes))
			run.Count, run.ReceivedAt, run.Cloned = 1, client.NewTimestamp(s.ReceivedAt), receipt.Alarms&survey.AlarmCloned != 0
			for ; count > 0; count, prefixes = count-1, prefixes[1:] {
				added := namedResult{prefixes[0], run}
				if index := slices.IndexFunc(earlier, func(other namedResult) bool { return other.prefix == added.prefix }); index >= 0 {
					added.OrderResult, earlier = client.MergeResults(earlier[index].OrderResult, run), slices.Delete(earlier, index, index+1)
				}
				s.history = append(s.history, added)
			}
		}
	}
	s.history = append(s.history, earlier[:min(len(earlier), maxHistoryLength-len(s.history))]...)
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
	s.mutex.Lock()
	listed.LostUntil.Time = s.lostUntil
	if s.mutex.Unlock(); table.saveError != nil {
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
		state, signer := decodeState(saved.encoded), saved.id.describe()
		receipt, _ := survey.DecodeReceipt(state.Signed, 1) // The survey or loadStates has decoded it.
		described := client.StationState{
			Receipt: describeReceipt(signer.Serial, receipt, nil, state.IsOtherBranch), KeyPrefix: signer.KeyPrefix, Nonce: formatPrefix(state.Nonce), Carried: state.IsCarried,
			SurveyedAt: client.NewTimestamp(state.SurveyedAt), ReceivedAt: client.NewTimestamp(state.ReceivedAt), History: map[string]client.OrderResult{},
		}
		for _, result := range state.history {
			described.History[formatPrefix(result.prefix)] = result.OrderResult
		}
		listed.States, listed.Cursor = append(listed.States, described), saved.cursor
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
	type transition struct {
		previous *client.SavedResults
		result   namedResult
	}
	prefixes, successors := listPrefixes(orderIDs), map[transition]*client.SavedResults{}
	for id, saved := range s.table.states {
		for _, result := range decodeState(saved.encoded).history {
			index, isRequested := slices.BinarySearch(prefixes, result.prefix)
			if !isRequested {
				continue
			}
			result.ReceivedAt.Time = result.ReceivedAt.Truncate(time.Second)
			key := transition{latest[id], result}
			if successors[key] == nil {
				byOrder := expandSavedResults(key.previous, len(orderIDs))
				byOrder[index] = client.MergeResults(byOrder[index], result.OrderResult)
				successors[key] = compressResults(byOrder)
			}
			latest[id] = successors[key]
		}
	}
	return nil
}

func formatPrefix(prefix uint64) string { return fmt.Sprintf("%016x", prefix) }
