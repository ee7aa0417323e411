package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestBackdatedOrderThatArrivedAfterARotationIsHeld(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f := newTestFleet(t, 1)
		station, witness, genuine, forged := f.addBackdatedStation(0)
		if isRestarted {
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
	f.requireRotationBeforeForgery(forged, station, witness, attackers)
}
