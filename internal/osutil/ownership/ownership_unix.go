//go:build unix

package ownership

import (
	"os"
	"path/filepath"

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
