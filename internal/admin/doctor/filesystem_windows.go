package doctor

import (
	"io/fs"

	"golang.org/x/sys/windows"
)

// examineFileSystem reports only the free space.
func examineFileSystem(path string) (fileSystemState, error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return fileSystemState{}, err
	}
	var availableBytes uint64
	err = windows.GetDiskFreeSpaceEx(encodedPath, &availableBytes, nil, nil)
	return fileSystemState{freeBytes: int64(availableBytes)}, err
}

// getOwner is equal for all files, which disables the comparison of owners: Windows has no numeric user IDs.
func getOwner(fs.FileInfo) uint32 { return 0 }
