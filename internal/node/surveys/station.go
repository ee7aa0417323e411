package surveys

import (
	"encoding/binary"
	"encoding/hex"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/resultrange"
	"marrowbasin.example/quorumcast/record"
)

const (
	// stationIDSize covers the serial number and a prefix of the device key, so that a spare inherits no result.
	stationIDSize = 4 + client.KeyPrefixSize
	// Above maxExactRangeCount ranges, adjacent ones with equal results share the later time.
	maxExactRangeCount = 24
	// maxRecentReceiptCount exceeds the receipts that a station signs while another one is on its way.
	maxRecentReceiptCount = 8
	// maxTargetSetCount exceeds the readers whose rosters give one station different targets at the same time.
	maxTargetSetCount = 4
)

type stationID [stationIDSize]byte

func newStationID(serial uint32, key record.DeviceKey) (id stationID) {
	binary.BigEndian.PutUint32(id[:], serial)
	copy(id[4:], key[:])
	return id
}

func (id stationID) describe() client.SavedStation {
	return client.SavedStation{Serial: binary.BigEndian.Uint32(id[:]), KeyPrefix: hex.EncodeToString(id[4:])}
}

// station is the record of one device.
type station struct {
	id stationID
	// state is the encoded State of its latest state survey, or empty. ranges is the encoding of its resultrange.Ranges.
	state, ranges []byte
	// targetSets has the different targets that readers have given, the newest last. Only that one is saved.
	targetSets [][]string

	// The remaining fields are not saved. cursor is that of the latest change.
	cursor uint64
	// matches and values describe state. matches is indexed like listTargetSets, or empty if state has no heads.
	matches []headMatch
	values  map[uint32]string
	recent  []recentReceipt
}

// recentReceipt tells which results a delayed receipt must not replace.
type recentReceipt struct {
	receivedAt int64
	// signed is the start of the receipt, which is enough for survey.IsSignedAfter.
	signed [8]byte
	// covered is the result of encodeCoverage for its results.
	covered []byte
}

// encodeCoverage returns ranges with one constant result, so that adjacent ones merge.
func encodeCoverage(ranges resultrange.Ranges) []byte {
	return encodeRanges(ranges.Transform(func(resultrange.Result) resultrange.Result { return coverageResult }))
}

var coverageResult = resultrange.NewResult(client.OrderResult{State: client.ReceiptStored})

// encodeRanges returns an encoding without spare capacity, since each station retains it.
func encodeRanges(ranges resultrange.Ranges) []byte {
	var buffer [256]byte
	return append([]byte(nil), ranges.Encode(buffer[:0])...)
}

func (t *station) encode() []byte {
	targetSets := t.listTargetSets()
	targets := targetSets[len(targetSets)-1]
	size := len(t.state) + len(t.ranges) + 2*binary.MaxVarintLen16
	for _, target := range targets {
		size += len(target) + 1
	}
	encoded := binary.AppendUvarint(wire.AppendLengthPrefixed(make([]byte, 0, size), t.state), uint64(len(targets)))
	for _, target := range targets {
		encoded = wire.AppendLengthPrefixed(encoded, []byte(target))
	}
	return append(encoded, t.ranges...)
}

// decodeStation retains encoded.
func decodeStation(id stationID, encoded []byte) (*station, error) {
	reader := wire.NewReader(encoded)
	decoded := &station{id: id, state: reader.LengthPrefixed()}
	var targets []string
	for range reader.Count(len(encoded)) {
		targets = append(targets, string(reader.LengthPrefixed()))
	}
	decoded.addTargets(targets)
	decoded.ranges = reader.Rest()
	_, err := resultrange.Decode(decoded.ranges)
	if err == nil && len(decoded.state) > 0 {
		_, err = survey.DecodeReceipt(decoded.getState().Signed, 1)
	}
	if err != nil {
		return nil, err
	}
	return decoded, reader.Err()
}

// listTargetSets returns one empty set until a reader has given targets, so that the orders to every device can match.
func (t *station) listTargetSets() [][]string {
	if len(t.targetSets) == 0 {
		return [][]string{nil}
	}
	return t.targetSets
}

