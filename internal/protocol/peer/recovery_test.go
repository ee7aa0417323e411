package peer

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// newCommand returns a one-shot order whose issue time is offset from the present.
func (f *testFleet) newCommand(offset time.Duration) credentials.Order {
	header := record.Header{Subject: "siren", IssuedAt: credentials.Epoch + (f.Now() + offset).Milliseconds(), OneShot: true}
	_, _ = f.random.Read(header.Nonce[:])
	return f.keys.SignOrder(header, []byte("sound"))
}

// addRelays returns three connected relays that hold orderCount orders.
func (f *testFleet) addRelays(orderCount int) (relays []*testPeer) {
	for range 3 {
		relays = append(relays, f.addPeer(wiredClass, relays...))
	}
	f.settle()
	for range orderCount {
		f.publishAt(f.newOrder(900), relays...)
		f.Run(time.Second)
	}
	return relays
}

func setOffline(isOffline bool, peers ...*testPeer) {
	for _, p := range peers {
		p.host.Offline = isOffline
	}
}

func (f *testFleet) requireEndOfRecovery(timeout time.Duration, peers ...*testPeer) {
	f.t.Helper()
	end := f.Now() + timeout
	for _, p := range peers {
		if !f.RunUntil(end-f.Now(), func() bool { return !p.IsRecovering() && p.Status(f.Now()).Synchronized }) {
			f.t.Fatalf("peer %d did not end its recovery within %v", p.getSerial(), timeout)
		}
	}
}

func (p *testPeer) assessOrder(id record.OrderID) eligibility.Assessment {
	return p.AssessOrder(p.now, id, p.config.Certificate.ListTargets())
}

func (p *testPeer) isBacklog(id record.OrderID) bool {
	return p.assessOrder(id).History == eligibility.HistoryRecovered
}

// enrollAnew replaces p's core with that of a device that has never run.
func (f *testFleet) enrollAnew(p *testPeer, pinned ...*testPeer) {
	config := p.config
	config.Pinned, config.LogEpoch, config.IsNeverRun = nil, 1, true
	f.startCore(p, config, pinned)
}

// requireLive fails the test unless p delivers order and gives it to consumers, as a first attempt, within timeout.
func (f *testFleet) requireLive(order credentials.Order, timeout time.Duration, p *testPeer) {
	f.t.Helper()
	if !f.RunUntil(timeout, func() bool {
		return p.orderSet.IsDurable(order.ID) && p.assessOrder(order.ID) == eligibility.Assessment{}
	}) {
		f.t.Fatalf("peer %d after %v: delivered %t, %+v, expected a live order", p.getSerial(), timeout, p.orderSet.IsDurable(order.ID), p.assessOrder(order.ID))
	}
}

func (f *testFleet) requireBacklog(order credentials.Order, peers ...*testPeer) {
	f.t.Helper()
	for _, p := range peers {
		if !p.isBacklog(order.ID) {
			f.t.Fatalf("peer %d: delivered %t, %+v, expected backlog", p.getSerial(), p.orderSet.IsDurable(order.ID), p.assessOrder(order.ID))
		}
	}
}

// Regression: peers that have lost the same orders confirm each other, and take the backlog for new orders afterwards.
func TestRecoveringPeersDoNotEndEachOthersRecovery(t *testing.T) {
	t.Parallel()
	for _, backupCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("backup of %d orders", backupCount), func(t *testing.T) {
			f := newTestFleet(t, 1)
			relays := f.addRelays(backupCount)
			stations := f.addPeers(5, cellularClass, relays...)
			f.settle()
			backup, command := relays[0].orderSet.Index().Clone(), f.newCommand(0)
			f.publishAt(command, relays[0])
			f.requireDelivery(command, liveDeadline, stations...)
			setOffline(true, relays...)
			for index, station := range stations {
				station.config.Bootstrap = []netip.AddrPort{relays[0].host.Address}
				if index == 4 { // a spur, whose only configured peer answers
					station.config.Bootstrap = nil
					f.restore(station, backup.Clone(), stations[3])
				} else {
					station.config.Bootstrap = append(station.config.Bootstrap, relays[1].host.Address, relays[2].host.Address)
					f.restore(station, backup.Clone(), stations[max(0, index-1):index]...)
				}
			}
			f.Run(30 * time.Minute)
			for _, station := range stations {
				if !station.IsRecovering() {
					t.Errorf("peer %d has ended its recovery with %d orders, expected it to wait", station.getSerial(), station.orderSet.Count())
				}
			}
			setOffline(false, relays...)
			f.requireEndOfRecovery(10*time.Minute, stations...)
			f.requireBacklog(command, stations...)
		})
	}
}

// A partner that has kept its disk can lack the backlog too, if it has just returned or is slow.
func TestPartnerThatIsBehindDoesNotEndRecovery(t *testing.T) {
	t.Parallel()
	for name, class := range map[string]record.LinkClass{"returning relay": cellularClass, "slow leaf": uhfClass} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			relays := f.addRelays(2)
			behind, station := f.addPeer(class, relays[0]), f.addPeer(cellularClass)
			f.requireDelivery(f.publishNewOrder(relays[0]), time.Minute, behind)
			f.settle()
			behind.filterIncoming = func(l *link.Link, _ wire.Kind, _ []byte) bool { return l.Certificate().Serial == station.getSerial() }
			command := f.newCommand(0)
			f.publishAt(command, relays...)
			if f.Run(5 * time.Second); class == cellularClass {
				f.restart(behind, relays[0])
			}
			setOffline(true, relays[1])
			f.restore(station, nil, behind, relays[1])
			if f.Run(5 * time.Minute); !station.IsRecovering() || station.orderSet.Count() != 3 {
				t.Fatalf("recovering %t with %d orders, expected true and 3", station.IsRecovering(), station.orderSet.Count())
			}
			setOffline(false, relays[1])
			f.requireEndOfRecovery(10*time.Minute, station)
			f.requireBacklog(command, station)
		})
	}
}

