package peer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// broadcastBatch returns orders with one issue time, which every peer has delivered.
func (f *testFleet) broadcastBatch(orderCount int) (orders []credentials.Order) {
	f.t.Helper()
	for index := range orderCount {
		orders = append(orders, f.newOrder(100))
		f.peers[0].Publish(f.Now(), 1, orders[index].File)
	}
	for _, order := range orders {
		f.requireDelivery(order, liveDeadline, f.peers...)
	}
	return orders
}

func TestSurveyOfABatchCostsALeafAboutAsMuchAsThatOfOneOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	leaves := f.addPeers(40, meteredClass, f.addPeers(6, wiredClass, operator)...)
	f.settle()
	f.hasUniqueSubjects = true
	orders := f.broadcastBatch(50)
	var totals []uint64
	for _, surveyed := range [][]credentials.Order{orders[:1], orders} {
		requireStored(t, f.runSurvey(operator, surveyed...), f.peers...)
		var total uint64
		for _, p := range leaves {
			total += p.Status(f.Now()).Surveys.WireBytes
		}
		totals = append(totals, total)
	}
	if singleBytes, batchBytes := totals[0], totals[1]-totals[0]; batchBytes > singleBytes*5/4 {
		t.Errorf("the leaves spent %d bytes on 50 orders and %d on one, expected at most a quarter more", batchBytes, singleBytes)
	}
}

// The span of issue times names neither selection, so the leaf has to request the list.
func TestReceiptStatesEachOrderOfAPartlyHeldBatch(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	relays := f.addPeers(3, wiredClass, operator)
	leaf := f.addPeer(meteredClass, relays...)
	states := map[record.OrderID]survey.State{}
	config := leaf.buildSurveyConfig(rand.New(f.random))
	config.NewResultReader = func(time.Duration) func(record.OrderID) (survey.State, string) {
		return func(id record.OrderID) (survey.State, string) { return states[id], "reason" }
	}
	*leaf.surveyor = *survey.New(config)
	f.settle()
	held := f.broadcastBatch(20)[:15]
	for index, order := range held {
		states[order.ID] = survey.StateStored + survey.State(index)%survey.StateUntargeted
	}
	for _, surveyed := range [][]credentials.Order{held, append(slices.Clone(held), f.newOrder(100))} {
		receipt := f.runSurvey(operator, surveyed...)[leaf.getSerial()-1]
		if receipt == nil {
			t.Fatalf("the leaf sent no receipt for %d orders", len(surveyed))
		}
		var stated, expected []survey.State
		for _, result := range receipt.Results {
			stated = append(stated, slices.Repeat([]survey.State{result.State}, result.Count)...)
		}
		for _, id := range f.buildSurveyRequest(surveyed...).OrderIDs {
			expected = append(expected, states[id])
		}
		if !slices.Equal(stated, expected) {
			t.Errorf("the leaf's states are %v, expected %v", stated, expected)
		}
	}
}
