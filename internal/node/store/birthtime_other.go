//go:build !linux

package store

func (osFile) BirthTime() int64 { return 0 }
