package peer

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func newEnvelopePush(network record.NetworkID, envelope []byte) link.Message {
	part := transfer.EnvelopePart{Data: envelope}
	if decoded, err := record.DecodeEnvelope(network, envelope); err == nil {
		part.Prefix = decoded.ID().Prefix()
	}
	return part.BuildMessage()
}

// pushEnvelope sends an envelope that the sender has not checked, and names no successor.
func pushEnvelope(sender, receiver *testPeer, envelope []byte) {
	message := newEnvelopePush(receiver.Chain().NetworkID(), envelope)
	message.Copies, message.OrderPrefix = 3, 0
	sender.sendTo(receiver, message)
}

// forgeSignature returns the envelope of order with one bit of its last signature changed.
func forgeSignature(order credentials.Order) []byte {
	forged := bytes.Clone(order.Envelope)
	forged[len(forged)-40] ^= 1
	return forged
}

// An invalid envelope must be neither delivered nor mentioned to another peer, in a push, an announcement or
// a digest. That includes envelopes in which one signer is counted several times.
func TestInvalidEnvelopesAreNeitherDeliveredNorAdvertised(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	observer := fleet.addPeer(cellularClass)
	relay := fleet.addPeer(cellularClass, observer)
	order := fleet.newOrder(200)
	envelopes := [][]byte{
		forgeSignature(order),
		bytes.Replace(order.Envelope, order.Payload, make([]byte, len(order.Payload)), 1),
		fleet.keys.EncodeEnvelope(order.File, 0, 1),
		fleet.keys.EncodeEnvelope(order.File, 0, 0, 0),
		fleet.keys.EncodeEnvelope(order.File, 0, 0, 1),
		credentials.New(2).NewOrder("intake/14", credentials.Epoch, order.Payload).Envelope,
	}
	senders := fleet.addPeers(len(envelopes), cellularClass, relay)
	fleet.settle()
	digestCount := 0
	relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == reconcile.KindDigest {
			digestCount++
			if digest, err := reconcile.DecodeDigest(message.Body); err != nil || digest.Count != 0 {
				t.Errorf("digest %+v, error %v; expected an empty set", digest, err)
			}
		} else if message.Kind.Protocol() == wire.KindTransfer && message.Kind != transfer.KindSubscription {
			t.Errorf("the relay sent a broadcast message of kind %#x", message.Kind)
		}
		return true
	}
	for index, envelope := range envelopes {
		pushEnvelope(senders[index], relay, envelope)
	}
	fleet.Run(10 * time.Minute)
	if len(relay.deliveries)+len(observer.deliveries) != 0 || len(relay.banned) != len(senders) || digestCount == 0 {
		t.Fatalf("deliveries %d and %d, bans %v, digests %d; expected no delivery and %d bans",
			len(relay.deliveries), len(observer.deliveries), relay.banned, digestCount, len(senders))
	}
}

// A forgery that bears a real order's ID, just before and during the real transfer, must not mark the ID as seen or bad.
func TestForgeryDoesNotBlockTheRealOrder(t *testing.T) {
	t.Parallel()
	for _, payloadSize := range []int{100, record.MaxPayloadSize} {
		fleet := newTestFleet(t, 2)
		publisher := fleet.addPeer(cellularClass)
		target := fleet.addPeer(cellularClass, publisher)
		forgers := fleet.addPeers(2, cellularClass, target)
		fleet.settle()
		order := fleet.newOrder(payloadSize)
		pushEnvelope(forgers[0], target, forgeSignature(order))
		if !fleet.RunUntil(liveDeadline, func() bool { return len(target.banned) == 1 }) {
			t.Fatal("the first forgery was not refused")
		}
		publisher.Publish(fleet.Now(), 1, order.File)
		fleet.Run(10 * time.Millisecond)
		pushEnvelope(forgers[1], target, forgeSignature(order))
		fleet.requireDelivery(order, liveDeadline, target)
		if !bytes.Equal(target.stored[order.ID][0], order.Envelope) || slices.Contains(target.banned, publisher.getSerial()) {
			t.Fatalf("payload size %d: a forged envelope was stored, or bans %v include the publisher", payloadSize, target.banned)
		}
	}
}

