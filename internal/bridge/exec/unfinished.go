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

// unfinishedAttempts lets an attempt be reported while its processes survive.
type unfinishedAttempts struct {
	// completions maps a subject to a channel that is closed once its last attempt has no process.
	completions sync.Map
}

// getCompletion returns nil if no call of run is in progress for subject.
func (u *unfinishedAttempts) getCompletion(subject string) chan struct{} {
	value, _ := u.completions.Load(subject)
	completion, _ := value.(chan struct{})
	return completion
}

// runWithDeadline calls run, and returns errProcessSurvives if that outlasts ctx by killTimeout. subject must have no completion.
func (u *unfinishedAttempts) runWithDeadline(ctx context.Context, subject string, run func() error) error {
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
