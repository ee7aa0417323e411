package store

import (
	"errors"
	"syscall"
)

var errUnsyncedTail = errors.New("the end of the log could not be synced at the start")

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isUnreadable reports whether err means damage to a file or to its inode. File systems report a failed checksum as EBADMSG.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errCorruptStructure)
}

// IsDiskFault reports whether err comes from a disk that is full, damaged or read-only, and not from the configuration.
func IsDiskFault(err error) bool {
	return isDiskFull(err) || isUnreadable(err) || errors.Is(err, syscall.EROFS)
}

// writeOrDefer performs a write of Open. After a disk fault, saveEpoch repeats it before any other, and Open goes on.
func (s *Store) writeOrDefer(write func() error) (isDeferred bool, err error) {
	if err = write(); IsDiskFault(err) && !s.config.ReadOnly {
		s.epochWrites = append(s.epochWrites, write)
		return true, nil
	}
	return false, err
}
