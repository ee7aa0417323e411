package daemon

import (
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestRestartedStationReadsAnOldSealPageForAnotherOrder(t *testing.T) {
	t.Parallel()
	station, oldTime := enrollPeer(t, 1), time.Now().Add(-60*24*time.Hour).UnixMilli()
	head, omitted, listed := network.NewOrder("gate", oldTime, nil), network.NewOrder("pump", oldTime+1, nil), network.NewOrder("siren", oldTime+2, nil)
	isCompared := func(status client.Status) bool { return !status.ComparingChain }
	second, sealing := network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(head, listed)}})
	third, later := second.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{IssuedAt: time.Now().UnixMilli()}})
	station.start().waitForStatus("the comparison of heads", isCompared)
	station.storeOrders(head, credentials.Order{File: sealing}, credentials.Order{File: later}, third.NewOrder("new", time.Now().UnixMilli(), nil))
	station.stop()
	station.start().waitForStatus("the comparison of heads", isCompared)
	if _, err := station.Publish(t.Context(), omitted.File); err == nil || !strings.Contains(err.Error(), chain.ErrNotSealed.Error()) {
		t.Errorf("Publish returned %v for an order that the seal omits, expected ErrNotSealed", err)
	}
	station.storeOrders(listed)
	if orderCount := station.GetStatus().OrderCount; orderCount != 3 {
		t.Errorf("%d orders, expected 3", orderCount)
	}
}
