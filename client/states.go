package client

import (
	"context"
	"net/http"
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
	// History has the latest result of each order that this receipt or a recent earlier one has named, by its element of Heads.Named.
	History map[string]OrderResult `json:"history,omitempty"`
}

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
