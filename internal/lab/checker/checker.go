// Package checker judges a run from what was published and what each peer's log and consumer were handed.
// It never reads a peer's own counters, and serves both the simulator and the cluster runner.
package checker

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The promises that a run is checked against.
const (
	LiveTimeout    = 30 * time.Second
	CatchUpTimeout = 120 * time.Second
	// Retention is the age above which a returning peer is not owed an order.
	Retention = 30 * 24 * time.Hour
	// MaxSmallPayloadSize is the largest payload whose live deadline a slow link does not extend.
	MaxSmallPayloadSize = 1000
	// OrderOverhead is added to the payload size in the ideal queue and in the delivered bytes.
	OrderOverhead = 300
)

// Checker collects the record of one run. Times are scenario times.
//
// The Record methods that take a peerIndex may run concurrently for different peers. Every other call needs exclusive access.
type Checker struct {
	// OnPair, unless it is nil, observes each pair that Evaluate counts in the latencies.
	OnPair func(Pair)

	plan      *scenario.Plan
	orders    []orderRecord
	indexByID map[[32]byte]int32
	rotations []entry
	peers     []peerRecord
	// heldHistoryCounts is Plan.CountHeldHistory for each group.
	heldHistoryCounts []int
	isLogOnly         bool
}

// entry is the peer that was handed a record, and when.
type entry struct {
	peerIndex int
	at        time.Duration
}

type orderRecord struct {
	id, payloadHash [32]byte
	// entry decides who has the live deadline, and lastEntry is the latest publication.
	entry, lastEntry entry
	isRefused        bool
	// confirmation is nil until an entry peer reports success.
	confirmation *entry
}

type peerRecord struct {
	// Each list is in time order.
	deliveries, headers          []delivery
	handouts                     []handout
	skips                        []skip
	interruptions, startTimeouts []time.Duration
	// findings holds the violations that need no other peer's record.
	findings   findings
	isExcluded bool
}

type delivery struct {
	at         time.Duration
	orderIndex int32
}

// New returns a checker that assumes the entry peers of plan.Actions.
func New(plan *scenario.Plan) *Checker {
	c := &Checker{
		plan: plan, orders: make([]orderRecord, len(plan.Orders)), indexByID: make(map[[32]byte]int32, len(plan.Orders)),
		rotations: make([]entry, len(plan.Rotations)), peers: make([]peerRecord, len(plan.Peers)),
	}
	for _, action := range plan.Actions {
		switch action.Type {
		case scenario.ActionPublish:
			c.orders[action.Index] = orderRecord{entry: entry{action.Peer, action.At}, lastEntry: entry{action.Peer, action.At}}
		case scenario.ActionRotate:
			c.rotations[action.Index] = entry{action.Peer, action.At}
		}
	}
	for groupIndex := range plan.Scenario.Groups {
		c.heldHistoryCounts = append(c.heldHistoryCounts, plan.CountHeldHistory(groupIndex))
	}
	return c
}

// NewLogOnly is New for a run without consumers, in which an order arrives when it is in the log.
func NewLogOnly(plan *scenario.Plan) *Checker {
	c := New(plan)
	c.isLogOnly = true
	return c
}

// RecordOrder records the ID and the payload's SHA-256 of plan.Orders[orderIndex], history included,
// as the true administrators signed it. It precedes every delivery of that order.
func (c *Checker) RecordOrder(orderIndex int, id, payloadHash [32]byte) {
	c.orders[orderIndex].id, c.orders[orderIndex].payloadHash = id, payloadHash
	c.indexByID[id] = int32(orderIndex)
}

// RecordEntry records that an order was published again, at action.Peer, because its entry peer stopped before it
// confirmed. That peer becomes the entry peer if the live period has not ended. A rotation keeps its first entry peer,
// whose log it seals.
func (c *Checker) RecordEntry(action scenario.Action) {
	if action.Type != scenario.ActionPublish {
		return
	}
	order := &c.orders[action.Index]
	if order.lastEntry = (entry{action.Peer, action.At}); action.At < c.plan.Orders[action.Index].At+LiveTimeout {
		order.entry = order.lastEntry
	}
}

// RecordConfirmation records that action.Peer told the publisher, by action.At, that an order is on other peers' disks.
func (c *Checker) RecordConfirmation(action scenario.Action) {
	if action.Type == scenario.ActionPublish {
		c.orders[action.Index].confirmation = &entry{action.Peer, action.At}
	}
}

// RecordRefusal records that the entry peer refused an order.
func (c *Checker) RecordRefusal(orderIndex int) { c.orders[orderIndex].isRefused = true }

