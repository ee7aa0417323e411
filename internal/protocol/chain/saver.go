package chain

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The names of this package's state. A page set's name starts with pageStatePrefix.
const (
	chainStateName     = "chain"
	forkStateName      = "fork"
	amendmentStateName = "amendments"
	roundTripStateName = "round-trip"
	backdatedStateName = "backdated"
	upgradeStateName   = "upgrade-generation"
	pageStatePrefix    = "pages-"

	abandonedAmendmentsStateName = "abandoned-amendments"
)

// AbandonedStateName names the state whose write may change the result of ListAbandonedOrders.
const AbandonedStateName = "abandoned"

const saveRetryDelay = 5 * time.Second

// save is one state that must be written. encode runs when the write starts.
type save struct {
	name    string
	encode  func() []byte
	onSaved func() // may be nil
	// isFrozen means that encode returns fixed data, which no later save replaces.
	isFrozen bool
}

// saver writes states one at a time and in order, so that a crash never leaves a later one without an
// earlier one. A save replaces a waiting one of its name unless that would break the order, which bounds the queue.
type saver struct {
	queue     []save
	isWriting bool // queue[0]
	failure   error
	retryAt   time.Duration
	// savedChain is the latest chain that was in use while no write of a chain was pending.
	savedChain *record.Chain
}

func (w *saver) add(next save) {
	waiting := w.queue
	if w.isWriting {
		waiting = waiting[1:]
	}
	defer w.freezeAmendments()
	for index, queued := range slices.Backward(waiting) {
		if queued.name == next.name && !queued.isFrozen {
			waiting[index] = next
			return
		}
		// The abandoned orders must precede a pinned chain, and that chain the end of its alarm.
		if next.name == chainStateName && queued.name == AbandonedStateName || next.name == forkStateName && queued.name == chainStateName {
			break
		}
	}
	w.queue = append(w.queue, next)
}

// freezeAmendments encodes the amendments that precede a chain once a write has failed. That chain is then used before
// it is saved, and its amendments must not replace those of the chain on disk.
func (w *saver) freezeAmendments() {
	precedesChain := false
	for index, queued := range slices.Backward(w.queue) {
		precedesChain = precedesChain || queued.name == chainStateName
		if precedesChain && w.failure != nil && queued.name == amendmentStateName && !queued.isFrozen {
			encoded := queued.encode()
			w.queue[index].encode, w.queue[index].isFrozen = func() []byte { return encoded }, true
		}
	}
}

// GetSavedChain returns the chain that the peer reports as its own. While the disk fails, it may relay under a longer one.
func (s *Synchronizer) GetSavedChain() *record.Chain {
	if s.IsChainUnsaved() && s.saver.savedChain != nil {
		return s.saver.savedChain
	}
	return s.chain
}

// isPending reports whether a write of the named state is queued or in progress.
func (w *saver) isPending(name string) bool {
	return slices.ContainsFunc(w.queue, func(queued save) bool { return queued.name == name })
}

func (s *Synchronizer) startNextSave() {
	w := &s.saver
	w.savedChain = s.GetSavedChain()
	switch {
	case w.isWriting || len(w.queue) == 0 || len(s.unexaminedOrders) > 0:
	case w.retryAt != wire.Never && s.now < w.retryAt:
		s.scheduleAt(w.retryAt)
	default:
		w.isWriting, w.retryAt = true, wire.Never
		s.config.SaveState(w.queue[0].name, w.queue[0].encode())
	}
}

// HandleSaved takes the result of a state write. It ignores the names of other packages. A failed write
// is retried until it succeeds.
func (s *Synchronizer) HandleSaved(now time.Duration, name string, err error) {
	w := &s.saver
	if !w.isWriting || w.queue[0].name != name {
		return
	}
	if err != nil && w.failure == nil {
		s.config.Logger.Error("chain state could not be saved and will be retried", "name", name, "error", err)
	}
	s.now, w.isWriting, w.failure = now, false, err
	if err != nil {
		w.retryAt = now + saveRetryDelay
		w.freezeAmendments()
	} else {
		saved := w.queue[0]
		if w.queue = slices.Delete(w.queue, 0, 1); saved.onSaved != nil {
			saved.onSaved()
		}
		w.savedChain = s.GetSavedChain()
	}
	s.update(now)
}

// HandleSaveStalled makes the write in progress count as failed until HandleSaved takes its result.
func (s *Synchronizer) HandleSaveStalled(now time.Duration, err error) {
	if s.saver.isWriting {
		s.saver.failure = err
		s.saver.freezeAmendments()
		s.update(now)
	}
}

// IsSaved reports whether everything that Publish and Pin have accepted is on disk and in use.
func (s *Synchronizer) IsSaved() bool {
	return len(s.saver.queue) == 0 && s.staged == nil && !slices.ContainsFunc(s.sets, func(set *pageSet) bool { return set.isSaveDeferred })
}

// IsChainUnsaved reports whether the write of a chain is pending, so that no order may be written.
func (s *Synchronizer) IsChainUnsaved() bool { return s.saver.isPending(chainStateName) }

// GetSaveFailure returns the error of the latest write, or nil if it succeeded.
func (s *Synchronizer) GetSaveFailure() error { return s.saver.failure }
