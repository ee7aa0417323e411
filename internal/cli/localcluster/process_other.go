//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a peer in the parent's process group, since
// nothing else would end it together with the parent.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
