package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestStationIsSynchronizedDespiteHundredsOfUnsealedOrders(t *testing.T) {
	t.Parallel()
	for _, isHeldByStation := range []bool{false, true} {
		t.Run(fmt.Sprint("held by the station: ", isHeldByStation), func(t *testing.T) {
			t.Parallel()
			class := cellularClass
			class.Metered = true
			f := newSurroundedFleet(t, 1, class, 0, 2)
			f.hasUniqueSubjects = true
			relay, station := f.relays[0], f.station
			sealed := f.publishOrders(20, 100, relay)
			f.settle()
			setOffline(true, station)
			holders, orderCount := slices.Concat(f.relays, f.witnesses), 1500
			if isHeldByStation {
				holders, orderCount = []*testPeer{station}, 300
			}
			for range orderCount {
				f.publishOrders(1, 100, holders...)
				f.Run(20 * time.Millisecond)
			}
			f.settle()
			var rotation *record.File
			f.keys, rotation = f.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed...)}})
			relay.PublishRotation(f.Now(), 0, rotation, chain.RotationOptions{AbandonsOrders: true})
			f.settle()
			f.publishOrders(1, 100, relay)
			f.settle()
			setOffline(false, station)
			f.restart(station, f.relays...)
			if !isHeldByStation { // The relays list the orders first, so a witness lists only orders that the station has refused.
				f.blockWitnesses()
				f.Run(30 * time.Second)
				f.Filter, f.LossRate = nil, 0
				for _, p := range f.peers { // Many short queries would exceed a witness's rate limit.
					p.host.Delay = time.Millisecond
				}
			}
			if !f.RunUntil(2*time.Minute, func() bool { return station.Status(f.Now()).Synchronized }) {
				t.Errorf("checkpoint %+v, expected synchronized", station.Status(f.Now()).Checkpoint)
			}
		})
	}
}
