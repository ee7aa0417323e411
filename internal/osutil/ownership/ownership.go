// Package ownership keeps a command that root runs from locking a service user out of its directory.
package ownership

import "path/filepath"

// InheritFromParent gives path the user and group of its directory, if this process is root and that user is not.
// It ignores failure, as on a file system without owners, because this process can use the file either way.
func InheritFromParent(path string) { inheritFromParent(filepath.Clean(path)) }
