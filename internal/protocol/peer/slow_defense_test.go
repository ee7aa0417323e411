package peer

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// runOnSlowClasses runs test for each slow link class and each of seeds.
func runOnSlowClasses(t *testing.T, seeds []uint64, test func(t *testing.T, seed uint64, class record.LinkClass)) {
	for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
		for _, seed := range seeds {
			t.Run(fmt.Sprintf("%v kbit seed %d", class.DownlinkKbit, seed), func(t *testing.T) { test(t, seed, class) })
		}
	}
}

func newOffer(prefix uint64) link.Message {
	return link.Message{Kind: transfer.KindOffer, Body: transfer.Offer{Prefix: prefix}.Encode()}
}

func newPush(order credentials.Order) link.Message {
	return transfer.EnvelopePart{Offer: transfer.Offer{Prefix: order.ID.Prefix()}, Data: order.Envelope}.BuildMessage()
}

// newPieceRequest asks for count proven pieces of order, from firstIndex on, at live priority.
func newPieceRequest(order credentials.Order, firstIndex, count int) link.Message {
	item := transfer.RequestItem{Prefix: order.ID.Prefix(), Form: transfer.FormProvenShards, IsLive: true, Count: count}
	for offset := range count {
		item.Indexes.Add(firstIndex + offset)
	}
	tag := uint16(item.Prefix) + uint16(firstIndex+count)
	request := transfer.Request{FirstTag: tag, Lifetime: transfer.MaxLifetime, Items: []transfer.RequestItem{item}}
	return link.Message{Kind: transfer.KindRequest, Body: request.Encode()}
}

func dropData(_ *link.Link, message *link.Message) bool { return !carriesData(message.Kind) }

// Each envelope from the pusher postponed the requests for all later orders without limit, and padding hid its low rate.
func TestPusherCannotPostponeRequestsBySendingSlowly(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, []uint64{1, 3}, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newSlowFleet(t, seed, class)
		hostile, isReleasing := f.pusher, false
		var withheld []link.Message
		hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == transfer.KindEnvelope && !isReleasing {
				withheld = append(withheld, *message)
			}
			return isReleasing || !carriesData(message.Kind)
		}
		f.runSmallBurst(func(index int) {
			if hostile.endpoint.FindLink(f.target.getSerial()) == nil {
				return
			}
			isReleasing = true
			if index%2 == 1 && len(withheld) > 0 {
				withheld[0].Copies = 1
				hostile.sendTo(f.target, withheld[0])
				withheld = withheld[1:]
			}
			for size := 0; size < int(class.DownlinkKbit*60) && f.pusher == hostile; size += 300 {
				hostile.sendTo(f.target, link.Message{Kind: transfer.KindPiece, Body: make([]byte, 300), Unacknowledged: true})
			}
			isReleasing = false
		})
	})
}

// runSmallBurst publishes 50 small orders at the specified peak rate, and requires each within the live deadline.
// It calls step once in each interval until the last deadline.
func (f *slowFleet) runSmallBurst(step func(index int)) {
	const orderCount, interval = 50, 1200 * time.Millisecond
	const deadlineCount = int(liveDeadline / interval)
	orders := make([]credentials.Order, orderCount)
	for index := range orderCount + deadlineCount {
		if index >= deadlineCount {
			f.requireDelivery(orders[index-deadlineCount], 0, f.target)
		}
		if step(index); index < orderCount {
			orders[index] = f.newOrder(128)
			f.publishAt(orders[index], f.relays...)
		}
		f.Run(interval)
	}
}

// Batches of false offers made one honest pusher after another fail, until an attacker became the pusher,
// and used up the budgets for requests and for replacing it.
func TestBatchesOfFalseOffersCostASlowPeerNoDeadline(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, []uint64{2, 4, 12}, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newSlowFleet(t, seed, class)
		attackers := f.listOtherRelays()[:3]
		for _, attacker := range attackers {
			attacker.filterOutgoing = dropData
		}
		f.runSmallBurst(func(index int) {
			for attackerIndex, attacker := range attackers {
				for count := 0; count < 60 && index%20 == 0 && attacker.endpoint.FindLink(f.target.getSerial()) != nil; count++ {
					attacker.sendTo(f.target, newOffer(uint64(index*1000+attackerIndex*100+count)))
				}
			}
		})
	})
}

// The pusher and two other neighbors announce a quarter of the orders, and never send them.
func TestColludingNeighborsCannotWithholdOrders(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, []uint64{0, 1, 18}, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newSlowFleet(t, seed, class)
		for _, attacker := range append(f.listOtherRelays()[:2], f.pusher) {
			attacker.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if message.Kind == transfer.KindEnvelope && message.Key%4 == 0 {
					*message = newOffer(message.Key)
				}
				return true
			}
		}
		f.runSmallBurst(func(int) {})
	})
}

// delayingNode hands each packet to its peer after delay, which feigns a long round trip.
type delayingNode struct {
	*testPeer
	delay   time.Duration
	packets []delayedPacket
}

