package resultrange

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/client"
)

func TestRangesAgreeWithAMapOfResults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ranges Ranges
		expected := map[uint32]Result{}
		for range rapid.IntRange(1, 20).Draw(t, "step count") {
			first := rapid.Uint32Range(1, 20).Draw(t, "first") + rapid.SampledFrom([]uint32{0, FirstTargetedIndex}).Draw(t, "offset")
			added := Range{first, first + rapid.Uint32Range(1, 5).Draw(t, "count"), NewResult(client.OrderResult{
				State:  rapid.SampledFrom([]client.ReceiptState{client.ReceiptApplied, client.ReceiptFailed, "of a later release"}).Draw(t, "state"),
				Reason: rapid.SampledFrom([]string{"", "dry"}).Draw(t, "reason"), Cloned: rapid.Bool().Draw(t, "cloned"),
				ReceivedAt: client.NewTimestamp(rapid.Int64Range(1, 3).Draw(t, "time")),
			})}
			ranges = ranges.Overlay(Ranges{added}, Replace)
			for index := added.First; index < added.End; index++ {
				expected[index] = Replace(expected[index], added.Result)
			}
		}
		decoded, err := Decode(ranges.Encode(nil))
		if err != nil || !slices.Equal(decoded, ranges) {
			t.Fatalf("%v decodes as %v with error %v", ranges, decoded, err)
		}
		var indexes []uint32
		for _, offset := range []uint32{0, FirstTargetedIndex} {
			for index := offset; index < offset+30; index += rapid.Uint32Range(1, 2).Draw(t, "step") {
				indexes = append(indexes, index)
			}
		}
		selected, joined := ranges.Select(indexes), ranges.Coalesce(func(_, _ Result) bool { return true })
		for position, index := range indexes {
			result, coarse := expected[index], joined.Find(index)
			if ranges.Find(index) != result || selected.Find(uint32(position)) != result {
				t.Fatalf("index %d has %v, and %v in the selection, expected %v", index, ranges.Find(index), selected.Find(uint32(position)), result)
			} else if coarse.Value != result.Value || coarse.ReceivedAt < result.ReceivedAt || (coarse.AppliedAt == 0) != (result.AppliedAt == 0) {
				t.Fatalf("Coalesce turns %v into %v", result, coarse)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(Ranges{{1, 5, NewResult(client.OrderResult{State: client.ReceiptFailed, Reason: "dry", AppliedAt: client.NewTimestamp(1)})}}.Encode(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ranges, _ := Decode(encoded)
		for index, current := range ranges {
			if current.First >= current.End || index > 0 && current.First < ranges[index-1].End {
				t.Fatalf("the ranges %v do not ascend", ranges)
			}
		}
	})
}
