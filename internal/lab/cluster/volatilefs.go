package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"marrowbasin.example/quorumcast/internal/node/store"
)

// volatileFileSystem keeps the page cache in the process: a write reaches the real file only in Sync, and a
// created, renamed or removed name reaches the real directory only in SyncDirectory. Killing the process
// therefore discards exactly what a power loss may. Directories and the lock pass through.
type volatileFileSystem struct {
	store.OSFileSystem
	// stagingDirectory holds the files whose names are not synced yet.
	stagingDirectory string

	mutex sync.Mutex
	// files holds every path that the process changed or opened for writing; nil is a removed name.
	// The garbage collector closes a file that has neither a name nor a user.
	files map[string]*volatileFile
	// pendingNames holds the real operations that the next sync of each directory performs.
	pendingNames map[string][]func() error
	stagedCount  int
}

// volatileFile is a real file and the changes since its last sync.
type volatileFile struct {
	store.File
	mutex   sync.Mutex
	size    int64
	pending []fileChange
}

// fileChange is a write, or with nil data a truncation to offset.
type fileChange struct {
	offset int64
	data   []byte
}

func newVolatileFileSystem(stagingDirectory string) (*volatileFileSystem, error) {
	err := errors.Join(os.RemoveAll(stagingDirectory), os.Mkdir(stagingDirectory, directoryMode))
	return &volatileFileSystem{
		stagingDirectory: stagingDirectory, files: map[string]*volatileFile{}, pendingNames: map[string][]func() error{},
	}, err
}

func (v *volatileFileSystem) OpenFile(path string, flag int) (store.File, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if _, isKnown := v.files[path]; !isKnown && flag == os.O_RDONLY {
		return v.OSFileSystem.OpenFile(path, flag)
	}
	file, err := v.findFile(path)
	if errors.Is(err, fs.ErrNotExist) && flag&os.O_CREATE != 0 {
		file, err = v.createFile(path)
	}
	if err != nil {
		return nil, err
	}
	if flag&os.O_TRUNC != 0 {
		return file, file.Truncate(0)
	}
	return file, nil
}

func (v *volatileFileSystem) findFile(path string) (*volatileFile, error) {
	if file, isKnown := v.files[path]; file != nil {
		return file, nil
	} else if isKnown {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	backing, err := v.OSFileSystem.OpenFile(path, os.O_RDWR)
	if err != nil {
		return nil, err
	}
	size, err := backing.Size()
	v.files[path] = &volatileFile{File: backing, size: size}
	return v.files[path], err
}

func (v *volatileFileSystem) createFile(path string) (*volatileFile, error) {
	v.stagedCount++
	stagingPath := filepath.Join(v.stagingDirectory, fmt.Sprint(v.stagedCount))
	backing, err := v.OSFileSystem.OpenFile(stagingPath, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	v.files[path] = &volatileFile{File: backing}
	v.deferNameChange(path, func() error { return os.Rename(stagingPath, path) })
	return v.files[path], nil
}

func (v *volatileFileSystem) deferNameChange(path string, change func() error) {
	v.pendingNames[filepath.Dir(path)] = append(v.pendingNames[filepath.Dir(path)], change)
}

// Rename requires both paths to be in one directory, as the store's are.
func (v *volatileFileSystem) Rename(oldPath, newPath string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	file, err := v.findFile(oldPath)
	if err == nil {
		v.files[oldPath], v.files[newPath] = nil, file
		v.deferNameChange(newPath, func() error { return os.Rename(oldPath, newPath) })
	}
	return err
}

func (v *volatileFileSystem) Remove(path string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, err := v.findFile(path)
	if err == nil {
		v.files[path] = nil
		v.deferNameChange(path, func() error { return os.Remove(path) })
	}
	return err
}

func (v *volatileFileSystem) ListDirectory(directory string) ([]string, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	names, err := v.OSFileSystem.ListDirectory(directory)
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isKnown := v.files[filepath.Join(directory, name)]
		return isKnown
	})
	for path, file := range v.files {
		if file != nil && filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	return names, err
}

func (v *volatileFileSystem) SyncDirectory(directory string) error {
	v.mutex.Lock()
	var err error
	for _, change := range v.pendingNames[directory] {
		err = errors.Join(err, change())
	}
	delete(v.pendingNames, directory)
	v.mutex.Unlock()
	return errors.Join(err, v.OSFileSystem.SyncDirectory(directory))
}

func (f *volatileFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	visible := buffer[:max(0, min(int64(len(buffer)), f.size-offset))]
	count, err := f.File.ReadAt(visible, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return count, err
	}
	clear(visible[count:])
	for _, change := range f.pending {
		target := visible[min(max(change.offset-offset, 0), int64(len(visible))):]
		if change.data == nil {
			clear(target)
		} else {
			copy(target, change.data[min(max(offset-change.offset, 0), int64(len(change.data))):])
		}
	}
	if len(visible) < len(buffer) {
		return len(visible), io.EOF
	}
	return len(visible), nil
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(data) > 0 {
		f.pending, f.size = append(f.pending, fileChange{offset, slices.Clone(data)}), max(f.size, offset+int64(len(data)))
	}
	return len(data), nil
}

func (f *volatileFile) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pending, f.size = append(f.pending, fileChange{offset: size}), size
	return nil
}

func (f *volatileFile) Size() (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.size, nil
}

func (f *volatileFile) Sync() error {
	f.mutex.Lock()
	var err error
	for _, change := range f.pending {
		if change.data == nil {
			err = errors.Join(err, f.File.Truncate(change.offset))
		} else if _, writeErr := f.File.WriteAt(change.data, change.offset); writeErr != nil {
			err = errors.Join(err, writeErr)
		}
	}
	f.pending = nil
	f.mutex.Unlock()
	return errors.Join(err, f.File.Sync())
}

// Close keeps the real file open for the changes that are pending, as a page cache would.
func (f *volatileFile) Close() error { return nil }
