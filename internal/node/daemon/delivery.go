package daemon

import (
	"time"

	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// openDelivery takes the consumers' files out of states.
func (d *Daemon) openDelivery(states map[string][]byte) (err error) {
	d.log = delivery.NewLog(delivery.Config{
		Storage: d.store, LogEpoch: d.store.GetEpoch(), Targets: d.identity.Certificate.ListTargets(), Assess: d.assessOrder,
		TrustedClock: getTrustedClock(d.options.Config, d.options.Now), EstimateWallTime: d.estimateWallTime,
		HasLostState: d.store.GetEpoch() != 0 && !d.store.IsNeverRun(), ListIncompleteOrders: d.listIncompleteOrders, IsCaughtUp: d.isCaughtUp,
		GetBaseRunID: d.getBaseRunID, IsCertainlyBefore: d.isCertainlyBefore, RenewClocks: d.renewClocks,
	})
	d.consumers, err = delivery.LoadConsumers(d.log, states)
	return err
}

// wakeConsumers requires the lock of the core.
func (d *Daemon) wakeConsumers() {
	d.log.SetDiscounts(d.loop.core.GetDiscounts())
	d.log.SetRestoredBaseRunID(d.loop.core.GetRestoredBaseRunID())
	d.log.SetRestoreEpoch(d.loop.core.GetRestoreEpoch())
	d.consumers.Wake()
}

// listIncompleteOrders locks the core, so it must not be called within Call.
func (d *Daemon) listIncompleteOrders() []eligibility.IncompleteOrder {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return d.loop.core.ListIncompleteOrders()
}

// isCaughtUp locks the core, so it must not be called within Call.
func (d *Daemon) isCaughtUp() bool {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return d.loop.core.IsCaughtUp(time.Since(d.loop.origin))
}

// estimateWallTime locks the core, so it must not be called within Call.
func (d *Daemon) estimateWallTime() (unixMilliseconds int64, isKnown bool) {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return d.loop.core.EstimateDeliveryTime(time.Since(d.loop.origin))
}

func (d *Daemon) isCertainlyBefore(expiresAt int64) bool {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return d.loop.core.IsCertainlyBefore(time.Since(d.loop.origin), expiresAt)
}

func (d *Daemon) renewClocks(expiresAt int64) (isAwaited bool) {
	d.Call(func(now time.Duration, core *peer.Peer) { isAwaited = core.RenewClocks(now, expiresAt) })
	return isAwaited
}

// assessOrder locks the core, so it must not be called within Call. An assessment has no effects to perform.
func (d *Daemon) assessOrder(id record.OrderID, targets []string) eligibility.Assessment {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return d.loop.core.AssessOrder(time.Since(d.loop.origin), id, targets)
}

// getBaseRunID locks the core, so it must not be called within Call.
func (d *Daemon) getBaseRunID() uint32 {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return d.loop.core.GetBaseRunID()
}
