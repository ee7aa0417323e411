package peer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestWitnessNamesASuccessorBehindManyOrdersForOtherTargets(t *testing.T) {
	t.Parallel()
	const maxExaminedSuccessorCount = 64
	for seed := range uint64(4) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		publisher := f.addPeer(cellularClass, relays...)
		f.settle()
		newOrder := func(group string) credentials.Order {
			f.Run(time.Millisecond)
			return f.keys.SignOrder(record.Header{Subject: "gate", IssuedAt: credentials.Epoch + f.Now().Milliseconds(), TargetGroups: []string{group}}, nil)
		}
		earlier, later := newOrder("intakes"), newOrder("intakes")
		setOffline(true, publisher)
		f.publishAt(later, relays...)
		for index := range maxExaminedSuccessorCount {
			f.publishAt(newOrder(fmt.Sprint("zone-", index)), relays...)
		}
		f.Run(4 * time.Second)
		setOffline(false, publisher)
		if confirmation := f.publishAndConfirm(publisher, earlier); !confirmation.IsConfirmed || !publisher.orderSet.Contains(later.ID) {
			t.Errorf("seed %d: %+v, expected a confirmation after the later order has arrived", seed, confirmation)
		}
	}
}

func TestPublicationBeyondTheLimitOfWaitingOnesIsRefusedAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, order, surplus := f.addPeer(wiredClass), f.newOrder(100), f.newOrder(100)
	f.settle()
	for token := range uint64(maxPublicationCount) {
		publisher.Publish(f.Now(), 1000+token, order.File)
	}
	publisher.Publish(f.Now(), 1, surplus.File)
	if results := publisher.pending.PublishResults; len(results) != 1 || results[0].Token != 1 || !errors.Is(results[0].Err, ErrNotStored) {
		t.Fatalf("results %+v, expected only the refusal of the last publication", results)
	}
	f.settle()
	f.requirePublication(publisher, surplus.File, nil)
}
