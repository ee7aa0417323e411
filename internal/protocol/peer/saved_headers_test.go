package peer

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func (p *testPeer) verifyHeader(t *testing.T, order credentials.Order) {
	t.Helper()
	if _, err := p.orderSet.VerifyHeader(order.Envelope); err != nil {
		t.Fatal(err)
	}
}

// A power cut can leave any prefix of one append.
func TestNoPrefixOfAnAppendHasAnOrderWithoutItsKnownSuccessor(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, earlier, later := f.addPeer(cellularClass), f.newAction("open", 0), f.newAction("close", 5000)
	f.settle()
	station.verifyHeader(t, later)
	for _, order := range []credentials.Order{earlier, later} {
		verified, _, err := station.orderSet.Verify(order.Envelope)
		if err == nil {
			err = station.orderSet.Accept(f.Now(), orderset.Write{Order: verified, Payload: order.Payload, Origin: orderset.OriginCatchUp})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var effects Effects
	if station.Peer.Flush(f.Now(), &effects); len(effects.OrderWrites) == 0 || effects.OrderWrites[0].Order.ID() != later.ID {
		t.Errorf("%d writes, expected that of the successor first", len(effects.OrderWrites))
	}
}

func TestShutdownSavesEveryVerifiedHeader(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, earlier, later := f.addPeer(cellularClass), f.newAction("open", 0), f.newAction("close", 5000)
	f.requirePublication(station, earlier.File, nil)
	var effects Effects
	station.verifyHeader(t, f.keys.NewOrder("other", credentials.Epoch, nil))
	station.Peer.Flush(f.Now(), &effects) // This write is still in progress at the shutdown.
	station.verifyHeader(t, later)
	station.Shutdown(f.Now())
	station.Peer.Flush(f.Now(), &effects)
	station.writeJournal(f.Now(), effects.JournalWrites)
	f.restart(station)
	station.actuator = new(testActuator)
	f.settle()
	if err := station.compareActions(); err != nil {
		t.Error(err)
	}
}

func TestFullTableOfHeadersKeepsTheSuccessorOfAHeldOrder(t *testing.T) {
	t.Parallel()
	const maxPendingCount = 16384
	f := newTestFleet(t, 1)
	station, earlier, later := f.addPeer(cellularClass), f.newAction("open", 0), f.newAction("close", 5000)
	f.requirePublication(station, earlier.File, nil)
	station.verifyHeader(t, later)
	for index := range maxPendingCount {
		station.verifyHeader(t, f.keys.NewOrder(fmt.Sprint("pump/", index), credentials.Epoch+600_000, nil))
	}
	if successor, _ := station.FindSuccessor(f.Now(), earlier.ID); successor != later.ID {
		t.Errorf("pending successor %s, expected %s", successor, later.ID)
	}
}
