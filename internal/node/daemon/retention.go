package daemon

import (
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// retirementDelay keeps the entries that a neighbor with an earlier window may still compare.
const retirementDelay = 24 * time.Hour

// pruneLog keeps every order that has not spread, or that an actuator may still get. It keeps the heads too, unless the disk
// cap leaves no room for them. The core fetches such a head again once an actuator needs it.
func (d *Daemon) pruneLog() {
	indexUnconfirmed := sync.OnceValue(func() map[record.OrderID]bool {
		isUnconfirmed := map[record.OrderID]bool{}
		d.Call(func(_ time.Duration, core *peer.Peer) {
			for _, id := range core.ListUnconfirmedOrders() {
				isUnconfirmed[id] = true
			}
		})
		return isUnconfirmed
	})
	var windowStart int64
	d.Call(func(now time.Duration, core *peer.Peer) { windowStart = core.GetPruningStart(now) })
	listConsumers := sync.OnceValue(d.consumers.List)
	isNeeded := func(id record.OrderID) (isNeeded bool) {
		entry, _ := d.store.FindEntry(id)
		isRepeated := slices.ContainsFunc(listConsumers(), func(consumer client.ConsumerStatus) bool { return repeatsSetpoint(consumer.Options, entry) })
		d.Call(func(now time.Duration, core *peer.Peer) {
			isNeeded = isRepeated && core.IsHeadKept(id) || core.Actuators().IsOrderNeeded(now, id)
		})
		return isNeeded || indexUnconfirmed()[id]
	}
	isHeadOrNeeded := func(id record.OrderID) (isHead bool) {
		d.Call(func(_ time.Duration, core *peer.Peer) { isHead = core.IsHeadKept(id) })
		return isHead || isNeeded(id)
	}
	entries, err := d.store.Prune(windowStart, isHeadOrNeeded, isNeeded)
	if err != nil {
		d.options.Logger.Error("pruning failed", "error", err)
	}
	if len(entries) > 0 {
		ids := slicesx.Map(entries, func(entry store.Entry) record.OrderID { return entry.ID })
		d.Call(func(_ time.Duration, core *peer.Peer) { core.OrderSet().MarkPruned(ids) })
	}
	d.retireEntries(windowStart)
}

// retireEntries makes the store and the core forget the pruned orders from before windowStart to which nothing refers.
func (d *Daemon) retireEntries(windowStart int64) {
	ids, err := d.store.Retire(windowStart-retirementDelay.Milliseconds(), func(id record.OrderID) (isReferenced bool) {
		entry, _ := d.store.FindEntry(id)
		d.Call(func(now time.Duration, core *peer.Peer) {
			if isReferenced = core.IsOrderReferenced(id); !isReferenced {
				d.consumers.SkipRetiringEntry(now, core, &entry)
			}
		})
		return isReferenced
	})
	if err != nil {
		d.options.Logger.Warn("old entries of the log were not removed; that is repeated when the window moves", "error", err)
	}
	if len(ids) > 0 {
		d.Call(func(_ time.Duration, core *peer.Peer) {
			core.OrderSet().Forget(ids)
			d.consumers.FinishRetirement(core)
		})
	}
}

// repeatsSetpoint reports whether a consumer is a bridge for the subject of a setpoint, and so publishes it at every connection.
func repeatsSetpoint(options client.ConsumerOptions, entry store.Entry) bool {
	return (options.AwaitsResult || options.Display || options.HasRetained) && !options.IncludeSuperseded && !entry.OneShot &&
		actuator.MatchesSubject(options.Subjects, entry.Subject)
}
