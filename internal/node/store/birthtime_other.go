//go:build !linux

package store

func (osFile) BirthTime() int64        { return 0 }
func (osFile) ChangeTime() int64       { return 0 }
func (osFile) InodeGeneration() uint32 { return 0 }
func (osFile) AccessTime() int64       { return 0 }
