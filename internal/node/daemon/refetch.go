package daemon

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/record"
)

const (
	// The orders that are fetched again after their pruning take about the disk cap divided by refetchCapDivisor.
	refetchCapDivisor = 4
	// After firstRefetchTimeout, a request without a transfer, or a stored order that has failed, yields to the other
	// orders. The timeout doubles up to maxRefetchDoublings times.
	firstRefetchTimeout = 30 * time.Second
	maxRefetchDoublings = 10
	// A request fails once its order has had no source for unavailableTimeout. It is not repeated for refetchBackoff.
	unavailableTimeout = time.Minute
	refetchBackoff     = time.Hour
	// After neighborTimeout, an order that a neighbor has requested and not taken ranks like one that has failed.
	neighborTimeout = 10 * time.Minute
)

// refetcher selects the pruned setpoints that are fetched again, and kept, at one time. It is safe for concurrent use.
type refetcher struct {
	diskCap int64 // bytes; 0 = unlimited

	mutex sync.Mutex
	// requests has an element for each candidate that is pruned or has failed.
	requests map[record.OrderID]refetchRequest
	// awaitedIDs are the pruned orders that this peer's own readers await.
	awaitedIDs []record.OrderID
	failedAt   map[record.OrderID]time.Time
}

type refetchRequest struct {
	deadline            time.Time // zero unless the order is selected
	timedOutAt          time.Time
	timeoutCount        int
	isTransferring      bool
	unavailableDuration time.Duration
}

func isPruned(candidate delivery.RefetchCandidate) bool { return candidate.State == store.StatePruned }

// selectOrders gives each of lists an equal share, and at least one order, so that a stopped consumer delays no other. It sorts each of lists.
func (r *refetcher) selectOrders(lists [][]delivery.RefetchCandidate) map[record.OrderID]store.Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// An order that failed comes last, since its retries may never end. Otherwise a stored one comes first.
	getRank := func(candidate delivery.RefetchCandidate) int {
		switch {
		case candidate.HasFailed:
			return 2
		case isPruned(candidate):
			return 1
		}
		return 0
	}
	selected := map[record.OrderID]store.Entry{}
	for _, candidates := range lists {
		slices.SortStableFunc(candidates, func(a, b delivery.RefetchCandidate) int {
			return cmp.Or(cmp.Compare(getRank(a), getRank(b)), r.requests[a.ID].timedOutAt.Compare(r.requests[b.ID].timedOutAt))
		})
		remainingBytes := r.diskCap / refetchCapDivisor / int64(len(lists))
		for index, candidate := range interleaveNeighbors(candidates) {
			// A transfer is not displaced, since it would lose its pieces.
			if r.diskCap == 0 || index == 0 || remainingBytes > 0 || r.requests[candidate.ID].isTransferring {
				selected[candidate.ID] = candidate.Entry
			}
			remainingBytes -= int64(candidate.PayloadSize) + recordOverheadSize
		}
	}
	return selected
}

// interleaveNeighbors returns the first order of each neighbor, then the second of each, and so on, without duplicates.
// So a slow neighbor cannot keep the whole share from the others.
func interleaveNeighbors(candidates []delivery.RefetchCandidate) []delivery.RefetchCandidate {
	var rounds [][]delivery.RefetchCandidate
	counts, isListed := map[uint32]int{}, map[record.OrderID]bool{}
	for _, candidate := range candidates {
		index := counts[candidate.NeighborSerial]
		if counts[candidate.NeighborSerial]++; index == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[index] = append(rounds[index], candidate)
	}
	return slices.DeleteFunc(slices.Concat(rounds...), func(candidate delivery.RefetchCandidate) bool {
		isDuplicate := isListed[candidate.ID]
		isListed[candidate.ID] = true
		return isDuplicate
	})
}

