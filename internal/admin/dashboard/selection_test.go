package dashboard

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestSurveyOfACommandIncludesTheSetpointThatSupersedesIt(t *testing.T) {
	var list orderList
	list.addOrder(client.Order{ID: "earlier", Sequence: 1, Subject: "gate", IssuedAt: client.NewTimestamp(1000), DeliveredAt: client.NewTimestamp(1000), Rank: "1000"}, demandNone)
	list.addOrder(client.Order{ID: "successor", Sequence: 2, Subject: "gate", IssuedAt: client.NewTimestamp(3000), DeliveredAt: client.NewTimestamp(2000), Rank: "3000"}, demandNone)
	list.addOrder(client.Order{ID: "unrelated", Sequence: 3, Subject: "pump", IssuedAt: client.NewTimestamp(4000), DeliveredAt: client.NewTimestamp(3000), Rank: "4000"}, demandNone)
	list.addOrder(client.Order{ID: "late", Sequence: 4, Subject: "gate", IssuedAt: client.NewTimestamp(2000), DeliveredAt: client.NewTimestamp(4000), Rank: "2000", OneShot: true}, demandAutomatic)
	orders, _ := list.listOrders()
	if ids := selectSurveyedIDs(orders, hasDemand); !slices.Contains(ids, "successor") || slices.Contains(ids, "earlier") {
		t.Errorf("the survey has %q, expected the successor and no earlier order", ids)
	}
}

func TestSurveyIncludesTheSuccessorsOfEveryOrderInIt(t *testing.T) {
	var list orderList
	list.addOrder(client.Order{ID: "gate-1", Sequence: 1, Subject: "gate", IssuedAt: client.NewTimestamp(1000), DeliveredAt: client.NewTimestamp(1000), Rank: "1000"}, demandRequested)
	list.addOrder(client.Order{ID: "gate-2", Sequence: 2, Subject: "gate", IssuedAt: client.NewTimestamp(2000), DeliveredAt: client.NewTimestamp(2000), Rank: "2000"}, demandNone)
	list.addOrder(client.Order{ID: "pump-1", Sequence: 3, Subject: "pump", IssuedAt: client.NewTimestamp(2001), DeliveredAt: client.NewTimestamp(3000), Rank: "2001"}, demandNone)
	list.addOrder(client.Order{ID: "pump-2", Sequence: 4, Subject: "pump", IssuedAt: client.NewTimestamp(3000), DeliveredAt: client.NewTimestamp(4000), Rank: "3000"}, demandNone)
	list.addOrder(client.Order{ID: "siren", Sequence: 5, Subject: "siren", IssuedAt: client.NewTimestamp(4000), DeliveredAt: client.NewTimestamp(5000), Rank: "4000"}, demandNone)
	orders, _ := list.listOrders()
	expected := []string{"gate-1", "gate-2", "pump-1", "pump-2"}
	if ids := slices.Sorted(slices.Values(selectSurveyedIDs(orders, hasDemand))); !slices.Equal(ids, expected) {
		t.Errorf("the survey has %q, expected %q", ids, expected)
	}
}