func (f *testFleet) publishNewOrder(p *testPeer) credentials.Order {
	order := f.newOrder(128)
	f.publishAt(order, p)
	return order
}

func TestNetworkWithoutRecoveredPeerBecomesSynchronized(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		class      record.LinkClass
		orderCount int
		timeout    time.Duration
	}{"new": {wiredClass, 0, liveDeadline}, "restored": {wiredClass, 5, liveDeadline}, "slow": {uhfClass, 5, 2 * time.Minute}} {
		// Every peer must meet the bootstrap peers 0 and 1, but they need not meet peer 2 before they end their own recovery.
		for _, holderIndex := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s with the orders at peer %d", name, holderIndex), func(t *testing.T) {
				for seed := range uint64(5) {
					f := newTestFleet(t, seed)
					peers := f.addPeers(4, test.class)
					for range test.orderCount {
						f.publishNewOrder(peers[holderIndex])
					}
					f.Run(time.Second)
					for _, p := range peers { // The list includes the first two peers' own addresses.
						p.config.Bootstrap = []netip.AddrPort{peers[0].host.Address, peers[1].host.Address}
						f.restore(p, p.orderSet.Index(), peers[0], peers[1])
					}
					isComplete := func() bool {
						completeCount := 0
						for _, p := range peers {
							hasEnded, count := !p.IsRecovering() && p.Status(f.Now()).Synchronized, p.orderSet.Count()
							if hasEnded && count == test.orderCount {
								completeCount++
							} else if hasEnded && holderIndex == 0 {
								t.Fatalf("seed %d: peer %d is synchronized with %d orders, expected %d", seed, p.getSerial(), count, test.orderCount)
							}
						}
						return completeCount == len(peers)
					}
					if !f.RunUntil(test.timeout, isComplete) {
						t.Errorf("seed %d: not every peer is synchronized with %d orders after %v", seed, test.orderCount, test.timeout)
					}
				}
			})
		}
	}
}

// Regression: an old command arrives by broadcast in the middle of a long recovery, from a neighbor that is late itself.
// Its issue time says nothing: it may be ahead of the start, or hidden among the backlog.
func TestOldCommandFromLateNeighborIsBacklog(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{290 * time.Second, 0, -29 * 24 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			f := newTestFleet(t, 1)
			relays := f.addRelays(0)
			late, station := f.addPeer(narrowbandClass, relays[0]), f.addPeer(narrowbandClass)
			late.filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
				return kind == reconcile.KindDigest || l.Certificate().Serial == station.getSerial()
			}
			f.settle()
			command := f.newCommand(offset)
			f.publishAt(command, relays...)
			f.Run(14 * time.Second)
			station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != reconcile.KindAnswer }
			f.restore(station, nil, relays[0], relays[1], late)
			f.Run(66 * time.Second)
			f.publishAt(command, late)
			f.requireDelivery(command, liveDeadline, station)
			station.filterIncoming = nil
			f.requireEndOfRecovery(10*time.Minute, station)
			f.requireBacklog(command, station)
		})
	}
}

// Regression: a command that was drafted before the start and published during the recovery was skipped.
func TestCommandPublishedDuringRecoveryIsLive(t *testing.T) {
	t.Parallel()
	for name, class := range map[string]record.LinkClass{"narrowband": narrowbandClass, "UHF": uhfClass} {
		for _, offset := range []time.Duration{290 * time.Second, -10 * time.Minute, -29 * 24 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", offset), func(t *testing.T) {
				f := newTestFleet(t, 1)
				relays, station := f.addRelays(200), f.addPeer(class)
				f.restore(station, nil, relays...)
				f.Run(time.Minute)
				command := f.newCommand(offset)
				f.publishAt(command, relays[0])
				if f.requireLive(command, liveDeadline, station); !station.IsRecovering() {
					t.Error("recovery has ended, expected the command to arrive during it")
				}
			})
		}
	}
}

func TestNewCommandWhosePushIsLostIsLive(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(200), f.addPeer(narrowbandClass)
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool { return !isOfferOrPush(kind, body) }
	f.restore(station, nil, relays...)
	f.Run(20 * time.Second)
	command := f.newCommand(0)
	f.publishAt(command, relays[0])
	f.requireLive(command, 2*time.Minute, station)
}

func TestPeerThatIsNotRecoveringRequestsNoListings(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	station := f.addPeer(uhfClass)
	f.restore(station, nil, relays...)
	f.requireEndOfRecovery(time.Minute, station)
	station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == witness.KindListingRequest {
			t.Errorf("the peer sent a message of kind %#x, expected none", message.Kind)
		}
		return true
	}
	for _, publisher := range append(relays, station) {
		order := f.publishNewOrder(publisher)
		f.requireLive(order, liveDeadline, station)
	}
	f.settle()
}
