package orderset

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// DiscountsStateName is the name of the saved Discounts. Without it, the clocks assess the held orders again.
const DiscountsStateName = "discounts"

// Discounts holds, for each postdated order, the milliseconds by which its effective time precedes its signed issue
// time. An order is postdated if that issue time was over MaxIssueLead in the future when it arrived.
type Discounts map[record.OrderID]int64

// Encode returns the saved form of d.
func (d Discounts) Encode() []byte {
	encoded := binary.AppendUvarint(nil, uint64(len(d)))
	for _, id := range slices.SortedFunc(maps.Keys(d), func(a, b record.OrderID) int { return bytes.Compare(a[:], b[:]) }) {
		encoded = binary.AppendUvarint(append(encoded, id[:]...), uint64(d[id]))
	}
	return encoded
}

// DecodeDiscounts is the inverse of Discounts.Encode. The result is not nil.
func DecodeDiscounts(encoded []byte) Discounts {
	discounts, reader := Discounts{}, wire.NewReader(encoded)
	for range reader.Count(len(encoded)) {
		var id record.OrderID
		copy(id[:], reader.Bytes(len(id)))
		if discount := int64(reader.Uvarint()); reader.Err() == nil && discount > 0 {
			discounts[id] = discount
		}
	}
	return discounts
}

// Merge returns a copy of d with changes, in which 0 withdraws a discount.
func (d Discounts) Merge(changes Discounts) Discounts {
	merged := Discounts{}
	maps.Copy(merged, d)
	maps.Copy(merged, changes)
	maps.DeleteFunc(merged, func(_ record.OrderID, discount int64) bool { return discount == 0 })
	return merged
}

// GetEffectiveTime returns the issue time that counts for the retention window, for the expiry of other orders
// and for supersession.
func (d Discounts) GetEffectiveTime(entry *Entry) int64 { return entry.IssuedAt - d[entry.ID] }

// Supersedes reports whether later replaces earlier for a reader that obeys targets.
func (d Discounts) Supersedes(later, earlier *Entry, targets []string) bool {
	return d.IsLater(later, earlier) && later.Targets.Matches(targets)
}

// IsLater reports whether later replaces earlier at the devices that both address.
func (d Discounts) IsLater(later, earlier *Entry) bool {
	return later.SubjectHash == earlier.SubjectHash && !later.OneShot && !earlier.OneShot &&
		cmp.Or(cmp.Compare(later.Generation, earlier.Generation), cmp.Compare(d.GetEffectiveTime(later), d.GetEffectiveTime(earlier)),
			cmp.Compare(later.IssuedAt, earlier.IssuedAt), bytes.Compare(later.ID[:], earlier.ID[:])) > 0
}

// GetDiscounts returns the argument of SetDiscounts.
func (x *Index) GetDiscounts() Discounts { return x.discounts }

// SetDiscounts retains discounts, which must not change afterward.
func (x *Index) SetDiscounts(discounts Discounts) { x.discounts = discounts }

// SetDiscounts is Index.SetDiscounts, and moves the window accordingly.
func (l *OrderSet) SetDiscounts(discounts Discounts) {
	l.index.SetDiscounts(discounts)
	l.heldIndex = nil
}
