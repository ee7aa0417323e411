package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Each page of heads also allowed a request for the header of each.
func TestReconnectingRelayDrawsFewHeadsAndHeadersFromAMeteredLeaf(t *testing.T) {
	t.Parallel()
	f, class := newTestFleet(t, 1), meteredClass
	f.hasUniqueSubjects, class.NAT, f.LossRate = true, false, 0
	leaf, leech := f.addPeer(class), f.addPeer(cellularClass)
	orders, counts := f.publishOrders(200, 128, leaf), map[wire.Kind]int{}
	f.settle()
	leaf.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if len(message.Body) > 100 { // The core of the leech gets short pages too.
			counts[message.Kind]++
		}
		return true
	}
	request := heads.Request{Scope: heads.Scope{Before: credentials.Epoch + f.Now().Milliseconds()}, Bound: record.MaxRank, Limit: heads.MaxPageLength}
	for range 12 {
		f.restart(leech, leaf)
		ignoreOrders(leech)
		f.Run(3 * time.Second)
		leech.sendTo(leaf, link.Message{Kind: heads.KindRequest, Body: request.Encode()})
		f.Run(time.Second)
		for _, order := range orders[:32] {
			leech.sendTo(leaf, link.Message{Kind: successor.KindHeaderRequest, Body: order.ID[:8]})
		}
		f.Run(2 * time.Second)
	}
	if pageCount, headerCount := counts[heads.KindPage], counts[successor.KindHeader]; pageCount == 0 || pageCount > 8 || headerCount > 80 {
		t.Errorf("%d pages and %d headers on 12 links, expected 1 to 8 and at most 80", pageCount, headerCount)
	}
}
