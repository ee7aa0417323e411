package dashboard

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestDiscountMovesAListedOrderBelowItsCorrection(t *testing.T) {
	var list orderList
	postdated := client.Order{ID: "postdated", IssuedAt: client.NewTimestamp(9000)}
	list.addOrder(postdated, demandNone)
	list.addOrder(client.Order{ID: "correction", IssuedAt: client.NewTimestamp(2000)}, demandNone)
	postdated.DiscountMilliseconds = 8000
	if list.addOrder(postdated, demandNone); len(list.orders) != 2 || list.orders[0].ID != "correction" {
		t.Errorf("%d orders that start with %q, expected 2 that start with the correction", len(list.orders), list.orders[0].ID)
	}
}
