package daemon

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// releaseProgramPages unmaps the unmodified pages of the program file, and returns their resident size. The initializers
// of all packages and the parser of all commands have touched much that a daemon never runs. The pages stay in the page
// cache, from which the kernel maps those that are used again.
func releaseProgramPages() (releasedKiB int) {
	path, pathErr := os.Executable()
	ranges, rangesErr := os.ReadFile("/proc/self/maps") // An emulator may translate only the addresses of this file.
	mappings, err := os.ReadFile("/proc/self/smaps")
	if pathErr != nil || rangesErr != nil || err != nil {
		return 0
	}
	var start, end uintptr
	var residentKiB int
	isCandidate := false
	for line := range strings.Lines(string(mappings)) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"): // the first line of a mapping
			_, err := fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			isCandidate = err == nil && strings.HasPrefix(fields[1], "r-") && strings.HasSuffix(line, " "+path+"\n") &&
				bytes.Contains(ranges, []byte(fields[0]+" "+fields[1]))
		case fields[0] == "Rss:":
			_, _ = fmt.Sscan(fields[1], &residentKiB)
		case fields[0] == "Anonymous:" || fields[0] == "Swap:": // Relocations and breakpoints would be lost.
			isCandidate = isCandidate && fields[1] == "0"
		case fields[0] == "VmFlags:" && isCandidate: // the last line
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED); errno == 0 {
				releasedKiB += residentKiB
			}
		}
	}
	return releasedKiB
}
