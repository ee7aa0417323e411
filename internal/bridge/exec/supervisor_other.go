//go:build !linux

package exec

import (
	"context"
	"os/exec"
)

// supervisor only runs handlers on this operating system.
type supervisor struct{}

func startSupervisor(_ context.Context, options Options) (*supervisor, error) {
	options.Logger.Warn("on this operating system, handlers continue if this process is killed; use a service manager that ends them")
	return new(supervisor), nil
}

// runHandler ends the process group of a handler that fails, where the operating system can.
func (*supervisor) runHandler(_ context.Context, command *exec.Cmd, _ string) error {
	err := command.Run()
	if command.ProcessState != nil && !command.ProcessState.Success() {
		_ = command.Cancel() // The group may be empty.
	}
	return err
}

func (*supervisor) hasLeftovers(string) bool { return false }

func (*supervisor) killLeftovers(string) {}

func (*supervisor) hasInheritedProcess(string) bool { return false }

func (*supervisor) hasStoppingProcess(string) bool { return false }

func (*supervisor) lockSubjects() {}

func (*supervisor) isSubjectLocked(string) bool { return false }

func (*supervisor) releaseLock() {}
