package orderset

import (
	"slices"
	"testing"
)

func FuzzDecodedTargetSetMatchesExactlyItsElements(f *testing.F) {
	f.Add(NewTargetSet([]string{"north", "south"}).Encode(), "south")
	f.Fuzz(func(t *testing.T, encoded, target string) {
		set := DecodeTargetSet(encoded)
		if expected := encoded == "" || slices.Contains(set.List(), target); set.Matches([]string{target}) != expected || set.Encode() != encoded {
			t.Errorf("the set %q matches %q: expected %t, and the same encoding", encoded, target, expected)
		}
	})
}
