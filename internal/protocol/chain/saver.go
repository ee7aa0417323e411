package chain

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The names of this package's state. A page set's name starts with pageStatePrefix.
const (
	chainStateName     = "chain"
	forkStateName      = "fork"
	amendmentStateName = "amendments"
	roundTripStateName = "round-trip"
	pageStatePrefix    = "pages-"
)

// AbandonedStateName names the state whose write may change the result of ListAbandonedOrders.
const AbandonedStateName = "abandoned"

const saveRetryDelay = 5 * time.Second

// save is one state that must be written. encode runs when the write starts.
type save struct {
	name    string
	encode  func() []byte
	onSaved func() // may be nil
}

// saver writes states one at a time and in order, so that a crash never leaves a later one without an
// earlier one. A name waits at most once, which bounds the queue.
type saver struct {
	queue     []save
	isWriting bool // queue[0]
	failure   error
	retryAt   time.Duration
}

func (w *saver) add(next save) {
	waiting := w.queue
	if w.isWriting {
		waiting = waiting[1:]
	}
	if index := slices.IndexFunc(waiting, func(queued save) bool { return queued.name == next.name }); index >= 0 {
		waiting[index] = next
		return
	}
	w.queue = append(w.queue, next)
}

// isPending reports whether a write of the named state is queued or in progress.
func (w *saver) isPending(name string) bool {
	return slices.ContainsFunc(w.queue, func(queued save) bool { return queued.name == name })
}

func (s *Synchronizer) startNextSave() {
	w := &s.saver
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
	} else {
		saved := w.queue[0]
		if w.queue = slices.Delete(w.queue, 0, 1); saved.onSaved != nil {
			saved.onSaved()
		}
	}
	s.update(now)
}

// IsSaved reports whether everything that Publish and Pin have accepted is on disk and in use.
func (s *Synchronizer) IsSaved() bool { return len(s.saver.queue) == 0 && s.staged == nil }

// IsChainUnsaved reports whether the write of a chain is pending, so that no order may be written.
func (s *Synchronizer) IsChainUnsaved() bool { return s.saver.isPending(chainStateName) }

// GetSaveFailure returns the error of the latest write, or nil if it succeeded.
func (s *Synchronizer) GetSaveFailure() error { return s.saver.failure }
