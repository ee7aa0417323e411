//go:build unix

package ownership

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

func inheritFromParent(path string) {
	if os.Geteuid() != 0 {
		return
	}
	// With one descriptor for both calls, a swapped symbolic link cannot give the owner a file of another directory.
	parent, err := unix.Open(filepath.Dir(path), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer func() { _ = unix.Close(parent) }()
	var status unix.Stat_t
	if unix.Fstat(parent, &status) == nil && status.Uid != 0 {
		_ = unix.Fchownat(parent, filepath.Base(path), int(status.Uid), int(status.Gid), unix.AT_SYMLINK_NOFOLLOW)
	}
}

func copyOwner(file *os.File, original fs.FileInfo) {
	if status, hasOwner := original.Sys().(*syscall.Stat_t); hasOwner && file.Chown(int(status.Uid), int(status.Gid)) != nil {
		_ = file.Chown(-1, int(status.Gid)) // A member of the group may do this without being root.
	}
}
