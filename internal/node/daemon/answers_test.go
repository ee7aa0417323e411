package daemon

import (
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestCurrentOrdersAcrossAGapEndWithAnErrorUntilTheHeadsAreCompared(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	gateway := enrollPeer(t, 1).start()
	gateway.storeOrders(newOrder("mode", -50*day, []byte("normal")))
	station := enrollPeer(t, 2, gateway).start()
	station.waitForOrderCount(1)
	for _, err := range station.client.ReadCurrentOrders(t.Context()) {
		requireSuccess(t, err)
	}
	station.stop()
	gateway.storeOrders(newOrder("mode", -40*day, []byte("boil")), newOrder("valve", -40*day, nil))
	gateway.Config.Listen = gateway.listenAddress
	gateway.stop()
	station.start().storeOrders(newOrder("pump", 0, nil)) // as in a catch-up, which brings the newest order first
	for _, test := range []struct {
		patterns     []string
		orderCount   int
		isIncomplete bool
	}{
		{nil, 2, true},
		{[]string{"pump"}, 1, true},
		{[]string{"pump*"}, 1, true},
		{[]string{"pump", "mode"}, 2, true},
		{[]string{"valve"}, 0, true},
	} {
		orderCount, isIncomplete := 0, false
		for _, err := range station.client.ReadCurrentOrders(t.Context(), test.patterns...) {
			if isIncomplete = client.HasCode(err, client.CodeIncomplete); !isIncomplete {
				requireSuccess(t, err)
				orderCount++
			}
		}
		if orderCount != test.orderCount || isIncomplete != test.isIncomplete {
			t.Errorf("patterns %q: %d orders, incomplete %t; expected %d and %t", test.patterns, orderCount, isIncomplete, test.orderCount, test.isIncomplete)
		}
	}
	gateway.start().waitForOrderCount(4)
	station.waitForOrderCount(4)
	var payloads []string
	for order, err := range station.client.ReadCurrentOrders(t.Context(), "mode", "valve") {
		requireSuccess(t, err)
		payloads = append(payloads, string(order.Payload))
	}
	if slices.Sort(payloads); !slices.Equal(payloads, []string{"", "boil"}) {
		t.Errorf("current payloads %q, expected the heads that the station had missed", payloads)
	}
}

func TestServedChainIsTheOneOnDisk(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	gateway := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, gateway)
	station.FileSystem = failingOpenFileSystem{beforeOpen: func(_ string, flag int) error {
		if isFull.Load() && flag&os.O_CREATE != 0 {
			return syscall.ENOSPC
		}
		return nil
	}}
	station.start().waitForOrderCount(0)
	isFull.Store(true)
	_, rotation := network.Rotate(credentials.RotationOptions{})
	_, err := gateway.PublishRotation(t.Context(), rotation, chain.RotationOptions{})
	requireSuccess(t, err)
	station.waitForStatus("relaying under the rotation", func(client.Status) (isRelaying bool) {
		station.Call(func(_ time.Duration, core *peer.Peer) { isRelaying = core.Chain().Generation() == 2 })
		return isRelaying
	})
	requireServedGeneration := func(expected uint32) {
		t.Helper()
		text, err := station.client.GetChain(t.Context())
		requireSuccess(t, err)
		served, err := record.ParseChain(text)
		if requireSuccess(t, err); served.Generation() != expected {
			t.Fatalf("generation %d, expected %d", served.Generation(), expected)
		}
	}
	requireServedGeneration(1)
	isFull.Store(false)
	station.waitForStatus("the saved rotation", func(status client.Status) bool { return status.Generation == 2 })
	requireServedGeneration(2)
}
