package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"marrowbasin.example/quorumcast/internal/osutil/filelock"
	"marrowbasin.example/quorumcast/internal/osutil/ownership"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
)

// FileSystem is the set of file operations that the store uses. The store
// assumes only POSIX guarantees: file contents are durable after File.Sync,
// and a created, renamed or removed name is durable after SyncDirectory.
// Implementations must be safe for concurrent use.
type FileSystem interface {
	// OpenFile takes the flags of os.OpenFile.
	OpenFile(path string, flag int) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// ListDirectory returns the names in a directory, in any order.
	ListDirectory(path string) ([]string, error)
	// MakeDirectory creates one directory. An existing one is not an error.
	MakeDirectory(path string) error
	SyncDirectory(path string) error
	// LockFile takes an exclusive lock that ends with Close or with the
	// process. It returns ErrLocked if the lock is held.
	LockFile(path string) (io.Closer, error)
}

// File is an open file of a FileSystem.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	// PunchHole frees a range, which then reads as zeros, and keeps the size. Not every file system can.
	PunchHole(offset, size int64) error
	// Sync makes the contents durable. After an error, the writes since the
	// last successful Sync may be readable and yet never reach the disk, even
	// if a later Sync succeeds.
	Sync() error
	Size() (int64, error)
	// BirthTime returns the creation time in Unix nanoseconds, or 0 if the
	// file system records none. A copy of a file has another birth time.
	BirthTime() int64
	// ModificationTime returns Unix nanoseconds, or 0 after an error.
	ModificationTime() int64
	// ChangeTime returns the time of the last change to the contents or the attributes in Unix nanoseconds, or 0.
	ChangeTime() int64
	// AccessTime returns the time of the last read, or else of the creation, in Unix nanoseconds, or 0.
	AccessTime() int64
	// InodeGeneration distinguishes the files that have had one inode number. It is 0 if the file system has none.
	InodeGeneration() uint32
	// Inode returns the inode number, or 0 after an error.
	Inode() uint64
}

// OSFileSystem is the FileSystem of the operating system.
type OSFileSystem struct{}

// The group may read, so that an auditor's account can open the log read-only.
const (
	fileMode      = 0o640
	directoryMode = 0o750
)

type osFile struct{ *os.File }

// OpenFile implements FileSystem.
func (OSFileSystem) OpenFile(path string, flag int) (File, error) {
	file, err := os.OpenFile(path, flag, fileMode)
	if err != nil {
		return nil, err
	}
	if flag&os.O_CREATE != 0 {
		ownership.InheritFromParent(path)
	}
	return osFile{file}, nil
}

// Rename implements FileSystem.
func (OSFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OSFileSystem) Remove(path string) error { return os.Remove(path) }

// ListDirectory implements FileSystem.
func (OSFileSystem) ListDirectory(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	names, err := directory.Readdirnames(-1)
	return names, errors.Join(err, directory.Close())
}

// MakeDirectory implements FileSystem.
func (OSFileSystem) MakeDirectory(path string) error {
	if err := os.Mkdir(path, directoryMode); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	ownership.InheritFromParent(path)
	return nil
}

// SyncDirectory implements FileSystem.
func (OSFileSystem) SyncDirectory(path string) error { return safefile.SyncDirectory(path) }

// LockFile implements FileSystem with flock(2). It locks the directory too, which suffices if the inode of path is
// damaged. The file's lock excludes earlier versions, and works on file systems that cannot lock a directory.
func (OSFileSystem) LockFile(path string) (io.Closer, error) {
	return lockFileAndDirectory(path, openLockFile)
}

func lockFileAndDirectory(path string, openFile func(string) (*os.File, error)) (io.Closer, error) {
	directory, directoryErr := lockOpenedFile(os.Open(filepath.Dir(path)))
	if errors.Is(directoryErr, ErrLocked) {
		return nil, directoryErr
	}
	file, err := lockOpenedFile(openFile(path))
	switch {
	case directoryErr != nil:
		return file, err
	case isUnreadable(err):
		return directory, nil
	case err != nil:
		return nil, errors.Join(err, directory.Close())
	}
	return lockPair{directory, file}, nil
}

type lockPair struct{ directory, file io.Closer }

func (p lockPair) Close() error { return errors.Join(p.file.Close(), p.directory.Close()) }

func openLockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	if errors.Is(err, syscall.EROFS) {
		return os.Open(path)
	} else if err == nil {
		ownership.InheritFromParent(path)
	}
	return file, err
}

// lockOpenedFile takes the results of an open, and closes file unless it gets its lock.
func lockOpenedFile(file *os.File, err error) (io.Closer, error) {
	if err != nil {
		return nil, err
	}
	if err := filelock.TryLock(file); err != nil {
		if errors.Is(err, filelock.ErrHeld) {
			err = ErrLocked
		}
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) ModificationTime() int64 {
	info, err := f.Stat()
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}
