package daemon

import (
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/wait"
)

// journalQueue is the queue between the event loop and the journal. Queueing never blocks. It is separate from that of
// the log, so that a handout waits for no append.
type journalQueue struct {
	signal, markerSignal chan struct{}
	mutex                sync.Mutex
	writes               []wire.JournalWrite
}

func newJournalQueue() *journalQueue {
	return &journalQueue{signal: make(chan struct{}, 1), markerSignal: make(chan struct{}, 1)}
}

func (q *journalQueue) queueWrites(writes []wire.JournalWrite) {
	if len(writes) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writes = append(q.writes, writes...)
	wait.Notify(q.signal)
}

func (q *journalQueue) takeWrites() (writes []wire.JournalWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	writes, q.writes = q.writes, nil
	return writes
}

// runJournalWriter commits all writes that arrived during one sync with the next.
func (d *Daemon) runJournalWriter() {
	d.goroutines.Go(d.runMarkerWriter)
	queue, ticks := d.writer.journal, time.Tick(diskCheckInterval)
	for isRunning := true; isRunning; {
		isRetryDue := true
		select {
		case <-queue.signal:
			isRetryDue = false
		case <-ticks:
		case <-d.ctx.Done():
			isRunning = false
		}
		writes := queue.takeWrites()
		if len(writes) == 0 && (!isRetryDue || d.store.Status().JournalError == nil) {
			continue
		}
		err := markDiskError(d.store.WriteJournal(writes))
		d.Call(func(now time.Duration, core *peer.Peer) { core.HandleJournalWritten(now, len(writes), err) })
		wait.Notify(queue.markerSignal)
	}
}

// runMarkerWriter records the journal's progress in the marker, which an append may hold during its sync.
func (d *Daemon) runMarkerWriter() {
	for {
		select {
		case <-d.writer.journal.markerSignal:
			if err := d.store.AdvanceMarker(); err != nil {
				d.options.Logger.Warn("cannot rename the epoch marker; the next write tries again", "error", err)
			}
		case <-d.ctx.Done():
			return
		}
	}
}
