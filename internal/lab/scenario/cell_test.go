package scenario

import (
	"strings"
	"testing"
)

func loadRadioCells(t *testing.T) *Scenario {
	t.Helper()
	description, err := Load("../../../scenarios/radio-cells.json")
	if err != nil {
		t.Fatal(err)
	}
	return description
}

func TestScaledScenarioHasOneBaseForEachCell(t *testing.T) {
	plan, err := Expand(loadRadioCells(t).Scale(0.22))
	if err != nil {
		t.Fatal(err)
	}
	expectedSizes := []int{20, 20, 4, 44}
	if len(plan.Cells) != len(expectedSizes) {
		t.Fatalf("%d cells, expected %d", len(plan.Cells), len(expectedSizes))
	}
	for index, cell := range plan.Cells {
		if size := cell.EndStation - cell.FirstStation; size != expectedSizes[index] || plan.Peers[cell.Bases[0]].Cell != cell {
			t.Errorf("cell %d is %+v, expected %d stations and a base of its own", index, cell, expectedSizes[index])
		}
	}
}

func TestInvalidCellIsRefused(t *testing.T) {
	for expected, cell := range map[string]Cell{
		"cell.size: value is 0":                         {BaseGroup: "narrow_base"},
		"cell.base_group: no group is named":            {Size: 20, BaseGroup: "absent"},
		"has 10 peers, expected one for each of 20":     {Size: 10, BaseGroup: "narrow_base"},
		`standby_group: group "narrow_base" already ho`: {Size: 20, BaseGroup: "narrow_base", StandbyGroup: "narrow_base"},
	} {
		description := loadRadioCells(t)
		description.Groups[description.FindGroup("narrow_radio")].Cell = &cell
		if err := description.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error %v, expected %q", cell, err, expected)
		}
	}
}
