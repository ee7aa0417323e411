package hostile

import (
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// leechItemCount request items fit the smallest MTU, and so do leechHeaderCount requests for headers.
	leechHeaderCount = 32
	leechItemCount   = 10
	// leechSalt tells the leech's queries from those of its core, and firstLeechTag its requests.
	leechSalt     = 1
	firstLeechTag = 1 << 15
)

// leech asks each victim in turn for its largest orders, for the list of all its orders, for every piece of recent
// live orders, for headers, for heads and for eager pushes. It never asks a neighbor to send less, and it reconnects to get fresh budgets.
type leech struct {
	*attacker
	stepCount int
}

func newLeech(a *attacker) *leech {
	a.dialer = dialer{dialPolicy: floodDialing, isVictim: a.isReachableTarget}
	return &leech{attacker: a}
}

func (e *leech) filterOutgoing(_ time.Duration, _ *link.Link, message *link.Message) bool {
	return !reducesTraffic(message.Kind)
}

// filterIncoming discards the answers to the leech's own queries, which its core would only decode and drop.
func (e *leech) filterIncoming(_ time.Duration, _ *link.Link, kind wire.Kind, body []byte) bool {
	return kind != reconcile.KindAnswer || wire.NewReader(body).Uint32() != leechSalt
}

func (e *leech) runStep(now time.Duration) time.Duration {
	e.stepCount++
	var messages []link.Message
	if e.stepCount%4 == 3 {
		messages = e.buildWitnessRequests(now)
	} else if message, found := e.buildRequest(now); found {
		messages = append(messages, message)
	}
	for _, state := range e.links.All() {
		if state.isTarget && len(messages) > 0 {
			e.sendUnrequested(now, state, messages...)
		}
	}
	return now + floodInterval
}

func (e *leech) buildRequest(now time.Duration) (message link.Message, found bool) {
	getPayloadSize := func(order *workload.Order) int { return len(order.Payload) }
	request := transfer.Request{FirstTag: firstLeechTag | uint16(e.stepCount*leechItemCount), Lifetime: transfer.MaxLifetime}
	switch e.stepCount % 4 {
	case 0:
		everything := reconcile.QueryRange{Keys: orderset.Range{To: orderset.MaxKey}, IsList: true}
		query := reconcile.Query{Salt: leechSalt, EntryLimit: reconcile.MaxListedEntries, Ranges: []reconcile.QueryRange{everything}}
		return link.Message{Kind: reconcile.KindQuery, Body: query.Encode()}, true
	case 1:
		if order := e.drawRecentBody(now); order != nil {
			request.Items = append(request.Items, buildFullRequest(order))
		}
	case 2:
		if e.stepCount%16 == 2 {
			return buildFullSubscription(), true
		}
	}
	for range leechItemCount - len(request.Items) {
		if order := e.drawHeldOrder(now, getPayloadSize); order != nil {
			request.Items = append(request.Items, buildFullRequest(order))
		}
	}
	return link.Message{Kind: transfer.KindRequest, Body: request.Encode()}, len(request.Items) > 0
}

// buildWitnessRequests asks for what is served outside package transfer and ahead of its traffic: the longest page of heads,
// the fleet's and its own in turn, that of tokens, and the largest envelopes as the headers of successors.
func (e *leech) buildWitnessRequests(now time.Duration) []link.Message {
	request := heads.Request{
		Salt: leechSalt, Scope: heads.Scope{IsFleet: e.stepCount%8 == 3, Before: e.workload.GetIssuedAt(now - e.timeZero)},
		Bound: record.MaxRank, Limit: heads.MaxPageLength,
	}
	tokens := registration.Page{IsRequest: true, SizeLimit: registration.MaxPageSize}
	messages := []link.Message{{Kind: heads.KindRequest, Body: request.Encode()}, {Kind: registration.KindPage, Body: tokens.Encode()}}
	for range leechHeaderCount {
		if order := e.drawHeldOrder(now, func(order *workload.Order) int { return len(order.Envelope) }); order != nil {
			messages = append(messages, link.Message{Kind: successor.KindHeaderRequest, Body: binary.BigEndian.AppendUint64(nil, order.ID.Prefix())})
		}
	}
	return messages
}

// drawRecentBody returns one of the latest published orders that has an out-of-line body, or nil.
func (e *leech) drawRecentBody(now time.Duration) *workload.Order {
	const recentCount = 64
	end := e.countPublishedOrders(now - floodInterval)
	recent := e.workload.Orders[min(max(e.plan.HistoryCount, end-recentCount), end):end]
	for _, index := range e.random.Perm(len(recent)) {
		if order := &recent[index]; order.Verified != nil && order.Verified.Header().Body != nil {
			return order
		}
	}
	return nil
}
