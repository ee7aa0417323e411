package daemon

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

const (
	// Damaged entries are read again at damageCheckInterval, until maxFailedReadCount of those reads have failed.
	damageCheckInterval = time.Second
	maxFailedReadCount  = 16
)

// handleDamage may be called while the core is locked.
func (d *Daemon) handleDamage(store.Entry) { sendSignal(d.writer.damageSignal) }

// runDamageTracker gives the core the store's damaged entries, and the pruned ones that a consumer awaits, for as long
// as there are any. The core fetches them again, and learns in the same way that a read error was transient.
func (d *Daemon) runDamageTracker() {
	for {
		for d.reportDamage() && d.sleep(damageCheckInterval) {
			d.rereadDamagedEntries()
		}
		select {
		case <-d.writer.damageSignal:
		case <-d.ctx.Done():
			return
		}
	}
}

// reportDamage lists the damaged entries while the core is locked, so that no repair is reported in between.
func (d *Daemon) reportDamage() (hasDamage bool) {
	isDamaged, awaitedIDs := map[record.OrderID]bool{}, d.consumers.ListAwaitedPruned()
	isUnpruned := func(id record.OrderID) bool {
		entry, _ := d.store.FindEntry(id)
		return entry.State != store.StatePruned
	}
	d.Call(func(now time.Duration, core *peer.Peer) {
		for _, sequence := range d.store.ListDamaged() {
			entry, _ := d.store.GetEntry(sequence)
			isDamaged[entry.ID] = true
		}
		awaitedIDs = slices.DeleteFunc(awaitedIDs, isUnpruned)
		for _, id := range awaitedIDs {
			isDamaged[id] = true
		}
		core.SetDamagedOrders(now, isDamaged)
		if previous := d.awaitedPruned.Swap(&awaitedIDs); previous != nil && len(*previous) > 0 {
			core.OrderSet().MarkPruned(slices.DeleteFunc(slices.Clone(*previous), func(id record.OrderID) bool { return isDamaged[id] || isUnpruned(id) }))
		}
	})
	return len(isDamaged) > 0
}

// rereadDamagedEntries reads in random order, so that permanent damage cannot hide the end of a transient error for good.
func (d *Daemon) rereadDamagedEntries() {
	sequences, failedCount := d.store.ListDamaged(), 0
	for _, index := range rand.Perm(len(sequences)) {
		if _, err := d.store.Read(sequences[index]); err != nil {
			failedCount++
		}
		if failedCount == maxFailedReadCount || d.ctx.Err() != nil {
			return
		}
	}
}

func (d *Daemon) listPrunedProblems() []client.Problem {
	ids := d.listAwaitedPruned()
	if len(ids) == 0 {
		return nil
	}
	return []client.Problem{{Code: client.ProblemLogDamaged, Message: fmt.Sprintf(
		"a consumer waits for %d current setpoints, such as %s, that storage.max_mib pruned before they were due; they are being fetched from neighbors; "+
			"if none has them, publish them here again, or issue new ones", len(ids), ids[0])}}
}

func (d *Daemon) listAwaitedPruned() []record.OrderID {
	if ids := d.awaitedPruned.Load(); ids != nil {
		return *ids
	}
	return nil
}