type delayedPacket struct {
	dueAt    time.Duration
	from     netip.AddrPort
	datagram []byte
}

func (n *delayingNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.packets = append(n.packets, delayedPacket{now + n.delay, from, slices.Clone(datagram)})
}

func (n *delayingNode) Flush(now time.Duration) time.Duration {
	for ; len(n.packets) > 0 && n.packets[0].dueAt <= now; n.packets = n.packets[1:] {
		n.testPeer.HandlePacket(now, n.packets[0].from, n.packets[0].datagram)
	}
	if len(n.packets) > 0 {
		return min(n.testPeer.Flush(now), n.packets[0].dueAt)
	}
	return n.testPeer.Flush(now)
}

// The timeouts for a pusher grow with its round trip, which it can feign.
func TestFeignedRoundTripDoesNotProtectAPusher(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, []uint64{1, 3}, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := &slowFleet{testFleet: newTestFleet(t, seed)}
		hostile := f.addPeer(record.LinkClass{UplinkKbit: 1e6, DownlinkKbit: 1e6, MTU: 1500})
		hostile.host.Node = &delayingNode{testPeer: hostile, delay: 6 * time.Second}
		f.relays = append(f.addPeers(5, wiredClass), hostile)
		f.target = f.addPeer(class, f.relays...)
		f.target.host.Delay = 750 * time.Millisecond
		f.settle()
		ignoreReconciliation(f.target)
		hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == transfer.KindEnvelope {
				*message = newOffer(message.Key)
			}
			return true
		}
		f.runSmallBurst(func(int) {})
	})
}

// A source that sends only the last piece of each request makes the others look lost.
func TestFalseLossesDoNotWithholdABody(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newSlowFleet(t, seed, narrowbandClass)
		f.pusher.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			piece, _ := transfer.DecodePiece(message.Body)
			if message.Kind != transfer.KindPiece {
				return true
			}
			isFirst := piece.Sequence == 0
			piece.Sequence, piece.Data = 2, message.Tail
			*message = piece.BuildMessage()
			return isFirst
		}
		order := f.newOrder(8192)
		f.publishAt(order, f.relays...)
		f.requireDelivery(order, liveDeadline, f.target)
	}
}

// On a radio spur, the only neighbors of a slow peer are other slow peers, and only one of them has each order.
func TestChainOfSlowPeersCarriesOrdersInBothDirections(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, []uint64{1, 3}, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newTestFleet(t, seed)
		chain := []*testPeer{f.addPeer(wiredClass)}
		for index := range 3 {
			chain = append(chain, f.addPeer(class, chain[index]))
		}
		f.settle()
		for round := range 4 {
			orders, end := make([]credentials.Order, 5), f.Now()+liveDeadline
			for index := range orders {
				orders[index] = f.newOrder(128)
				f.publishAt(orders[index], chain[round%2*3])
				f.Run(1200 * time.Millisecond)
			}
			for _, order := range orders {
				f.requireDelivery(order, end-f.Now(), chain...)
			}
			f.Run(10 * time.Second)
		}
	})
}

func TestSlowPeerMeetsDeadlinesAfterAnOutage(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(f *slowFleet, index int){
		"fade": func(f *slowFleet, index int) { f.target.host.Offline = index >= 8 && index < 14 },
		"partition": func(f *slowFleet, index int) {
			if index == 0 {
				f.target.host.Offline = true
				order := f.newOrder(128)
				f.publishAt(order, f.relays...)
				f.Run(5 * time.Minute)
				f.target.host.Offline = false
				f.requireDelivery(order, 2*time.Minute, f.target)
			}
		},
		"restart of the pusher": func(f *slowFleet, index int) {
			if index == 8 {
				f.restart(f.pusher)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSlowClasses(t, []uint64{1}, func(t *testing.T, seed uint64, class record.LinkClass) {
				f := newSlowFleet(t, seed, class)
				f.target.filterIncoming = nil
				f.runSmallBurst(func(index int) { step(f, index) })
			})
		})
	}
}

// A leaf gets pieces without proofs. Corrupt ones must cost only their sender its link.
func TestCorruptUnprovenPiecesCloseOnlyTheirLink(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, []uint64{1}, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newSlowFleet(t, seed, class)
		f.LossRate = 0
		order, hostile := f.newOrder(4096), f.pusher
		hostileLink := f.target.endpoint.FindLink(hostile.getSerial())
		hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == transfer.KindPiece && len(message.Tail) <= record.ShardSize {
				message.Tail = make([]byte, len(message.Tail))
			}
			return true
		}
		f.publishAt(order, f.relays...)
		f.requireDelivery(order, liveDeadline, f.target)
		if hostileLink.IsOpen() {
			t.Error("the link to the pusher is open, expected it to be closed")
		}
		for _, relay := range f.relays {
			if relay != hostile && (f.target.endpoint.FindLink(relay.getSerial()) == nil || slices.Contains(f.target.banned, relay.getSerial())) {
				t.Errorf("honest peer %d was disconnected or banned", relay.getSerial())
			}
		}
	})
}
