package cli

import (
	"context"
	"slices"
	"sync"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// maxBundleSize keeps the armored orders of one request far below the peer's backlog of writes.
const maxBundleSize = 1 << 20

// sequenceOrders is bundleOrders, but sends an order only once the peer has stored those of files on which it depends.
// Its publishers must be called in sequence. fleet may be nil.
func sequenceOrders(ctx context.Context, peer *client.Client, files []*record.File, publishers []publishFunc, fleet *roster.Roster) (sequenced []publishFunc) {
	var unpublished []*record.File
	for start, end := 0, 0; start < len(files); start = end {
		// This compares all pairs, so it avoids the cost of fleet. A needless split only costs a request.
		for end < min(len(files), start+client.MaxStoreCount) && drafting.CheckDependencies(files[end], files[start:end], nil) == nil {
			end++
		}
		group, groupPublishers := files[start:end], publishers[start:end]
		getPublishers := sync.OnceValue(func() []publishFunc {
			return bundleIndependentOrders(ctx, peer, group, groupPublishers, unpublished, fleet)
		})
		for offset, file := range group {
			sequenced = append(sequenced, func() (client.PublishResult, error) {
				result, err := getPublishers()[offset]()
				if err != nil {
					unpublished = append(unpublished, file)
				}
				return result, err
			})
		}
	}
	return sequenced
}

// bundleIndependentOrders is bundleOrders, but the publisher of an order that depends on one of unpublished only fails.
func bundleIndependentOrders(
	ctx context.Context, peer *client.Client, files []*record.File, publishers []publishFunc, unpublished []*record.File, fleet *roster.Roster,
) []publishFunc {
	publishers, start := slices.Clone(publishers), 0
	for index, file := range files {
		if err := drafting.CheckDependencies(file, unpublished, fleet); err != nil {
			copy(publishers[start:], bundleOrders(ctx, peer, files[start:index], publishers[start:index]))
			publishers[index], start = func() (client.PublishResult, error) { return client.PublishResult{}, err }, index+1
		}
	}
	copy(publishers[start:], bundleOrders(ctx, peer, files[start:], publishers[start:]))
	return publishers
}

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
