package survey

import (
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

func TestDriftIsStatedBeforeAnyValue(t *testing.T) {
	heads := make([]Head, 120)
	for index := range heads {
		heads[index] = Head{
			Rank: record.Rank{ID: record.OrderID{byte(index)}}, State: StateApplied, Value: strings.Repeat("9", MaxValueSize), IsDrifted: index%3 == 0,
		}
	}
	receipt := new(Receipt)
	receipt.setHeads(heads)
	values := readHeads(wire.NewReader(receipt.Heads.append(nil))).Values
	if len(values) != len(heads)/3 || values[0].Text == "" || values[len(values)-1].Text != "" || !receipt.fitsLimit() ||
		slices.ContainsFunc(values, func(value Value) bool { return !value.IsDrifted || !heads[value.Index].IsDrifted }) {
		t.Errorf("values %v, expected each drifted head, and texts only as far as the receipt has room", values)
	}
}
