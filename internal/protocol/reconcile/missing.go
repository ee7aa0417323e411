package reconcile

import (
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxMissingOrders limits the listed orders that await fetching. Comparisons pause at the limit.
	maxMissingOrders = 16384
	// maxRefusedOrders limits the remembered refusals. The oldest is forgotten first.
	maxRefusedOrders = 2048
	// maxOtherListers limits missingOrder.otherListers. The earliest is forgotten first.
	maxOtherListers = 4
)

// The size classes, in the order in which they are fetched.
const (
	sizeSmall = iota
	sizeMedium
	sizeLarge
	sizeClassCount

	maxMediumPayloadSize = 16 << 10
)

func classifySize(payloadSize int) int {
	switch {
	case payloadSize <= record.MaxInlinePayloadSize:
		return sizeSmall
	case payloadSize <= maxMediumPayloadSize:
		return sizeMedium
	}
	return sizeLarge
}

// missingOrder is an order that a partner has listed and this peer does not hold.
type missingOrder struct {
	ListedEntry
	lister *partner // nil once the order is no longer missing
	// otherListers have listed the ID with another issue time. Either time may be the false one, so all are sources.
	otherListers []*partner
	lastFailed   *partner
	liveUntil    time.Duration // until then, broadcast may fetch it instead; 0 if it has not been deferred

	failureCount uint8
	timeoutCount uint8 // its transfers, other than pieces, that have timed out
	overdueCount uint8 // its transfers that are overdue
	isRequested  bool  // its envelope is on its way, by a transfer that is not overdue
	isDeferred   bool  // broadcast was fetching it at the last check
	isHedged     bool  // it has been requested from two partners at once
	isListerOnly bool  // another partner did not hold it, or never served anything
	isRecent     bool  // see Config.OnRecentOrder
}

func (order *missingOrder) isListedBy(p *partner) bool {
	return p == order.lister || slices.Contains(order.otherListers, p)
}

func (order *missingOrder) addLister(p *partner) {
	if order.isListedBy(p) {
		return
	}
	if len(order.otherListers) == maxOtherListers {
		order.otherListers = slices.Delete(order.otherListers, 0, 1)
	}
	order.otherListers = append(order.otherListers, p)
}

// missingSet holds the missing orders. It holds no memory while it is empty.
type missingSet struct {
	byID          map[record.OrderID]*missingOrder
	bySize        [sizeClassCount][]*missingOrder // newest first
	deferredCount int
	payloadBytes  int64
}

func (s *missingSet) getCount() int { return len(s.byID) }

// countUndeferred returns the number of missing orders that are not left to broadcast.
func (s *missingSet) countUndeferred() int { return s.getCount() - s.deferredCount }

// isBacklogged reports whether more orders are missing than a few lost pushes explain.
func (s *missingSet) isBacklogged() bool { return s.getCount()-s.deferredCount > maxRecentOrders }

func (s *missingSet) find(id record.OrderID) *missingOrder { return s.byID[id] }

// countFrom returns the number of orders whose key is not below key.
func countFrom(orders []*missingOrder, key orderset.Key) int {
	return sort.Search(len(orders), func(i int) bool { return orders[i].getKey().Compare(key) < 0 })
}

func (s *missingSet) add(order *missingOrder) {
	if s.byID == nil {
		s.byID = make(map[record.OrderID]*missingOrder)
	}
	orders := &s.bySize[classifySize(order.PayloadSize)]
	*orders = slices.Insert(*orders, countFrom(*orders, order.getKey()), order)
	s.byID[order.ID] = order
	s.payloadBytes += int64(order.PayloadSize)
	order.lister.listedCount++
}

func (s *missingSet) remove(order *missingOrder) {
	s.setDeferred(order, false)
	order.lister.listedCount--
	order.lister = nil
	s.payloadBytes -= int64(order.PayloadSize)
	if delete(s.byID, order.ID); len(s.byID) == 0 {
		*s = missingSet{}
		return
	}
	// Orders complete near the front, so the entries before the removed one are the ones to move.
	orders := &s.bySize[classifySize(order.PayloadSize)]
	index := slices.Index(*orders, order)
	copy((*orders)[1:], (*orders)[:index])
	(*orders)[0], *orders = nil, (*orders)[1:]
}

func (s *missingSet) setDeferred(order *missingOrder, isDeferred bool) {
	if order.isDeferred {
		s.deferredCount--
	}
	if order.isDeferred = isDeferred; isDeferred {
		s.deferredCount++
	}
}

// visit calls visitOrder for each missing order in keys.
func (s *missingSet) visit(keys orderset.Range, visitOrder func(*missingOrder)) {
	for _, orders := range s.bySize {
		start := countFrom(orders, keys.To)
		for _, order := range orders[start:max(start, countFrom(orders, keys.From))] {
			visitOrder(order)
		}
	}
}

// summarizeKnown summarizes the known orders: those that are held or missing. Comparisons use the known
// orders, so that a second partner does not list what the first has listed.
func (r *Reconciler) summarizeKnown(keys orderset.Range) orderset.Summary {
	summary := r.orderSet.Index().Summarize(keys)
	r.missing.visit(keys, func(order *missingOrder) { summary.Add(&order.ID) })
	return summary
}

// findKnownSplitKey returns a key with about count known orders, and at least that many, from it up to end.
func (r *Reconciler) findKnownSplitKey(end orderset.Key, count int) (orderset.Key, bool) {
	key, found := r.orderSet.Index().FindSplitKey(end, count)
	for _, orders := range r.missing.bySize {
		if index := countFrom(orders, end) + count - 1; index < len(orders) {
			if candidate := orders[index].getKey(); !found || candidate.Compare(key) > 0 {
				key, found = candidate, true
			}
		}
	}
	return key, found
}

// dropMissing gives up on an order. Comparisons that counted it as known are repeated,
// so if it exists and some partner can serve it, it is listed again.
func (r *Reconciler) dropMissing(now time.Duration, order *missingOrder) {
	r.missing.remove(order)
	for _, p := range r.partners.All() {
		if p.isProvisional {
			p.isProvisional, p.residual = false, residual{}
			r.scheduleEvaluation(p, now)
		}
	}
	r.wakeAt(now)
}

// refusal names an order that this peer could not accept although nobody misbehaved.
type refusal struct {
	id record.OrderID
	// source is the serial number of the partner whose copy failed, or anySource if the ID alone decides.
	source int64
}

const anySource = -1

// refusedSet keeps refused orders from being downloaded at every comparison.
type refusedSet struct {
	members map[refusal]struct{}
	queue   []refusal // oldest first
}

func (s *refusedSet) isEmpty() bool { return len(s.queue) == 0 }

func (s *refusedSet) add(member refusal) {
	if _, found := s.members[member]; found {
		return
	}
	if s.members == nil {
		s.members = make(map[refusal]struct{})
	}
	if len(s.queue) == maxRefusedOrders {
		delete(s.members, s.queue[0])
		s.queue = s.queue[1:]
	}
	s.members[member], s.queue = struct{}{}, append(s.queue, member)
}

func (s *refusedSet) contains(id record.OrderID, source *partner) bool {
	if s.isEmpty() {
		return false
	}
	_, isRefused := s.members[refusal{id, anySource}]
	_, isCopyRefused := s.members[refusal{id, int64(source.link.Certificate().Serial)}]
	return isRefused || isCopyRefused
}
