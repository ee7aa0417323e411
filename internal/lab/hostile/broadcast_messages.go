package hostile

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// BuildPush returns the message that pushes an envelope without an out-of-line body.
func BuildPush(envelope []byte) link.Message {
	return link.Message{Kind: broadcast.KindEnvelope, Body: envelope}
}

// buildAnnouncement claims to hold all of an order.
func buildAnnouncement(order *workload.Order) link.Message {
	return link.Message{Kind: broadcast.KindAnnounce, Priority: link.PriorityOrder, Body: binary.BigEndian.AppendUint64(nil, order.ID.Prefix())}
}

// buildForgedPiece returns a piece of zeros with the right length, for a random shard of a real order.
func buildForgedPiece(order *record.VerifiedOrder, random *rand.Rand) link.Message {
	body := order.Header().Body
	header := append(binary.BigEndian.AppendUint64(nil, order.ID().Prefix()), byte(random.IntN(body.ShardCount())), 0)
	return link.Message{Kind: broadcast.KindPiece, Body: header, Tail: make([]byte, body.ShardLength()+body.ProofLength())}
}

// buildFullGrant asks for as many pieces of a live order as the format can express.
func buildFullGrant(order *workload.Order) link.Message {
	const all = math.MaxUint64
	grant := broadcast.Grant{Prefix: order.ID.Prefix(), Limit: math.MaxUint8, Shards: broadcast.ShardSet{all, all, all, all}}
	return link.Message{Kind: broadcast.KindGrant, Body: grant.Encode()}
}

// buildFullSubscription asks for the most copies of every envelope, with a version that the core never overrides.
func buildFullSubscription() link.Message {
	return link.Message{Kind: broadcast.KindSubscribe, Body: append(binary.AppendUvarint(nil, math.MaxUint32), math.MaxUint8)}
}

// carriesOrderData reports whether a message of this kind brings its receiver closer to a delivery.
func carriesOrderData(kind wire.Kind) bool {
	return kind == broadcast.KindEnvelope || kind == broadcast.KindPartialEnvelope || kind == broadcast.KindPiece ||
		kind == reconcile.KindOrder || kind == reconcile.KindPiece || kind == reconcile.KindAnswer
}

// reducesTraffic reports whether a message of this kind asks its receiver to send less.
func reducesTraffic(kind wire.Kind) bool {
	return kind == broadcast.KindSubscribe
}
