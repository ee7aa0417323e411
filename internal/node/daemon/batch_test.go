package daemon

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestOrdersOfOneRequestShareTheirSyncsAndKeepTheirSequence(t *testing.T) {
	t.Parallel()
	var syncCount atomic.Int64
	station := startStation(t, func(p *testPeer) {
		p.FileSystem = &hookedFileSystem{beforeSync: func() error { syncCount.Add(1); return nil }}
	})
	const refusedIndex = 7
	var request client.StoreRequest
	for index := range client.MaxStoreCount {
		file := network.NewOrder(fmt.Sprint("gate/", index), time.Now().UnixMilli(), nil).File
		if index == refusedIndex {
			file = network.Sign(file, 0)
		}
		request.Orders = append(request.Orders, string(file.Armor()))
	}
	syncCount.Store(0)
	results, err := station.client.StoreOrders(t.Context(), request)
	if requireSuccess(t, err); syncCount.Load() >= client.MaxStoreCount/2 {
		t.Errorf("%d syncs for %d orders, expected them to share a few", syncCount.Load(), len(results))
	}
	if failure := results[refusedIndex].Failure; failure == nil || failure.Code != client.CodeRefused {
		t.Errorf("result %+v of an order with one signature, expected %s", results[refusedIndex], client.CodeRefused)
	}
	isSameOrder := func(result client.StoreResult, order client.Order) bool {
		return result.ID == order.ID && result.Failure == nil
	}
	if log := station.readLog(); !slices.EqualFunc(slices.Delete(results, refusedIndex, refusedIndex+1), log, isSameOrder) {
		t.Errorf("log %+v, expected the orders of %+v", log, results)
	}
	for code, orders := range map[client.Code][]string{
		client.CodeTooLarge: append(request.Orders, request.Orders[0]), client.CodeRefused: {string(network.Revoke(record.DeviceKey{1}).Armor())},
	} {
		if _, err := station.client.StoreOrders(t.Context(), client.StoreRequest{Orders: orders}); !client.HasCode(err, code) {
			t.Errorf("error %v, expected %s", err, code)
		}
	}
}
