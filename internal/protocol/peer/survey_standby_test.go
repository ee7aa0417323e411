package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// The gateway's neighbors are all in the site, so its standby links are the only path in.
func TestSurveyReachesASiteThroughAStandbyLink(t *testing.T) {
	t.Parallel()
	f := newSurroundedFleet(t, 0, slowStationClass, 1500*time.Millisecond, 4)
	operator := f.addOperator(wiredClass, f.witnesses...)
	f.settle()
	f.separatePeers(append(slices.Clone(f.witnesses), operator), f.relays)
	f.Run(45 * time.Second)
	f.hasUniqueSubjects = true
	var order credentials.Order
	for range 6 {
		order = f.publishNewOrder(operator)
		f.requireDelivery(order, 2*time.Minute, f.peers...)
		f.Run(3 * time.Second)
	}
	requireStored(t, f.runSurvey(operator, order), f.peers...)
	if len(f.listLinkedWitnesses()) == 0 {
		t.Fatal("the gateway has no standby link")
	}
}
