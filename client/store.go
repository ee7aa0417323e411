package client

import (
	"context"
	"net/http"
)

// MaxStoreCount bounds StoreRequest.Orders, and so the signatures for which relaying pauses.
const MaxStoreCount = 50

// StoreRequest has text-armored, fully signed orders.
type StoreRequest struct {
	Orders []string `json:"orders"`
}

// StoreResult has either the result of a publication without a confirmation, or its failure.
type StoreResult struct {
	PublishResult
	Failure *Error `json:"failure,omitempty"`
}

// StoreOrders is Publish with SkipsConfirmation for each of request.Orders in sequence, but they share their syncs.
// A daemon of an earlier release answers with CodeNotFound.
func (c *Client) StoreOrders(ctx context.Context, request StoreRequest) ([]StoreResult, error) {
	return callEndpoint[[]StoreResult](ctx, c, http.MethodPost, "/v1/batches", request)
}
