package peer

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
)

func TestRelayGetsAWithheldBodyFromASlowPeerWhoseOffersWereLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newTestFleet(t, seed)
		staller := f.addPeer(wiredClass)
		relay := f.addPeer(wiredClass, staller)
		slow := f.addPeer(uhfClass, relay)
		f.settle()
		staller.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindPiece }
		slow.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			return message.Kind != transfer.KindOffer && message.Kind != transfer.KindEnvelope
		}
		order := f.newOrder(4096)
		f.publishAt(order, staller, slow)
		f.requireDelivery(order, liveDeadline, relay)
	}
}
