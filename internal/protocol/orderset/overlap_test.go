package orderset

import (
	"slices"
	"strings"
	"testing"
)

// publish reports an order as superseded if it is covered, and as possibly superseded if it only overlaps.
func TestOrderIsCoveredOnlyIfSuccessorsAddressEachTarget(t *testing.T) {
	for _, testCase := range []struct {
		targets          string
		others, expected []string
		isCovered        bool
	}{
		{"pumps valves", []string{"intakes", "pumps"}, []string{"pumps", "intakes"}, false},
		{"pumps valves", []string{"pumps", "valves"}, []string{"valves", "pumps"}, true},
		{"pumps valves", []string{"pumps", ""}, []string{"", "pumps"}, true},
		{"", []string{"pumps", "DEVICE:a"}, []string{"pumps", "DEVICE:a"}, false},
		{"DEVICE:a DEVICE:b", []string{"DEVICE:c", "DEVICE:a"}, []string{"DEVICE:a"}, false},
		{"DEVICE:a", []string{"DEVICE:b", "pumps"}, []string{"pumps"}, false},
	} {
		createEntry := func(targets string) *Entry { return &Entry{Targets: NewTargetSet(strings.Fields(targets))} }
		var others []*Entry
		for _, targets := range testCase.others {
			others = append(others, createEntry(targets))
		}
		overlapping, isCovered := createEntry(testCase.targets).SelectOverlapping(others)
		var selected []string
		for _, entry := range overlapping {
			selected = append(selected, strings.Join(entry.Targets.List(), " "))
		}
		if !slices.Equal(selected, testCase.expected) || isCovered != testCase.isCovered {
			t.Errorf("%+v: selected %q, covered %t", testCase, selected, isCovered)
		}
	}
}
