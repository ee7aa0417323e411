package daemon

import (
	"iter"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/node/surveys"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

func (d *Daemon) newSurveyScheduler() *surveys.Scheduler {
	saved := &surveys.Store{
		Directory: d.options.Directory.ReceiptsPath(), MaxSize: surveys.MaxStoreSize, ListOrders: d.listLoggedOrders, ListInvalidOrders: d.listInvalidOrders,
		Epoch: d.store.GetEpoch(), IsFirstEpoch: d.store.IsNeverRun(), OpenedAt: d.options.Now(),
	}
	saved.GetRestoreTime = func() (restoredAt time.Time) {
		d.Call(func(now time.Duration, core *peer.Peer) {
			restoredAt = convertFenceTime(core.GetEvidence(now).Fence, saved.OpenedAt)
		})
		return restoredAt
	}
	d.goroutines.Go(func() {
		<-d.ctx.Done()
		_ = saved.Flush() // Each survey has reported the failure of its own results.
	})
	return &surveys.Scheduler{Call: d.Call, Now: d.options.Now, Logger: d.options.Logger, Store: saved, Stopped: d.ctx.Done(), Go: d.goroutines.Go}
}

// convertFenceTime returns zero unless fence follows a loss. The start at openedAt will date an undated one.
func convertFenceTime(fence decision.Fence, openedAt time.Time) time.Time {
	switch {
	case fence.IsFirst || fence.Time == 0:
		return time.Time{}
	case fence.Time == decision.Undated:
		return openedAt
	}
	return time.UnixMilli(fence.Time)
}

func (d *Daemon) listLoggedOrders(afterSequence uint64) iter.Seq[surveys.LoggedOrder] {
	return func(yield func(surveys.LoggedOrder) bool) {
		for entry := range d.store.Entries(afterSequence) {
			if entry.State != store.StateLost && !yield(surveys.LoggedOrder{
				Sequence: entry.Sequence, Rank: entry.Rank(), Subject: entry.Subject, Targets: entry.TargetGroups, IssuedAt: entry.IssuedAt, OneShot: entry.OneShot,
			}) {
				return
			}
		}
	}
}

func (d *Daemon) listInvalidOrders() (ids []record.OrderID) {
	d.Call(func(_ time.Duration, core *peer.Peer) {
		ids = slices.Concat(core.ListAbandonedOrders(), core.ListUnsealedOrderIDs())
	})
	return ids
}