// Twelve neighbors send one order at the same instant. Only one copy is verified, also after an invalid first copy.
func TestSimultaneousCopiesCostOneVerification(t *testing.T) {
	t.Parallel()
	for _, payloadSize := range []int{100, 20000} {
		for _, forgedFirst := range []bool{false, true} {
			fleet := newTestFleet(t, 3)
			target := fleet.addPeer(wiredClass)
			senders := fleet.addPeers(13, cellularClass, target)
			fleet.settle()
			order, expectedCount := fleet.newOrder(payloadSize), credentials.Threshold
			if forgedFirst {
				pushEnvelope(senders[12], target, forgeSignature(order))
				fleet.RunUntil(liveDeadline, func() bool { return len(target.banned) == 1 })
				expectedCount *= 2
			}
			for _, sender := range senders[:12] {
				sender.Publish(fleet.Now(), 1, order.File)
			}
			fleet.requireDelivery(order, liveDeadline, target)
			fleet.Run(time.Minute)
			if target.signatureCount != expectedCount || len(target.deliveries) != 1 {
				t.Errorf("payload size %d, forged first %v: %d signature checks, %d deliveries; expected %d and 1",
					payloadSize, forgedFirst, target.signatureCount, len(target.deliveries), expectedCount)
			}
		}
	}
}

// The same order under each of the 16 valid signer subsets is one order: one delivery, and no difference to reconcile.
func TestEverySignerSubsetIsTheSameOrder(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 4)
	first := fleet.addPeer(cellularClass)
	second := fleet.addPeer(cellularClass, first)
	fleet.settle()
	order := fleet.newOrder(100)
	first.Publish(fleet.Now(), 0, fleet.keys.Sign(order.File, 0, 1, 2))
	second.Publish(fleet.Now(), 0, fleet.keys.Sign(order.File, 4, 3, 2))
	fleet.Run(time.Minute)
	if bytes.Equal(first.stored[order.ID][0], second.stored[order.ID][0]) {
		t.Fatal("the peers must hold different variants")
	}
	digestCount := 0
	first.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		if kind == reconcile.KindDigest {
			digestCount++
		} else if kind.Protocol() == wire.KindReconcile {
			t.Errorf("message of kind %#x: the digests differed", kind)
		}
		return true
	}
	for subset := range uint(1 << credentials.AdministratorCount) {
		if bits.OnesCount(subset) < credentials.Threshold {
			continue
		}
		var signers []int
		for signer := range credentials.AdministratorCount {
			if subset>>signer&1 == 1 {
				signers = append(signers, signer)
			}
		}
		pushEnvelope(second, first, fleet.keys.EncodeEnvelope(order.File, signers[:credentials.Threshold]...))
		slices.Reverse(signers)
		first.Publish(fleet.Now(), uint64(subset), fleet.keys.Sign(order.File, signers...))
	}
	fleet.Run(10 * time.Minute)
	if len(first.deliveries) != 1 || len(second.deliveries) != 1 || len(first.results) != 17 || len(first.banned) != 0 || digestCount == 0 {
		t.Fatalf("deliveries %d and %d, results %d, bans %v, digests %d", len(first.deliveries), len(second.deliveries), len(first.results), first.banned, digestCount)
	}
	for _, result := range first.results[1:] {
		if result.Err != nil || !result.Duplicate || result.ID != order.ID {
			t.Errorf("result %+v, expected a duplicate of %s", result, order.ID)
		}
	}
}

func TestPublishNamesTheCauseOfARefusal(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 5)
	p := fleet.addPeer(cellularClass)
	fleet.settle()
	order := fleet.newOrder(100)
	p.Publish(fleet.Now(), 0, order.File)
	fleet.Run(time.Second)
	for expected, file := range map[error]*record.File{
		record.ErrBelowThreshold: fleet.keys.Sign(order.File, 0, 1), // although the order is held
		record.ErrWrongNetwork:   credentials.New(2).NewOrder("intake/14", credentials.Epoch, nil).File,
	} {
		p.Publish(fleet.Now(), 1, file)
		fleet.Run(time.Second)
		if result := p.results[len(p.results)-1]; !errors.Is(result.Err, expected) {
			t.Errorf("error %v, expected %v", result.Err, expected)
		}
	}
	if len(p.deliveries) != 1 {
		t.Fatalf("delivery count %d, expected 1", len(p.deliveries))
	}
}
