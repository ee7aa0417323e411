package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// journalQueue holds the callbacks of the journal writes that the driver has not reported yet.
type journalQueue struct {
	issuedCount, reportedCount int
	callbacks                  []journalCallback
}

type journalCallback struct {
	// issuedCount includes the writes of this callback.
	issuedCount int
	onSynced    func(now time.Duration, err error)
}

// WriteJournal is a wire.JournalWriter.
func (p *Peer) WriteJournal(onSynced func(now time.Duration, err error), writes ...wire.JournalWrite) {
	if len(writes) == 0 {
		panic("WriteJournal needs at least one write")
	}
	p.pending.JournalWrites = append(p.pending.JournalWrites, writes...)
	if p.journal.issuedCount += len(writes); onSynced != nil {
		p.journal.callbacks = append(p.journal.callbacks, journalCallback{p.journal.issuedCount, onSynced})
	}
}

// HandleJournalWritten reports the result of the oldest writeCount of Effects.JournalWrites, which must be those of whole flushes.
func (p *Peer) HandleJournalWritten(now time.Duration, writeCount int, err error) {
	p.setTime(now)
	queue := &p.journal
	for queue.reportedCount += writeCount; len(queue.callbacks) > 0 && queue.callbacks[0].issuedCount <= queue.reportedCount; {
		callback := queue.callbacks[0]
		queue.callbacks[0], queue.callbacks = journalCallback{}, queue.callbacks[1:]
		callback.onSynced(now, err)
	}
}
