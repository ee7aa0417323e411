package client

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"slices"
)

// ChainImport is the body of POST /v1/courier/chain. Its elements are in their wire encodings.
type ChainImport struct {
	Chain      []byte   `json:"chain"`
	Pages      [][]byte `json:"pages"`
	Amendments [][]byte `json:"amendments"`
}

// BundleHeader is the first line of the body of POST /v1/courier/bundle.
type BundleHeader struct {
	Authority ChainImport `json:"authority"`
	// Targets are those that the station has or may get. After a refused order for one of them, it omits the rest of that subject for them.
	Targets []string `json:"targets"`
	// OrderCount lines follow, each with a result of record.File.Encode in base64.
	OrderCount int `json:"order_count"`
}

// BundleResult describes a bundle that has taken effect.
type BundleResult struct {
	// AddedCount orders were new, and FailureCount were refused or omitted. Failures describes the first of those.
	AddedCount   int      `json:"added_count"`
	FailureCount int      `json:"failure_count"`
	Failures     []string `json:"failures"`
}

// EncodeBundle returns the body of POST /v1/courier/bundle. The station stores orders in their sequence.
func EncodeBundle(authority ChainImport, targets []string, orders [][]byte) []byte {
	body, _ := json.Marshal(BundleHeader{authority, targets, len(orders)}) // Bytes, strings and integers always encode.
	for _, order := range orders {
		body = base64.StdEncoding.AppendEncode(append(body, '\n'), order)
	}
	return append(body, '\n')
}

// ApplyBundle hands the result of EncodeBundle to the peer, whose consumers and neighbors get nothing until all of it is stored.
// Once the peer has the whole body, it finishes without the caller. A daemon of an earlier release answers with CodeNotFound.
func (c *Client) ApplyBundle(ctx context.Context, body []byte) (BundleResult, error) {
	return callEndpoint[BundleResult](ctx, c, http.MethodPost, "/v1/courier/bundle", body)
}

// CourierReceipt is what a courier carries back from a station. POST /v1/courier/signatures takes one with PackedAt and
// the OrderIDs of Parts, and completes it. POST /v1/courier/receipts takes one with the roster's DeviceKey, and saves it.
type CourierReceipt struct {
	Serial    uint32 `json:"serial"`
	DeviceKey string `json:"device_key"`
	// PackedAt is the time of the bundle, and SignedAt that of the station's clock. The signatures cover both.
	PackedAt Timestamp `json:"packed_at"`
	SignedAt Timestamp `json:"signed_at"`
	// State is signed as in a state survey.
	State []byte        `json:"state"`
	Parts []ReceiptPart `json:"parts"`
}

// ReceiptPart is the signed receipt for 1 to 1,000 orders, in ascending order of ID.
type ReceiptPart struct {
	OrderIDs []string `json:"order_ids"`
	Signed   []byte   `json:"signed"`
}

// ListOwnResults returns what this peer's device would sign about each of ids now.
func (c *Client) ListOwnResults(ctx context.Context, ids []string) (results []OrderResult, err error) {
	for chunk := range slices.Chunk(ids, MaxConfirmationCount) {
		var listed []OrderResult
		if err := c.Call(ctx, http.MethodPost, "/v1/courier/results", ConfirmationRequest{chunk}, &listed); err != nil {
			return nil, err
		}
		results = append(results, listed...)
	}
	return results, nil
}
