package surveys

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/resultrange"
	"marrowbasin.example/quorumcast/record"
)

// carriedFlag encodes State.IsCarried, in the byte of IsOtherBranch. collectedAt and isMisdated then follow that byte.
const carriedFlag = 2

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
	return wire.AppendLengthPrefixed(encoded, s.Signed)
}

// decodeState returns a State without Signed for an empty reader.
func decodeState(reader *wire.Reader) State {
	s := State{Nonce: reader.Uint64(), SurveyedAt: int64(reader.Uvarint()), ReceivedAt: int64(reader.Uvarint())}
	flags := reader.Byte()
	if s.IsOtherBranch, s.IsCarried = flags&1 != 0, flags&carriedFlag != 0; s.IsCarried {
		s.collectedAt, s.isMisdated = int64(reader.Uvarint()), reader.Byte() == 1
	}
	s.Signed = reader.LengthPrefixed()
	return s
}

// SaveStates adds states and their results to the record. It returns like SaveEntries.
func (s *Store) SaveStates(states []State) error {
	return s.updateRecord(len(states) > 0, func() error {
		for _, state := range states {
			s.addState(state)
		}
		return nil
	})
}

// addState and the other unexported methods of this file require s.mutex.
func (s *Store) addState(state State) {
	t := s.getStation(newStationID(state.Serial, state.Key))
	if previous := t.getState(); previous.ReceivedAt > state.SurveyedAt && survey.IsSignedAfter(previous.Signed, state.Signed) {
		// Two surveys overlap, and this receipt is delayed or unchanged. It counts as an answer, but replaces nothing.
		state.Signed, state.Nonce, state.SurveyedAt, state.IsOtherBranch = previous.Signed, previous.Nonce, previous.SurveyedAt, previous.IsOtherBranch
	}
	t.state = state.encode()
	t.addResults(s.decodeHeads(t), state.Signed, state.SurveyedAt, state.ReceivedAt)
	s.markChanged(t)
}

// decodeHeads returns the results that the state of t gives for known orders, and sets the fields of t that describe the state.
// If it matches no start of the log, t waits in s.unmatched for further orders.
func (s *Store) decodeHeads(t *station) resultrange.Ranges {
	state := t.getState()
	t.matches, t.values = nil, nil
	delete(s.unmatched, t)
	receipt, err := survey.DecodeReceipt(state.Signed, 1)
	if err != nil || receipt.Heads == nil {
		return nil
	}
	heads, results := receipt.Heads, convertSavedResults(receipt, receipt.Heads.Results)
	statedCount := 0
	for _, result := range results {
		statedCount += result.Count
	}
	isStated := statedCount == len(heads.Named)+heads.OtherCount
	var others []*headCandidate
	s.unmatched[t] = state.ReceivedAt
	for _, targets := range t.listTargetSets() {
		match, matchedOthers := s.log.matchHeads(heads, targets)
		if match.isMatched { // Any targets that match the checksum give the same heads.
			others, match.isComplete = matchedOthers, isStated
			delete(s.unmatched, t)
		}
		t.matches = append(t.matches, match)
	}
	// The sequence of the others matters only if a run ends or a value stands among them.
	if len(others) > 0 && (!isStated || results[len(results)-1].Count < len(others) || len(heads.Values) > 0) {
		slices.SortFunc(others, func(a, b *headCandidate) int { return cmp.Compare(a.prefix, b.prefix) })
	}
	indexes := make([]uint32, 0, len(heads.Named)+len(others))
	for _, prefix := range heads.Named {
		indexes = append(indexes, s.assignIndex(prefix, false))
	}
	for _, order := range others {
		indexes = append(indexes, order.index)
	}
	for _, value := range heads.Values {
		if value.Index < len(indexes) {
			if t.values == nil {
				t.values = map[uint32]string{}
			}
			t.values[indexes[value.Index]] = value.Text
		}
	}
	return buildHeadRanges(indexes, results, state.ReceivedAt)
}

