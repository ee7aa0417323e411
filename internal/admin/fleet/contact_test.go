package fleet

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestResultAdvancesTheLastContact(t *testing.T) {
	var described Station
	for _, asOf := range []int64{2000, 0, 1000} {
		described.addResult(Result{AsOf: client.NewTimestamp(asOf)})
	}
	if described.LastContact.UnixMilli() != 2000 {
		t.Errorf("last contact %s, expected the time of the latest result", described.LastContact)
	}
}
