// Package client is the Go client of a Quorumcast daemon's local API.
//
// An application that acts on orders opens a named Consumer, which remembers
// its position and skips orders that must not be acted on. An application that
// keeps its own position reads the log with FollowOrders.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net"
	"net/http"

	"marrowbasin.example/quorumcast/internal/node/datadir"
)

// Client talks to the daemon of one data directory. It is safe for concurrent
// use, and reconnects by itself after the daemon restarts.
type Client struct {
	// OnRetry, if set before the first request, is told why a method that waits
	// for the daemon is waiting, at most once a minute for each call.
	OnRetry func(error)
	// SkipsConfirmation makes Publish and PublishRotation return once the record is on this peer's disk.
	SkipsConfirmation bool

	dataDirectory string
	transport     *http.Transport
}

// New returns a client of the daemon that runs on dataDirectory. Idle
// connections close within a second, so the client needs no closing.
func New(dataDirectory string) *Client {
	return &Client{dataDirectory: dataDirectory, transport: newTransport(datadir.Directory(dataDirectory).SocketPath())}
}

// GetStatus returns the peer's state and health.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callEndpoint[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// GetChain returns the peer's current chain, text-armored.
func (c *Client) GetChain(ctx context.Context) (armoredChain []byte, err error) {
	return callEndpoint[[]byte](ctx, c, http.MethodGet, "/v1/chain", nil)
}

// PinChain makes the peer follow a text-armored chain that the caller vouches
// for, and clears its fork alarm. It returns the status after the change.
func (c *Client) PinChain(ctx context.Context, armoredChain []byte) (Status, error) {
	return callEndpoint[Status](ctx, c, http.MethodPost, "/v1/chain/pin", armoredChain)
}

// CloseSnapshot makes a recovering peer stop waiting for the witnesses that have not answered. That can
// revert an actuator. It returns the status after the change.
func (c *Client) CloseSnapshot(ctx context.Context) (Status, error) {
	return callEndpoint[Status](ctx, c, http.MethodPost, "/v1/recovery/close", nil)
}

// CompareWitnesses waits up to 8 s until the peer has every order that any of its witnesses holds.
func (c *Client) CompareWitnesses(ctx context.Context) (WitnessComparison, error) {
	return callEndpoint[WitnessComparison](ctx, c, http.MethodPost, "/v1/witnesses/compare", nil)
}

// Call makes one request to any endpoint of the API. A request of type []byte
// is sent as is, and any other non-nil request as JSON. Likewise, a response of
// type *[]byte receives the body as is, and any other non-nil response is
// decoded from JSON. An empty body leaves response unchanged.
func (c *Client) Call(ctx context.Context, method, path string, request, response any) error {
	received, err := c.sendRequest(ctx, method, path, request)
	if err != nil {
		return err
	}
	defer func() { _ = received.Body.Close() }()
	content, err := io.ReadAll(received.Body)
	if err != nil {
		return c.wrapConnectionError(ctx, err)
	}
	if rawResponse, isRaw := response.(*[]byte); isRaw {
		*rawResponse = content
		return nil
	}
	if response == nil || len(content) == 0 {
		return nil
	}
	if err := json.Unmarshal(content, response); err != nil {
		return fmt.Errorf("decode response of %s: %w", path, err)
	}
	return nil
}

// callEndpoint is Client.Call, and returns the response.
func callEndpoint[Response any](ctx context.Context, c *Client, method, path string, request any) (response Response, err error) {
	err = c.Call(ctx, method, path, request, &response)
	return response, err
}

// sendRequest encodes body as Call does. It returns a successful response, whose body the caller must close.
func (c *Client) sendRequest(ctx context.Context, method, path string, body any) (_ *http.Response, err error) {
	content, isRaw := body.([]byte)
	if !isRaw && body != nil {
		if content, err = json.Marshal(body); err != nil {
			return nil, fmt.Errorf("encode request: %w", err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	if len(content) > maxEagerContentSize {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, c.wrapConnectionError(ctx, err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer func() { _ = response.Body.Close() }()
	apiError := &Error{Code: CodeInvalidRequest, Message: fmt.Sprintf("%s %s: %s", method, path, response.Status)}
	_ = json.NewDecoder(response.Body).Decode(apiError) // Another body keeps the status line as the message.
	return nil, apiError
}

func (c *Client) wrapConnectionError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if operationError, isOperationError := errors.AsType[*net.OpError](err); isOperationError {
		err = operationError.Err // Drops the socket address, which may be an alias.
	}
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w in %s (%w); run as the daemon's user, or join the directory's group", ErrUnavailable, c.dataDirectory, err)
	}
	return fmt.Errorf("%w in %s (%w); is 'quorumcast run --data %s' running?", ErrUnavailable, c.dataDirectory, err, c.dataDirectory)
}

// iterateScan yields each value that scan handles, and then its error, if there is one.
func iterateScan[T any](scan func(handle func(T) bool) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if err := scan(func(value T) bool { return yield(value, nil) }); err != nil {
			var zero T
			yield(zero, err)
		}
	}
}
