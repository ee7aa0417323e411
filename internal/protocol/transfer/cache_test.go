package transfer

import (
	"bytes"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

func TestEncodingReleasesIdlePiecesWhichCanBeEncodedAgain(t *testing.T) {
	f := newFixture(t, wiredClass)
	encodeOrder := func(index int) (*cachedOrder, []byte) {
		order := newOrder(index, 60000)
		cached := f.server.cache.addWrite(f.network.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload})
		piece := f.loadPiece(f.network.Now(), cached, FormProvenShards, 0)
		f.advanceTime(signedPiecesLifetime / 2)
		return cached, piece
	}
	idle, expected := encodeOrder(0)
	recent, _ := encodeOrder(1)
	encodeOrder(2)
	if idle.signedPieces != nil || recent.signedPieces == nil {
		t.Errorf("the idle order has %d pieces and the recent one %d, expected none and all",
			len(idle.signedPieces), len(recent.signedPieces))
	}
	if piece := f.loadPiece(f.network.Now(), idle, FormProvenShards, 0); piece == nil || !bytes.Equal(piece, expected) {
		t.Errorf("the second encoding returned a different piece of %d bytes, expected the first one of %d", len(piece), len(expected))
	}
}

func TestCacheDropsUnusedOrdersDuringABurst(t *testing.T) {
	f := newFixture(t, wiredClass)
	for index := range 5 {
		order := newOrder(index, 2000)
		f.server.cache.addWrite(f.network.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload})
		f.advanceTime(cacheLifetime * 2 / 5)
	}
	if count := len(f.server.cache.orders); count > 3 {
		t.Errorf("%d cached orders, expected at most the 3 that were used within cacheLifetime of the last", count)
	}
}
