package systemlog

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// IsJournal reports whether output is the stream that $JOURNAL_STREAM names, as in systemd.exec(5).
// The variable alone does not show that, since a process inherits it also with a redirected output.
func IsJournal(output io.Writer) bool {
	file, _ := output.(*os.File)
	information, err := file.Stat() // It fails for a nil file.
	if err != nil {
		return false
	}
	status := information.Sys().(*syscall.Stat_t)
	return os.Getenv("JOURNAL_STREAM") == fmt.Sprintf("%d:%d", status.Dev, status.Ino)
}
