package fleet

import (
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

const (
	// maxTextSize is the length to which a payload is cut.
	maxTextSize = 256
	// Of one subject and target, keptOrderCount orders are kept, and up to maxKeptOrderCount if they need attention.
	keptOrderCount    = 16
	maxKeptOrderCount = survey.MaxOrderCount
	// recentPeriod is how long a replaced command or an expired order can need attention. A station reports it about as long.
	recentPeriod = 24 * time.Hour
	// everyDevice is the target of an order without targets.
	everyDevice = ""
	// maxCachedOrderCount bounds ownOrders, since the stations of a group would each hold all of its orders.
	maxCachedOrderCount = 64
	// prefixLength is the number of digits by which a receipt names an order.
	prefixLength = 16
)

// order has at most maxTextSize bytes of its payload.
type order struct {
	client.Order
	prefix uint64
	// index is that of the peer's record of results, or 0 until the peer has listed it.
	index       uint32
	payloadSize int
	isText      bool
	// isUnsealed means that a seal omits the order. isOld is set recentPeriod after its arrival, and isEnded as long after its expiry.
	isUnsealed, isOld, isEnded  bool
	hasUnknownTarget, isRemoved bool
	// isRequested means that a user has asked for the results of this order.
	isRequested bool
	// counts covers the stations that it targets. It is a head at headCount of them, and at followedCount a command follows it.
	counts                                    coverage.Counts
	headCount, followedCount, noConsumerCount int
	// It needs attention at openCount of them, and has failed at failedCount of those.
	openCount, failedCount int
}

// parsePrefix returns 0, which no order has, unless id starts with prefixLength hexadecimal digits.
func parsePrefix(id string) (prefix uint64) {
	if len(id) >= prefixLength {
		prefix, _ = strconv.ParseUint(id[:prefixLength], 16, 64)
	}
	return prefix
}

func newOrder(delivered client.Order) *order {
	o := &order{Order: delivered, prefix: parsePrefix(delivered.ID), payloadSize: len(delivered.Payload), isText: utf8.Valid(delivered.Payload)}
	o.Payload = slices.Clone(o.Payload[:min(o.payloadSize, maxTextSize)])
	return o
}

func (o *order) listTargets() []string {
	if len(o.TargetGroups) == 0 {
		return []string{everyDevice}
	}
	return o.TargetGroups
}

func (o *order) needsAttention() bool {
	return !o.isEnded && (o.openCount > 0 || o.noConsumerCount > 0)
}

// needsOwnResult reports whether a successor cannot stand for the order: it is a recent command, or has missed its seal.
func (o *order) needsOwnResult() bool { return o.isUnsealed || o.OneShot && !o.isOld && !o.Abandoned }

// compareOrders sorts by subject, and then by descending rank.
func compareOrders(a, b *order) int {
	if a.Subject != b.Subject {
		return strings.Compare(a.Subject, b.Subject)
	}
	return strings.Compare(b.Rank, a.Rank)
}

// headFilter selects the heads among the orders of one subject and station, which it gets by descending rank.
type headFilter struct {
	hasCommand bool
	// setpoint is the lowest setpoint or tombstone so far.
	setpoint *order
}

func (h *headFilter) acceptOrder(o *order) (isHead bool) {
	if o.Abandoned || o.isUnsealed {
		return false
	}
	if isHead = h.setpoint == nil && (!o.OneShot || !h.hasCommand); o.OneShot {
		h.hasCommand = true
	} else {
		h.setpoint = o
	}
	return isHead
}

// orderLog indexes the orders of the peer's log. Each list of a station's orders has those of one subject together,
// by descending rank. Callers must not modify the lists.
type orderLog struct {
	cursor string
	// orders is in the sequence of the log, and includes some that are removed.
	orders   []*order
	byPrefix map[uint64]*order
	byTarget map[string]map[string][]*order
	// broadcasts has the orders to every device, sorted by compareOrders. The other two ascend, and include removed ones.
	broadcasts         []*order
	broadcastTimes     []time.Time
	broadcastSequences []uint64
	// broadcastIndexes has their known indexes, in ascending order. It includes those that were removed since the last recount.
	broadcastIndexes []uint32
	// wasListed has the prefixes of all orders, including the removed ones.
	wasListed map[uint64]bool
	// revision is replaced by each change of byTarget. As a pointer, it also differs between two logs.
	revision *byte
}

// ownOrders is the result of listOwnOrders for one station, and is valid while its log has revision.
type ownOrders struct {
	revision *byte
	orders   []*order
	overlaps []string
}

func newOrderLog() orderLog {
	return orderLog{byPrefix: map[uint64]*order{}, byTarget: map[string]map[string][]*order{}, wasListed: map[uint64]bool{}}
}

// selectSurplus returns, for each target of added, the order to forget for it, or nil. That is never a head, and one for which
// mayNeedAttention is true only at the limit.
func (l *orderLog) selectSurplus(added *order, mayNeedAttention func(*order) bool) (surplus []*order) {
	for _, target := range added.listTargets() {
		orders := l.byTarget[target][added.Subject]
		var heads headFilter
		var lowest, lowestSettled *order
		for index, o := range orders {
			if !heads.acceptOrder(o) && index+1 >= keptOrderCount {
				if lowest = o; !mayNeedAttention(o) {
					lowestSettled = o
				}
			}
		}
		if lowestSettled != nil || len(orders) < maxKeptOrderCount {
			lowest = lowestSettled
		}
		surplus = append(surplus, lowest)
	}
	return surplus
}

// replaceOrder returns orders with added, and without removed. added may replace an entry that a pin has abandoned.
func replaceOrder(orders []*order, removed, added *order) []*order {
	orders = slices.DeleteFunc(orders, func(o *order) bool { return o == removed || o.prefix == added.prefix })
	index, _ := slices.BinarySearchFunc(orders, added, compareOrders)
	return slices.Insert(orders, index, added)
}

// insertOrder takes the result of selectSurplus.
func (l *orderLog) insertOrder(added *order, surplus []*order) {
	if earlier := l.byPrefix[added.prefix]; earlier != nil {
		earlier.isRemoved = true
	}
	l.cursor, l.byPrefix[added.prefix], l.orders = added.Cursor, added, append(l.orders, added)
	l.wasListed[added.prefix], l.revision = true, new(byte)
	for index, target := range added.listTargets() {
		if l.byTarget[target] == nil {
			l.byTarget[target] = map[string][]*order{}
		}
		removed := surplus[index]
		l.byTarget[target][added.Subject] = replaceOrder(l.byTarget[target][added.Subject], removed, added)
		if removed != nil && !slices.ContainsFunc(removed.listTargets(), func(other string) bool { return slices.Contains(l.byTarget[other][added.Subject], removed) }) {
			removed.isRemoved = true
			delete(l.byPrefix, removed.prefix)
		}
	}
	if len(added.TargetGroups) == 0 {
		l.broadcasts, l.broadcastSequences = replaceOrder(l.broadcasts, surplus[0], added), append(l.broadcastSequences, added.Sequence)
		l.broadcastTimes = slices.Insert(l.broadcastTimes, l.countBroadcasts(added.DeliveredAt.Time), added.DeliveredAt.Time)
	}
	if len(l.orders) > 2*len(l.byPrefix) {
		l.orders = slices.DeleteFunc(l.orders, func(o *order) bool { return o.isRemoved })
	}
}

// loadOrder is for a log whose orders have no counts yet. It keeps each one that could need attention.
func (l *orderLog) loadOrder(delivered client.Order) {
	added := newOrder(delivered)
	added.isOld = time.Since(added.DeliveredAt.Time) > recentPeriod
	l.insertOrder(added, l.selectSurplus(added, (*order).needsOwnResult))
}

// addBroadcastIndex reports whether index is the highest, so that the others keep their positions.
func (l *orderLog) addBroadcastIndex(index uint32) (isLast bool) {
	position, isFound := slices.BinarySearch(l.broadcastIndexes, index)
	if isLast = position == len(l.broadcastIndexes); !isFound {
		l.broadcastIndexes = slices.Insert(l.broadcastIndexes, position, index)
	}
	return isLast
}

// countBroadcasts returns the number of orders to every device that arrived before end.
func (l *orderLog) countBroadcasts(end time.Time) int {
	return sort.Search(len(l.broadcastTimes), func(index int) bool { return !l.broadcastTimes[index].Before(end) })
}

// listSubjectOrders returns the orders of subject that target s.
func (l *orderLog) listSubjectOrders(s *station, subject string) []*order {
	orders := l.byTarget[everyDevice][subject]
	for _, target := range s.targets {
		if more := l.byTarget[target][subject]; len(orders) == 0 {
			orders = more
		} else if len(more) > 0 {
			orders = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(orders, more)), compareOrders))
		}
	}
	return orders
}

