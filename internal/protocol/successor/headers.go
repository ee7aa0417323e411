package successor

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxRequestCount limits the headers that are awaited from one link, and those that it may request at once.
	maxRequestCount = 1024
	// A link starts with room for initialRequestCount awaited headers, and gains more with each that proves real.
	initialRequestCount = 8
	// An unanswered request is repeated at doubling intervals, since the budget or a missing rotation can void it.
	maxAttemptCount    = 4
	minRequestInterval = time.Second
	namedHistorySize   = 16 * maxAttemptCount
)

type headerRequest struct {
	prefix       uint64
	sendAt       time.Duration
	attemptCount int
	messages     []deferredMessage
}

// RequestHeader asks l for the header of an order at sendAt, unless it is known by then or too many are awaited.
func (t *Tracker) RequestHeader(sendAt time.Duration, l *link.Link, prefix uint64) {
	t.findOrAddRequest(sendAt, l, prefix)
}

func (t *Tracker) findOrAddRequest(sendAt time.Duration, l *link.Link, prefix uint64) *headerRequest {
	state := t.links.Add(l)
	if index := slices.IndexFunc(state.requests, func(request *headerRequest) bool { return request.prefix == prefix }); index >= 0 {
		return state.requests[index]
	}
	if len(state.requests) >= min(initialRequestCount+2*state.provenCount, maxRequestCount) {
		return nil
	}
	request := &headerRequest{prefix: prefix, sendAt: sendAt}
	state.requests = append(state.requests, request)
	t.wakeAt(sendAt)
	return request
}

func (t *Tracker) advanceRequests(now time.Duration, l *link.Link, state *linkState) {
	var ended []*headerRequest
	state.requests = slices.DeleteFunc(state.requests, func(request *headerRequest) bool {
		hasEnded := t.IsHeaderKnown(request.prefix) || request.attemptCount == maxAttemptCount && now >= request.sendAt
		if hasEnded {
			ended = append(ended, request)
		}
		return hasEnded
	})
	for _, request := range ended {
		t.endRequest(now, l, state, request)
	}
	for _, request := range state.requests {
		if now >= request.sendAt {
			if !l.IsPending(KindHeaderRequest, request.prefix) { // Each copy that an outage collects would fetch the header.
				l.Send(link.Message{Kind: KindHeaderRequest, Key: request.prefix, Body: binary.BigEndian.AppendUint64(nil, request.prefix)})
				state.answerCredit = min(state.answerCredit+1, maxRequestCount)
			}
			request.sendAt = now + max(minRequestInterval, 4*l.GetEstimate().Timeout)<<request.attemptCount
			request.attemptCount++
		}
		t.wakeAt(request.sendAt)
	}
}

// AllowHeaderRequest lets the remote end of l request the header of an order that this peer has named to it.
func (t *Tracker) AllowHeaderRequest(l *link.Link) {
	state := t.links.Add(l)
	state.requestCredit = min(state.requestCredit+1, maxRequestCount)
}

// recordNamedSuccessor allows one request for each attempt that the remote end of l may make for a successor's header.
// Every piece of a body names the same one, and a header for each would take a hub's uplink ahead of all orders.
func (t *Tracker) recordNamedSuccessor(l *link.Link, prefix uint64) {
	state, count := t.links.Add(l), 0
	for _, named := range state.namedPrefixes {
		if named == prefix {
			count++
		}
	}
	if count < maxAttemptCount {
		state.namedPrefixes = append(state.namedPrefixes[max(len(state.namedPrefixes)+1-namedHistorySize, 0):], prefix)
		t.AllowHeaderRequest(l)
	}
}

func (t *Tracker) handleHeaderRequest(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	id, isHeld := t.config.OrderSet.FindByPrefix(reader.Uint64())
	state := t.links.Get(l)
	if err := reader.Finish(); err != nil || !isHeld || state == nil || state.requestCredit == 0 {
		return err
	}
	if state.requestCredit--; t.config.PushPublication(now, l, id.Prefix()) {
		return nil
	}
	t.config.OrderSet.Read(now, id, func(_ time.Duration, result orderset.ReadResult) {
		if result.Err == nil { // The copy releases the payload, which may share its storage.
			l.Send(link.Message{Kind: KindHeader, Body: slices.Clone(result.Envelope)})
		}
	})
	return nil
}

// handleHeader accepts an unsealed header too. It supersedes nothing, but proves that its sender has not invented it.
func (t *Tracker) handleHeader(l *link.Link, envelope []byte) error {
	state := t.links.Get(l)
	if state == nil || state.answerCredit == 0 {
		l.ChargeWaste(len(envelope))
		return nil
	}
	state.answerCredit--
	if _, err := t.config.OrderSet.VerifyHeader(envelope); errors.Is(err, wire.ErrMisbehavior) {
		return err
	}
	return nil
}
