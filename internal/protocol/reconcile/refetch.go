package reconcile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxRefetchBytes of evicted orders are fetched again for one client at a time. That is a third of what memory holds.
	maxRefetchBytes = 4 << 20
	// One link can have an order fetched again maxRefetchCount times, which limits what a hostile client costs the downlink.
	maxRefetchCount = 3
)

// refetch tracks the orders that a client lacks, and that this peer has evicted because its disk has failed.
type refetch struct {
	dueIDs    []record.OrderID
	byteCount int // of dueIDs
	// lastListedID is fetched last. Digests omit an order while it is fetched,
	// and this one shows the client that it still lacks some.
	lastListedID record.OrderID
	counts       map[record.OrderID]int
}

// noteEvictedOrders records the evicted orders that answer lists or omits as pruned.
func (r *Reconciler) noteEvictedOrders(now time.Duration, p *partner, answer *Answer) {
	state := &p.service.refetch
	for index := range answer.Ranges {
		for prunedIndex, entry := range answer.Ranges[index].prunedEntries {
			if prunedIndex < maxPrunedEntries {
				state.lastListedID = entry.ID
			}
			isAllowed := state.byteCount < maxRefetchBytes && state.counts[entry.ID] < maxRefetchCount
			if isAllowed && r.orderSet.IsEvicted(entry.ID) && !slices.Contains(state.dueIDs, entry.ID) {
				state.dueIDs, state.byteCount = append(state.dueIDs, entry.ID), state.byteCount+orderset.EstimateWriteBytes(entry)
				r.active.Put(p.link, p)
				r.wakeAt(now)
			}
		}
	}
}

// sendEvictedOrders tells a new partner of evicted orders that are being fetched again. Digests and answers omit
// those, which lasts as long as no source is in reach.
func (r *Reconciler) sendEvictedOrders(p *partner) {
	var result RangeAnswer
	for _, entry := range r.orderSet.ListRefetchingEvicted(maxUnavailableCount) {
		result.Entries = append(result.Entries, ListedEntry{Listing: describeEntry(&entry), IsPruned: true})
	}
	if len(result.Entries) > 0 {
		answer := Answer{Ranges: []RangeAnswer{result}}
		p.link.Send(link.Message{Kind: KindEvicted, Priority: link.PriorityOrder, Body: answer.Encode()})
	}
}

// HandlePrunedOrderRequested tells the client on l that entry is pruned. It may have been listed earlier, and the
// client's comparisons then count it as known.
func (r *Reconciler) HandlePrunedOrderRequested(now time.Duration, l *link.Link, entry *orderset.Entry) {
	p, prefix := r.partners.Get(l), entry.ID.Prefix()
	if p == nil || !p.getService().denialBudget.Take(now, 1) || l.IsPending(KindEvicted, prefix) ||
		r.isRefusedBy(p, entry) || r.HasBetterSources(now, l) {
		return
	}
	answer := Answer{Ranges: []RangeAnswer{{Entries: []ListedEntry{{Listing: describeEntry(entry), IsPruned: true}}}}}
	l.Send(link.Message{Kind: KindEvicted, Priority: link.PriorityOrder, Body: answer.Encode(), Key: prefix})
}

func (r *Reconciler) handleEvictedOrders(now time.Duration, p *partner, body []byte) error {
	answer, err := DecodeAnswer(body)
	if err != nil || len(answer.Ranges) == 0 {
		return err
	}
	for _, entry := range answer.Ranges[0].Entries {
		r.addUnavailable(p, entry)
		r.transfer.WithdrawClaim(now, p.link, entry.ID.Prefix())
	}
	r.wakeAt(now)
	return nil
}

// refetchEvictedOrders waits until p has fetched what is in memory, since those orders make room.
func (r *Reconciler) refetchEvictedOrders(now time.Duration, p *partner) {
	if p.service == nil || len(p.service.refetch.dueIDs) == 0 {
		return
	}
	if now < p.servedUntil || r.transfer.IsBusy(now, p.link) {
		r.wakeAt(now + pollInterval)
		return
	}
	state := &p.service.refetch
	if state.counts == nil {
		state.counts = map[record.OrderID]int{}
	}
	if len(state.dueIDs) > 1 {
		state.dueIDs = slices.DeleteFunc(state.dueIDs, func(id record.OrderID) bool { return id == state.lastListedID })
	}
	for _, id := range state.dueIDs {
		state.counts[id]++
	}
	r.orderSet.RefetchEvicted(now, state.dueIDs)
	state.dueIDs, state.byteCount = nil, 0
}
