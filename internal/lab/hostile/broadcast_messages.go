package hostile

import (
	"encoding/binary"

	"marrowbasin.example/quorumcast/internal/broadcast"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/reconcile"
	"marrowbasin.example/quorumcast/internal/wire"
)

// BuildPush returns the message that pushes an envelope without an out-of-line body.
func BuildPush(envelope []byte) link.Message {
	return link.Message{Kind: broadcast.KindEnvelope, Body: envelope}
}

// buildAnnouncement claims to hold all of an order.
func buildAnnouncement(order *workload.Order) link.Message {
	return link.Message{Kind: broadcast.KindAnnounce, Priority: link.PriorityOrder, Body: binary.BigEndian.AppendUint64(nil, order.ID.Prefix())}
}

// buildLiveRequest asks for all of an order, and for eager pushes of later ones.
func buildLiveRequest(order *workload.Order) link.Message {
	return link.Message{Kind: broadcast.KindRequest, Body: binary.BigEndian.AppendUint64(nil, order.ID.Prefix())}
}

// carriesOrderData reports whether a message of this kind brings its receiver closer to a delivery.
func carriesOrderData(kind wire.Kind) bool {
	return kind == broadcast.KindEnvelope || kind == broadcast.KindPartialEnvelope || kind == broadcast.KindPiece ||
		kind == reconcile.KindOrder || kind == reconcile.KindPiece || kind == reconcile.KindAnswer
}

// reducesTraffic reports whether a message of this kind asks its receiver to send less.
func reducesTraffic(kind wire.Kind) bool {
	return kind == broadcast.KindAnnounce || kind == broadcast.KindSubscribe
}
