package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// withholdingTactics are ways in which a hostile peer that holds orders keeps them from a client.
var withholdingTactics = map[string]func(f *testFleet, hostile, client *testPeer){
	"silence": func(*testFleet, *testPeer, *testPeer) {},
	"false round trip": func(_ *testFleet, hostile, _ *testPeer) {
		hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			if kind == transfer.KindRequest && hostile.host.Node == hostile {
				hostile.host.Node = &delayingNode{testPeer: hostile, delay: falseRoundTrip}
			}
			return true
		}
	},
	// The protocol has no refusal. Its nearest equivalent is the claim that the body is about to arrive.
	"busy": func(_ *testFleet, hostile, _ *testPeer) {
		messageCount := 0
		hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if carriesData(message.Kind) {
				messageCount++
				*message = link.Message{Kind: transfer.KindOffer, Body: transfer.Offer{Prefix: message.Key, IsPartial: messageCount%2 == 1}.Encode()}
			}
			return true
		}
	},
	"headers only": func(_ *testFleet, hostile, _ *testPeer) {
		hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindPiece }
	},
}

// The hostile peer is the nearest neighbor, lists what the station has missed, and reconnects to clear its record.
func TestWithheldListingDoesNotDelayCatchUp(t *testing.T) {
	t.Parallel()
	for name, applyTactic := range withholdingTactics {
		for _, class := range []record.LinkClass{cellularClass, meteredClass, narrowbandClass} {
			t.Run(fmt.Sprintf("%s at %v kbit", name, class.DownlinkKbit), func(t *testing.T) {
				var worst time.Duration
				for seed := range uint64(5) {
					f := newTestFleet(t, seed)
					relays := f.addRelays(5)
					station, hostile := f.addPeer(class, relays...), f.addPeer(wiredClass)
					f.settle()
					station.host.Offline = true
					missed := f.publishOrders(1, 4096, relays[0], hostile)[0]
					f.Run(10 * time.Minute)
					station.host.Offline, hostile.filterOutgoing = false, dropData
					applyTactic(f, hostile, station)
					f.restart(station, relays...)
					start := f.Now()
					for f.Now() < start+10*time.Minute && !station.orderSet.IsDurable(missed.ID) {
						hostile.host.Node, hostile.host.Delay = hostile, time.Millisecond
						f.restart(hostile, station)
						f.RunUntil(4*time.Second, func() bool { return station.orderSet.IsDurable(missed.ID) })
					}
					worst = max(worst, f.Now()-start)
				}
				if t.Logf("slowest catch-up: %v", worst); worst > 20*time.Second {
					t.Error("expected at most 20s")
				}
			})
		}
	}
}

// The hostile peer is the first to push each order to the station's honest relays, and says that it is old.
func TestFalseAgeDoesNotDelayOrdersBehindHonestRelays(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, transfer.MaxAge} {
		t.Run(fmt.Sprint("age ", age), func(t *testing.T) {
			for seed := range uint64(3) {
				f := newTestFleet(t, seed)
				relays := f.addRelays(0)
				station, hostile, entry := f.addPeer(uhfClass, relays...), f.addPeer(wiredClass, relays...), f.addPeer(wiredClass, relays...)
				ignoreOrders(hostile)
				f.settle()
				f.publishOrders(3, record.MaxPayloadSize, entry)
				f.Run(10 * time.Second)
				order := f.keys.NewOrder("gate/1", f.newOrder(1).Verified.Header().IssuedAt, make([]byte, 128))
				push := transfer.EnvelopePart{Offer: transfer.Offer{Prefix: order.ID.Prefix(), Age: age}, Data: order.Envelope}.BuildMessage()
				push.Copies = 3
				for _, relay := range relays {
					hostile.sendTo(relay, push)
				}
				f.Run(200 * time.Millisecond)
				f.publishAt(order, entry)
				f.requireDelivery(order, liveDeadline, station)
			}
		})
	}
}
