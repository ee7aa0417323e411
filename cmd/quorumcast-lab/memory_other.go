//go:build !linux

package main

// readTotalMemory assumes 16 GiB on systems where the size is not read.
func readTotalMemory() int64 { return 16 << 30 }

// requestHugePages does nothing on systems without transparent huge pages.
func requestHugePages(int) {}
