//go:build !linux

package store

import "syscall"

const errCorruptStructure = syscall.EIO
