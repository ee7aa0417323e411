package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestSurveyOfASlowOperatorHasEveryReceipt(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(0); seed < 30 && violation == nil; seed++ {
		f := newTestFleet(t, seed)
		hubs := f.addPeers(1, wiredClass)
		hubs = append(hubs, f.addPeers(3, wiredClass, hubs[0])...)
		for index := range 80 {
			f.addPeer(cellularClass, hubs[index%len(hubs)])
		}
		operator := f.addOperator(uhfClass, hubs...)
		f.settle()
		f.hasUniqueSubjects = true
		collection, err := operator.StartSurvey(f.Now(), f.buildSurveyRequest(f.broadcastOrder()))
		if err != nil {
			t.Fatal(err)
		}
		for range 4 {
			f.Run(3 * time.Second)
			order := f.newOrder(100)
			hubs[0].Publish(f.Now(), 1, order.File)
			f.requireDelivery(order, liveDeadline, f.peers...)
		}
		f.RunUntil(4*time.Minute, collection.IsFinished)
		for _, p := range f.peers {
			if collection.FindReceipt(p.getSerial()) == nil {
				violation = fmt.Errorf("seed %d: the survey has ended without the receipt of peer %d", seed, p.getSerial())
			}
		}
	}
	knownbug.AllowFailure(t, "R330", violation)
}
