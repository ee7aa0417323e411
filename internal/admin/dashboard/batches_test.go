package dashboard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
)

func TestFollowedOrdersAreTheLatestArrivalAndTheNewestBatch(t *testing.T) {
	const day = 86_400_000
	type times struct{ issuedAt, version, deliveredAt int64 }
	for name, test := range map[string]struct {
		orders   []times
		expected []string
	}{
		"two files at once":         {[]times{{100, 100, 1000}, {200, 200, 5000}, {300, 300, 5020}}, []string{"1", "2"}},
		"postdated order":           {[]times{{day, day, 1000}, {200, 200, 5000}}, []string{"1"}},
		"raised version":            {[]times{{100, day, 1000}, {200, 200, 5000}}, []string{"1"}},
		"raised version in a batch": {[]times{{100, 100, 1000}, {200, day, 5000}, {201, 201, 9000}, {day / 2, day / 2, 3000}}, []string{"1", "2", "3"}},
	} {
		var list orderList
		for index, order := range test.orders {
			list.addOrder(client.Order{
				ID: fmt.Sprint(index), Sequence: uint64(index + 1), Rank: fmt.Sprintf("%012d", order.version),
				IssuedAt: client.NewTimestamp(order.issuedAt), DeliveredAt: client.NewTimestamp(order.deliveredAt),
			}, demandNone)
		}
		orders, _ := list.listOrders()
		if ids := slices.Sorted(slices.Values(listIDs(selectFollowed(orders)))); !slices.Equal(ids, test.expected) {
			t.Errorf("%s: the followed orders are %q, expected %q", name, ids, test.expected)
		}
	}
}

func TestOpenOrderIsSurveyedAgainALimitedNumberOfTimes(t *testing.T) {
	open, applied := &orderView{Counts: &coverage.Counts{Held: 1}}, &orderView{Counts: &coverage.Counts{Applied: 1}}
	list, repeatCount := orderList{orders: []*orderView{open, applied}}, 0
	for range 2 * len(repeatIntervals) {
		open.demand, open.askedAt, applied.askedAt = demandNone, time.Now().Add(-time.Hour), time.Now().Add(-time.Hour)
		if list.demandRepetitions(); hasDemand(*open) {
			repeatCount++
		}
	}
	if repeatCount != len(repeatIntervals) || hasDemand(*applied) {
		t.Errorf("%d repetitions, expected %d; the applied order has demand %d", repeatCount, len(repeatIntervals), applied.demand)
	}
}

func TestOrderThatMissedTheSealSupersedesNone(t *testing.T) {
	orders := []orderView{{ID: "open"}, {ID: "close"}}
	if setStates(orders, nil, []string{"open"}); orders[0].State != "missed the seal" || orders[1].State != "in force" {
		t.Errorf("states %q and %q, expected a missed seal and in force", orders[0].State, orders[1].State)
	}
}
