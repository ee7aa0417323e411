package cli

import (
	"slices"
	"testing"
)

func TestNumberRangesNameOnlyShownProposals(t *testing.T) {
	for text, expected := range map[string][]int{
		"3": {3}, "7,1-3,,2": {1, 2, 3, 7}, "0": nil, "8": nil, "1-8": nil, "3-1": nil, "1-": nil, "-1": nil, "all": nil, "1,x": nil,
	} {
		if numbers, err := parseNumberRanges(text, 7); !slices.Equal(numbers, expected) || (err == nil) != (expected != nil) {
			t.Errorf("%q: numbers %v and error %v, expected %v", text, numbers, err, expected)
		}
	}
}

func FuzzParseNumberRanges(f *testing.F) {
	f.Add("1-4,7")
	f.Fuzz(func(t *testing.T, text string) {
		if numbers, _ := parseNumberRanges(text, 7); slices.ContainsFunc(numbers, func(number int) bool { return number < 1 || number > 7 }) {
			t.Errorf("%q names %v, expected only 1 to 7", text, numbers)
		}
	})
}
