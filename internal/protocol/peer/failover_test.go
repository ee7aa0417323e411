package peer

import (
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"

	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// Whatever stops the neighbor that pushes may stop the next ones too.
func TestSlowPeerSurvivesThreePushersThatStopInARow(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newSlowFleet(t, seed, class)
		f.runSmallBurst(func(index int) {
			if index == 5 || index == 15 || index == 25 {
				f.pusher.host.Offline = true
			}
		})
	})
}

// A slow peer with an empty disk needs most of a deadline to reach its first neighbor, and got no live order until then.
func TestSlowPeerGetsLiveOrdersDuringItsBootstrapVisit(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		class.NAT = true // so that the bootstrap peer does not dial it
		bootstrap, target := f.addPeer(wiredClass), f.addPeer(class)
		ignoreReconciliation(target)
		target.SetContactEntries(f.Now(), witness.Entries{Bootstrap: [][]netip.AddrPort{{bootstrap.host.Address}}})
		f.Run(5 * time.Second)
		visit := target.endpoint.FindLink(bootstrap.getSerial())
		f.requireDelivery(f.publishOrders(1, 128, bootstrap)[0], 5*time.Second, target)
		if visit == nil || !visit.IsOpen() || target.overlay.IsNeighbor(visit) {
			t.Error("the order arrived on another link, expected it on the bootstrap visit")
		}
	})
}
