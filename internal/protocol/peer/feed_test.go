package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// fedFleet is a slow peer that gets orders only by broadcast, from six relays.
type fedFleet struct {
	*testFleet
	relays         []*testPeer
	target, feeder *testPeer
	// receivedBytes is the size of the envelopes and pieces that have reached target.
	receivedBytes int
	// feederCount counts the feeders that target has chosen.
	feederCount int
}

func newFedFleet(t *testing.T, seed uint64, class record.LinkClass) *fedFleet {
	f := &fedFleet{testFleet: newTestFleet(t, seed)}
	f.relays = f.addPeers(6, wiredClass)
	f.target = f.addPeer(class, f.relays...)
	if class == narrowbandClass {
		f.target.host.Delay = time.Second
	}
	f.target.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if reader := wire.NewReader(message.Body); message.Kind == broadcast.KindSubscribe && reader.Uvarint() > 0 && reader.Byte() > 0 {
			previous := f.feeder
			f.feeder = f.relays[slices.IndexFunc(f.relays, func(p *testPeer) bool { return p.getSerial() == l.Certificate().Serial })]
			if f.feeder != previous {
				f.feederCount++
			}
		}
		return true
	}
	f.settle()
	f.target.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if kind == broadcast.KindEnvelope || kind == broadcast.KindPiece {
			f.receivedBytes += len(body)
		}
		return kind.Protocol() != wire.KindReconcile
	}
	return f
}

// runBurst publishes 50 orders at the specified peak rate, and requires each small one within the live deadline.
// Every tenth has 4 KiB, and is due when a queue at half the downlink rate would have drained.
func (f *fedFleet) runBurst(t *testing.T, beforeOrder func(index int)) (orderBytes int) {
	const orderCount, interval = 50, 1200 * time.Millisecond
	const deadlineCount = int(liveDeadline / interval)
	orders, start := make([]credentials.Order, orderCount), f.Now()
	for index := range orderCount + deadlineCount {
		if due := index - deadlineCount; due >= 0 && due%10 != 0 {
			f.requireDelivery(orders[due], 0, f.target)
		}
		if index < orderCount {
			size := 128
			if index%10 == 0 {
				size = 4096
			}
			orders[index] = f.newOrder(size)
			orderBytes += size + 300
			beforeOrder(index)
			f.publishAt(orders[index], f.relays...)
		}
		f.Run(interval)
	}
	drainedAt := start + link.ComputeTransmitTime(2*orderBytes, f.target.config.Certificate.Link.DownlinkKbit)
	if !f.RunUntil(max(0, drainedAt-f.Now()), func() bool { return len(f.target.deliveries) == orderCount }) {
		t.Fatalf("%d of %d orders were delivered", len(f.target.deliveries), orderCount)
	}
	return orderBytes
}

func (f *fedFleet) listOtherRelays() []*testPeer {
	return slices.DeleteFunc(slices.Clone(f.relays), func(p *testPeer) bool { return p == f.feeder })
}

func carriesData(kind wire.Kind) bool {
	return kind == broadcast.KindEnvelope || kind == broadcast.KindPiece
}

// A slow peer relies on one neighbor. Whatever that one does in the middle of a burst, no deadline may be missed, and the
// repair must not fill the downlink with duplicates.
func TestSlowPeerSurvivesItsFeeder(t *testing.T) {
	for name, fail := range map[string]func(*testPeer){
		"healthy":     func(*testPeer) {},
		"unreachable": func(p *testPeer) { p.host.Offline = true },
		"drops all": func(p *testPeer) {
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() == wire.KindOverlay }
		},
		"only announces": func(p *testPeer) {
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if message.Kind == broadcast.KindEnvelope {
					*message = newAnnouncement(message.Key)
				}
				return !carriesData(message.Kind)
			}
		},
		"withholds half of the orders": func(p *testPeer) {
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				return !carriesData(message.Kind) || message.Key%2 == 0
			}
		},
		"withholds pieces": func(p *testPeer) {
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != broadcast.KindPiece }
		},
		"sends a third": func(p *testPeer) {
			count := 0
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if carriesData(message.Kind) {
					count++
				}
				return !carriesData(message.Kind) || count%3 == 0
			}
		},
	} {
		for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
			t.Run(fmt.Sprintf("%s at %v kbit", name, class.DownlinkKbit), func(t *testing.T) {
				for seed := range uint64(3) {
					f := newFedFleet(t, seed, class)
					orderBytes := f.runBurst(t, func(index int) {
						if index == 8 {
							fail(f.feeder)
						}
					})
					if f.receivedBytes > orderBytes*3/2 {
						t.Errorf("seed %d: %d bytes of envelopes and pieces arrived for %d bytes of orders", seed, f.receivedBytes, orderBytes)
					}
				}
			})
		}
	}
}

