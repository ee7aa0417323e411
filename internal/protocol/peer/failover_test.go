package peer

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// failoverOrderCount orders make a stopped feeder fail its audit. Other neighbors may deliver a single one before that.
const failoverOrderCount = 6

// waitForNextFeeder runs until the target has replaced its feeder.
func (f *fedFleet) waitForNextFeeder() {
	f.t.Helper()
	previous := f.feeder
	if !f.RunUntil(liveDeadline, func() bool { return f.feeder != previous }) {
		f.t.Fatalf("feeder %d was not replaced within %v", previous.getSerial(), liveDeadline)
	}
}

// newServedFleet returns a fedFleet without further loss, whose relays have all offered an order and whose feeder has delivered it.
func newServedFleet(t *testing.T, seed uint64, class record.LinkClass) *fedFleet {
	f := newFedFleet(t, seed, class)
	f.LossRate = 0
	f.requireDelivery(f.publishOrders(1, 128, f.relays...)[0], liveDeadline, f.target)
	f.Run(15 * time.Second)
	return f
}

// filteringNode drops the packets from one address, including those that are already in flight.
type filteringNode struct {
	*testPeer
	blockedAddress netip.AddrPort
}

func (n filteringNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	if from != n.blockedAddress {
		n.testPeer.HandlePacket(now, from, datagram)
	}
}

// A successor that has stopped does not acknowledge its subscription, which shows sooner than a missing envelope.
func TestSuccessorThatDoesNotAcknowledgeIsLeftQuickly(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newServedFleet(t, seed, class)
		f.feeder.host.Offline = true
		orders, end := f.publishOrders(failoverOrderCount, 128, f.relays...), f.Now()+liveDeadline
		f.waitForNextFeeder()
		f.feeder.host.Offline = true
		f.target.host.Node = filteringNode{f.target, f.feeder.host.Address}
		chosenAt := f.Now()
		f.Run(time.Second)
		for _, relay := range f.listOtherRelays() { // the target would otherwise wait for a sign of a running relay
			relay.endpoint.FindLink(f.target.getSerial()).Probe()
		}
		f.waitForNextFeeder()
		limit := map[record.LinkClass]time.Duration{narrowbandClass: 4500 * time.Millisecond, uhfClass: 2500 * time.Millisecond}[class]
		if elapsed := f.Now() - chosenAt; elapsed > limit {
			t.Errorf("the stopped successor was left after %v, expected at most %v", elapsed, limit)
		}
		for _, order := range orders {
			f.requireDelivery(order, end-f.Now(), f.target)
		}
	})
}

// Two feeders that stopped in a row were taken for an overstated downlink, which lengthened every timeout for minutes.
func TestFeedersThatStopDoNotLowerTheExpectedDownlinkRate(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newServedFleet(t, seed, class)
		for range 3 {
			f.feeder.host.Offline = true
			f.requireDelivery(f.publishOrders(1, 128, f.relays...)[0], liveDeadline, f.target)
			f.requireDelivery(f.publishOrders(1, 128, f.relays...)[0], liveDeadline, f.target)
		}
		// No status reports the factor.
		slowdown := reflect.ValueOf(f.target.broadcaster).Elem().FieldByName("feed").Elem().FieldByName("audit").FieldByName("slowdown").Float()
		if slowdown != 1 {
			t.Errorf("slowdown %v after 3 feeders have stopped, expected 1", slowdown)
		}
	})
}

// A slow peer with an empty disk needs most of a deadline to reach its first neighbor, and got no live order until then.
func TestSlowPeerGetsLiveOrdersDuringItsBootstrapVisit(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		class.NAT = true // so that the bootstrap peer does not dial it
		bootstrap, target := f.addPeer(wiredClass), f.addPeer(class)
		ignoreReconciliation(target)
		target.SetBootstrap(f.Now(), []netip.AddrPort{bootstrap.host.Address}, nil)
		f.Run(5 * time.Second)
		visit := target.endpoint.FindLink(bootstrap.getSerial())
		f.requireDelivery(f.publishOrders(1, 128, bootstrap)[0], 5*time.Second, target)
		if visit == nil || !visit.IsOpen() || target.overlay.IsNeighbor(visit) {
			t.Error("the order arrived on another link, expected it on the bootstrap visit")
		}
	})
}
