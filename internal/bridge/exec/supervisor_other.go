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

func (*supervisor) runHandler(command *exec.Cmd) error { return command.Run() }

func (*supervisor) releaseLock() {}
