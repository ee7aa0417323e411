package localcluster

import "syscall"

// newProcessAttributes keeps the terminal's Ctrl-C from a peer, so that the
// parent ends it, and ends the peer even if the parent is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
