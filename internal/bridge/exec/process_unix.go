//go:build unix && !linux

package exec

import (
	"os/exec"
	"syscall"
)

// setProcessGroup gives command its own process group, so that Ctrl-C does not interrupt an actuation. A timeout ends the group.
func setProcessGroup(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
}
