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
func (l *eventLoop) queueReads(ids []record.OrderID) {
	if len(ids) == 0 {
		return
	}
	l.queuedReads = append(l.queuedReads, ids...)
	wait.Notify(l.readSignal)
}

func (l *eventLoop) takeReads() []record.OrderID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids := l.queuedReads
	l.queuedReads = nil
	return ids
}

// runDiskReader performs the core's reads, so that a slow disk delays neither acknowledgements nor forwarding.
func (d *Daemon) runDiskReader() {
	for {
		select {
		case <-d.loop.readSignal:
		case <-d.ctx.Done():
			return
		}
		for ids := range slices.Chunk(d.loop.takeReads(), readBatchLength) {
			d.readOrders(ids)
		}
	}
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
