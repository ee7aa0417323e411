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
	"marrowbasin.example/quorumcast/record"
)

const (
	// The orders that are fetched again after their pruning take about the disk cap divided by refetchCapDivisor.
	refetchCapDivisor = 4
	// After firstRefetchTimeout, a request yields to the other orders. The timeout doubles up to maxRefetchDoublings times.
	firstRefetchTimeout = 30 * time.Second
	maxRefetchDoublings = 10
	// A request fails once neighbors have answered for unavailableTimeout that they cannot serve orders. It is not repeated for refetchBackoff.
	unavailableTimeout = time.Minute
	refetchBackoff     = time.Hour
)

// refetcher selects the pruned setpoints that are fetched again, and kept, at one time. It is safe for concurrent use.
type refetcher struct {
	diskCap int64 // bytes; 0 = unlimited

	mutex sync.Mutex
	// requests has an element for each of awaitedIDs, the pruned orders among the candidates.
	requests   map[record.OrderID]refetchRequest
	awaitedIDs []record.OrderID
	failedAt   map[record.OrderID]time.Time
}

type refetchRequest struct {
	deadline            time.Time // zero unless the order is selected
	timeoutCount        int
	unavailableDuration time.Duration
}

// selectOrders gives each consumer an equal share, and at least one order, so that a stopped one delays no other. It sorts each of lists.
func (r *refetcher) selectOrders(lists [][]delivery.RefetchCandidate) map[record.OrderID]store.Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// An order that failed comes last, since its retries may never end. Otherwise a stored one comes first.
	getRank := func(candidate delivery.RefetchCandidate) (rank int) {
		if candidate.HasFailed {
			rank = 2
		}
		if candidate.State == store.StatePruned {
			rank++
		}
		return rank
	}
	selected := map[record.OrderID]store.Entry{}
	for _, candidates := range lists {
		slices.SortStableFunc(candidates, func(a, b delivery.RefetchCandidate) int {
			return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(r.requests[a.ID].timeoutCount, r.requests[b.ID].timeoutCount))
		})
		remainingBytes := r.diskCap / refetchCapDivisor / int64(len(lists))
		for _, candidate := range candidates {
			selected[candidate.ID] = candidate.Entry
			if remainingBytes -= int64(candidate.PayloadSize) + recordOverheadSize; r.diskCap != 0 && remainingBytes <= 0 {
				break
			}
		}
	}
	return selected
}

// requestOrders returns the pruned orders of selectOrders, and counts their timeouts.
func (r *refetcher) requestOrders(now time.Time, lists [][]delivery.RefetchCandidate) (ids []record.OrderID) {
	selected := r.selectOrders(lists)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.requests
	r.requests, r.awaitedIDs = map[record.OrderID]refetchRequest{}, nil
	for _, candidate := range slices.Concat(lists...) {
		if _, isListed := r.requests[candidate.ID]; isListed || candidate.State != store.StatePruned {
			continue
		}
		request := previous[candidate.ID]
		if _, isSelected := selected[candidate.ID]; !isSelected {
			request.deadline = time.Time{}
		} else if ids = append(ids, candidate.ID); request.deadline.IsZero() {
			request.deadline = now.Add(firstRefetchTimeout << min(request.timeoutCount, maxRefetchDoublings))
		} else if !now.Before(request.deadline) {
			request.deadline, request.timeoutCount = time.Time{}, request.timeoutCount+1
		}
		r.requests[candidate.ID], r.awaitedIDs = request, append(r.awaitedIDs, candidate.ID)
	}
	return ids
}

// recordUnavailable adds damageCheckInterval to the requests of ids, and reports whether one of them has failed.
func (r *refetcher) recordUnavailable(now time.Time, ids []record.OrderID) (hasFailure bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failedAt == nil {
		r.failedAt = map[record.OrderID]time.Time{}
	}
	for _, id := range ids {
		request := r.requests[id]
		if request.unavailableDuration += damageCheckInterval; request.unavailableDuration >= unavailableTimeout {
			r.failedAt[id], hasFailure = now, true
		}
		r.requests[id] = request
	}
	return hasFailure
}

// resetUnavailable restarts unavailableTimeout for every request.
func (r *refetcher) resetUnavailable() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, request := range r.requests {
		request.unavailableDuration = 0
		r.requests[id] = request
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

func (d *Daemon) listPrunedProblems() []client.Problem {
	ids := d.refetcher.listAwaitedIDs()
	if len(ids) == 0 {
		return nil
	}
	return []client.Problem{{Code: client.ProblemLogDamaged, Message: fmt.Sprintf(
		"%d current setpoints, such as %s, are needed, and storage.max_mib pruned them earlier; they are fetched from neighbors as space allows; "+
			"if the neighbors have pruned them too, they are skipped", len(ids), ids[0])}}
}
