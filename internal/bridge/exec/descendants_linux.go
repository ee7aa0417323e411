package exec

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tokenVariable is inherited by a handler's descendants, also by those that leave its process group.
	tokenVariable = "QUORUMCAST_ATTEMPT_TOKEN"
	// processPollInterval is the pause between two searches for a handler's descendants.
	processPollInterval = 100 * time.Millisecond
	// maxListingCount ends a search on a host that starts other processes without pause.
	maxListingCount = 16
)

// descendants identifies the processes of one attempt, by their process group or by tokenVariable.
type descendants struct {
	groupID int
	token   string
	// startTime is that of the handler. Older processes are not examined.
	startTime uint64
	// excludesServices omits the processes that have left the session of this process with setsid.
	excludesServices bool
}

// processStatus holds fields of /proc/PID/stat, as in proc_pid_stat(5).
type processStatus struct {
	isAlive   bool
	groupID   int
	startTime uint64
}

// readProcessStatus returns the zero value for a process that does not exist.
func readProcessStatus(processID int) (status processStatus) {
	const stateIndex, groupIndex, startTimeIndex = 0, 2, 19 // after the name, which may contain any character
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:])); len(fields) > startTimeIndex {
		status.isAlive = fields[stateIndex] != "Z" && fields[stateIndex] != "X"
		status.groupID, _ = strconv.Atoi(fields[groupIndex])
		status.startTime, _ = strconv.ParseUint(fields[startTimeIndex], 10, 64)
	}
	return status
}

// getSessionID returns -1 for a process that does not exist, and 0 for a session that began outside the PID namespace.
func getSessionID(processID int) int {
	sessionID, _ := unix.Getsid(processID)
	return sessionID
}

// listProcesses lists /proc again until it finds a descendant or no new process, since
// one that forks and exits between the listing and its examination hides its child.
// After maxListingCount listings, it returns the negated groupID if that group has a member.
func (d descendants) listProcesses() (processIDs []int) {
	examinedIDs := map[int]bool{}
	for range maxListingCount {
		examinedCount := len(examinedIDs)
		if processIDs = d.examineNewProcesses(examinedIDs); len(processIDs) > 0 || len(examinedIDs) == examinedCount {
			return processIDs
		}
	}
	if d.groupID != 0 && !errors.Is(syscall.Kill(-d.groupID, 0), syscall.ESRCH) {
		return []int{-d.groupID}
	}
	return nil
}

// examineNewProcesses returns the descendants that are not in examinedIDs, and adds every process to that set.
func (d descendants) examineNewProcesses(examinedIDs map[int]bool) (processIDs []int) {
	ownSessionID := getSessionID(os.Getpid())
	entries, _ := os.ReadDir("/proc") // Without it, killProcesses still signals the group.
	for _, entry := range entries {
		processID, err := strconv.Atoi(entry.Name())
		if err != nil || examinedIDs[processID] {
			continue
		}
		if examinedIDs[processID] = true; d.excludesServices && getSessionID(processID) != ownSessionID {
			continue
		}
		status := readProcessStatus(processID)
		if status.isAlive && status.startTime >= d.startTime && (d.groupID != 0 && status.groupID == d.groupID || d.hasToken(processID)) {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func (d descendants) hasToken(processID int) bool {
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", processID)) // That of another user is unreadable.
	return bytes.Contains(environment, []byte(tokenVariable+"="+d.token))
}

// waitForExit reports whether every process ended before ctx did.
func (d descendants) waitForExit(ctx context.Context) bool {
	for ; len(d.listProcesses()) > 0; time.Sleep(processPollInterval) {
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}

// killProcesses returns once none is left. So it waits for one that it may not signal, as after sudo.
func (d descendants) killProcesses() {
	if d.groupID != 0 {
		_ = syscall.Kill(-d.groupID, syscall.SIGKILL) // The group may be empty.
	}
	for processIDs := d.listProcesses(); len(processIDs) > 0; processIDs = d.listProcesses() {
		for _, processID := range processIDs {
			_ = syscall.Kill(processID, syscall.SIGKILL) // The next search finds a survivor.
		}
		time.Sleep(processPollInterval)
	}
}