// listOwnOrders returns the orders of the subjects in which s is targeted by name or group.
// overlaps lists, sorted, those of these subjects that also have an order to every device.
func (l *orderLog) listOwnOrders(s *station) (orders []*order, overlaps []string) {
	if s.own.revision != nil && s.own.revision == l.revision {
		return s.own.orders, s.own.overlaps
	}
	if orders, overlaps = l.collectOwnOrders(s); len(orders) <= maxCachedOrderCount {
		s.own = ownOrders{l.revision, orders, overlaps}
	}
	return orders, overlaps
}

func (l *orderLog) collectOwnOrders(s *station) (orders []*order, overlaps []string) {
	for _, target := range s.targets {
		for subject, more := range l.byTarget[target] {
			if orders = append(orders, more...); len(l.byTarget[everyDevice][subject]) > 0 {
				orders, overlaps = append(orders, l.byTarget[everyDevice][subject]...), append(overlaps, subject)
			}
		}
	}
	slices.SortFunc(orders, compareOrders)
	slices.Sort(overlaps)
	return slices.Compact(orders), slices.Compact(overlaps)
}

// listBroadcasts returns the orders that listOwnOrders omits.
func (l *orderLog) listBroadcasts(overlaps []string) []*order {
	if len(overlaps) == 0 {
		return l.broadcasts
	}
	return slices.DeleteFunc(slices.Clone(l.broadcasts), func(o *order) bool { return slices.Contains(overlaps, o.Subject) })
}

// listOrders returns every order that targets s.
func (l *orderLog) listOrders(s *station) []*order {
	orders, overlaps := l.listOwnOrders(s)
	return slices.Concat(orders, l.listBroadcasts(overlaps))
}
