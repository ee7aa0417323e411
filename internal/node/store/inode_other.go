//go:build !unix

package store

func (osFile) Inode() uint64 { return 0 }
