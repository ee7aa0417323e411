package cli

import (
	"context"
	"sync"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// maxBundleSize keeps the armored orders of one request far below the peer's backlog of writes.
const maxBundleSize = 1 << 20

// bundleOrders makes the publishers of consecutive orders among files share one request, and so the peer's syncs.
// Each falls back to its own request if the peer refuses the shared one, as an earlier release does.
func bundleOrders(ctx context.Context, peer *client.Client, files []*record.File, publishers []publishFunc) []publishFunc {
	for start := 0; start < len(files); {
		var request client.StoreRequest
		end, size := start, 0
		for ; end < min(len(files), start+client.MaxStoreCount) && files[end].Header() != nil && size < maxBundleSize; end++ {
			request.Orders = append(request.Orders, string(files[end].Armor()))
			size += len(request.Orders[end-start])
		}
		bundled := publishers[start:end]
		if start = max(end, start+1); len(bundled) < 2 {
			continue
		}
		storeOrders := sync.OnceValues(func() ([]client.StoreResult, error) { return peer.StoreOrders(ctx, request) })
		for offset, publishAlone := range bundled {
			bundled[offset] = func() (client.PublishResult, error) {
				results, err := storeOrders()
				if err != nil || len(results) != len(request.Orders) {
					return publishAlone()
				} else if failure := results[offset].Failure; failure != nil {
					return client.PublishResult{}, failure
				}
				return results[offset].PublishResult, nil
			}
		}
	}
	return publishers
}
