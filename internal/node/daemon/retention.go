package daemon

import (
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// pruneLog keeps the heads, unless the disk cap leaves no room for them. The core fetches such a head again once an actuator needs it.
func (d *Daemon) pruneLog() {
	if d.pruneOrders(true); d.store.Status().IsCapUnmet {
		d.pruneOrders(false)
	}
}

// pruneOrders keeps every order that has not spread, or that an actuator may still get.
func (d *Daemon) pruneOrders(keepsHeads bool) {
	listUnconfirmed := sync.OnceValue(func() (ids []record.OrderID) {
		d.Call(func(_ time.Duration, core *peer.Peer) { ids = core.ListUnconfirmedOrders() })
		return ids
	})
	var windowStart int64
	d.Call(func(now time.Duration, core *peer.Peer) { windowStart = core.GetPruningStart(now) })
	entries, err := d.store.Prune(windowStart, func(id record.OrderID) (isKept bool) {
		d.Call(func(now time.Duration, core *peer.Peer) {
			isKept = keepsHeads && core.IsHeadKept(id) || core.Actuators().IsOrderNeeded(now, id)
		})
		return isKept || slices.Contains(listUnconfirmed(), id)
	})
	if err != nil {
		d.options.Logger.Error("pruning failed", "error", err)
	}
	if len(entries) == 0 {
		return
	}
	ids := make([]record.OrderID, len(entries))
	for index, entry := range entries {
		ids[index] = entry.ID
	}
	d.Call(func(_ time.Duration, core *peer.Peer) { core.OrderSet().MarkPruned(ids) })
}
