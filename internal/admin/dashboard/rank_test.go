package dashboard

import (
	"context"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestStatesFollowRanksAndNotIssueTimes(t *testing.T) {
	var list orderList
	for _, order := range []client.Order{
		{Subject: "gate", Rank: "1", IssuedAt: client.NewTimestamp(9000)},
		{Subject: "gate", Rank: "2", IssuedAt: client.NewTimestamp(8000), OneShot: true},
		{Subject: "gate", Rank: "3", IssuedAt: client.NewTimestamp(2000), Tombstone: true},
		{Subject: "gate", Rank: "4", IssuedAt: client.NewTimestamp(1000), OneShot: true},
	} {
		list.addOrder(order, demandNone)
		list.addOrder(order, demandNone)
	}
	orders, _ := list.listOrders()
	setStates(orders, nil, nil)
	var states []string
	for _, order := range orders {
		states = append(states, order.State)
	}
	if expected := []string{"one-shot", "cancellation in force; followed by a command", "cancelled", "cancelled"}; !slices.Equal(states, expected) {
		t.Errorf("states %q, expected %q", states, expected)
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
