package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// storeBundleSlowly stores orders at p in their sequence, and fails the test if another peer gets one before the end.
func (f *testFleet) storeBundleSlowly(p *testPeer, orders ...credentials.Order) {
	f.t.Helper()
	p.BeginBundle(f.Now())
	for _, order := range orders {
		f.publishAt(order, p)
		f.Run(15 * time.Second)
		if !p.OrderSet().IsDurable(order.ID) {
			f.t.Fatalf("peer %d has not stored order %s of its bundle", p.getSerial(), order.ID)
		}
		for _, other := range f.peers {
			if _, isKnown := other.FindOrder(order.ID); isKnown && other != p {
				f.t.Fatalf("peer %d knows order %s before the end of the bundle", other.getSerial(), order.ID)
			}
		}
	}
	p.EndBundle(f.Now())
}

func TestConsumerGetsNoPartOfABundle(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.issue("half", record.Header{})
		f.station.host.Offline = true
		flush, open := f.signPlantOrder("flush", 0, record.Header{OneShot: true}), f.signPlantOrder("open", 0, record.Header{})
		f.storeBundleSlowly(f.station, flush, open, f.signPlantOrder("close", 0, record.Header{TargetGroups: []string{"north"}}))
		f.Run(time.Second)
		f.requireActions(f.station, "half", "close")
	})
}

func TestCarriedCertificateTakesEffectWithTheWholeBundle(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		flush := f.signPlantOrder("flush", 0, record.Header{OneShot: true})
		cancellation := f.signPlantOrder("cancel", 0, record.Header{Tombstone: true, TargetGroups: []string{"north"}})
		move := f.signCertificate(f.issueCertificate("south"))
		formerGroupOrder := f.signPlantOrder("pump on", 0, record.Header{Subject: "pump", TargetGroups: []string{"north"}})
		f.storeBundleSlowly(f.station, move, formerGroupOrder, flush, cancellation)
		f.waitForReceipt(move, survey.StateApplied, "", f.station)
		f.Run(2 * time.Minute)
		f.requireActions(f.station)
	})
}

func TestNeighborGetsNoPartOfABundle(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		open, closing := f.signPlantOrder("open", 0, record.Header{}), f.signPlantOrder("close", 20_000, record.Header{TargetGroups: []string{"north"}})
		f.storeBundleSlowly(f.relays[0], open, closing)
		f.requireDelivery(closing, liveDeadline, f.peers...)
		f.Run(time.Second)
		f.requireActions(f.station, "close")
	})
}

func TestNeighborGetsACarriedRotationOnlyAfterTheBundle(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		gateway := f.relays[0]
		countUpdatedPeers := func() int {
			return len(slices.DeleteFunc(slices.Clone(f.peers), func(p *testPeer) bool { return p.Chain().Generation() == 1 }))
		}
		_, rotation := f.keys.Rotate(credentials.RotationOptions{})
		gateway.BeginBundle(f.Now())
		gateway.Publish(f.Now(), 0, rotation)
		if f.Run(20 * time.Second); countUpdatedPeers() != 1 {
			f.t.Fatalf("%d peers have the rotation before the end of the bundle, expected 1", countUpdatedPeers())
		}
		gateway.EndBundle(f.Now())
		if f.Run(liveDeadline); countUpdatedPeers() != len(f.peers) {
			f.t.Errorf("%d peers have the rotation, expected %d", countUpdatedPeers(), len(f.peers))
		}
	})
}

func TestBaseBroadcastsNoPartOfABundle(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 1, 1, 3)
	order := f.newOrder(100)
	f.storeBundleSlowly(f.bases[0], order)
	f.requireDelivery(order, liveDeadline, f.stations...)
}

// The hold drops messages of the chain, on which the end of the start and so the bundle's writes must not depend.
func TestBundleIsResumedAtAConnectedStationThatHasMissedARotation(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.station.host.Offline = true
		keys, rotation := f.keys.Rotate(credentials.RotationOptions{})
		f.relays[0].Publish(f.Now(), 0, rotation)
		f.keys = keys
		f.settle()
		open, closing := f.signPlantOrder("open", 0, record.Header{}), f.signPlantOrder("close", 0, record.Header{})
		f.restartAsEnrolled()
		f.storeBundleSlowly(f.station, open, closing)
		f.requireDelivery(closing, liveDeadline, f.peers...)
		f.Run(liveDeadline)
		f.requireActions(f.station, "close")
	})
}
