package peer

import (
	"testing"
	"time"
)

// Batches that precede the operator's credit would fill its downlink, so that it verified none until the timeout.
func TestSurveyOfASlowOperatorHasEveryReceipt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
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
				t.Errorf("seed %d: the survey has ended without the receipt of peer %d", seed, p.getSerial())
			}
		}
	}
}
