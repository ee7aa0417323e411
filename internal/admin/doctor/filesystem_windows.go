package doctor

import (
	"io/fs"

	"golang.org/x/sys/windows"
)

// examineFileSystem returns the space that the calling user can fill. It does not detect a RAM disk.
func examineFileSystem(path string) (freeBytes int64, isVolatile bool, err error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, false, err
	}
	var availableBytes uint64
	err = windows.GetDiskFreeSpaceEx(encodedPath, &availableBytes, nil, nil)
	return int64(availableBytes), false, err
}

// getOwner is equal for all files, which disables the comparison of owners: Windows has no numeric user IDs.
func getOwner(fs.FileInfo) uint32 { return 0 }
