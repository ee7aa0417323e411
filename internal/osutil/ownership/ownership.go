// Package ownership keeps a command that root runs from locking a service user out of its directory.
package ownership

import (
	"io/fs"
	"os"
	"path/filepath"
)

// InheritFromParent gives path the user and group of its directory, if this process is root and that user is not.
// It ignores failure, as on a file system without owners, because this process can use the file either way.
func InheritFromParent(path string) { inheritFromParent(filepath.Clean(path)) }

// CopyOwner gives file the user and group of original, as far as this process may. It ignores failure as InheritFromParent does.
func CopyOwner(file *os.File, original fs.FileInfo) { copyOwner(file, original) }
