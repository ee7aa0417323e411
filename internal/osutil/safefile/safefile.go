// Package safefile reads and writes the small files that operators handle:
// reads are bounded, writes are durable, and replacement is atomic.
package safefile

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"marrowbasin.example/quorumcast/internal/osutil/filelock"
)

// Read returns the content of path, which must not exceed maxSize bytes.
func Read(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := readFile(file, maxSize)
	return content, errors.Join(err, file.Close())
}

// readFile refuses an oversized regular file without reading it.
func readFile(file *os.File, maxSize int) ([]byte, error) {
	info, err := file.Stat()
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return ReadAll(file, file.Name(), maxSize)
	case info.Size() > int64(maxSize):
		return nil, newSizeError(file.Name(), maxSize)
	}
	return readBounded(bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead)), file, file.Name(), maxSize)
}

// Parse reads path as Read does and returns the result of parse. Its errors name the file.
func Parse[T any](path string, maxSize int, parse func(content []byte) (T, error)) (value T, err error) {
	content, err := Read(path, maxSize)
	if err != nil {
		return value, err
	}
	if value, err = parse(content); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}

// ParseStream is Parse for a file that need not fit in memory.
func ParseStream[T any](path string, maxSize int, parse func(input io.Reader) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if info, err := file.Stat(); err == nil && info.Size() > int64(maxSize) {
		return value, newSizeError(path, maxSize)
	}
	input := &io.LimitedReader{R: file, N: int64(maxSize) + 1}
	parsed, err := parse(input)
	if input.N == 0 {
		return value, newSizeError(path, maxSize)
	} else if err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// maxStreamSize bounds input whose size is not known in advance, so that an endless one is refused on a small device too.
const maxStreamSize = 16 << 20

// Concurrent readers of streams take turns with one buffer, so that several endless ones need no more memory than one.
var (
	streamMutex  sync.Mutex
	streamBuffer bytes.Buffer
)

// ReadAll is Read for a stream, of which it accepts at most 16 MiB; name identifies the stream in errors.
func ReadAll(reader io.Reader, name string, maxSize int) ([]byte, error) {
	streamMutex.Lock()
	defer streamMutex.Unlock()
	maxSize = min(maxSize, maxStreamSize)
	streamBuffer.Reset()
	streamBuffer.Grow(maxSize + 1 + bytes.MinRead)
	content, err := readBounded(&streamBuffer, reader, name, maxSize)
	return bytes.Clone(content), err
}

func readBounded(buffer *bytes.Buffer, reader io.Reader, name string, maxSize int) ([]byte, error) {
	if _, err := buffer.ReadFrom(io.LimitReader(reader, int64(maxSize)+1)); err != nil {
		return nil, err
	}
	if buffer.Len() > maxSize {
		return nil, newSizeError(name, maxSize)
	}
	return buffer.Bytes(), nil
}

func newSizeError(name string, maxSize int) error {
	return fmt.Errorf("%s is too large: the limit is %d bytes", name, maxSize)
}

// Create durably writes a new file, which never has a part of content. If path exists, it is left unchanged and
// the error matches fs.ErrExist.
func Create(path string, content []byte, mode fs.FileMode) error {
	if _, err := os.Lstat(path); err == nil { // This needs no space and no write permission.
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text())
	temporary, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	if err = writeAndClose(temporary, content); err == nil {
		err = renameExclusively(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return SyncDirectory(filepath.Dir(path))
}

// renameExclusively is os.Rename, but fails with fs.ErrExist if newPath exists.
func renameExclusively(oldPath, newPath string) error {
	if os.Link(oldPath, newPath) == nil {
		return os.Remove(oldPath)
	}
	// On a file system without hard links, such as FAT, an empty file reserves the name.
	reservation, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(reservation.Close(), os.Rename(oldPath, newPath))
}

// Erase overwrites the content of path with zeros and removes the file. A
// symbolic link is followed, and removed too.
func Erase(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	existing, err := os.Stat(target)
	if err != nil {
		return err
	}
	if err := os.Chmod(target, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(target, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if err := writeAndClose(file, make([]byte, existing.Size())); err != nil {
		return err
	}
	if err := os.Remove(target); err != nil {
		return err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return SyncDirectory(filepath.Dir(target))
}

// MakeDirectory is a durable os.MkdirAll. The sync of a file inside a new directory does not cover that directory's own entry.
func MakeDirectory(path string, mode fs.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, mode) // It refuses a file.
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDirectory(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// LockDirectory blocks until it holds an exclusive advisory lock on the
// directory that contains ResolveLinks(path). Closing the result releases the lock. It
// serializes read-modify-write cycles on files that Replace renames.
func LockDirectory(path string) (io.Closer, error) {
	directory, err := filelock.OpenForDirectory(filepath.Dir(ResolveLinks(path)))
	if err != nil {
		return nil, err
	}
	if err := filelock.Lock(directory); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory.Name(), err), directory.Close())
	}
	return directory, nil
}

func writeAndClose(file *os.File, content []byte) error {
	_, err := file.Write(content)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
