package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// slowFleet is a slow peer that gets orders only by broadcast, from six relays.
type slowFleet struct {
	*testFleet
	relays         []*testPeer
	target, pusher *testPeer
	// receivedBytes is the size of the envelopes and pieces that have reached target.
	receivedBytes int
	// pusherCount counts the pushers that target has chosen.
	pusherCount int
}

func newSlowFleet(t *testing.T, seed uint64, class record.LinkClass) *slowFleet {
	f := &slowFleet{testFleet: newTestFleet(t, seed)}
	f.relays = f.addPeers(6, wiredClass)
	f.target = f.addPeer(class, f.relays...)
	if class == narrowbandClass {
		f.target.host.Delay = time.Second
	}
	f.target.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if reader := wire.NewReader(message.Body); message.Kind == transfer.KindSubscription && reader.Uvarint() > 0 && reader.Byte() > 0 {
			previous := f.pusher
			f.pusher = f.relays[slices.IndexFunc(f.relays, func(p *testPeer) bool { return p.getSerial() == l.Certificate().Serial })]
			if f.pusher != previous {
				f.pusherCount++
			}
		}
		return true
	}
	f.settle()
	f.target.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if kind == transfer.KindEnvelope || kind == transfer.KindPiece {
			f.receivedBytes += len(body)
		}
		return kind.Protocol() != wire.KindReconcile
	}
	return f
}

// runBurst publishes 50 orders at the specified peak rate, and requires each small one within the live deadline.
// Every tenth has 4 KiB, and is due when a queue at half the downlink rate would have drained.
func (f *slowFleet) runBurst(t *testing.T, beforeOrder func(index int)) (orderBytes int) {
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

func (f *slowFleet) listOtherRelays() []*testPeer {
	return slices.DeleteFunc(slices.Clone(f.relays), func(p *testPeer) bool { return p == f.pusher })
}

func carriesData(kind wire.Kind) bool {
	return kind == transfer.KindEnvelope || kind == transfer.KindPiece
}

// A slow peer relies on one neighbor. Whatever that one does in the middle of a burst, no deadline may be missed, and the
// repair must not fill the downlink with duplicates.
func TestSlowPeerSurvivesItsPusher(t *testing.T) {
	t.Parallel()
	maxRatio := 0.0
	for name, fail := range map[string]func(*testPeer){
		"healthy":     func(*testPeer) {},
		"unreachable": func(p *testPeer) { p.host.Offline = true },
		"drops all": func(p *testPeer) {
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() == wire.KindOverlay }
		},
		"only announces": func(p *testPeer) {
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if message.Kind == transfer.KindEnvelope {
					*message = newOffer(message.Key)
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
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindPiece }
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
					f := newSlowFleet(t, seed, class)
					orderBytes := f.runBurst(t, func(index int) {
						if index == 8 {
							fail(f.pusher)
						}
					})
					maxRatio = max(maxRatio, float64(f.receivedBytes)/float64(orderBytes))
					if f.receivedBytes > orderBytes*17/10 {
						t.Errorf("seed %d: %d bytes of envelopes and pieces arrived for %d bytes of orders", seed, f.receivedBytes, orderBytes)
					}
				}
			})
		}
	}
	var violation error
	if maxRatio > 1.5 {
		violation = fmt.Errorf("envelopes and pieces had %.2f times the bytes of the orders, expected at most 1.5", maxRatio)
	}
	knownbug.ExpectFailure(t, "K72", violation)
}

// An announcement cannot be verified, so one of an order that does not exist makes an honest pusher seem to withhold it.
func TestFalseOffersCostASlowPeerNoDeadline(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
		f := newSlowFleet(t, 1, class)
		attackers := f.listOtherRelays()[:3]
		for _, attacker := range attackers {
			attacker.filterOutgoing = dropData
		}
		f.runBurst(t, func(index int) {
			if l := attackers[index%3].endpoint.FindLink(f.target.getSerial()); l != nil {
				l.Send(newOffer(uint64(index)))
			}
		})
		if limit := 1 + 2*len(attackers); f.pusherCount > limit {
			t.Errorf("%v kbit: %d pushers were chosen, expected at most %d", class.DownlinkKbit, f.pusherCount, limit)
		}
	}
}

// The rate in a certificate is only nominal. A pusher that cannot reach it must not be replaced over and over.
func TestOverstatedDownlinkDoesNotChurnPushers(t *testing.T) {
	t.Parallel()
	if err := checkOverstatedDownlink(t, 1); err != nil {
		t.Error(err)
	}
}

// About 1 seed in 6 fails.
func TestOverstatedDownlinkOnFurtherSeeds(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(2); seed < 100 && violation == nil; seed++ {
		violation = checkOverstatedDownlink(t, seed)
	}
	knownbug.ExpectFailure(t, "K68", knownbug.MatchViolation(t, `body \d+ did not arrive within`, violation))
}

// checkOverstatedDownlink sends two bodies to a peer with half of its stated downlink.
// It returns an error if one is late, or if the peer changes its pusher too often.
func checkOverstatedDownlink(t *testing.T, seed uint64) error {
	f := newSlowFleet(t, seed, narrowbandClass)
	f.target.host.DownlinkKbit = narrowbandClass.DownlinkKbit / 2
	timeout := link.ComputeTransmitTime(record.MaxPayloadSize*3/2, f.target.host.DownlinkKbit)
	before := 0
	for index := range 2 {
		if index > 0 {
			f.settle()
			before = f.pusherCount
		}
		order := f.newOrder(record.MaxPayloadSize)
		f.publishAt(order, f.relays...)
		if !f.RunUntil(timeout, func() bool { return f.target.orderSet.IsDurable(order.ID) }) {
			return fmt.Errorf("seed %d: body %d did not arrive within %v", seed, index, timeout)
		}
		f.requireDelivery(order, 0, f.target)
	}
	if before > 6 || f.pusherCount > before+3 {
		return fmt.Errorf("seed %d: %d pushers were chosen for the first body and %d for the second, expected at most 6 and 3",
			seed, before, f.pusherCount-before)
	}
	return nil
}

// Reconciliation needs several round trips of a slow link to find the orders that passed while a peer was connecting.
func TestReturningSlowPeerGetsRecentOrdersFromItsPusher(t *testing.T) {
	t.Parallel()
	f := newSlowFleet(t, 1, narrowbandClass)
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
