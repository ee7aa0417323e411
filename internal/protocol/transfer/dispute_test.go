package transfer

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func TestForgerWithAGoodRecordSpoilsOnlyItsOwnShare(t *testing.T) {
	for name, class := range map[string]record.LinkClass{"signed code": narrowbandClass, "compact code": uhfClass} {
		t.Run(name, func(t *testing.T) {
			f, order := newFixture(t, class, wiredClass, wiredClass, wiredClass, wiredClass), newOrder(0, 16384)
			for index, l := range f.links {
				f.byLink.Get(l).hasSentTruePieces = true
				f.receivePush(index, order, 0)
			}
			form, it := f.waitForRequests(1)[0].Form, f.missing.byPrefix[order.ID.Prefix()]
			commitment, dataCount := order.Verified.Header().Body, it.body.dataCount
			shards, err := f.encodeShards(commitment, order.Payload, form)
			if err != nil {
				t.Fatal(err)
			}
			const falseCount = 3
			for index := range dataCount + falseCount {
				sourceIndex := 1 + index%3
				if index < falseCount {
					sourceIndex, shards[index] = 0, make([]byte, len(shards[index]))
				}
				n := f.byLink.Get(f.links[sourceIndex])
				it.findHolder(n).pieceCredit++
				n.explainedPieceCount++
				length := computePieceLength(commitment, f.selectRequestForm(f.network.Now(), it, n))
				f.receiveMessage(sourceIndex, Piece{Prefix: it.prefix, Index: index, Data: shards[index][:length]}.BuildMessage())
			}
			if isHeld := f.isHeld(it.prefix); !isHeld || !slices.Equal(f.accused, f.links[:1]) {
				t.Errorf("isHeld is %t and %d links were reported, expected true and only the first", isHeld, len(f.accused))
			}
		})
	}
}
