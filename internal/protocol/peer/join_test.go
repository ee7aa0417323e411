package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"

	"marrowbasin.example/quorumcast/record"
)

// Regression: a query that the bootstrap peer dropped for its budget kept the visit from becoming a neighbor link for
// ten minutes. That happened on 1 seed in 1,600, these among them.
func TestTwoNewPeersBecomeNeighbors(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{839, 1669, 7428, 10074} {
		f := newTestFleet(t, seed)
		peers := f.addPeers(2, record.LinkClass{}.WithDefaults())
		for index, p := range peers {
			p.host.Delay, p.config.Interceptor = time.Duration(50+seed%7*seed%5000)*time.Microsecond, nil
			p.setClock(0)
			p.setWitnesses(peers[:index]...)
			f.enrollAnew(p)
		}
		if !f.RunUntil(liveDeadline, func() bool { return peers[0].Status(f.Now()).Synchronized && peers[1].Status(f.Now()).Synchronized }) {
			t.Errorf("seed %d: %d neighbors after %v, expected two synchronized peers", seed, peers[1].overlay.NeighborCount(), liveDeadline)
		}
	}
}

// Regression: at a round trip of 15 s, a few lost initiations delayed the first link past the deadline of an order.
func TestIsolatedPeerRepeatsItsInitiationFasterOnALongPath(t *testing.T) {
	t.Parallel()
	const typeInitiation = 0x01
	f := newTestFleet(t, 1)
	bootstrap, station := f.addPeer(wiredClass), f.addPeer(cellularClass)
	f.LossRate, station.host.Delay = 0, 7500*time.Millisecond
	initiationCount := 0
	f.Filter = func(from, _ *virtualnet.Host, datagram []byte) bool {
		if from == station.host && datagram[0] == typeInitiation {
			initiationCount++
		}
		return datagram[0] != typeInitiation
	}
	f.restart(station, bootstrap)
	f.Run(16 * time.Second) // The first pong has arrived.
	initiationCount = 0
	if f.Run(12 * time.Second); initiationCount < 5 {
		t.Errorf("%d initiations in 12 s, expected at least 5", initiationCount)
	}
}
