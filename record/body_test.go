package record_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/record"
)

func commitPayload(size int) (*record.BodyCommitment, []byte, [][]byte) {
	var header record.Header
	payload := generatePayload(size)
	must(0, header.SetPayload(payload))
	return header.Body, payload, must(header.Body.EncodePieces(payload))
}

func TestAnyDataShardCountPiecesRestoreThePayload(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body, payload, pieces := commitPayload(rapid.IntRange(record.MaxInlinePayloadSize+1, record.MaxPayloadSize).Draw(t, "size"))
		indexes := make([]int, len(pieces))
		for i := range indexes {
			indexes[i] = i
		}
		indexes = rapid.Permutation(indexes).Draw(t, "indexes")[:body.DataShardCount()]
		received := make([][]byte, len(pieces))
		for _, index := range indexes {
			if _, err := body.DecodePayload(received); index == indexes[len(indexes)-1] && err == nil {
				t.Fatal("decoded with one piece missing")
			}
			if err := body.VerifyPiece(index, pieces[index]); err != nil {
				t.Fatal(err)
			}
			received[index] = pieces[index]
		}
		before := slices.Clone(received)
		if decoded, err := body.DecodePayload(received); err != nil || !bytes.Equal(decoded, payload) {
			t.Fatalf("decoded another payload, error %v", err)
		}
		if !slices.EqualFunc(before, received, bytes.Equal) {
			t.Fatal("DecodePayload modified its argument")
		}
	})
}

// Known failure: without vector instructions, as on ARMv7 and MIPS, the library builds a table of 32 MB for
// a code of few shards. The table is built once, so its size is sought in the heap, not in this test's allocations.
func TestSmallBodyBuildsNoLargeTable(t *testing.T) {
	body, _, pieces := commitPayload(record.MaxInlinePayloadSize + 1)
	pieces[0] = nil
	must(body.DecodePayload(pieces))
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	if limit := uint64(24 << 20); statistics.HeapAlloc > limit {
		t.Errorf("live heap of %d bytes, expected at most %d", statistics.HeapAlloc, limit)
	}
}

// Known failure: a real fragment is accepted at another position, or under another fragment count.
func TestPieceVerifiesOnlyAtItsOwnIndex(t *testing.T) {
	body, _, pieces := commitPayload(5000)
	for index := -1; index <= len(pieces); index++ {
		if index != 3 {
			expectError(t, body.VerifyPiece(index, pieces[3]), record.ErrInvalidPiece)
		}
	}
	for offset := range pieces[3] {
		corrupt := bytes.Clone(pieces[3])
		corrupt[offset]++
		expectError(t, body.VerifyPiece(3, corrupt), record.ErrInvalidPiece)
	}
	resized := *body
	resized.Size = 4000 // the same shard length, with fewer shards
	expectError(t, resized.VerifyPiece(3, pieces[3]), record.ErrInvalidPiece)
}

// The code is part of the signed format, so this test derives it from the specification, without the library.
func TestParityMatchesTheSpecifiedCauchyMatrix(t *testing.T) {
	multiply := func(a, b byte) (product byte) {
		for ; b != 0; a, b = a<<1^a>>7*0x1d, b>>1 {
			product ^= a * (b & 1)
		}
		return product
	}
	var inverse [256]byte
	for a := range 256 {
		for b := range 256 {
			if multiply(byte(a), byte(b)) == 1 {
				inverse[a] = byte(b)
			}
		}
	}
	for _, size := range []int{1025, 4097, 65536} {
		body, _, pieces := commitPayload(size)
		offset := body.ShardLength() - 1
		for row := body.DataShardCount(); row < body.ShardCount(); row++ {
			var expected byte
			for column := range body.DataShardCount() {
				expected ^= multiply(inverse[row^column], pieces[column][offset])
			}
			if pieces[row][offset] != expected {
				t.Fatalf("size %d, shard %d: byte %#x, expected %#x", size, row, pieces[row][offset], expected)
			}
		}
	}
}

func BenchmarkEncodePieces(b *testing.B) {
	body, payload, _ := commitPayload(record.MaxPayloadSize)
	for b.Loop() {
		must(body.EncodePieces(payload))
	}
}

func BenchmarkDecodePayloadFromParity(b *testing.B) {
	body, _, pieces := commitPayload(record.MaxPayloadSize)
	clear(pieces[:body.DataShardCount()])
	for b.Loop() {
		must(body.DecodePayload(pieces))
	}
}
