package orderset

import (
	"maps"
	"testing"
)

func FuzzDiscounts(f *testing.F) {
	f.Add(Discounts{{1}: 5000, {2}: 1}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		discounts := DecodeDiscounts(encoded)
		if decoded := DecodeDiscounts(discounts.Encode()); !maps.Equal(decoded, discounts) {
			t.Errorf("discounts %v are decoded as %v", discounts, decoded)
		}
	})
}