// An announcement cannot be verified, so one of an order that does not exist makes an honest feeder seem to withhold it.
func TestFalseAnnouncementsCostASlowPeerNoDeadline(t *testing.T) {
	for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
		f := newFedFleet(t, 1, class)
		attackers := f.listOtherRelays()[:3]
		for _, attacker := range attackers {
			attacker.filterOutgoing = dropData
		}
		f.runBurst(t, func(index int) {
			attackers[index%3].sendTo(f.target, newAnnouncement(uint64(index)))
		})
		if limit := 1 + 2*len(attackers); f.feederCount > limit {
			t.Errorf("%v kbit: %d feeders were chosen, expected at most %d", class.DownlinkKbit, f.feederCount, limit)
		}
	}
}

// Pushes of new orders must not overtake the older orders that a peer requests from a new feeder.
func TestRequestedOrdersOvertakeNewerPushes(t *testing.T) {
	f := newFedFleet(t, 1, uhfClass)
	f.LossRate = 0
	successor := f.listOtherRelays()[0]
	f.feeder.host.Offline = true
	f.Run(8 * time.Second)
	f.target.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindReconcile }
	older, newer := f.newOrder(128), make([]credentials.Order, 36)
	var request []byte
	successor.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if kind == broadcast.KindRequest {
			request = slices.Clone(body)
		}
		return kind != broadcast.KindRequest
	}
	successor.filterOutgoing = func(_ *link.Link, message *link.Message) bool { // the backfill would make the request needless
		return message.Kind != broadcast.KindEnvelope || message.Key != older.ID.Prefix()
	}
	f.publishAt(older, successor)
	if !f.RunUntil(liveDeadline, func() bool { return request != nil && f.feeder == successor }) {
		t.Fatalf("the successor is not the feeder or has no request after %v", liveDeadline)
	}
	f.Run(time.Second)
	for index := range newer { // the pushes are queued before the request is served
		newer[index] = f.newOrder(128)
		f.publishAt(newer[index], successor)
	}
	f.Run(100 * time.Millisecond)
	if f.target.orderSet.Contains(older.ID) {
		t.Fatal("the order arrived before its request was served")
	}
	successor.filterIncoming, successor.filterOutgoing = nil, nil
	f.target.sendTo(successor, link.Message{Kind: broadcast.KindRequest, Body: request})
	f.requireDelivery(older, liveDeadline, f.target)
	if count := len(f.target.deliveries); f.feeder != successor || count > 4 {
		t.Errorf("the requested order was delivery %d of 37, expected one of the first 4, from a new feeder", count)
	}
	for _, order := range newer {
		f.requireDelivery(order, liveDeadline, f.target)
	}
}

// The pieces that follow a lost envelope are kept, so the body is complete when the envelope is retransmitted.
func TestAdvancePiecesSurviveTheLossOfTheirEnvelope(t *testing.T) {
	f := newFedFleet(t, 1, narrowbandClass)
	f.LossRate = 0
	var envelope []byte
	f.target.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if kind == broadcast.KindEnvelope && envelope == nil {
			envelope = slices.Clone(body)
			return false
		}
		return kind.Protocol() != wire.KindReconcile
	}
	order := f.newOrder(8192)
	f.publishAt(order, f.feeder)
	f.Run(6 * time.Second)
	f.feeder.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != broadcast.KindPiece }
	f.feeder.sendTo(f.target, link.Message{Kind: broadcast.KindEnvelope, Body: envelope})
	f.requireDelivery(order, 2*time.Second, f.target)
}

// Reconciliation needs several round trips of a slow link to find the orders that passed while a peer was connecting.
func TestReturningSlowPeerGetsRecentOrdersFromItsFeeder(t *testing.T) {
	f := newFedFleet(t, 1, narrowbandClass)
	publisher := f.addPeer(wiredClass, f.relays...)
	f.settle()
	f.target.host.Offline = true
	f.restart(f.target, f.relays...)
	order, start := f.newOrder(128), f.Now()
	f.publishAt(order, publisher)
	f.Run(time.Second)
	f.target.host.Offline = false
	f.requireDelivery(order, start+liveDeadline-f.Now(), f.target)
}
