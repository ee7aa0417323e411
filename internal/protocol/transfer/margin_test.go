package transfer

import (
	"testing"

	"marrowbasin.example/quorumcast/record"
)

// Regression: a second reservation left a downlink of 1 Mbit/s idle for 0.1 s of each body.
func TestRequestIsPacedOnceWhenItsSourceCompletes(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, wiredClass, hubClass), newOrder(1, record.MaxPayloadSize)
	f.receivePartialPush(0, order)
	f.waitForRequests(1)
	expected := f.window.queue
	if f.receiveOffer(0, order.ID.Prefix(), 0); f.window.queue != expected {
		t.Errorf("the downlink is reserved until %v, expected %v", f.window.queue.spentUntil, expected.spentUntil)
	}
}

func TestMarginForTheLastPieceCoversALostRequest(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, wiredClass, hubClass), newOrder(1, record.MaxPayloadSize)
	f.receivePush(0, order, 0)
	f.waitForRequests(1)
	it := f.missing.byPrefix[order.ID.Prefix()]
	it.body.heldCount = it.body.dataCount - 1
	p := pass{Transfer: f.Transfer, now: f.network.Now()}
	if count := p.countNeededPieces(it, demand{}, 1); count < 1+maxLivePieceCount {
		t.Errorf("%.1f pieces are needed, expected at least %d", count, 1+maxLivePieceCount)
	}
}

func TestHubGetsASecondRequestBeforeASlowUplinkGetsOne(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, wiredClass, wiredClass, hubClass), newOrder(1, 8<<10)
	f.receivePush(0, order, 0)
	f.receiveOffer(1, order.ID.Prefix(), 0)
	for index, sent := range f.waitForRequests(2) {
		if sent.sourceIndex != 1 {
			t.Errorf("request %d went to source %d, expected 1", index, sent.sourceIndex)
		}
	}
}
