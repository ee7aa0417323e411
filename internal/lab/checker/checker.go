// Package checker judges a run from what was published and what each peer's application was handed.
// It never reads a peer's own counters, and serves both the simulator and the cluster runner.
package checker

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The promises that a run is checked against.
const (
	LiveTimeout    = 30 * time.Second
	CatchUpTimeout = 120 * time.Second
	// Retention is the age above which a returning peer is not owed an order.
	Retention = 30 * 24 * time.Hour
	// maxSmallPayloadSize is the largest payload whose live deadline a slow link does not extend.
	maxSmallPayloadSize = 1000
	// OrderOverhead is added to the payload size in the ideal queue and in the delivered bytes.
	OrderOverhead = 300
)

// Checker collects the record of one run. Times are scenario times.
//
// Calls of RecordDelivery and RecordRestart for different peers may run concurrently with each other.
// Every other call needs exclusive access.
type Checker struct {
	plan      *scenario.Plan
	orders    []orderRecord
	indexByID map[[32]byte]int32
	rotations []entry
	peers     []peerRecord
	// heldHistoryCounts is Plan.CountHeldHistory for each group.
	heldHistoryCounts []int
}

// entry is the peer that was handed a record, and when.
type entry struct {
	peerIndex int
	at        time.Duration
}

type orderRecord struct {
	id, payloadHash [32]byte
	entry           entry
	isRefused       bool
}

type peerRecord struct {
	deliveries              []delivery // in time order
	invalidCount, lostCount int
	isExcluded              bool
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
		c.RecordEntry(action)
	}
	for groupIndex := range plan.Scenario.Groups {
		c.heldHistoryCounts = append(c.heldHistoryCounts, plan.CountHeldHistory(groupIndex))
	}
	return c
}

// RecordOrder records the ID and the payload's SHA-256 of plan.Orders[orderIndex], history included,
// as the true administrators signed it. It precedes every delivery of that order.
func (c *Checker) RecordOrder(orderIndex int, id, payloadHash [32]byte) {
	c.orders[orderIndex].id, c.orders[orderIndex].payloadHash = id, payloadHash
	c.indexByID[id] = int32(orderIndex)
}

// RecordEntry records that an order or a rotation was published again, at action.Peer, because its
// entry peer stopped before it confirmed. It ignores other actions.
func (c *Checker) RecordEntry(action scenario.Action) {
	switch action.Type {
	case scenario.ActionPublish:
		c.orders[action.Index].entry = entry{action.Peer, action.At}
	case scenario.ActionRotate:
		c.rotations[action.Index] = entry{action.Peer, action.At}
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

// RecordDelivery records that a peer's application was handed an order. The calls for one peer are in
// time order, and leave out the history that its disk started with.
func (c *Checker) RecordDelivery(peerIndex int, at time.Duration, id, payloadHash [32]byte) {
	if !c.plan.GetGroup(peerIndex).IsHonest() {
		return
	}
	peer := &c.peers[peerIndex]
	orderIndex, expectedHash, found := c.FindOrder(id)
	if !found || payloadHash != expectedHash {
		peer.invalidCount++
		return
	}
	peer.deliveries = append(peer.deliveries, delivery{at, int32(orderIndex)})
}

// RecordRestart compares a peer's log after a restart with the deliveries that were recorded on the same
// disk before the time at. isHeld reports whether the log has an order.
func (c *Checker) RecordRestart(peerIndex int, at time.Duration, isHeld func(id [32]byte) bool) {
	peer := &c.peers[peerIndex]
	for _, disk := range c.listDisks(peerIndex) {
		if at < disk.Start || at >= disk.End {
			continue
		}
		for _, delivery := range peer.deliveries {
			if delivery.at >= disk.Start && delivery.at <= at && !isHeld(c.orders[delivery.orderIndex].id) {
				peer.lostCount++
			}
		}
	}
}

// diskPeriod is the period in which a peer uses one disk.
type diskPeriod struct {
	scenario.Interval
	// historyCount is the number of the oldest orders that the disk starts with.
	historyCount int
}

func (c *Checker) listDisks(peerIndex int) []diskPeriod {
	peer := &c.plan.Peers[peerIndex]
	historyCount := c.heldHistoryCounts[peer.GroupIndex]
	disks := []diskPeriod{{scenario.Interval{Start: -scenario.Forever, End: scenario.Forever}, historyCount}}
	for _, reset := range peer.DiskResets {
		disks[len(disks)-1].End = reset.At
		next := diskPeriod{Interval: scenario.Interval{Start: reset.At, End: scenario.Forever}}
		if reset.Disk == scenario.DiskOld {
			next.historyCount = historyCount
		}
		disks = append(disks, next)
	}
	return disks
}
