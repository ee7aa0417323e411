package peer

import (
	"testing"
	"time"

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
