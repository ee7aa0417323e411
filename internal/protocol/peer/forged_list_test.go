package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestWitnessListOfRemovedKeysEndsWithTheRotation(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		forged, isolated := f.signList(buildWitnessList(f.newWitnesses)), append([]*testPeer{f.station}, f.newWitnesses...)
		isIsolated := func(host *virtualnet.Host) bool {
			return slices.ContainsFunc(isolated, func(p *testPeer) bool { return p.host == host })
		}
		f.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return isIsolated(from) == isIsolated(to) }
		f.rotateAt(f.relays[0])
		for _, w := range f.newWitnesses {
			w.config.Bootstrap = listAddresses(f.newWitnesses)
			f.enrollAnew(w)
		}
		f.restart(f.station, f.newWitnesses[0], f.relays[0])
		f.Run(time.Minute)
		f.requirePublication(f.newWitnesses[0], forged.File, nil)
		f.Run(10 * time.Minute)
		if current, _ := f.station.GetWitnessLists(); current == nil {
			f.t.Fatal("the station has not applied the forged list")
		}
		f.Filter = nil
		f.Run(30 * time.Minute)
		if generation := f.station.Chain().Generation(); generation != 2 {
			f.t.Fatalf("generation %d, expected 2", generation)
		}
		var violation error
		if current, _ := f.station.GetWitnessLists(); current != nil {
			violation = fmt.Errorf("%d witnesses of the forged list are in force", len(current))
		}
		knownbug.ExpectFailure(f.t, "B1707", violation)
		f.waitForReceipt(f.spread(f.signList(buildWitnessList(f.oldWitnesses))), survey.StateApplied, "", f.station)
		f.requireWitnesses(f.oldWitnesses)
	})
}
