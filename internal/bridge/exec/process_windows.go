package exec

import (
	"os/exec"
	"syscall"
)

// setProcessGroup gives command its own process group, so that Ctrl-C does not interrupt an actuation.
// A timeout ends the handler, but not its child processes.
func setProcessGroup(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}