// addTargets keeps the targets of other readers, whose rosters may be older or newer.
func (t *station) addTargets(targets []string) (isNew bool) {
	if slices.ContainsFunc(t.listTargetSets(), func(other []string) bool { return slices.Equal(other, targets) }) {
		return false
	}
	t.targetSets = append(slices.Delete(t.targetSets, 0, max(len(t.targetSets)+1-maxTargetSetCount, 0)), targets)
	return true
}

func (t *station) describeMatches() (described []client.StateMatch) {
	for index, targets := range t.listTargetSets() {
		var match headMatch
		if len(t.matches) > 0 {
			match = t.matches[index]
		}
		described = append(described, client.StateMatch{
			Targets: targets, IsComplete: match.isComplete, LogSequence: match.sequence, HasUnexpectedHead: match.isUnexpected,
		})
	}
	return described
}

func (t *station) getState() State { return decodeState(wire.NewReader(t.state)) }

func (t *station) getRanges() resultrange.Ranges {
	ranges, _ := resultrange.Decode(t.ranges) // decodeStation has checked them.
	return ranges
}

// isOpen reports whether a later receipt is expected to state another result.
func isOpen(result resultrange.Result) bool {
	state := result.Value.Value().State
	return state == client.ReceiptMissing || state == client.ReceiptHeld || state == client.ReceiptPending
}

// setRanges never gives the time of the state to a head that the state may not cover.
func (t *station) setRanges(ranges resultrange.Ranges) {
	if len(ranges) > maxExactRangeCount {
		stateTime := t.getState().ReceivedAt
		coversHeads := len(t.matches) > 0 && !slices.ContainsFunc(t.matches, func(match headMatch) bool { return !match.isComplete || !match.isCurrent })
		ranges = ranges.Coalesce(func(a, b resultrange.Result) bool {
			return !isOpen(a) && (coversHeads || a.ReceivedAt < stateTime == (b.ReceivedAt < stateTime))
		})
	}
	t.ranges = encodeRanges(ranges)
}

// addResults takes the results of a receipt that has just arrived, so they follow all others, whatever the clock has done.
// The exception is a result that the station has signed later in an overlapping survey. That stays, with the new time.
func (t *station) addResults(added resultrange.Ranges, signed []byte, surveyedAt, receivedAt int64) {
	current := recentReceipt{receivedAt: receivedAt, covered: encodeCoverage(added)}
	copy(current.signed[:], signed)
	outdated := resultrange.Result{ReceivedAt: -1}
	for _, other := range t.recent {
		if other.receivedAt >= surveyedAt && survey.IsSignedAfter(other.signed[:], signed) {
			covered, _ := resultrange.Decode(other.covered) // encodeCoverage has encoded them.
			added = added.Overlay(covered, func(stated, _ resultrange.Result) resultrange.Result {
				if stated.IsZero() {
					return stated
				}
				return outdated
			})
		}
	}
	ranges := t.getRanges().Overlay(added, func(previous, added resultrange.Result) resultrange.Result {
		if added != outdated {
			return resultrange.Replace(previous, added)
		} else if !previous.IsZero() { // The size limit may have deleted it.
			previous.ReceivedAt = receivedAt
		}
		return previous
	})
	t.setRanges(ranges.Transform(func(result resultrange.Result) resultrange.Result {
		if result.ReceivedAt > receivedAt { // The clock was set back.
			result.ReceivedAt = receivedAt - 1
		}
		return result
	}))
	t.recent = slices.DeleteFunc(t.recent, func(other recentReceipt) bool { return other.receivedAt < receivedAt-survey.MaxDuration.Milliseconds() })
	t.recent = append(slices.Delete(t.recent, 0, max(len(t.recent)+1-maxRecentReceiptCount, 0)), current)
}

// mergeResults takes results that have arrived earlier.
func (t *station) mergeResults(added resultrange.Ranges) {
	t.setRanges(t.getRanges().Overlay(added, func(previous, added resultrange.Result) resultrange.Result {
		if previous.ReceivedAt == added.ReceivedAt && !previous.IsZero() {
			return previous
		}
		return resultrange.MergeByTime(previous, added)
	}))
}