// requestOrders returns the pruned orders of selectOrders, and counts the timeouts.
func (r *refetcher) requestOrders(now time.Time, lists [][]delivery.RefetchCandidate) (ids []record.OrderID) {
	selected := r.selectOrders(lists)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.requests
	r.requests = map[record.OrderID]refetchRequest{}
	for _, candidate := range slices.Concat(lists...) {
		if _, isListed := r.requests[candidate.ID]; isListed || !isPruned(candidate) && !candidate.HasFailed {
			continue
		}
		request := previous[candidate.ID]
		_, isSelected := selected[candidate.ID]
		switch {
		case !isSelected:
			request.deadline = time.Time{}
		case request.deadline.IsZero() || request.isTransferring:
			request.deadline = now.Add(firstRefetchTimeout << min(request.timeoutCount, maxRefetchDoublings))
		case !now.Before(request.deadline):
			request.deadline, request.timedOutAt, request.timeoutCount = time.Time{}, now, request.timeoutCount+1
		}
		if !isPruned(candidate) {
			request.isTransferring, request.unavailableDuration = false, 0
		} else if isSelected {
			ids = append(ids, candidate.ID)
		}
		r.requests[candidate.ID] = request
	}
	return ids
}

// recordAvailabilities takes the state of the requests in one damageCheckInterval, and reports whether one of them has failed.
func (r *refetcher) recordAvailabilities(now time.Time, availabilities map[record.OrderID]reconcile.Availability) (hasFailure bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failedAt == nil {
		r.failedAt = map[record.OrderID]time.Time{}
	}
	for id, availability := range availabilities {
		request := r.requests[id]
		request.isTransferring = availability == reconcile.AvailabilityTransferring
		if availability == reconcile.AvailabilityNone {
			request.unavailableDuration += damageCheckInterval
		} else if availability != reconcile.AvailabilityPending { // An outage may hide the peers that hold the order.
			request.unavailableDuration = 0
		}
		if request.unavailableDuration >= unavailableTimeout {
			r.failedAt[id], hasFailure = now, true
		}
		r.requests[id] = request
	}
	return hasFailure
}

func (r *refetcher) setAwaitedIDs(lists [][]delivery.RefetchCandidate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.awaitedIDs = nil
	isListed := map[record.OrderID]bool{}
	for _, candidate := range slices.Concat(lists...) {
		if isPruned(candidate) && !isListed[candidate.ID] {
			r.awaitedIDs, isListed[candidate.ID] = append(r.awaitedIDs, candidate.ID), true
		}
	}
}

func (r *refetcher) hasFailed(id record.OrderID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.failedAt[id]) < refetchBackoff
}

// requestPrunedOrder is delivery.Config.OnPrunedAwaited.
func (d *Daemon) requestPrunedOrder(id record.OrderID) bool {
	if d.refetcher.hasFailed(id) {
		return false
	}
	sendSignal(d.writer.damageSignal)
	return true
}

func (r *refetcher) listAwaitedIDs() []record.OrderID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.awaitedIDs
}

// listRefetchCandidates includes every current setpoint if there is no disk cap. An earlier cap, such as another owner's, has pruned those.
func (d *Daemon) listRefetchCandidates() [][]delivery.RefetchCandidate {
	lists := d.consumers.ListRefetchCandidates()
	if d.refetcher.diskCap == 0 && d.store.Status().PrunedCount > 0 {
		lists = append(lists, slices.DeleteFunc(d.log.ListPrunedCurrent(), func(candidate delivery.RefetchCandidate) bool { return d.refetcher.hasFailed(candidate.ID) }))
	}
	return lists
}

// appendNeighborCandidates adds one list for all neighbors, if they await an order that is or was pruned. It locks the core.
func (d *Daemon) appendNeighborCandidates(lists [][]delivery.RefetchCandidate) [][]delivery.RefetchCandidate {
	var candidates []delivery.RefetchCandidate
	d.Call(func(now time.Duration, core *peer.Peer) {
		for _, request := range core.ListPrunedRequests(now, d.refetcher.hasFailed) {
			if entry, _ := d.store.FindEntry(request.ID); entry.State == store.StatePruned || entry.Refetched {
				candidates = append(candidates, delivery.RefetchCandidate{
					Entry: entry, HasFailed: now >= request.RequestedAt+neighborTimeout, NeighborSerial: request.ClientSerial,
				})
			}
		}
	})
	if len(candidates) == 0 {
		return lists
	}
	return append(lists, candidates)
}

func (d *Daemon) listPrunedProblems() []client.Problem {
	ids := d.refetcher.listAwaitedIDs()
	if len(ids) == 0 {
		return nil
	}
	return []client.Problem{{Code: client.ProblemLogDamaged, Message: fmt.Sprintf(
		"%d current setpoints, such as %s, are needed, and storage.max_mib pruned them earlier; they are fetched from neighbors as space allows; "+
			"if no neighbor or witness can get them, they are skipped", len(ids), ids[0])}}
}
