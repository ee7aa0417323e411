package exec

import (
	"bytes"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// child is a child of this process.
type child struct {
	processID, groupID, sessionID int
	isZombie                      bool
}

// listChildren returns none without /proc.
func listChildren() (children []child) {
	const stateIndex, parentIndex, groupIndex, sessionIndex = 0, 1, 2, 3 // in /proc/PID/stat after the name, which may contain any character
	ownID := strconv.Itoa(os.Getpid())
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		processID, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID)) // The process may have ended.
		if fields := strings.Fields(string(status[bytes.LastIndexByte(status, ')')+1:])); len(fields) > sessionIndex && fields[parentIndex] == ownID {
			groupID, _ := strconv.Atoi(fields[groupIndex])
			sessionID, _ := strconv.Atoi(fields[sessionIndex])
			children = append(children, child{processID, groupID, sessionID, fields[stateIndex] == "Z"})
		}
	}
	return children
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
