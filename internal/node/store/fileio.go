package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// maxFileSize bounds the memory that reading one file takes. The store writes
// no larger file: see MaxBatchSize and MaxStateSize.
const maxFileSize = 1 << 29

// blockSize is the unit in which a disk loses data.
const blockSize = 4096

// useFile opens path, calls use and closes the file.
func useFile(fileSystem FileSystem, path string, flag int, use func(File) error) error {
	file, err := fileSystem.OpenFile(path, flag)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// readFile returns the contents of path. With an I/O error it also returns the
// contents, in which the unreadable blocks are zero.
func readFile(fileSystem FileSystem, path string) (contents []byte, err error) {
	err = useFile(fileSystem, path, os.O_RDONLY, func(file File) (err error) {
		contents, err = readContents(file, path)
		return err
	})
	return contents, err
}

// readContents is readFile for an open file.
func readContents(file File, path string) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size > maxFileSize {
		return nil, fmt.Errorf("read %s: size %d exceeds the limit of %d bytes", path, size, maxFileSize)
	}
	// A start reads many files without blocking. On one thread, a garbage collection could otherwise not end until the
	// next preemption, and would keep the 10 MiB that are allocated until then.
	runtime.Gosched()
	contents := make([]byte, size)
	count, err := file.ReadAt(contents, 0)
	if err == nil || errors.Is(err, io.EOF) {
		return contents[:count], nil
	}
	for offset := count - count%blockSize; offset < len(contents); offset += blockSize {
		block := contents[offset:min(offset+blockSize, len(contents))]
		if _, blockErr := file.ReadAt(block, int64(offset)); blockErr != nil {
			clear(block)
		}
	}
	return contents, err
}

// writeFile creates or truncates path, writes contents and syncs them.
func writeFile(fileSystem FileSystem, path string, contents []byte) error {
	return useFile(fileSystem, path, createFlags, func(file File) error { return writeAndSync(file, contents) })
}

// overwriteFile writes contents over the start of an existing file and syncs it.
func overwriteFile(fileSystem FileSystem, path string, contents []byte) error {
	return useFile(fileSystem, path, os.O_WRONLY, func(file File) error { return writeAndSync(file, contents) })
}

func writeAndSync(file File, contents []byte) error {
	if _, err := file.WriteAt(contents, 0); err != nil {
		return err
	}
	return file.Sync()
}

const (
	createFlags     = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	temporarySuffix = ".tmp"
)

// replaceFile replaces path atomically and durably.
func replaceFile(fileSystem FileSystem, path string, contents []byte) error {
	return replaceFileWith(fileSystem, path, func(File) []byte { return contents })
}

// replaceFileWith is replaceFile for contents that depend on the new file.
func replaceFileWith(fileSystem FileSystem, path string, buildContents func(File) []byte) error {
	temporaryPath := path + temporarySuffix
	err := useFile(fileSystem, temporaryPath, createFlags, func(file File) error { return writeAndSync(file, buildContents(file)) })
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // frees space; the next attempt truncates a leftover
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// removeFile removes path durably. A missing file is not an error.
func removeFile(fileSystem FileSystem, path string) error {
	if err := fileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
