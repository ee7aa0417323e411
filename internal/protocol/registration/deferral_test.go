package registration

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// storeUnchecked sends token to each of the witnesses while it is busy, and requires their confirmations.
func (n *testNetwork) storeUnchecked(sender credentials.Device, token Token, indexes ...int) {
	n.t.Helper()
	n.now += time.Second
	for _, index := range indexes {
		w, status := n.witnesses[index], StatusUnavailable
		request := &Request{Floor: token.Value - 1, Token: &token}
		err := w.HandleRequest(n.now, sender.Certificate, request, true, func(answer Answer) { status = answer.Status })
		w.WriteBatch(n.now)
		if w.journal.sync(n.now, nil); err != nil || status != StatusStored {
			n.t.Fatalf("witness %d: status %d and error %v, expected StatusStored", index, status, err)
		}
	}
}

// A token is cleartext, so another holder of the serial number can store a copy first, which fails its deferred check.
func TestUncheckedCopyOfATokenCannotReplaceTheOriginal(t *testing.T) {
	for _, variant := range []string{"another certificate", "another note"} {
		t.Run(variant, func(t *testing.T) {
			n := newTestNetwork(t)
			device, other := n.enroll("spare"), n.enroll("predecessor")
			if variant == "another note" {
				other = device
			}
			n.register(n.startStation(other, nil), 0, 1, 2)
			// This start has fenced for the first token, and has been cut off before it could store its own.
			interrupted := n.startStation(device, nil)
			n.ask(interrupted, 0, 1, 2)
			interrupted.journal.sync(n.now, nil)

			station := n.startStation(device, interrupted.journal.values)
			n.ask(station, 0, 1, 2)
			station.journal.sync(n.now, nil)
			copied := station.token
			if variant == "another note" {
				copied.Note = []byte("forged")
			}
			n.storeUnchecked(other, copied, 0, 1, 2)
			n.register(station, 0, 1, 2)
			requireState(t, station, true)

			image := n.startStation(device, interrupted.journal.values)
			n.register(image, 0, 1, 2)
			requireState(t, image, true, true)
		})
	}
}
