package hostile

import (
	"math"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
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

// buildOffer claims to hold all of an order that has just been published.
func buildOffer(order *workload.Order) link.Message {
	return link.Message{Kind: transfer.KindOffer, Priority: link.PriorityOrder, Body: transfer.Offer{Prefix: order.ID.Prefix()}.Encode()}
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

// carriesOrderData reports whether a message of this kind brings its receiver closer to a delivery.
func carriesOrderData(kind wire.Kind) bool {
	return kind == transfer.KindEnvelope || kind == transfer.KindPiece || kind == reconcile.KindAnswer
}

// reducesTraffic reports whether a message of this kind asks its receiver to send less.
func reducesTraffic(kind wire.Kind) bool { return kind == transfer.KindSubscription }
