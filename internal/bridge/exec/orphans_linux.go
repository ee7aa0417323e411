package exec

import (
	"bytes"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type process struct {
	processID, parentID, groupID, sessionID int
	// isExiting includes isZombie.
	isZombie, isExiting bool
}

// readProcessFile returns nothing if the process has ended.
func readProcessFile(processID int, name string) []byte {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", processID, name))
	return content
}

func readProcess(processID int) (p process, exists bool) {
	const exitingFlag = 0x4 // PF_EXITING
	status, state, flags := readProcessFile(processID, "stat"), "", uint32(0)
	afterName := status[bytes.LastIndexByte(status, ')')+1:] // The name may contain any character.
	_, err := fmt.Sscan(string(afterName), &state, &p.parentID, &p.groupID, &p.sessionID, new(int64), new(int), &flags)
	p.processID, p.isZombie, p.isExiting = processID, state == "Z", flags&exitingFlag != 0
	return p, err == nil
}

// listProcesses returns none without /proc.
func listProcesses() (processes []process) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if processID, err := strconv.Atoi(entry.Name()); err == nil {
			if p, exists := readProcess(processID); exists {
				processes = append(processes, p)
			}
		}
	}
	return processes
}

func listChildren() []process {
	ownID := os.Getpid()
	return slices.DeleteFunc(listProcesses(), func(p process) bool { return p.parentID != ownID })
}

// orphans are the processes that the bridge inherits from a reaper: the services of a successful attempt, and all of an
// attempt whose reaper was killed.
var orphans struct {
	// mutex is held during the start of a reaper, and while an ID that listChildren has returned must not be reused.
	mutex     sync.Mutex
	reaperIDs map[int]bool
}

// adoptOrphans makes the bridge a child subreaper too.
var adoptOrphans = sync.OnceValue(func() error {
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, syscall.SIGCHLD)
	orphans.reaperIDs = map[int]bool{}
	go func() {
		for range childExits {
			examineOrphans(false)
		}
	}()
	return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
})

// examineOrphans reaps those that have ended, signals the others if isKilling, and returns the number of both.
func examineOrphans(isKilling bool) (orphanCount int) {
	orphans.mutex.Lock()
	defer orphans.mutex.Unlock()
	for _, c := range listChildren() {
		if orphans.reaperIDs[c.processID] || c.groupID == syscall.Getpgrp() {
			continue
		} else if orphanCount++; c.isZombie {
			_, _ = unix.Wait4(c.processID, nil, unix.WNOHANG|unix.WALL, nil) // Its result does not matter.
		} else if isKilling {
			_ = syscall.Kill(c.processID, syscall.SIGKILL) // The next examination finds a survivor, and its orphans.
		}
	}
	return orphanCount
}

// killOrphans follows the loss of a reaper. Like a service manager, it does not spare the services of earlier attempts.
func killOrphans() {
	for deadline := time.Now().Add(killTimeout); examineOrphans(true) > 0 && time.Now().Before(deadline); {
		time.Sleep(lockPollInterval)
	}
}
