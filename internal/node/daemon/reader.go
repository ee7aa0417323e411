package daemon

import (
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

// readBatchLength is the number of results that one event reports, so that short orders share packets.
const readBatchLength = 16

// queueReads requires l.mutex. The core bounds the queue.
func (l *eventLoop) queueReads(ids []record.OrderID, stateNames []string) {
	if len(ids)+len(stateNames) == 0 {
		return
	}
	l.queuedReads, l.queuedStateReads = append(l.queuedReads, ids...), append(l.queuedStateReads, stateNames...)
	wait.Notify(l.readSignal)
}

// takeReads returns at most one state, so that orders do not wait for many.
func (l *eventLoop) takeReads() (ids []record.OrderID, stateName string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids, l.queuedReads = l.queuedReads, nil
	if len(l.queuedStateReads) > 0 {
		stateName, l.queuedStateReads = l.queuedStateReads[0], l.queuedStateReads[1:]
		wait.Notify(l.readSignal)
	}
	return ids, stateName
}

// runDiskReader performs the core's reads, so that a slow disk delays neither acknowledgements nor forwarding.
func (d *Daemon) runDiskReader() {
	for {
		select {
		case <-d.loop.readSignal:
		case <-d.ctx.Done():
			return
		}
		orderIDs, stateName := d.loop.takeReads()
		for ids := range slices.Chunk(orderIDs, readBatchLength) {
			d.readOrders(ids)
		}
		if stateName != "" {
			data := d.readPageState(stateName)
			d.Call(func(now time.Duration, core *peer.Peer) { core.HandleStateRead(now, stateName, data) })
		}
	}
}

// readPageState returns nil after an error. The core then fetches the pages again.
func (d *Daemon) readPageState(name string) []byte {
	data, err := d.store.ReadState(name)
	if err != nil {
		d.options.Logger.Warn("ignoring an unreadable state file", "name", name, "error", err)
	}
	return data
}

func (d *Daemon) readOrders(ids []record.OrderID) {
	results := make([]orderset.ReadResult, len(ids))
	for index, id := range ids {
		envelope, payload, err := d.store.ReadOrder(id)
		if errors.Is(err, store.ErrPruned) {
			err = orderset.ErrPruned
		}
		results[index] = orderset.ReadResult{ID: id, Envelope: envelope, Payload: payload, Err: err}
	}
	d.Call(func(now time.Duration, core *peer.Peer) {
		for _, result := range results {
			if core.HandleOrderRead(now, result); errors.Is(result.Err, store.ErrDamaged) {
				wait.Notify(d.writer.damageSignal) // The damage may have ended since the read.
			}
		}
	})
}
