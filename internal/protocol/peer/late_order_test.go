package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Regression: the consumer got such an order only after the whole backlog.
func TestOrderPublishedDuringOutageDoesNotWaitForEndOfRecovery(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newTestFleet(t, seed)
		relays, station := f.addRelays(400), f.addStation(uhfClass)
		f.restore(station, nil, relays...)
		f.Run(3 * time.Minute)
		setOffline(true, station)
		f.Run(5 * time.Second)
		f.publishAt(f.newAction("close", 0), relays[0])
		f.Run(35 * time.Second)
		f.publishNewOrder(relays[0])
		setOffline(false, station)
		f.RunUntil(2*time.Minute, func() bool { return len(station.actuator.actions) > 0 })
		if f.requireActions(station, "close"); !station.IsRecovering() {
			t.Errorf("seed %d: the recovery has ended, expected it to outlast the order", seed)
		}
	}
}

// A peer that knows the rotation is offered orders of the removed keys by catch-up, push, supplement, publication and repair.
func TestEveryPathRefusesRemovedKeys(t *testing.T) {
	t.Parallel()
	for _, payloadSize := range []int{100, 3000, record.MaxPayloadSize} {
		f := newTestFleet(t, 1)
		f.hasUniqueSubjects = true
		target, hostile := f.addPeer(meteredClass), f.addPeer(wiredClass)
		hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindChain }
		removed, sealed, unsealed, late := f.keys, f.newOrder(payloadSize), f.newOrder(payloadSize), f.newOrder(payloadSize)
		f.requirePublication(hostile, sealed.File, nil)
		f.requirePublication(hostile, unsealed.File, nil)
		f.rotateAt(target, sealed)
		f.rotateAt(target)
		f.restart(target, hostile)
		f.requireDelivery(sealed, 2*time.Minute, target)
		f.requirePublication(hostile, late.File, nil)
		supplement, _ := removed.Chain.VerifyFile(removed.Adopt(unsealed.ID), nil)
		hostile.sendTo(target, link.Message{Kind: chain.KindAmendment, Body: supplement, Copies: 3})
		f.requirePublication(target, removed.Adopt(unsealed.ID), record.ErrSuperseded)
		f.requirePublication(target, unsealed.File, orderset.ErrNotSealed)
		f.Run(time.Minute)
		delete(target.stored, sealed.ID)
		hostile.stored[sealed.ID] = hostile.stored[unsealed.ID]
		target.orderSet.Read(f.Now(), sealed.ID, func(time.Duration, orderset.ReadResult) {})
		f.Run(5 * time.Minute)
		for _, id := range target.deliveries {
			if id != sealed.ID {
				t.Errorf("payload size %d: order %s was written, expected only %s", payloadSize, id, sealed.ID)
			}
		}
	}
}

// Regression: a leaf took a body that had waited for its seal page for its own publication.
func TestLeafDoesNotPushABodyThatWaitedForItsSealPage(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	hubs := f.addRelays(0)
	leaf := f.addPeer(record.LinkClass{UplinkKbit: 100, DownlinkKbit: 100, MTU: 1280, Metered: true}, hubs...)
	f.settle()
	pagesAllowedAt := f.Now() + 20*time.Second
	leaf.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind.Protocol() != wire.KindReconcile && (kind != chain.KindPages || f.Now() >= pagesAllowedAt)
	}
	leaf.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if message.Kind == transfer.KindEnvelope {
			t.Errorf("the leaf pushed the envelope to hub %d", l.Certificate().Serial)
		}
		return true
	}
	order := f.newOrder(record.MaxPayloadSize)
	f.requirePublication(hubs[0], order.File, nil)
	f.Run(2 * time.Second)
	f.rotateAt(hubs[0], order)
	f.requireDelivery(order, 2*time.Minute, leaf)
}

// The real downlink has 25 kbit/s, whatever the certificate and the configuration state. Every tenth order has 16 KiB.
func TestSmallOrdersMeetTheirDeadlineBelowTheNominalRate(t *testing.T) {
	t.Parallel()
	const orderCount, interval = 50, 1200 * time.Millisecond
	const deadlineCount = int(liveDeadline / interval)
	for _, test := range []struct{ certified, configured record.LinkClass }{
		{meteredClass, meteredClass}, {cellularClass, cellularClass}, {wiredClass, narrowbandClass},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%v and %v kbit seed %d", test.certified.DownlinkKbit, test.configured.DownlinkKbit, seed), func(t *testing.T) {
				f := newTestFleet(t, seed)
				relays := f.addPeers(6, wiredClass)
				station := f.addPeer(test.certified)
				station.config.Link, station.host.DownlinkKbit, station.host.Delay = test.configured, 25, 750*time.Millisecond
				f.restart(station, relays...)
				f.Run(3 * time.Minute)
				var orders []credentials.Order
				for index := range orderCount + deadlineCount {
					if due := index - deadlineCount; due >= 0 && due%10 != 0 {
						f.requireDelivery(orders[due], 0, station)
					}
					if index < orderCount {
						orders = append(orders, f.publishOrders(1, []int{16 << 10, 128}[min(index%10, 1)], relays...)...)
					}
					f.Run(interval)
				}
			})
		}
	}
}
