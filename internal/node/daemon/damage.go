package daemon

import (
	"math/rand/v2"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	// Damaged entries are read again at damageCheckInterval, until maxFailedReadCount of those reads have failed.
	damageCheckInterval = time.Second
	maxFailedReadCount  = 16
)

// handleDamage may be called while the core is locked.
func (d *Daemon) handleDamage(store.Entry) { wait.Notify(d.writer.damageSignal) }

// runDamageTracker gives the core the store's damaged entries, for as long as there are any. The core fetches them again,
// and learns in the same way that a read error was transient.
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
	isDamaged := map[record.OrderID]bool{}
	d.Call(func(now time.Duration, core *peer.Peer) {
		for _, sequence := range d.store.ListDamaged() {
			entry, _ := d.store.GetEntry(sequence)
			isDamaged[entry.ID] = true
		}
		core.SetDamagedOrders(now, isDamaged)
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
