package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestBackdatedOrderThatArrivedAfterARotationIsHeld(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f := newTestFleet(t, 1)
		witness := f.addClockedWitnesses(0)[0]
		station := f.addClockedStation(0, witness)
		genuine, forged, sealed := f.newDatedOrder("mode", 32), f.newDatedOrder("intake", 31), f.newOrder(100)
		f.requirePublication(witness, genuine.File, nil)
		f.settle()
		setOffline(true, station)
		f.requirePublication(witness, sealed.File, nil)
		draft := record.RotationDraft{SealedOrders: credentials.ListSealEntries(genuine, sealed), IssuedAt: credentials.Epoch + f.Now().Milliseconds()}
		_, rotation := f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: draft})
		f.requirePublication(witness, rotation, nil)
		f.settle()
		if f.requirePublication(station, forged.File, nil); isRestarted {
			f.restart(station, witness)
		}
		setOffline(false, station)
		for range 2 {
			f.settle()
			f.requireUnsealed(station, forged, true)
			f.requireUnsealed(station, genuine, false)
			f.restart(station, witness)
		}
	}
}

func TestSuspensionThatStopsTheMonotonicClockStartsAComparison(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witness, station := f.addClockedWitnesses(0)[0], f.addPeer(cellularClass)
	var suspendedTime time.Duration
	station.config.WallClock = func(now time.Duration) int64 { return credentials.Epoch + (now + suspendedTime).Milliseconds() }
	f.restart(station, witness)
	attackers, forged := f.addPeers(1, wiredClass, station), f.newOrder(100)
	f.settle()
	setOffline(true, station, attackers[0])
	f.rotateAt(witness)
	f.Run(time.Second)
	setOffline(true, witness)
	f.Run(time.Second)
	suspendedTime = time.Hour
	setOffline(false, station, attackers[0])
	f.pushUntil(7*time.Second, forged, station, attackers)
	setOffline(false, witness)
	f.Run(liveDeadline)
	if generation := station.Chain().Generation(); generation != 2 || slices.Contains(station.deliveries, forged.ID) {
		t.Errorf("generation %d and deliveries %v, expected 2 and none", generation, station.deliveries)
	}
}
