package safefile

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// SyncFileSystem makes every write to the file system that holds path durable. Unlike sync(2), it reports a failed
// writeback (since Linux 5.8). On other systems it returns errors.ErrUnsupported.
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = unix.Syncfs(int(file.Fd())); err != nil {
		err = &fs.PathError{Op: "syncfs", Path: path, Err: err}
	}
	return errors.Join(err, file.Close())
}
