package dashboard

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

func TestOrderStaysInForceForAFormerCertificate(t *testing.T) {
	for formerGroups, expectsInForce := range map[string]bool{"north": true, "north,gates": false, "east": false} {
		fleet, err := roster.Parse(strings.NewReader("name,serial,groups\na,1,north;gates\nb,2,south"))
		if err != nil {
			t.Fatal(err)
		}
		fleet.FindByName("b").ReplacedCertificates = []*record.Certificate{{Name: "b", Groups: strings.Split(formerGroups, ",")}}
		orders := []orderView{{targetGroups: []string{"gates"}}, {targetGroups: []string{"north"}}}
		if setStates(orders, fleet, nil); orders[1].isInForce != expectsInForce {
			t.Errorf("former groups %s: state %q, expected in force: %t", formerGroups, orders[1].State, expectsInForce)
		}
	}
}
