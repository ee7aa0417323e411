package cli

import (
	"bytes"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/fleet"
)

func TestResultTableOfALargeFleetIsNotBufferedWhole(t *testing.T) {
	const stationCount = 3 * maxAlignedRowCount
	var output bytes.Buffer
	printedCount := 0
	states := func(yield func(fleet.Station) bool) {
		for range stationCount {
			if !yield(fleet.Station{}) {
				return
			}
		}
		printedCount = bytes.Count(output.Bytes(), []byte("no order in force"))
	}
	if err := printResultTable(&output, states, new(fleet.Summary), false); err != nil {
		t.Fatal(err)
	}
	if total := bytes.Count(output.Bytes(), []byte("no order in force")); total != stationCount || printedCount < stationCount-maxAlignedRowCount {
		t.Errorf("%d rows, of which %d preceded the last station, expected %d and at least %d", total, printedCount, stationCount, stationCount-maxAlignedRowCount)
	}
}
