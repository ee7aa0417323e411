package exec

import (
	"context"
	"errors"
	"sync"
	"time"
)

// killTimeout is how long after its timeout an attempt is reported as failed although it still has a process.
const killTimeout = 3 * time.Second

var (
	errProcessSurvives = errors.New("a process of the handler cannot be killed")
	errSubjectBlocked  = errors.New("a process of the subject's previous attempt cannot be killed")
)

// unfinishedAttempts lets an attempt be reported while its processes survive, and keeps its subject's next attempts from starting.
type unfinishedAttempts struct {
	// completions maps a subject to a channel that is closed once its last attempt has no process.
	completions sync.Map
}

// runExclusively calls run after the subject's previous call has returned, or returns errSubjectBlocked when ctx ends.
// It returns errProcessSurvives if run outlasts ctx by killTimeout. Calls of one subject must not overlap.
func (u *unfinishedAttempts) runExclusively(ctx context.Context, subject string, run func() error) error {
	if previous, exists := u.completions.Load(subject); exists {
		select {
		case <-previous.(chan struct{}):
		case <-ctx.Done():
			return errSubjectBlocked
		}
	}
	var err error
	completion := make(chan struct{})
	u.completions.Store(subject, completion)
	go func() {
		err = run()
		u.completions.Delete(subject)
		close(completion)
	}()
	select {
	case <-completion:
		return err
	case <-ctx.Done():
	}
	select {
	case <-completion:
		return err
	case <-time.After(killTimeout):
		return errProcessSurvives
	}
}
