package store

import "golang.org/x/sys/unix"

func (f osFile) BirthTime() int64 {
	var status unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status)
	if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}

func (f osFile) ChangeTime() int64 {
	var status unix.Stat_t
	if unix.Fstat(int(f.Fd()), &status) != nil {
		return 0
	}
	return status.Ctim.Nano()
}

func (f osFile) AccessTime() int64 {
	var status unix.Stat_t
	if unix.Fstat(int(f.Fd()), &status) != nil {
		return 0
	}
	return status.Atim.Nano()
}

func (f osFile) InodeGeneration() uint32 {
	const getVersion = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8 // FS_IOC_GETVERSION differs only in its type.
	generation, err := unix.IoctlGetInt(int(f.Fd()), getVersion)
	if err != nil {
		return 0
	}
	return uint32(generation) | uint32(uint64(uint(generation))>>32) // The kernel writes the first 4 bytes.
}
