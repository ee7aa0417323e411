package safefile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"marrowbasin.example/quorumcast/internal/osutil/ownership"
	"marrowbasin.example/quorumcast/internal/parallel"
)

const (
	// maxStagedFileCount bounds the temporary files that are open at one time.
	maxStagedFileCount = 512
	// syncWorkerCount syncs run at a time, so that the file system can combine them.
	syncWorkerCount = 32
	// maxLinkCount ends a cycle of symbolic links. It is the limit of Linux.
	maxLinkCount = 40
)

// stagedFile is the temporary file that will replace path.
type stagedFile struct {
	temporary *os.File
	path      string
}

// Replace durably and atomically sets the content of path. An existing file
// keeps its permissions, and a symbolic link is followed.
func Replace(path string, content []byte, mode fs.FileMode) error {
	if path == "" {
		return errors.New("the output file name is empty")
	}
	return ReplaceAll(1, mode, func(int) (string, []byte, error) { return path, content, nil })
}

// ReplaceAll is Replace for count files, with shared syncs. It calls getFile
// concurrently for each index, and skips an empty path. After an error, each
// file has either its old or its new content.
func ReplaceAll(count int, mode fs.FileMode, getFile func(index int) (path string, content []byte, err error)) error {
	directories := map[string]bool{}
	for start := 0; start < count; start += maxStagedFileCount {
		files := make([]stagedFile, min(maxStagedFileCount, count-start))
		err := parallel.ForEach(len(files), func(offset int) error {
			path, content, err := getFile(start + offset)
			if err != nil || path == "" {
				return err
			}
			return files[offset].stage(path, content, mode)
		})
		if err == nil {
			err = parallel.ForEachWith(syncWorkerCount, len(files), func(offset int) error { return files[offset].sync() })
		}
		for _, file := range files {
			if file.temporary == nil {
				continue
			}
			if err = cmp.Or(err, file.temporary.Close()); err == nil {
				err = os.Rename(file.temporary.Name(), file.path)
			}
			if directories[filepath.Dir(file.path)] = true; err != nil {
				_ = os.Remove(file.temporary.Name()) // The earlier error is the cause.
			}
		}
		if err != nil {
			return err
		}
	}
	for directory := range directories {
		if err := SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}

// ResolveLinks returns the file that Replace writes for path: the target of its symbolic links, which need not exist.
func ResolveLinks(path string) string {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		if resolved, err := filepath.EvalSymlinks(directory); err == nil && directory != "" {
			path = filepath.Join(resolved, name)
		}
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) { // filepath.Join would apply ".." before the links that precede it.
			target = filepath.Dir(path) + string(filepath.Separator) + target
		}
		path = target
	}
	return path
}

func (f *stagedFile) stage(path string, content []byte, mode fs.FileMode) (err error) {
	path = ResolveLinks(path)
	existing, _ := os.Stat(path) // The creation below reports an inaccessible path.
	if existing != nil {
		if !existing.Mode().IsRegular() {
			return fmt.Errorf("write %s: not a regular file", path)
		}
		mode = existing.Mode().Perm()
	}
	f.path = path
	f.temporary, err = os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Errorf("write %s: %w", path, pathErr.Err)
	} else if err != nil {
		return err
	}
	if existing != nil {
		ownership.CopyOwner(f.temporary, existing)
	}
	// File systems without permission bits, such as FAT on a USB drive, refuse
	// the change; the file then keeps the mode that the mount assigns.
	_ = f.temporary.Chmod(mode)
	_, err = f.temporary.Write(content)
	return err
}

func (f *stagedFile) sync() error {
	if f.temporary == nil {
		return nil
	}
	return f.temporary.Sync()
}
