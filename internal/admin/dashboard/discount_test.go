package dashboard

import (
	"context"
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

func TestDiscountedOrderRefreshesItsPredecessors(t *testing.T) {
	var list orderList
	predecessor := client.Order{ID: "open", IssuedAt: client.NewTimestamp(8000)}
	list.addOrder(predecessor, demandNone)
	predecessor.DiscountMilliseconds = 7000
	successor := client.Order{ID: "close", IssuedAt: client.NewTimestamp(9000), DiscountMilliseconds: 7000}
	list.refreshDiscounts(t.Context(), func(context.Context, string) (client.Order, error) { return predecessor, nil }, successor)
	if list.addOrder(successor, demandNone); list.orders[0].ID != successor.ID {
		t.Errorf("the newest order is %q, expected %q", list.orders[0].ID, successor.ID)
	}
}

func TestAbandonedOrderSupersedesNone(t *testing.T) {
	orders := []orderView{*newOrderView(client.Order{ID: "open", Abandoned: true}), *newOrderView(client.Order{ID: "close"})}
	if setStates(orders, nil, nil); orders[0].State != "abandoned" || orders[0].isInForce || orders[1].State != "in force" {
		t.Errorf("states %q and %q, expected abandoned and in force", orders[0].State, orders[1].State)
	}
}

func TestNewChainHeadRefreshesAbandonedOrders(t *testing.T) {
	var list orderList
	list.addOrder(client.Order{ID: "open"}, demandNone)
	list.refreshAbandoned(t.Context(), func(context.Context, string) (client.Order, error) { return client.Order{Abandoned: true}, nil }, "pinned")
	if !list.orders[0].isAbandoned {
		t.Error("the listed order is not abandoned after a pin")
	}
}
