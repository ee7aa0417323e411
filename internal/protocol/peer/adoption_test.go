package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestOrderPublishedDuringACeremonyReachesOfflineAndWipedPeers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays := f.addConnectedRelays()
		offline, wiped := f.addPeer(uhfClass, relays...), f.addPeer(cellularClass, relays...)
		f.settle()
		offline.host.Offline = true
		incoming, rotation := f.keys.Rotate(credentials.RotationOptions{})
		late := f.publishNewOrder(relays[1])
		f.requireDelivery(late, liveDeadline, relays[0], wiped)
		f.requirePublication(relays[0], rotation, chain.ErrStrandsOrders)
		relays[0].PublishRotation(f.Now(), 2, rotation, chain.RotationOptions{Supplements: []*record.File{incoming.Adopt(late.ID)}})
		f.settle()
		offline.host.Offline = false
		f.restart(offline, relays...)
		f.restore(wiped, nil, relays...)
		f.requireDelivery(late, 2*time.Minute, offline, wiped)
		for _, p := range f.peers {
			if status := p.Status(f.Now()).Chain; status.Generation != 2 || len(status.UnsealedOrders)+len(status.Reports) > 0 {
				t.Errorf("seed %d: peer %d has status %+v, expected generation 2 and no unsealed order", seed, p.getSerial(), status)
			}
		}
	}
}

// The control room is not a witness, and has no link to the other partition.
func TestOrderOfAnotherPartitionIsReportedToTheControlRoomAndAdopted(t *testing.T) {
	t.Parallel()
	for _, holderClass := range []record.LinkClass{cellularClass, uhfClass} {
		var latencies []time.Duration
		for seed := range uint64(5) {
			f := newTestFleet(t, seed)
			relays := f.addConnectedRelays()
			controlRoom := f.addOperator(meteredClass, relays[0])
			holder := f.addPeer(holderClass, relays[2])
			separated := []*virtualnet.Host{holder.host, f.addPeer(holderClass, holder).host}
			f.settle()
			f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
				return slices.Contains(separated, from) == slices.Contains(separated, to)
			}
			missed := f.newOrder(2000)
			holder.Publish(f.Now(), 1, missed.File)
			f.rotateAt(relays[1])
			f.Run(10 * time.Minute)

			f.Filter = nil
			healedAt := f.Now()
			f.RunUntil(2*time.Minute, func() bool { return len(controlRoom.chain.Status().Reports) > 0 })
			if reports := controlRoom.chain.Status().Reports; len(reports) != 1 || reports[0].Envelope.ID() != missed.ID || len(relays[2].deliveries) > 0 {
				t.Fatalf("seed %d: reports %v and deliveries %v, expected only a report of %s", seed, reports, relays[2].deliveries, missed.ID)
			}
			latencies = append(latencies, (f.Now() - healedAt).Round(time.Second))
			controlRoom.Publish(f.Now(), 1, f.keys.Adopt(missed.ID))
			f.requireDelivery(missed, 2*time.Minute, f.peers...)
		}
		t.Logf("holder at %v kbit/s: reported %v after the healing", holderClass.UplinkKbit, latencies)
	}
}
