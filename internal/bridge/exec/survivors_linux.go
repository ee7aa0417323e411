package exec

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A survivor is a process of an attempt whose reaper and bridge were both killed. It has the mark, and no reaper among its ancestors.
//
// The mark is the soft value of RLIMIT_LOCKS, which Linux no longer enforces. Unlike a variable or a descriptor, it outlasts
// "env -i" and the closing of inherited files, and /proc shows it for the processes of other users too.

// computeMark returns the mark of the data directory with the given descriptor. It fits the limits of a 32-bit kernel.
func computeMark(descriptor int) (uint64, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return uint64(1<<30 | crc32.ChecksumIEEE(fmt.Append(nil, status.Dev, status.Ino))>>2), err
}

// markDescendants has no effect if the hard limit is below the mark.
func markDescendants() {
	var limit unix.Rlimit
	if mark, err := computeMark(reaperDirectoryDescriptor); err == nil && unix.Getrlimit(unix.RLIMIT_LOCKS, &limit) == nil {
		_ = unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: mark, Max: limit.Max})
	}
}

func hasMark(processID int, mark uint64) bool {
	_, values, _ := strings.Cut(string(readProcessFile(processID, "limits")), "Max file locks")
	return strings.HasPrefix(strings.TrimSpace(values), strconv.FormatUint(mark, 10)+" ")
}

// unmarkDescendants removes the mark from every descendant of this process, and returns how many had it.
// That fails for the processes of another user.
func unmarkDescendants(mark uint64) (markedCount int) {
	childIDs := map[int][]int{}
	for _, p := range listProcesses() {
		childIDs[p.parentID] = append(childIDs[p.parentID], p.processID)
	}
	for processIDs := childIDs[os.Getpid()]; len(processIDs) > 0; processIDs = processIDs[1:] {
		processID := processIDs[0]
		processIDs = append(processIDs, childIDs[processID]...)
		delete(childIDs, processID) // A reused ID must not form a cycle.
		if !hasMark(processID, mark) {
			continue
		}
		markedCount++
		var limit unix.Rlimit
		if unix.Prlimit(processID, unix.RLIMIT_LOCKS, nil, &limit) == nil {
			_ = unix.Prlimit(processID, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: limit.Max, Max: limit.Max}, nil) // The next call counts a failure.
		}
	}
	return markedCount
}

// listSurvivors also reports whether an ancestor of a marked process has ended during the search, which must then be repeated.
func listSurvivors(mark uint64) (processIDs []int, isUncertain bool) {
	for _, p := range listProcesses() {
		if p.processID == os.Getpid() || !hasMark(p.processID, mark) {
			continue
		}
		ancestor, exists := p, true
		for exists && ancestor.parentID > 1 && !isReaper(ancestor.processID) {
			parentID := ancestor.parentID
			if ancestor, exists = readProcess(parentID); !exists { // With the mount option hidepid, it may still run.
				isUncertain = isUncertain || syscall.Kill(parentID, 0) == syscall.ESRCH
			}
		}
		if !exists || isReaper(ancestor.processID) {
			continue
		} else if current, isRunning := readProcess(p.processID); isRunning && !current.isExiting { // An exiting reaper has lost its name.
			processIDs = append(processIDs, p.processID)
		}
	}
	return processIDs, isUncertain
}

func isReaper(processID int) bool {
	return string(readProcessFile(processID, "cmdline")) == reaperName+"\x00"
}

// killSurvivors returns once none is left. Their subjects are unknown, so one that it may not signal delays every subject.
// Any account can set the mark, so that delay is limited to the duration of an attempt.
func killSurvivors(ctx context.Context, directory *os.File, options Options) error {
	mark, err := computeMark(int(directory.Fd()))
	var logOnce sync.Once
	for startTime := time.Now(); err == nil; err = ctx.Err() {
		processIDs, isUncertain := listSurvivors(mark)
		if len(processIDs) == 0 && !isUncertain {
			return nil
		} else if time.Since(startTime)-killTimeout > options.Timeout {
			options.Logger.Error("cannot kill the processes that a killed bridge may have left; orders now run beside them", "process_ids", processIDs)
			return nil
		}
		for _, processID := range processIDs {
			logOnce.Do(func() {
				options.Logger.Warn("killing the processes that a killed bridge has left; no order runs until they have ended", "process_ids", processIDs)
			})
			_ = syscall.Kill(processID, syscall.SIGKILL) // The next search finds one that survives, and its children.
		}
		time.Sleep(processPollInterval)
	}
	return err
}
