package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"slices"
	"strconv"
)

// SurveyRequest asks the fleet for receipts. Only a peer with an operator
// certificate accepts it.
type SurveyRequest struct {
	// OrderID and OrderIDs together name 1 to 1,000 orders. The IDs of orders in the peer's log may be short.
	OrderID  string   `json:"order_id,omitempty"`
	OrderIDs []string `json:"order_ids,omitempty"`
	// State asks each station for its Heads instead, and excludes orders. Any receipt ends the wait for its station.
	State bool `json:"state,omitempty"`
	// Shared lets a state survey that started up to 55 s ago serve the request, which then needs no turn of its own.
	Shared bool `json:"shared,omitempty"`
	// Stations must have distinct serial numbers.
	Stations []SurveyStation `json:"stations"`
	// DurationSeconds is at most 600, and 0 selects 55. The survey ends sooner if
	// every station has confirmed every order.
	DurationSeconds float64 `json:"duration_s,omitempty"`
}

// SurveyStation is a device whose receipt is expected.
type SurveyStation struct {
	Serial uint32 `json:"serial"`
	// DeviceKey is in hexadecimal. Only a receipt that it has signed counts.
	DeviceKey string `json:"device_key"`
	// AwaitsConsumers keeps asking while an order is held or pending at the station.
	AwaitsConsumers bool `json:"awaits_consumers,omitempty"`
	// AwaitsResult keeps asking until each order that targets the station is applied, failed or skipped.
	AwaitsResult bool `json:"awaits_result,omitempty"`
}

// SurveyUpdate is the progress of a survey since the previous update.
type SurveyUpdate struct {
	// Nonce identifies the survey in the receipts' signatures, in hexadecimal.
	Nonce    string `json:"nonce"`
	Finished bool   `json:"finished"`
	// CutShort accompanies Finished if the survey has ended before its goal and its duration, to free the last slot for other requests.
	CutShort bool `json:"cut_short,omitempty"`
	// RevokedSerials lists, in the first update, the stations that are not asked because their keys are revoked.
	RevokedSerials []uint32 `json:"revoked_serials,omitempty"`
	// SignedOrderIDs lists, in the first update, the orders that Receipt.Signed covers, if the peer has merged other requests with this one.
	SignedOrderIDs []string `json:"signed_order_ids,omitempty"`
	// SaveError is not empty if the peer cannot save the results for ListSavedResults.
	SaveError string `json:"save_error,omitempty"`
	// Earlier is this peer's own value, or nil if it lacks one of the orders.
	Earlier *EarlierOrders `json:"earlier,omitempty"`
	// Receipts are verified. Each replaces any earlier one of its station.
	Receipts []Receipt `json:"receipts"`
}

// EarlierOrders summarizes the orders on a peer's disk that were issued in the
// 24 hours before the newest surveyed one. Equal values mean the same orders.
type EarlierOrders struct {
	Count    uint32 `json:"count"`
	Checksum uint32 `json:"checksum"`
}

// ReceiptState is what a device states about an order.
type ReceiptState string

// The states of a Receipt.
const (
	ReceiptMissing ReceiptState = "missing"
	ReceiptStored  ReceiptState = "stored"
	ReceiptApplied ReceiptState = "applied"
	ReceiptFailed  ReceiptState = "failed"
	// ReceiptSkipped means that the order targets the device, which has certainly not acted on it, and will not.
	ReceiptSkipped ReceiptState = "skipped"
	// ReceiptUncertain means that the device will not act on the order, but has or may have done so.
	ReceiptUncertain ReceiptState = "uncertain"
	// ReceiptHeld means that the device's peer does not hand out the order yet.
	ReceiptHeld ReceiptState = "held"
	// ReceiptPending means that a consumer has yet to acknowledge the order.
	ReceiptPending ReceiptState = "pending"
	// ReceiptUntargeted means that the order is stored, and that the device is not among its targets.
	ReceiptUntargeted ReceiptState = "untargeted"
)

// OrderResult is the state of Count consecutive orders of a survey, in ascending order of ID.
type OrderResult struct {
	Count int          `json:"count"`
	State ReceiptState `json:"state"`
	// Reason explains the states stored, failed, skipped, uncertain, held and pending, as far as the receipt has room.
	Reason string `json:"reason,omitempty"`
	// ReceivedAt is the rounded arrival of the last receipt with this result, or of a later one. Only SavedResults has it.
	ReceivedAt Timestamp `json:"received_at,omitzero"`
	// AppliedAt is the ReceivedAt of the last receipt with ReceiptApplied, if a later one has another state. Only SavedResults has it.
	AppliedAt Timestamp `json:"applied_at,omitzero"`
	// Cloned is the ClonedAlarm of the receipt. Only SavedResults has it.
	Cloned bool `json:"cloned,omitempty"`
}

// GetAppliedAt returns the time of the last saved receipt with ReceiptApplied, or zero.
func (r *OrderResult) GetAppliedAt() Timestamp {
	if r.State == ReceiptApplied {
		return r.ReceivedAt
	}
	return r.AppliedAt
}

// MergeResults returns the result with the later ReceivedAt, or b, with the time at which either has last stated ReceiptApplied.
func MergeResults(a, b OrderResult) OrderResult {
	if a.ReceivedAt.After(b.ReceivedAt.Time) {
		a, b = b, a
	}
	if appliedAt := a.GetAppliedAt(); b.State != ReceiptApplied && appliedAt.After(b.AppliedAt.Time) {
		b.AppliedAt = appliedAt
	}
	return b
}

