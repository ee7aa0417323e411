//go:build !linux

package exec

import (
	"context"
	"os/exec"
	"time"
)

// killDelay is the time after which a handler that has survived the signal to its process group is killed by its ID.
const killDelay = time.Second

// supervisor only runs handlers on this operating system.
type supervisor struct{}

func startSupervisor(_ context.Context, options Options) (*supervisor, error) {
	options.Logger.Warn("on this operating system, handlers continue if this process is killed; use a service manager that ends them")
	return new(supervisor), nil
}

// runHandler ends the process group of a handler that fails, where the operating system can.
func (*supervisor) runHandler(_ context.Context, command *exec.Cmd, _ string) error {
	setProcessGroup(command)
	command.WaitDelay = killDelay
	err := command.Run()
	if command.Process == nil {
		return startError{err}
	} else if command.ProcessState != nil && command.ProcessState.Success() {
		return nil
	}
	_ = command.Cancel() // The group may be empty.
	return err
}

func (*supervisor) hasInheritedProcess(string) bool { return false }

func (*supervisor) hasStoppingProcess(string) bool { return false }

func (*supervisor) lockSubjects() {}

func (*supervisor) isSubjectLocked(string) bool { return false }

func (*supervisor) releaseLock() {}
