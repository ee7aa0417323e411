package client

import (
	"context"
	"net/http"
	"slices"
	"strconv"
)

// Heads is what a device signs in a state survey: the result of its highest setpoint or tombstone of each subject,
// and of a command above that. Their sequence is Named, and then the others by ascending ID.
type Heads struct {
	// Named has the first 16 digits of the IDs of the highest heads.
	Named []string `json:"named"`
	// OtherCount further heads exist. OtherChecksum is the sum of the first 8 bytes of their IDs, as big-endian integers.
	OtherCount    int    `json:"other_count,omitempty"`
	OtherChecksum uint64 `json:"other_checksum,omitempty,string"`
	// Results covers a start of the sequence, which is all of it unless the receipt had no room.
	Results []OrderResult `json:"results"`
	// Values has what the actuators report, by index in the sequence.
	Values map[int]string `json:"values,omitempty"`
}

// StationState is the latest receipt of a device in any state survey.
type StationState struct {
	Receipt
	// KeyPrefix is that of SavedStation.
	KeyPrefix string `json:"key_prefix"`
	// Nonce is that of the survey. The device has signed between SurveyedAt, its start, and ReceivedAt.
	Nonce      string    `json:"nonce"`
	SurveyedAt Timestamp `json:"surveyed_at"`
	ReceivedAt Timestamp `json:"received_at"`
	// Carried means that a courier has brought the receipt. ReceivedAt is then the time of its signature.
	Carried bool `json:"carried,omitempty"`
	// History has the latest result of each element of Heads.Named. Only ListStationStates sets it.
	History map[string]OrderResult `json:"history,omitempty"`
}

// StationRecord is everything that the peer has saved of one device. Its ReceivedAt is zero if that has answered no state survey.
type StationRecord struct {
	StationState
	// Ranges has the latest result of each order, by the values of StationRecordList.OrderIndexes. internal/resultrange encodes it.
	Ranges []byte `json:"ranges,omitempty"`
	// Matches has one element for each of the latest different targets that SetStationTargets has given the device.
	Matches []StateMatch `json:"matches,omitempty"`
	// Values is Heads.Values, by the indexes of the orders.
	Values map[uint32]string `json:"values,omitempty"`
}

// StateMatch relates the state of a device to those orders of the peer's log that match Targets.
type StateMatch struct {
	Targets []string `json:"targets"`
	// IsComplete means that the state has the result of every head, and that those are the heads of the peer's log up to LogSequence.
	IsComplete  bool   `json:"is_complete,omitempty"`
	LogSequence uint64 `json:"log_sequence,omitempty"`
	// HasUnexpectedHead means that the state has an order which the log lacks, or which does not match Targets.
	HasUnexpectedHead bool `json:"has_unexpected_head,omitempty"`
}

// StationRecordList is the response of ListStationRecords. States is nil, and Records takes its place.
type StationRecordList struct {
	StationStateList
	Records []StationRecord `json:"records"`
	// OrderIndexes has the indexes that the peer has assigned since the cursor, by the first 16 digits of each order's ID.
	OrderIndexes map[string]uint32 `json:"order_indexes,omitempty"`
	// IsFirstPage means that the cursor was not of this process. OrderIndexes then has every index, which a loss may have changed.
	IsFirstPage bool `json:"is_first_page,omitempty"`
}

// StationTargets tells which orders a device obeys.
type StationTargets struct {
	SavedStation
	// Targets is the result of record.Certificate.ListTargets.
	Targets []string `json:"targets"`
}

// MaxStationTargetsCount limits the stations of one request of SetStationTargets.
const MaxStationTargetsCount = 500

// StationStateList is the response of ListStationStates.
type StationStateList struct {
	States []StationState `json:"states"`
	// Cursor continues the list. Nothing has changed since then if States is empty.
	Cursor uint64 `json:"cursor,string"`
	// RevokedKeyPrefixes has the KeyPrefix of every revoked device, if States is empty.
	RevokedKeyPrefixes []string `json:"revoked_key_prefixes,omitempty"`
	// SaveError is not empty while this peer cannot write the states to its disk.
	SaveError string `json:"save_error,omitempty"`
	// LostUntil is that of SavedResultList.
	LostUntil Timestamp `json:"lost_until,omitzero"`
}

// ListStationStates returns the next states that have changed after cursor, which starts at 0. It asks no station.
func (c *Client) ListStationStates(ctx context.Context, cursor uint64) (StationStateList, error) {
	return callEndpoint[StationStateList](ctx, c, http.MethodGet, "/v1/states?after="+strconv.FormatUint(cursor, 10), nil)
}

// ListStationRecords is ListStationStates with the results of all surveys.
func (c *Client) ListStationRecords(ctx context.Context, cursor uint64) (StationRecordList, error) {
	return callEndpoint[StationRecordList](ctx, c, http.MethodGet, "/v1/stations?after="+strconv.FormatUint(cursor, 10), nil)
}

// SetStationTargets lets the peer find the orders that the state receipts of stations give only by a checksum. It saves the targets.
func (c *Client) SetStationTargets(ctx context.Context, stations []StationTargets) error {
	for chunk := range slices.Chunk(stations, MaxStationTargetsCount) {
		if err := c.Call(ctx, http.MethodPost, "/v1/stations/targets", chunk, nil); err != nil {
			return err
		}
	}
	return nil
}
