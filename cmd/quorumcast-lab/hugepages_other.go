//go:build !linux

package main

// requestHugePages does nothing on systems without transparent huge pages.
func requestHugePages(int64) {}
