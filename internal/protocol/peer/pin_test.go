package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// addMisledPeer returns a peer that follows a rotation of leaked keys, and the keys of that branch.
// Afterwards f.keys is the true branch.
func (f *testFleet) addMisledPeer() (*testPeer, *credentials.Network) {
	misled := f.addPeer(wiredClass)
	falseKeys, falseRotation := f.keys.Rotate(credentials.RotationOptions{Branch: "false"})
	f.requirePublication(misled, falseRotation, nil)
	f.keys, _ = f.keys.Rotate(credentials.RotationOptions{})
	return misled, falseKeys
}

func (f *testFleet) pinTrueChain(p *testPeer) {
	f.t.Helper()
	p.Pin(f.Now(), 2, f.keys.Chain)
	p.Flush(f.Now())
	if p.Chain().HeadHash() != f.keys.Chain.HeadHash() {
		f.t.Fatalf("head %s after the pin, expected %s", p.Chain().HeadHash(), f.keys.Chain.HeadHash())
	}
}

// Regression: an attacker withholds the body of a verified header until the operator has left its branch.
func TestHeaderVerifiedBeforeAPinIsNotDeliveredAfterIt(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	misled, falseKeys := f.addMisledPeer()
	forged := falseKeys.NewOrder("intake/14", credentials.Epoch, make([]byte, 5000))
	header, _, err := misled.orderSet.Verify(forged.Envelope)
	if err != nil {
		t.Fatal(err)
	}
	f.pinTrueChain(misled)
	if _, _, err := misled.orderSet.Verify(forged.Envelope); err == nil {
		t.Error("the envelope of the abandoned branch is still accepted as verified")
	}
	err = misled.orderSet.Accept(f.Now(), orderset.Write{Order: header, Payload: forged.Payload, Origin: orderset.OriginLive})
	if f.settle(); err == nil || len(misled.deliveries) > 0 {
		t.Errorf("error %v and %d deliveries, expected a refusal and 0", err, len(misled.deliveries))
	}
}

func TestOrderQueuedBeforeAPinIsNotDeliveredAfterIt(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	misled, falseKeys := f.addMisledPeer()
	misled.Publish(f.Now(), 1, falseKeys.NewOrder("intake/14", credentials.Epoch, []byte("open")).File)
	f.pinTrueChain(misled)
	if f.settle(); len(misled.deliveries) > 0 {
		t.Errorf("%d deliveries, expected 0", len(misled.deliveries))
	}
}

// Regression: a repaired peer serves what it delivered on the abandoned branch, so every neighbor bans it.
func TestPinnedPeerIsNotBannedForOrdersOfTheAbandonedBranch(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	misled, falseKeys := f.addMisledPeer()
	forged := falseKeys.NewOrder("intake/14", credentials.Epoch, []byte("open"))
	f.requirePublication(misled, forged.File, nil)
	f.pinTrueChain(misled)
	honest := f.addPeer(wiredClass)
	f.restart(misled, honest)
	f.Run(5 * time.Minute)
	if len(honest.banned) > 0 || slices.Contains(honest.deliveries, forged.ID) {
		t.Errorf("bans %v and deliveries %v at the honest peer, expected none", honest.banned, honest.deliveries)
	}
	order := f.newOrder(100)
	f.requirePublication(honest, order.File, nil)
	f.requireDelivery(order, liveDeadline, misled)
}

// An offer from another branch waits for its link's chain. If the sender's head then joins the local chain by a pin,
// the offer is checked against keys that did not sign it. The seal does not refuse it first if it copies a true header.
func TestOfferDeferredBeforeAPinDoesNotBanThePinnedPeer(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	misled, falseKeys := f.addMisledPeer()
	header := record.Header{Subject: "intake/14", IssuedAt: credentials.Epoch, Nonce: [8]byte{1}}
	genuine, forged := f.keys.SignOrder(header, []byte("open")), falseKeys.SignOrder(header, []byte("open"))
	honest := f.addPeer(wiredClass)
	f.settle()
	var rotation *record.File
	f.keys, rotation = f.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(genuine)}})
	f.requirePublication(honest, rotation, nil)
	f.restart(misled, honest)
	f.Run(10 * time.Second)
	misled.sendTo(honest, newPush(forged))
	if !f.RunUntil(10*time.Second, func() bool { return honest.deferred.byteCount > 0 }) {
		t.Fatal("the honest peer deferred no offer")
	}
	// The packet that closes the link is lost, so the honest peer has only what the pinned peer sent before it.
	misled.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if message.Kind == chain.KindHead && l.IsOpen() {
			_ = (*linkHandler)(honest.Peer).HandleMessage(f.Now(), honest.endpoint.FindLink(misled.getSerial()), message.Kind, message.Body)
			honest.Flush(f.Now())
		}
		return true
	}
	misled.Pin(f.Now(), 2, f.keys.Chain)
	misled.Flush(f.Now())
	misled.filterOutgoing = nil
	if f.settle(); len(honest.banned) > 0 {
		t.Errorf("bans %v at the honest peer, expected none", honest.banned)
	}
}
