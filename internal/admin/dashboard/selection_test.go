package dashboard

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestSurveyOfALateCommandIncludesTheOrdersThatItMayUndo(t *testing.T) {
	for _, isUndoneOneShot := range []bool{false, true} {
		var list orderList
		list.addOrder(client.Order{ID: "earlier", Sequence: 1, Subject: "gate", IssuedAt: client.NewTimestamp(1000)}, demandNone)
		list.addOrder(client.Order{ID: "undone", Sequence: 2, Subject: "gate", IssuedAt: client.NewTimestamp(3000), OneShot: isUndoneOneShot}, demandNone)
		list.addOrder(client.Order{ID: "unrelated", Sequence: 3, Subject: "pump", IssuedAt: client.NewTimestamp(4000)}, demandNone)
		list.addOrder(client.Order{ID: "late", Sequence: 4, Subject: "gate", IssuedAt: client.NewTimestamp(2000), OneShot: true}, demandAutomatic)
		orders, _ := list.listOrders()
		if ids := selectSurveyedIDs(orders, nil); !slices.Contains(ids, "undone") || slices.Contains(ids, "earlier") {
			t.Errorf("with a later order whose OneShot is %t, the survey has %q, expected that order and no earlier one", isUndoneOneShot, ids)
		}
	}
}
