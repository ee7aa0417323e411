package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
)

// GapUntilHeader accompanies status 203 of GET /v1/current. It has the value of CatchUpStatus.GapUntil.
const GapUntilHeader = "Quorumcast-Gap-Until"

// maxLineSize bounds one encoded order: a base64 payload plus metadata.
const maxLineSize = 256 << 10

// GetOrder returns the log entry of the order with the given ID, or an Error
// with CodeNotFound.
func (c *Client) GetOrder(ctx context.Context, id string) (Order, error) {
	return callEndpoint[Order](ctx, c, http.MethodGet, "/v1/orders/"+url.PathEscape(id), nil)
}

// GetOrderRecord returns the signed, text-armored record of an order, or an
// Error with CodeNotFound.
func (c *Client) GetOrderRecord(ctx context.Context, id string) (armoredRecord []byte, err error) {
	return callEndpoint[[]byte](ctx, c, http.MethodGet, "/v1/orders/"+url.PathEscape(id)+"/record", nil)
}

// ReadOrders iterates over the log, from the entry after the cursor to the
// current end. An empty cursor selects the beginning. An error ends the
// iteration.
func (c *Client) ReadOrders(ctx context.Context, afterCursor string) iter.Seq2[Order, error] {
	return c.iterateOrders(ctx, "/v1/orders?after="+url.QueryEscape(afterCursor))
}

// ReadCurrentOrders iterates, in log order, over the setpoint of each subject that
// targets this device and is not superseded. The subject must
// match one of subjectPatterns, if there are any, as in ConsumerOptions.
// An Error with CodeIncomplete follows the last order if a subject may be missing or outdated.
func (c *Client) ReadCurrentOrders(ctx context.Context, subjectPatterns ...string) iter.Seq2[Order, error] {
	return c.iterateOrders(ctx, "/v1/current?"+url.Values{"subject": subjectPatterns}.Encode())
}

// ReadHeads iterates over the heads of every target, by subject and then by ascending rank. The heads of a subject and
// target are its highest order, and its highest setpoint or tombstone. The subject must match one of subjectPatterns, if
// there are any. Only an operator's peer and a witness keep the heads of other devices beyond the retention window.
// A head of which only the header has arrived has no Sequence, and PayloadIncomplete.
func (c *Client) ReadHeads(ctx context.Context, subjectPatterns ...string) iter.Seq2[Order, error] {
	return c.ReadDeviceHeads(ctx, nil, subjectPatterns...)
}

// ReadDeviceHeads is ReadHeads without the heads that target only other devices by name, except the highest of each subject.
// deviceTargets has results of record.FormatDeviceTarget. If it is empty, no head is omitted.
func (c *Client) ReadDeviceHeads(ctx context.Context, deviceTargets []string, subjectPatterns ...string) iter.Seq2[Order, error] {
	return c.iterateOrders(ctx, "/v1/heads?"+url.Values{"subject": subjectPatterns, "target": deviceTargets}.Encode())
}

// ReadIncompleteHeads is ReadHeads for the heads that are not in the log yet.
func (c *Client) ReadIncompleteHeads(ctx context.Context) iter.Seq2[Order, error] {
	return c.iterateOrders(ctx, "/v1/heads?incomplete=true")
}

// FollowOrders is like ReadOrders, but then waits for new entries until ctx
// ends. It waits while the daemon is down, and resumes without a gap or a
// repetition.
func (c *Client) FollowOrders(ctx context.Context, afterCursor string) iter.Seq2[Order, error] {
	return iterateScan(func(handle func(Order) bool) error {
		cursor, isStopped := afterCursor, false
		return c.retryWhileUnavailable(ctx, func() error {
			err := c.scanOrders(ctx, "/v1/events?after="+url.QueryEscape(cursor), func(order Order) bool {
				cursor, isStopped = order.Cursor, !handle(order)
				return !isStopped
			})
			if err == nil && !isStopped {
				return ErrUnavailable // The daemon ended the stream to shut down.
			}
			return err
		})
	})
}

func (c *Client) iterateOrders(ctx context.Context, path string) iter.Seq2[Order, error] {
	return iterateScan(func(handle func(Order) bool) error { return c.scanOrders(ctx, path, handle) })
}

// scanOrders decodes a stream of JSON Lines or server-sent events. In both,
// one line holds one order.
func (c *Client) scanOrders(ctx context.Context, path string, handle func(Order) bool) error {
	response, err := c.sendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	reader := bufio.NewReaderSize(response.Body, maxLineSize)
	for {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) && len(line) == 0 {
			if gapUntil := response.Header.Get(GapUntilHeader); gapUntil != "" {
				return NewError(CodeIncomplete, "orders issued before %s may be missing until this peer has compared its heads with a witness", gapUntil)
			}
			return nil
		} else if err != nil {
			return c.wrapConnectionError(ctx, err)
		}
		if line = bytes.TrimPrefix(line, []byte("data: ")); line[0] != '{' {
			continue
		}
		order, err := decodeOrder(line)
		if err != nil {
			return fmt.Errorf("decode response of %s: %w", path, err)
		}
		if !handle(order) {
			return nil
		}
	}
}

// payloadKey cannot occur inside a JSON string, where quotes are escaped.
const payloadKey = `,"payload":"`

// decodeOrder is json.Unmarshal, except that it decodes the payload separately:
// encoding/json would scan its text twice, which takes most of the time.
func decodeOrder(line []byte) (order Order, err error) {
	before, remainder, _ := bytes.Cut(line, []byte(payloadKey))
	encoded, after, _ := bytes.Cut(remainder, []byte(`"`))
	payload, err := base64.StdEncoding.AppendDecode(nil, encoded)
	if err != nil || len(payload) == 0 {
		err = json.Unmarshal(line, &order)
		return order, err
	}
	order.Payload = payload
	err = json.Unmarshal(slices.Concat(before, after), &order)
	return order, err
}
