package daemon

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/record"
)

// refetchOverSlowLink returns an error unless one of orderCount pruned orders arrives within twice its transmit time.
// It models the core: the link serves the first request at its full rate, and an order that is no longer
// requested loses its pieces, as in Peer.SetDamagedOrders.
func refetchOverSlowLink(orderCount byte) error {
	const payloadSize, bytesPerSecond = 60000, 1200
	const timeoutSeconds = 2 * payloadSize / bytesPerSecond
	r := refetcher{diskCap: 1 << 20}
	var candidates []delivery.RefetchCandidate
	for index := range orderCount {
		candidates = append(candidates, delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{index}, PayloadSize: payloadSize, State: store.StatePruned}})
	}
	receivedBytes := map[record.OrderID]int{}
	for second := range int64(timeoutSeconds) {
		ids := r.requestOrders(time.Unix(second, 0), [][]delivery.RefetchCandidate{slices.Clone(candidates)})
		maps.DeleteFunc(receivedBytes, func(id record.OrderID, _ int) bool { return !slices.Contains(ids, id) })
		availabilities := map[record.OrderID]reconcile.Availability{}
		for _, id := range ids {
			availabilities[id] = reconcile.AvailabilityTransferring
		}
		r.recordAvailabilities(time.Unix(second, 0), availabilities)
		if receivedBytes[ids[0]] += bytesPerSecond; receivedBytes[ids[0]] >= payloadSize {
			return nil
		}
	}
	return fmt.Errorf("none of %d orders arrived in %d s", orderCount, timeoutSeconds)
}

func TestRefetchOnASlowLinkKeepsItsProgress(t *testing.T) {
	if err := refetchOverSlowLink(2); err != nil {
		t.Error(err)
	}
	if err := refetchOverSlowLink(20); err != nil {
		t.Error(err)
	}
}

func TestNewOrderDisplacesNoTransferOfAPrunedOne(t *testing.T) {
	r := refetcher{diskCap: 1 << 20}
	pruned := delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{1}, PayloadSize: 60000, State: store.StatePruned}}
	stored := delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{2}, PayloadSize: 1 << 18}}
	for availability, expectedCount := range map[reconcile.Availability]int{reconcile.AvailabilityTransferring: 1, reconcile.AvailabilityPending: 0} {
		r.requestOrders(time.Unix(0, 0), [][]delivery.RefetchCandidate{{pruned}})
		r.recordAvailabilities(time.Unix(0, 0), map[record.OrderID]reconcile.Availability{pruned.ID: availability})
		if ids := r.requestOrders(time.Unix(1, 0), [][]delivery.RefetchCandidate{{pruned, stored}}); len(ids) != expectedCount {
			t.Errorf("availability %d: requests %v, expected %d", availability, ids, expectedCount)
		}
	}
}

// retryFailedOrders returns an error unless each of orderCount failed orders is selected within an hour. Their retries
// never succeed. A selected order is stored at once, and any other is pruned, as in Daemon.pruneLog.
func retryFailedOrders(orderCount byte) error {
	r := refetcher{diskCap: 1 << 20}
	var candidates []delivery.RefetchCandidate
	for index := range orderCount {
		candidates = append(candidates, delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{index}, PayloadSize: 60000, State: store.StatePruned}, HasFailed: true})
	}
	retried := map[record.OrderID]store.Entry{}
	for second := range int64(3600) {
		lists := [][]delivery.RefetchCandidate{slices.Clone(candidates)}
		r.requestOrders(time.Unix(second, 0), lists)
		selected := r.selectOrders(lists)
		maps.Copy(retried, selected)
		for index, candidate := range candidates {
			candidates[index].State = store.StatePruned
			if _, isSelected := selected[candidate.ID]; isSelected {
				candidates[index].State = store.StateStored
			}
		}
	}
	if len(retried) < len(candidates) {
		return fmt.Errorf("%d of %d failed orders could be retried in an hour", len(retried), orderCount)
	}
	return nil
}

func TestEveryFailedSetpointIsRetriedUnderACap(t *testing.T) {
	if err := retryFailedOrders(4); err != nil {
		t.Error(err)
	}
	if err := retryFailedOrders(13); err != nil {
		t.Error(err)
	}
}

func TestSlowNeighborDoesNotKeepTheShareFromAnother(t *testing.T) {
	r := refetcher{diskCap: 1 << 20}
	var candidates []delivery.RefetchCandidate
	for index := range byte(8) {
		candidates = append(candidates, delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{index}, PayloadSize: 60000}, NeighborSerial: 1})
		if index >= 5 {
			candidates[index].State = store.StatePruned
		}
	}
	shared := candidates[7]
	shared.NeighborSerial = 2
	other := delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{8}, PayloadSize: 60000, State: store.StatePruned}, NeighborSerial: 3}
	lists := [][]delivery.RefetchCandidate{append(candidates, shared, other)}
	if ids := r.requestOrders(time.Unix(0, 0), lists); !slices.Equal(ids, []record.OrderID{shared.ID, other.ID}) {
		t.Errorf("requests %v, expected those of neighbors 2 and 3", ids)
	}
	if selected := r.selectOrders(lists); len(selected) != 5 {
		t.Errorf("%d orders are selected, expected the 5 of the share", len(selected))
	}
}
