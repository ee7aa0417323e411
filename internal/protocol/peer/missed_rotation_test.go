package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestBackdatedOrderIsHeldIfTheClocksAnswerAfterTheRotation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway := f.addClockedWitnesses(0)[0]
	station := f.addClockedStation(0, gateway)
	genuine, forged, sealed := f.newDatedOrder("mode", 32), f.newDatedOrder("intake", 31), f.newOrder(100)
	f.requirePublication(gateway, genuine.File, nil)
	f.settle()
	setOffline(true, station)
	f.requirePublication(gateway, sealed.File, nil)
	draft := record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed), IssuedAt: credentials.Epoch + f.Now().Milliseconds()}
	_, rotation := f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: draft})
	f.requirePublication(gateway, rotation, nil)
	f.settle()
	f.requirePublication(station, forged.File, nil)
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != witness.KindTime || station.Chain().Generation() == 2
	}
	f.restart(station, gateway)
	setOffline(false, station)
	f.Run(2 * time.Minute)
	f.requireUnsealed(station, forged, true)
	f.requireUnsealed(station, genuine, false)
}

func TestWitnessWhoseComparisonTimedOutConfirmsNoHead(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	current := f.addPeer(wiredClass)
	stale := f.addPeer(wiredClass, current)
	neighbor, station := f.addPeer(wiredClass, current, stale), f.addPeer(cellularClass, current, stale)
	attackers, sealed, forged := f.addPeers(1, wiredClass, station), f.newOrder(100), f.newOrder(100)
	f.requirePublication(current, sealed.File, nil)
	f.settle()
	setOffline(true, stale, neighbor, station, attackers[0])
	f.rotateAt(current, sealed)
	setOffline(true, current)
	setOffline(false, stale, neighbor)
	f.restart(stale, current)
	f.restart(neighbor, current, stale)
	f.Run(25 * time.Second)
	setOffline(false, station, attackers[0])
	f.restart(station, current, stale)
	f.restart(attackers[0], station)
	f.pushUntil(7*time.Second, forged, station, attackers)
	setOffline(false, current)
	f.Run(liveDeadline)
	var err error
	if slices.Contains(station.deliveries, forged.ID) {
		err = fmt.Errorf("deliveries %v, expected only %s", station.deliveries, sealed.ID)
	}
	knownbug.ExpectFailure(t, "K37", err)
}
