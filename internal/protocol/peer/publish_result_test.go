package peer

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestConfirmationWaitsForTheClocksThatDecideAnExpiry(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	witnesses := f.addClockedWitnesses(0, 0)
	entry, order := f.addClockedStation(0, witnesses...), f.newExpiringOrder("flush", time.Second)
	f.settle()
	answeredAt := f.Now() + 7*time.Second
	entry.dropsAnswers = func() bool { return f.Now() < answeredAt }
	f.restart(entry, witnesses...)
	f.requirePublication(entry, order.File, nil)
	confirmation := f.confirmRecord(entry, record.Hash(order.ID))
	if isExpired := entry.assessOrder(order.ID).IsExpired; !confirmation.IsConfirmed || !isExpired {
		t.Errorf("confirmation %+v with isExpired %v, expected a confirmed and expired order", confirmation, isExpired)
	}
}

func TestRestartingHolderDoesNotProlongAConfirmation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	publisher, witnesses, neighbors := f.addPublisher(wiredClass)
	setOffline(true, witnesses...)
	order := f.newOrder(100)
	f.requirePublication(publisher, order.File, nil)
	publisher.results = nil
	publisher.Confirm(f.Now(), 1, record.Hash(order.ID))
	for range 5 {
		f.Run(6 * time.Second)
		f.restart(neighbors[0], publisher)
	}
	if len(publisher.results) == 0 {
		t.Error("the call has no result after 30 s")
	}
}

func TestValidRecordThatTheDiskFailsToStoreIsNotRefused(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addPeer(wiredClass)
	f.settle()
	entry.diskError = errors.New("no space left on device")
	f.requirePublication(entry, f.keys.Revoke(record.DeviceKey{1}), ErrNotStored)
}

func TestOrderThatIsPublishedWhileARotationIsSavedSpreadsNowhere(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	entry := f.addPeer(wiredClass)
	station := f.addStation(wiredClass, entry)
	f.settle()
	_, rotation := f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1})
	order := f.newAction("flush", 0)
	entry.Publish(f.Now(), 1, rotation)
	entry.Publish(f.Now(), 2, order.File)
	f.settle()
	if len(entry.results) != 2 || !errors.Is(entry.results[1].Err, chain.ErrNotSealed) || errors.Is(entry.results[1].Err, ErrNotStored) {
		t.Errorf("results %+v, expected a refusal of the order", entry.results)
	}
	f.requireActions(station)
}

// A witness of the second release ignores a request that it is still working on.
func TestRepeatedConfirmationCountsAWitnessThatAnswersOnce(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	publisher, witnesses, neighbors := f.addPublisher(wiredClass)
	setOffline(true, append(neighbors, witnesses[1:]...)...)
	order := f.newOrder(100)
	if first := f.publishAndConfirm(publisher, order); first.IsConfirmed || first.WitnessCount != 1 {
		t.Fatalf("confirmation %+v, expected only one witness", first)
	}
	answeredLink := witnesses[0].endpoint.FindLink(publisher.getSerial())
	witnesses[0].filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != witness.KindStored && (kind != witness.KindStorageRequest || l != answeredLink)
	}
	setOffline(false, neighbors...)
	f.requireDelivery(order, liveDeadline, neighbors...)
	if repeated := f.confirmRecord(publisher, record.Hash(order.ID)); !repeated.IsConfirmed {
		t.Errorf("confirmation %+v, expected a confirmed order", repeated)
	}
}

// Regression: the job of an order that had come from a neighbor ended with the process.
func TestUnconfirmedRepublicationSurvivesARestart(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, witnesses, neighbors := f.addPublisher(wiredClass)
	setOffline(true, witnesses...)
	order := f.publishNewOrder(neighbors[0])
	f.requireDelivery(order, liveDeadline, publisher)
	f.requirePublication(publisher, order.File, nil)
	f.confirmRecord(publisher, record.Hash(order.ID))
	f.Run(time.Second)
	f.restart(publisher, neighbors...)
	if ids := publisher.ListUnconfirmedOrders(); len(ids) != 1 || ids[0] != order.ID {
		t.Errorf("unconfirmed orders %v, expected %s", ids, order.ID)
	}
}
