// Package filelock takes exclusive locks that end when the file is closed or the process exits.
package filelock

import "errors"

// ErrHeld is the error of TryLock for a file that is already locked.
var ErrHeld = errors.New("the file is locked")
