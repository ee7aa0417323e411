package surveys

import (
	"encoding/binary"
	"fmt"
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
)

type stationID [stationIDSize]byte

func newStationID(serial uint32, key record.DeviceKey) (id stationID) {
	binary.BigEndian.PutUint32(id[:], serial)
	copy(id[4:], key[:])
	return id
}

func (id stationID) describe() client.SavedStation {
	return client.SavedStation{Serial: binary.BigEndian.Uint32(id[:]), KeyPrefix: fmt.Sprintf("%x", id[4:])}
}

// station is the record of one device.
type station struct {
	id stationID
	// state is the encoded State of its latest state survey, or empty. ranges is the encoding of its resultrange.Ranges.
	state, ranges []byte
	// targets is empty until a reader has given them.
	targets []string

	// The remaining fields are not saved. cursor is that of the latest change.
	cursor uint64
	// match, isComplete and values describe state.
	match      headMatch
	isComplete bool
	values     map[uint32]string
	recent     []recentReceipt
}

// recentReceipt tells the revision of the results with the time receivedAt.
type recentReceipt struct {
	receivedAt int64
	// signed is the start of the receipt, which is enough for survey.IsSignedAfter.
	signed [8]byte
}

func (t *station) encode() []byte {
	encoded := binary.AppendUvarint(wire.AppendLengthPrefixed(nil, t.state), uint64(len(t.targets)))
	for _, target := range t.targets {
		encoded = wire.AppendLengthPrefixed(encoded, []byte(target))
	}
	return append(encoded, t.ranges...)
}

// decodeStation retains encoded.
func decodeStation(id stationID, encoded []byte) (*station, error) {
	reader := wire.NewReader(encoded)
	decoded := &station{id: id, state: reader.LengthPrefixed()}
	for range reader.Count(len(encoded)) {
		decoded.targets = append(decoded.targets, string(reader.LengthPrefixed()))
	}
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
		stateTime, coversHeads := t.getState().ReceivedAt, t.isComplete && t.match.isCurrent
		ranges = ranges.Coalesce(func(a, b resultrange.Result) bool {
			return !isOpen(a) && (coversHeads || a.ReceivedAt < stateTime == (b.ReceivedAt < stateTime))
		})
	}
	t.ranges = slices.Clone(ranges.Encode(nil))
}

// addResults takes the results of a receipt that has just arrived, so they follow all others, whatever the clock has done.
// The exception is a result that the station has signed later in an overlapping survey. That stays, with the new time.
func (t *station) addResults(added resultrange.Ranges, signed []byte, surveyedAt, receivedAt int64) {
	var laterTimes []int64
	for _, other := range t.recent {
		if other.receivedAt >= surveyedAt && survey.IsSignedAfter(other.signed[:], signed) {
			laterTimes = append(laterTimes, other.receivedAt)
		}
	}
	ranges := t.getRanges().Overlay(added, func(previous, added resultrange.Result) resultrange.Result {
		if slices.Contains(laterTimes, previous.ReceivedAt) {
			previous.ReceivedAt = added.ReceivedAt
			return previous
		}
		return resultrange.Replace(previous, added)
	})
	t.setRanges(ranges.Transform(func(result resultrange.Result) resultrange.Result {
		if result.ReceivedAt > receivedAt { // The clock was set back.
			result.ReceivedAt = receivedAt - 1
		}
		return result
	}))
	current := recentReceipt{receivedAt: receivedAt}
	copy(current.signed[:], signed)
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
