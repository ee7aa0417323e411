//go:build unix

package store

import "syscall"

func (f osFile) Inode() uint64 {
	info, err := f.Stat()
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Ino
}
