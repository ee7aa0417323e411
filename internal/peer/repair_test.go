package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/broadcast"
	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/wire"
	"marrowbasin.example/quorumcast/record"
)

// Pushes of new orders would overtake the orders that wait for the request window.
func TestPushesStopWhileRequestsWaitAndThenResume(t *testing.T) {
	fleet := newTestFleet(t, 1)
	relays := fleet.addPeers(6, wiredClass)
	for _, relay := range relays { // so that every order must be requested
		relay.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != broadcast.KindSubscribe }
	}
	target, subscribed := fleet.addPeer(uhfClass, relays...), map[*link.Link]bool{}
	target.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if message.Kind == broadcast.KindSubscribe {
			if subscribed[l] = true; message.Body[len(message.Body)-1] == 0 {
				delete(subscribed, l)
			}
		}
		return true
	}
	fleet.settle()
	ignoreReconciliation(target)
	if len(subscribed) == 0 {
		t.Fatal("no subscription before the burst, expected one")
	}
	for range 36 {
		fleet.publishAt(fleet.newOrder(128), relays...)
	}
	if !fleet.RunUntil(liveDeadline, func() bool { return len(subscribed) == 0 }) {
		t.Fatal("a subscription remained throughout the burst, expected none while requests wait")
	}
	if fleet.settle(); len(subscribed) == 0 {
		t.Error("no subscription after the burst, expected one")
	}
}

// No later sequence number reveals the loss of a grant's last pieces, so a slow peer waited for the grant to expire.
func TestPieceCountShortensTheRepairOfLostLastPieces(t *testing.T) {
	measureLatency := func(acceptsCount bool) time.Duration {
		fleet := newTestFleet(t, 1)
		fleet.LossRate = 0
		source := fleet.addPeer(wiredClass)
		target := fleet.addPeer(record.LinkClass{UplinkKbit: 20, DownlinkKbit: 25, MTU: 1280}, source)
		target.host.Delay = 750 * time.Millisecond
		fleet.settle()
		// Every piece is lost that was granted before the first count arrived.
		lossEndsAt := wire.Never
		target.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			switch kind {
			case broadcast.KindPiece:
				return fleet.Now() >= lossEndsAt
			case broadcast.KindPieceCount:
				lossEndsAt = min(lossEndsAt, fleet.Now()+2*target.host.Delay)
				return acceptsCount
			}
			return kind.Protocol() != wire.KindReconcile
		}
		order, start := fleet.newOrder(2048), fleet.Now()
		fleet.publishAt(order, source)
		fleet.requireDelivery(order, liveDeadline, target)
		return fleet.Now() - start
	}
	if with, without := measureLatency(true), measureLatency(false); with >= without {
		t.Errorf("latency %v with piece counts, expected less than the %v without", with, without)
	}
}
