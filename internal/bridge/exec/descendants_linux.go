package exec

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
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
	// A descendants.lockLimit is at least minLockLimit, and less than twice that, so that it fits 31 bits.
	minLockLimit = 1 << 30
)

// descendants identifies the processes of one attempt, by their cgroup, their process group, tokenVariable or lockLimit.
type descendants struct {
	groupID int
	token   string
	// cgroup is empty unless the bridge's own is delegated.
	cgroup cgroup
	// lockLimit, unless it is 0, is a random soft value of RLIMIT_LOCKS, which Linux has not enforced since 2.4.25. Unlike
	// the environment, it is inherited whatever a parent passes to execve, and is readable in another user's process.
	lockLimit uint64
	// startTime is that of the handler. Older processes are not examined.
	startTime uint64
	// excludesServices omits the processes that have left the session of this process with setsid.
	excludesServices bool
}

// startMutex serializes startHandler, since a resource limit applies to the whole process.
var startMutex sync.Mutex

// startHandler starts command with a new d.lockLimit, unless the hard limit forbids that.
func (d *descendants) startHandler(command *exec.Cmd) error {
	startMutex.Lock()
	defer startMutex.Unlock()
	var original unix.Rlimit
	if unix.Prlimit(0, unix.RLIMIT_LOCKS, nil, &original) == nil {
		marked := unix.Rlimit{Cur: minLockLimit + rand.Uint64N(minLockLimit), Max: original.Max}
		if unix.Prlimit(0, unix.RLIMIT_LOCKS, &marked, nil) == nil {
			d.lockLimit = marked.Cur
			defer func() { _ = unix.Prlimit(0, unix.RLIMIT_LOCKS, &original, nil) }() // The hard limit allowed it before.
		}
	}
	return d.cgroup.startProcess(command)
}

// listWatchdogTargets returns the scope, and then the variable, the cgroup, the negated group ID and the lock limit, as far as d has them.
func (d descendants) listWatchdogTargets() []string {
	targets := []string{"all", tokenVariable + "=" + d.token}
	if d.excludesServices {
		targets[0] = "session"
	}
	if d.cgroup != "" {
		targets = append(targets, d.cgroup.getLastElement())
	}
	if d.groupID != 0 {
		targets = append(targets, fmt.Sprint(-d.groupID))
	}
	if d.lockLimit != 0 {
		targets = append(targets, fmt.Sprint(d.lockLimit))
	}
	return targets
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
		if !status.isAlive || status.startTime < d.startTime {
			continue
		}
		if d.groupID != 0 && status.groupID == d.groupID || d.cgroup.hasProcess(processID) || d.hasToken(processID) || d.hasLockLimit(processID) {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func (d descendants) hasToken(processID int) bool {
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", processID)) // That of another user is unreadable.
	return bytes.Contains(environment, []byte(tokenVariable+"="+d.token))
}

func (d descendants) hasLockLimit(processID int) bool {
	limits, _ := os.ReadFile(fmt.Sprintf("/proc/%d/limits", processID)) // The process may have ended.
	_, values, _ := strings.Cut(string(limits), "Max file locks")
	return d.lockLimit != 0 && strings.HasPrefix(strings.TrimSpace(values), fmt.Sprint(d.lockLimit, " "))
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

// killProcesses returns once none is left. So it waits for one that it may not signal, as after sudo without a cgroup.
func (d descendants) killProcesses() {
	if !d.excludesServices {
		d.cgroup.killProcesses()
	}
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
