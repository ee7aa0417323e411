package drafting

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestChainOfACommandPassesEachEarlierRowAtItsStations(t *testing.T) {
	for rows, expected := range map[string][]int{
		"gate,1,a,yes\ngate,2,b,yes\ngate,3,c,yes":                             {-1, -1, -1},
		"gate,1,a,yes\ngate,2,b,yes\ngate,3,c,yes\ngate,4,*,yes":               {-1, 0, 1, 2},
		"gate,1,a,no\npump,2,a,no\ngate,3,b,no\ngate,4,*,yes":                  {-1, -1, 0, 2},
		"gate,1,*,yes\ngate,2,a,yes\ngate,3,b,yes\ngate,4,*,yes\ngate,5,a,yes": {-1, 0, 1, 2, 3},
		"gate,1,a,yes\ngate,2,c,yes\ngate,3,b,yes\ngate,4,a;b,yes":             {-1, -1, 0, 2},
	} {
		drafts, err := parseSheet("subject,payload,devices,one_shot\n"+rows, nil)
		if err != nil {
			t.Fatal(err)
		}
		batch, err := BuildBatch(testChain, drafts, credentials.Epoch, nil)
		if err != nil {
			t.Fatal(err)
		}
		var actual []int
		for _, file := range batch.Files() {
			actual = append(actual, slices.IndexFunc(batch.Files(), func(other *record.File) bool {
				return record.OrderID(other.ID()).Prefix() == file.Header().Predecessor
			}))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("rows %q have the predecessors %v, expected %v", rows, actual, expected)
		}
	}
}
