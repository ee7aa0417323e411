package daemon

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// storeFillers publishes enough small orders of one subject to fill two segments of a log with a cap of 1 MiB.
func (p *testPeer) storeFillers(issuedAt int64) (fillers []*record.File) {
	for index := range int64(500) {
		fillers = append(fillers, network.SignOrder(record.Header{Subject: "filler", IssuedAt: issuedAt + index, TargetGroups: []string{"far"}}, make([]byte, 200)).File)
	}
	for chunk := range slices.Chunk(fillers, client.MaxStoreCount) {
		_, errs := p.PublishOrders(p.t.Context(), chunk)
		requireSuccess(p.t, errs[0])
	}
	return fillers
}

func TestStationForgetsOldOrdersAndStillDeliversEachOnce(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	station := enrollPeer(t, 2, witness.start())
	station.LossPercent, station.Config.Storage.MaxMiB = 0, 1
	station.start().waitForEvidence()
	consumer, oldTime := station.connectConsumer("valve", client.ConsumerOptions{}), time.Now().Add(-60*24*time.Hour).UnixMilli()
	witness.issueOrder(record.Header{Subject: "gate", IssuedAt: oldTime}, "all")
	station.applyNext(consumer, "all", 1)
	atCursor := witness.issueOrder(record.Header{Subject: "pump", IssuedAt: oldTime}, "cancelled")
	station.applyNext(consumer, "cancelled", 1)
	witness.issueOrder(record.Header{Subject: "pump", IssuedAt: oldTime + 1, Tombstone: true}, "")
	south := witness.issueOrder(record.Header{Subject: "gate", IssuedAt: oldTime + 1, TargetGroups: []string{"south"}}, "south")
	orderCount := 5 + len(witness.storeFillers(oldTime))
	station.waitForOrderCount(orderCount - 1)
	isKnown := func(order credentials.Order) bool {
		_, isFound := station.store.FindEntry(order.ID)
		return isFound
	}
	retired := station.readLog()[3]
	witness.issueOrder(record.Header{Subject: "siren"}, "new")
	station.applyNext(consumer, "new", 1)
	station.waitForStatus("the retirement", func(client.Status) bool {
		knownCount := 0
		station.Call(func(_ time.Duration, core *peer.Peer) { knownCount = core.OrderSet().Count() })
		return knownCount < orderCount/2
	})
	if log := station.readLog(); isKnown(south) || !isKnown(atCursor) || len(log) >= orderCount/2 || retired.ID != south.ID.String() {
		t.Fatalf("%d entries, expected a few, with the order at a cursor and without %+v", len(log), retired)
	}
	for _, err := range station.client.ReadOrders(t.Context(), retired.Cursor) {
		requireSuccess(t, err)
	}
	station.stop()
	station.start().waitForOrderCount(orderCount)
	station.requireNoOrder("valve")

	station.stop()
	identity, certificate := station.identity, *station.identity.Certificate
	certificate.Groups = []string{"south"}
	var err error
	identity.Certificate, err = network.Chain.IssueCertificate(certificate, network.EnrollmentKey.Signer)
	requireSuccess(t, err)
	requireSuccess(t, station.Directory.Install(datadir.Identity{DeviceKey: identity.DeviceKey, Certificate: identity.Certificate, Chain: identity.Chain}, nil))
	station.start()
	delivery, isFound, err := consumer.PollNext(t.Context(), liveDeadline)
	if err != nil || !isFound || delivery.Cursor != retired.Cursor {
		t.Errorf("delivery %+v, error %v, expected the head of the new group with the cursor %s", delivery, err, retired.Cursor)
	}
	station.waitForOrderCount(orderCount)
}

// CI also runs this on a 32-bit architecture.
func TestOrdersRunAndExpireAfter2038(t *testing.T) {
	t.Parallel()
	offset := max(0, time.Until(time.Date(2047, time.January, 1, 0, 0, 0, 0, time.UTC)))
	getTime := func() time.Time { return time.Now().Add(offset) }
	witness := enrollPeer(t, 1)
	witness.Now, witness.LossPercent = getTime, 0
	station := enrollPeer(t, 2, witness.start())
	station.Now, station.LossPercent = getTime, 0
	station.start().waitForEvidence()
	consumer := station.connectConsumer("valve", client.ConsumerOptions{})
	for round := range 2 {
		now := getTime().UnixMilli()
		witness.storeOrders(network.SignOrder(record.Header{Subject: fmt.Sprint("pump/", round), IssuedAt: now - 120_000, ExpiresAt: now - 60_000}, nil))
		witness.issueOrder(record.Header{Subject: "siren", IssuedAt: now, ExpiresAt: now + 600_000, OneShot: true}, "sound")
		if delivery := station.applyNext(consumer, "sound", 1); delivery.IssuedAt.UnixMilli() != now || delivery.DeliveredAt.Year() < 2047 {
			t.Errorf("delivery %+v, expected the issue time %d and a delivery from 2047", delivery, now)
		}
		epoch := station.store.GetEpoch()
		station.stop()
		station.start().waitForEvidence()
		if station.requireNoOrder("valve"); station.store.GetEpoch() != epoch {
			t.Errorf("epoch %x after a restart, expected %x", station.store.GetEpoch(), epoch)
		}
	}
}
