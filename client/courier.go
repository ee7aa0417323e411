package client

import (
	"context"
	"net/http"
	"slices"
)

// ChainImport is the body of POST /v1/courier/chain. Its elements are in their wire encodings.
type ChainImport struct {
	Chain      []byte   `json:"chain"`
	Pages      [][]byte `json:"pages"`
	Amendments [][]byte `json:"amendments"`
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
