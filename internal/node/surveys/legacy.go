package surveys

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/resultrange"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// Earlier releases kept one file for each survey of orders, and a journal of states. The store imports and then deletes them.
//
// The name of a survey's file is a sequence number, below those of its chunks. It holds a header and then chunks. Each is a
// line of JSON after its CRC-32 in 8 hexadecimal digits.
const (
	checksumSize     = 8
	legacyStatesName = "states"
	// legacyLossMarkerName is an empty file whose modification time is Store.lostUntil.
	legacyLossMarkerName = "lost"
)

// legacyStates has the states by their codes in the history of a state.
var legacyStates = []client.ReceiptState{
	client.ReceiptMissing, client.ReceiptStored, client.ReceiptApplied, client.ReceiptFailed,
	client.ReceiptSkipped, client.ReceiptHeld, client.ReceiptPending, client.ReceiptUntargeted,
}

type header struct {
	// OrderIDs is in ascending order.
	OrderIDs []record.OrderID `json:"order_ids"`
}

// chunk holds the receipts of one update.
type chunk struct {
	// Sequence orders the chunks of all files, whatever the clock does.
	Sequence   uint64           `json:"sequence"`
	ReceivedAt client.Timestamp `json:"received_at"`
	Groups     []group          `json:"groups"`
}

// group holds the stations that have signed the same results.
type group struct {
	Results []client.OrderResult `json:"results"`
	// Stations is a concatenation of stationID values.
	Stations []byte `json:"stations"`
}

func (g *group) isValid(orderCount int) bool {
	for _, result := range g.Results {
		if result.Count <= 0 || result.Count > orderCount {
			return false
		}
		orderCount -= result.Count
	}
	return orderCount == 0 && len(g.Stations)%stationIDSize == 0
}

func formatChecksum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

func decodeLine(line []byte, value any) (isValid bool) {
	if line = bytes.TrimSuffix(line, []byte("\n")); len(line) < checksumSize {
		return false
	}
	text := line[checksumSize:]
	return string(line[:checksumSize]) == formatChecksum(text) && json.Unmarshal(text, value) == nil
}

// decodeHeader returns no IDs for a damaged line.
func decodeHeader(line []byte) []record.OrderID {
	var decoded header
	if !decodeLine(line, &decoded) || len(decoded.OrderIDs) > survey.MaxOrderCount {
		return nil
	}
	return decoded.OrderIDs
}

// decodeFile omits the chunks that are damaged or torn. An earlier result then remains, with its own time.
func decodeFile(content []byte) (orderIDs []record.OrderID, chunks []chunk, isDamaged bool) {
	first, rest, _ := bytes.Cut(content, []byte("\n"))
	if orderIDs = decodeHeader(first); len(orderIDs) == 0 {
		return nil, nil, true
	}
	for line := range bytes.Lines(rest) {
		var decoded chunk
		isValid := decodeLine(line, &decoded)
		for index := range decoded.Groups {
			isValid = isValid && decoded.Groups[index].isValid(len(orderIDs))
		}
		if isValid {
			chunks = append(chunks, decoded)
		}
		isDamaged = isDamaged || !isValid
	}
	return orderIDs, chunks, isDamaged || len(chunks) == 0
}

// interpretLegacyResult takes a skip as that of a station which states the same for an order that has run.
func interpretLegacyResult(result client.OrderResult) client.OrderResult {
	if result.State == client.ReceiptSkipped {
		state, reason := survey.InterpretSkip(result.Reason, 0)
		result.State, result.Reason = receiptStates[state], reason
	}
	return result
}

// legacyImport collects the results of the surveys' files, in the sequence of their chunks.
type legacyImport struct {
	// pending has the chunks that a later file may precede.
	pending  []sortedChunk
	stations map[stationID]*station
}

type sortedChunk struct {
	chunk
	sorter indexSorter
}

func (i *legacyImport) applyChunks(endSequence uint64) {
	slices.SortFunc(i.pending, func(a, b sortedChunk) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for ; len(i.pending) > 0 && i.pending[0].Sequence < endSequence; i.pending = i.pending[1:] {
		for _, signed := range i.pending[0].Groups {
			added := i.pending[0].sorter.buildRanges(slicesx.Map(signed.Results, interpretLegacyResult), i.pending[0].ReceivedAt.UnixMilli())
			for id := range slices.Chunk(signed.Stations, stationIDSize) {
				t := cmp.Or(i.stations[stationID(id)], new(station))
				i.stations[stationID(id)] = t
				t.setRanges(t.getRanges().Overlay(added, resultrange.Replace))
			}
		}
	}
}

// importLegacyFiles merges by time, so a repetition changes nothing. It requires s.mutex, as does importLegacyStates.
func (s *Store) importLegacyFiles() error {
	entries, err := os.ReadDir(s.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.legacyPaths = nil
	imported := legacyImport{stations: map[stationID]*station{}}
	for _, entry := range entries {
		sequence, parseErr := strconv.ParseUint(entry.Name(), 16, 64)
		if parseErr != nil && entry.Name() != legacyLossMarkerName {
			continue
		}
		path := filepath.Join(s.Directory, entry.Name())
		information, err := entry.Info()
		content, readErr := os.ReadFile(path)
		if err = cmp.Or(err, readErr); err != nil {
			return err
		}
		orderIDs, chunks, isDamaged := decodeFile(content)
		if s.legacyPaths = append(s.legacyPaths, path); isDamaged { // The marker is empty, and so counts as damaged.
			s.recordLoss(information.ModTime())
		}
		imported.applyChunks(sequence)
		sorter := s.newOrderSorter(orderIDs)
		for _, decoded := range chunks {
			imported.pending = append(imported.pending, sortedChunk{decoded, sorter})
		}
	}
	imported.applyChunks(math.MaxUint64)
	for id, t := range imported.stations {
		s.getStation(id).mergeResults(t.getRanges())
		s.markChanged(s.stations[id])
	}
	if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == legacyStatesName }) {
		return nil
	}
	return s.importLegacyStates()
}

// importLegacyStates reads values of an encoded State, which the results of up to 8 named heads follow.
func (s *Store) importLegacyStates() error {
	path := filepath.Join(s.Directory, legacyStatesName)
	contents, hasLoss, err := loadJournal(path)
	if err != nil {
		return fmt.Errorf("read the saved states: %w", err)
	}
	s.legacyPaths = append(s.legacyPaths, path)
	for key, value := range contents.CopyValues() {
		reader := wire.NewReader(value)
		state := decodeState(reader)
		if _, err := survey.DecodeReceipt(state.Signed, 1); err != nil || len(key) != stationIDSize {
			hasLoss = true
			continue
		}
		t := s.getStation(stationID([]byte(key)))
		for reader.Len() > 0 {
			index := s.assignIndex(reader.Uint64(), false)
			result := resultrange.NewResult(interpretLegacyResult(client.OrderResult{
				State: legacyStates[reader.Count(len(legacyStates)-1)], Cloned: reader.Byte() == 1, Reason: string(reader.LengthPrefixed()),
				ReceivedAt: client.NewTimestamp(int64(reader.Uvarint())), AppliedAt: client.NewTimestamp(int64(reader.Uvarint())),
			}))
			if hasLoss = hasLoss || reader.Err() != nil; reader.Err() == nil {
				t.mergeResults(resultrange.Ranges{{First: index, End: index + 1, Result: result}})
			}
		}
		if state.ReceivedAt > t.getState().ReceivedAt {
			t.state = state.encode()
			s.decodeAgain(t)
		}
		s.markChanged(t)
	}
	if hasLoss {
		s.recordLoss(time.Now())
	}
	return nil
}
