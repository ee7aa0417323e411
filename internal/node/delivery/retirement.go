package delivery

import (
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// SkipRetiringEntry counts a pruned entry as skipped at each observer that has yet to read it, since its subject is about
// to be forgotten. It requires the lock of the core.
func (c *Consumers) SkipRetiringEntry(now time.Duration, core *peer.Peer, entry *store.Entry) {
	for name := range c.observers {
		r := c.findObserver(now, core, name)
		if r == nil || entry.Sequence <= r.position || r.retiringSequences[entry.Sequence] || !r.matchesEntry(entry) {
			continue
		} else if r.retiringSequences == nil {
			r.retiringSequences = map[uint64]bool{}
		}
		r.retiringSequences[entry.Sequence] = true
		r.countSkip(entry)
	}
}

// FinishRetirement saves the counts of SkipRetiringEntry, once its entries have left the store.
func (c *Consumers) FinishRetirement(core *peer.Peer) {
	for name, o := range c.observers {
		if o.retiringSequences != nil {
			o.retiringSequences = nil
			core.WriteJournal(nil, EncodeObserver(name, o.ObserverState))
		}
	}
}

func (o *observer) countSkip(entry *store.Entry) {
	if o.Counters.SkippedCount++; entry.OneShot {
		o.Counters.SkippedCommandCount++
	}
}
