package peer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// By the formula of docs/deployment.md, this backlog needs 23.4 of the station's 25 kbit/s.
func TestLyingNeighborCostsNoDeadlineNearThePromisedRate(t *testing.T) {
	t.Parallel()
	checkCatchUp := func(name string, f liarFleet, seed uint64) error {
		f.testFleet = newTestFleet(t, seed)
		f.relays, f.hostile = f.addRelays(0), f.addPeer(wiredClass)
		backlog := f.publishOrders(40, 4096, append([]*testPeer{f.hostile}, f.relays...)...)
		f.Run(time.Hour)
		f.station, f.hostile.filterOutgoing = f.addPeer(narrowbandClass, f.relays...), dropData
		start := f.Now()
		if !f.runLies(time.Hour, func() bool { return len(f.station.deliveries) == len(backlog) }) {
			t.Fatalf("%s, seed %d: the catch-up did not end", name, seed)
		}
		if t.Logf("%s, seed %d: %v", name, seed, f.Now()-start); f.Now()-start > 2*time.Minute {
			return fmt.Errorf("%s, seed %d: the catch-up took %v, expected at most 2m", name, seed, f.Now()-start)
		}
		return nil
	}
	var violation error
	for seed := range uint64(4) {
		if err := checkCatchUp("no lie", liarFleet{lie: func(*liarFleet, *link.Link) {}, reconnectInterval: time.Hour}, seed); err != nil {
			t.Error(err)
		}
		if err := checkCatchUp("false timestamps", liarFleet{lie: feignQueue, reconnectInterval: 40 * time.Second}, seed); err != nil {
			t.Error(err)
		}
		violation = errors.Join(violation, checkCatchUp("false head", liarFleet{lie: claimFalseHead, reconnectInterval: 5 * time.Second}, seed))
	}
	knownbug.ExpectFailure(t, "K44", violation)
}
