//go:build unix

package doctor

import (
	"io/fs"
	"syscall"
)

// File system types of statfs(2) on Linux whose contents are in RAM.
const (
	tmpfsType = 0x01021994
	ramfsType = 0x858458f6
)

// examineFileSystem returns the space that an unprivileged user can fill.
func examineFileSystem(path string) (freeBytes int64, isVolatile bool, err error) {
	var statistics syscall.Statfs_t
	if err := syscall.Statfs(path, &statistics); err != nil {
		return 0, false, err
	}
	fileSystemType := uint32(statistics.Type)
	return int64(statistics.Bavail * uint64(statistics.Bsize)), fileSystemType == tmpfsType || fileSystemType == ramfsType, nil
}

func getOwner(file fs.FileInfo) uint32 { return file.Sys().(*syscall.Stat_t).Uid }