// buildHeadRanges is indexSorter.buildRanges. It sorts runs of consecutive indexes that have one result, such as most orders to
// every device, and not each order.
func buildHeadRanges(indexes []uint32, results []client.OrderResult, receivedAt int64) (ranges resultrange.Ranges) {
	var runs resultrange.Ranges
	remaining := indexes
	for _, stated := range results {
		result, count := resultrange.NewResult(stated), min(stated.Count, len(remaining))
		result.ReceivedAt = receivedAt
		for covered := remaining[:count]; len(covered) > 0; {
			length := 1
			for length < len(covered) && covered[length] == covered[0]+uint32(length) {
				length++
			}
			runs, covered = runs.Append(resultrange.Range{First: covered[0], End: covered[0] + uint32(length), Result: result}), covered[length:]
		}
		remaining = remaining[count:]
	}
	slices.SortFunc(runs, func(a, b resultrange.Range) int { return cmp.Compare(a.First, b.First) })
	for _, run := range runs {
		if len(ranges) > 0 && run.First < ranges[len(ranges)-1].End { // A faulty device has named one order twice.
			return newIndexSorter(indexes).buildRanges(results, receivedAt)
		}
		ranges = ranges.Append(run)
	}
	return ranges
}

// decodeAgain follows a change of the log or of the targets of t.
func (s *Store) decodeAgain(t *station) {
	previousMatches, previousRanges := t.matches, t.ranges
	decoded := s.decodeHeads(t)
	if len(t.recent) > 0 {
		stateTime := t.getState().ReceivedAt
		if index := slices.IndexFunc(t.recent, func(other recentReceipt) bool { return other.receivedAt == stateTime }); index >= 0 {
			t.recent[index].covered = encodeCoverage(decoded)
		}
	}
	if t.mergeResults(decoded); !slices.Equal(t.ranges, previousRanges) {
		s.markChanged(t)
	} else if !slices.Equal(t.matches, previousMatches) {
		s.advanceCursor(t)
	}
}

// indexSorter has the index of each order of a receipt in its high bits, and the position there in its low bits. It ascends.
type indexSorter []uint64

func newIndexSorter(indexes []uint32) indexSorter {
	sorter := make(indexSorter, len(indexes))
	for position, index := range indexes {
		sorter[position] = uint64(index)<<32 | uint64(position)
	}
	slices.Sort(sorter)
	return sorter
}

// buildRanges takes results that may cover more or fewer orders than the sorter has.
func (sorter indexSorter) buildRanges(results []client.OrderResult, receivedAt int64) (ranges resultrange.Ranges) {
	converted, runIndexes := make([]resultrange.Result, len(results)), make([]int32, 0, len(sorter))
	for runIndex, run := range results {
		converted[runIndex] = resultrange.NewResult(run)
		converted[runIndex].ReceivedAt = receivedAt
		for range min(run.Count, len(sorter)-len(runIndexes)) {
			runIndexes = append(runIndexes, int32(runIndex))
		}
	}
	for _, element := range sorter {
		index, position := uint32(element>>32), int(uint32(element))
		// A faulty device may name one order twice.
		if position < len(runIndexes) && (len(ranges) == 0 || ranges[len(ranges)-1].End <= index) {
			ranges = ranges.Append(resultrange.Range{First: index, End: index + 1, Result: converted[runIndexes[position]]})
		}
	}
	return ranges
}

// SetTargets does not wait for the disk. The targets of a device without a receipt stay in memory until it has one.
func (s *Store) SetTargets(stations []client.StationTargets) error {
	return s.updateRecord(false, func() error {
		for _, given := range stations {
			prefix, err := hex.DecodeString(given.KeyPrefix)
			if err != nil || len(prefix) != client.KeyPrefixSize {
				return client.NewError(client.CodeInvalidRequest, "key_prefix is %.40q, expected %d hexadecimal digits", given.KeyPrefix, 2*client.KeyPrefixSize)
			}
			id := stationID(append(binary.BigEndian.AppendUint32(nil, given.Serial), prefix...))
			if s.stations[id] == nil && len(s.stations) >= maxStationCount {
				return client.NewError(client.CodeTooLarge, "this peer has the targets of %d devices, which is the limit", maxStationCount)
			}
			if t := s.getStation(id); t.addTargets(given.Targets) && t.cursor != 0 {
				s.decodeAgain(t)
				s.markChanged(t)
			}
		}
		return nil
	})
}

func formatPrefix(prefix uint64) string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, prefix))
}
