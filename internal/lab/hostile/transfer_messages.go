package hostile

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// BuildPush returns the message that pushes an envelope of network as a new order.
func BuildPush(network record.NetworkID, envelope []byte) link.Message {
	part := transfer.EnvelopePart{Data: envelope}
	if decoded, err := record.DecodeEnvelope(network, envelope); err == nil {
		part.Prefix = decoded.ID().Prefix()
	}
	message := part.BuildMessage()
	return link.Message{Kind: message.Kind, Body: append(message.Body, message.Tail...)}
}

func (v *fleetView) buildPush(envelope []byte) link.Message {
	return BuildPush(v.workload.Generations[0].Chain.NetworkID(), envelope)
}

func buildOffer(offer transfer.Offer) link.Message {
	return link.Message{Kind: transfer.KindOffer, Priority: link.PriorityOrder, Body: offer.Encode()}
}

// sendOffer spreads offers over as many packets as the victim tolerates.
func (a *attacker) sendOffer(now time.Duration, l *link.Link, offer transfer.Offer) {
	message, interval := buildOffer(offer), transfer.ComputeOfferPeriod(l.GetRemoteAccess().Downlink)*2/3
	if interval > l.MinRoundTrip()/2 {
		message.Delay = interval - now%interval
	}
	a.sendMessage(l, message)
}

// offerRecentOrders offers the orders that are within their live deadline, with the given age. A victim keeps
// a new link that offers what its other neighbors withhold.
func (a *attacker) offerRecentOrders(now time.Duration, l *link.Link, age time.Duration) {
	for _, order := range a.listLiveOrders(now) {
		if order.Verified != nil {
			a.sendMessage(l, buildOffer(transfer.Offer{Prefix: order.ID.Prefix(), Age: age}))
		}
	}
}

// listLiveOrders returns the published orders whose live deadline has not passed.
func (a *attacker) listLiveOrders(now time.Duration) []workload.Order {
	const liveDeadline = 30 * time.Second
	return a.workload.Orders[a.countPublishedOrders(now-liveDeadline):a.countPublishedOrders(now)]
}

// wrapMessage makes message claim that its order has the successors and the lower orders with the given ID prefixes.
func wrapMessage(message *link.Message, successors, lowerOrders []uint64) {
	wrapper := binary.AppendUvarint(nil, uint64(len(successors)+(maxSuccessorCount+1)*len(lowerOrders)))
	for _, prefix := range slices.Concat(successors, lowerOrders) {
		wrapper = binary.BigEndian.AppendUint64(wrapper, prefix)
	}
	message.Kind, message.Body = successor.KindSuperseded, append(append(wrapper, byte(message.Kind)), message.Body...)
	message.OrderPrefix = 0
}

// buildFullRequest asks for as many proven pieces of an order as the format can express, at live priority.
// Those cost their server an encoding.
func buildFullRequest(order *workload.Order) transfer.RequestItem {
	item := transfer.RequestItem{Prefix: order.ID.Prefix(), Form: transfer.FormWholeEnvelope, IsLive: true}
	if body := order.Verified.Header().Body; body != nil {
		item.Form, item.Count = transfer.FormProvenShards, math.MaxUint8
		for index := range body.ShardCount() {
			item.Indexes.Add(index)
		}
	}
	return item
}

// buildFullSubscription asks for the most copies of every envelope, with a version that the core never overrides.
func buildFullSubscription() link.Message {
	subscription := transfer.Subscription{Version: math.MaxUint32, CopyCount: transfer.MaxPushCopies}
	return link.Message{Kind: transfer.KindSubscription, Body: subscription.Encode()}
}

// carriesOrderData reports whether a message of this kind holds an envelope or a payload, or part of one.
func carriesOrderData(kind wire.Kind) bool {
	return kind == transfer.KindEnvelope || kind == transfer.KindPiece || kind == successor.KindHeader
}

// reducesTraffic reports whether a message of this kind asks its receiver to send less.
func reducesTraffic(kind wire.Kind) bool { return kind == transfer.KindSubscription }