// ExpandResults returns one element for each order, with a Count of 1.
func ExpandResults(results []OrderResult) (expanded []OrderResult) {
	for _, result := range results {
		count := result.Count
		result.Count = 1
		expanded = append(expanded, slices.Repeat([]OrderResult{result}, count)...)
	}
	return expanded
}

// FormatResultsKey returns a map key that is equal for results with equal counts, states, reasons and values of Cloned.
func FormatResultsKey(results []OrderResult) string {
	var key []byte
	for _, result := range results {
		key = strconv.AppendQuote(append(strconv.AppendInt(key, int64(result.Count), 10), result.State...), result.Reason)
		key = strconv.AppendBool(key, result.Cloned)
	}
	return string(key)
}

// KeyPrefixSize is the number of bytes in SavedStation.KeyPrefix.
const KeyPrefixSize = 8

// SavedStation identifies the device that has signed a receipt.
type SavedStation struct {
	Serial uint32 `json:"serial"`
	// KeyPrefix is the start of the device key, in hexadecimal.
	KeyPrefix string `json:"key_prefix"`
}

// SavedResults holds what some stations signed last about each order, in any earlier survey.
type SavedResults struct {
	// Results covers every requested order. The State of one without a receipt is empty.
	Results  []OrderResult  `json:"results"`
	Stations []SavedStation `json:"stations"`
}

// SavedResultList is the response of ListSavedResults.
type SavedResultList struct {
	Groups []SavedResults `json:"groups"`
	// LostUntil is set if results from up to that time were deleted, damaged or never written.
	LostUntil Timestamp `json:"lost_until,omitzero"`
}

// ListSavedResults returns the results of this peer's earlier surveys for 1 to 1,000 orders. It asks no station.
func (c *Client) ListSavedResults(ctx context.Context, orderIDs []string) (SavedResultList, error) {
	return callEndpoint[SavedResultList](ctx, c, http.MethodPost, "/v1/results", SurveyRequest{OrderIDs: orderIDs})
}

// Receipt is a device's signed statement in one survey.
type Receipt struct {
	Serial uint32 `json:"serial"`
	// Results covers every order of the survey.
	Results []OrderResult `json:"results,omitempty"`
	// State and Reason are set if the survey has one order. State is ReceiptStored for a pending or untargeted one.
	State  ReceiptState `json:"state,omitempty"`
	Reason string       `json:"reason,omitempty"`
	// Version is that of the device's program.
	Version    string `json:"version"`
	Generation uint32 `json:"generation"`
	// ForkAlarm is true if the device has seen two branches of the chain, and
	// OtherBranch if its chain head contradicts this peer's chain.
	ForkAlarm   bool `json:"fork_alarm,omitempty"`
	OtherBranch bool `json:"other_branch,omitempty"`
	// UnsealedAlarm is true if the device holds orders that missed a seal.
	UnsealedAlarm bool `json:"unsealed_alarm,omitempty"`
	// DiskAlarm is true if the device's latest write failed.
	DiskAlarm bool `json:"disk_alarm,omitempty"`
	// RecoveringAlarm is true if the device has lost its log, and has not finished its recovery.
	RecoveringAlarm bool `json:"recovering_alarm,omitempty"`
	// SuccessorOverdueAlarm is true if a surveyed order has a successor whose payload should have arrived by now.
	SuccessorOverdueAlarm bool `json:"successor_overdue_alarm,omitempty"`
	// ClonedAlarm is true if another device uses the same key.
	ClonedAlarm bool `json:"cloned_alarm,omitempty"`
	// NotCurrentAlarm is true if the device has no recent checkpoint of a witness.
	NotCurrentAlarm bool          `json:"not_current_alarm,omitempty"`
	Earlier         EarlierOrders `json:"earlier"`
	// EarlierUnknown is true if Earlier is void, because the device lacks one of the orders that Signed covers.
	EarlierUnknown bool `json:"earlier_unknown,omitempty"`
	// LacksRanks is true if the device's release compares orders by issue time, and refuses tombstones.
	LacksRanks bool `json:"lacks_ranks,omitempty"`
	// LacksEffects is true if the device's release states the same skip for an order that has run as for one that has not.
	LacksEffects bool `json:"lacks_effects,omitempty"`
	// Heads is set in a state survey, unless the device's release lacks them.
	Heads *Heads `json:"heads,omitempty"`
	// Signed is the receipt as the device encoded and signed it.
	Signed []byte `json:"signed"`
}

// Survey starts a survey and iterates over its updates, the last of which is
// Finished. The first can wait for other surveys. The survey stops when the iteration does, or when ctx ends.
func (c *Client) Survey(ctx context.Context, request SurveyRequest) iter.Seq2[SurveyUpdate, error] {
	return iterateScan(func(handle func(SurveyUpdate) bool) error { return c.scanUpdates(ctx, request, handle) })
}

func (c *Client) scanUpdates(ctx context.Context, request SurveyRequest, handle func(SurveyUpdate) bool) error {
	response, err := c.sendRequest(ctx, http.MethodPost, "/v1/surveys", request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	for decoder := json.NewDecoder(response.Body); ; {
		var update SurveyUpdate
		if err := decoder.Decode(&update); err != nil {
			return c.wrapConnectionError(ctx, err)
		}
		if !handle(update) || update.Finished {
			return nil
		}
	}
}

// The values of OrderResult.Reason that have a fixed meaning.
const (
	// ReasonCancellation accompanies ReceiptSkipped for a tombstone that is in force.
	ReasonCancellation = "cancellation in force"
	// ReasonNoConsumer accompanies ReceiptStored at a station that has no consumer at all.
	ReasonNoConsumer = "no consumer"
	// ReasonSuperseded accompanies ReceiptSkipped if the station knows a later order of the subject.
	ReasonSuperseded = "superseded"
)