// ExcludePeer records that nothing is known about a peer, because its machine was lost. It is not judged, and
// an order that entered there is owed to other peers only if one of them delivered it.
func (c *Checker) ExcludePeer(peerIndex int) { c.peers[peerIndex].isExcluded = true }

// FindOrder returns the index of a recorded order, and the SHA-256 of its payload.
func (c *Checker) FindOrder(id [32]byte) (orderIndex int, payloadHash [32]byte, found bool) {
	index, found := c.indexByID[id]
	if !found {
		return 0, [32]byte{}, false
	}
	return int(index), c.orders[index].payloadHash, true
}

// RecordDelivery records that an order is in a peer's log. The calls for one peer are in
// time order, and leave out the history that its disk started with.
func (c *Checker) RecordDelivery(peerIndex int, at time.Duration, id, payloadHash [32]byte) {
	if orderIndex, isValid := c.checkValidity(peerIndex, at, id, payloadHash); isValid {
		c.peers[peerIndex].deliveries = append(c.peers[peerIndex].deliveries, delivery{at, orderIndex})
	}
}

// checkValidity counts a violation unless the administrators signed the order. It reports false for every order at a hostile peer.
func (c *Checker) checkValidity(peerIndex int, at time.Duration, id, payloadHash [32]byte) (orderIndex int32, isValid bool) {
	if !c.plan.GetGroup(peerIndex).IsHonest() {
		return 0, false
	}
	index, expectedHash, found := c.FindOrder(id)
	if !found || payloadHash != expectedHash {
		findings := &c.peers[peerIndex].findings
		findings.add(&findings.Invalid, "invalid: peer %d delivered %x at %v, which was not published with that payload", peerIndex, id[:8], at)
		return 0, false
	}
	return int32(index), true
}

// RecordForgery records that an honest peer sent order data that the administrators did not sign.
func (c *Checker) RecordForgery(peerIndex int, at time.Duration) {
	findings := &c.peers[peerIndex].findings
	findings.add(&findings.RelayedForgery, "relayed_forgery: peer %d sent forged order data at %v", peerIndex, at)
}

// RecordRestart compares a peer's log after a restart with the deliveries that were recorded on the same
// disk before the time at. isHeld reports whether the log has an order.
func (c *Checker) RecordRestart(peerIndex int, at time.Duration, isHeld func(id [32]byte) bool) {
	peer := &c.peers[peerIndex]
	for _, disk := range c.listDisks(peerIndex) {
		if !disk.contains(at) {
			continue
		}
		for _, delivery := range peer.deliveries {
			if delivery.at >= disk.Start && delivery.at <= at && !isHeld(c.orders[delivery.orderIndex].id) {
				peer.findings.add(&peer.findings.Lost, "lost: peer %d lacks order %d after its start at %v", peerIndex, delivery.orderIndex, at)
			}
		}
	}
}

// diskPeriod is the period in which a peer uses one disk.
type diskPeriod struct {
	scenario.Interval
	// historyCount is the number of the oldest orders that the disk starts with.
	historyCount int
	// fencedAt is the disk's first start, or -scenario.Forever for one that has recorded the history.
	fencedAt time.Duration
}

func (c *Checker) listDisks(peerIndex int) []diskPeriod {
	peer := &c.plan.Peers[peerIndex]
	historyCount := c.heldHistoryCounts[peer.GroupIndex]
	disks := []diskPeriod{{scenario.Interval{Start: -scenario.Forever, End: scenario.Forever}, historyCount, -scenario.Forever}}
	if c.plan.HistoryCount == 0 && len(peer.Running) > 0 {
		disks[0].fencedAt = peer.Running[0].Start
	}
	for _, reset := range peer.DiskResets {
		disks[len(disks)-1].End = reset.At
		next := diskPeriod{Interval: scenario.Interval{Start: reset.At, End: scenario.Forever}, fencedAt: reset.At}
		if reset.Disk == scenario.DiskOld {
			next.historyCount = historyCount
		}
		disks = append(disks, next)
	}
	return disks
}

// wasHeld reports whether an order was in a peer's log at a time.
func (c *Checker) wasHeld(peerIndex, orderIndex int, at time.Duration) bool {
	disks := c.listDisks(peerIndex)
	disk := disks[slices.IndexFunc(disks, func(disk diskPeriod) bool { return at < disk.End })]
	return orderIndex < disk.historyCount || slices.ContainsFunc(c.peers[peerIndex].deliveries, func(d delivery) bool {
		return int(d.orderIndex) == orderIndex && d.at >= disk.Start && d.at <= at
	})
}

func (d diskPeriod) contains(at time.Duration) bool { return at >= d.Start && at < d.End }
