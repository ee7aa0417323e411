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

// readOnlyFlag is ST_RDONLY on Linux, and MNT_RDONLY on macOS.
const readOnlyFlag = 1

func examineFileSystem(path string) (fileSystemState, error) {
	var statistics syscall.Statfs_t
	if err := syscall.Statfs(path, &statistics); err != nil {
		return fileSystemState{}, err
	}
	fileSystemType := uint32(statistics.Type)
	return fileSystemState{
		freeBytes:   int64(statistics.Bavail * uint64(statistics.Bsize)),
		isVolatile:  fileSystemType == tmpfsType || fileSystemType == ramfsType,
		isReadOnly:  statistics.Flags&readOnlyFlag != 0,
		lacksInodes: statistics.Files > 0 && statistics.Ffree == 0, // Files is 0 where inodes have no limit.
	}, nil
}

func getOwner(file fs.FileInfo) uint32 { return file.Sys().(*syscall.Stat_t).Uid }
