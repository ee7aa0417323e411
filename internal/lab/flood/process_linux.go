package flood

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// pinToOneCore confines every thread of a process to one of the cores that this process may use. New threads inherit that.
func pinToOneCore(processID int) error {
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	for core, skipCount := 0, rand.IntN(allowed.Count()); chosen.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if skipCount--; skipCount < 0 {
				chosen.Set(core)
			}
		}
	}
	for range 2 { // The second pass catches threads that started during the first.
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetaffinity(threadID, &chosen)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin thread %s: %w", thread.Name(), err)
			}
		}
	}
	return nil
}

func readProcessUsage(processID int) (processUsage, error) {
	// This is the ID that clock_getcpuclockid(3) returns: the scheduler's exact run time of all threads.
	const schedulerClock = 2
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(^int32(processID)<<3|schedulerClock, &cpuTime); err != nil {
		return processUsage{}, fmt.Errorf("read the CPU time of process %d: %w", processID, err)
	}
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	if err != nil {
		return processUsage{}, err
	}
	var totalPages, residentPages int64
	_, err = fmt.Sscan(string(content), &totalPages, &residentPages)
	return processUsage{cpuTime: time.Duration(cpuTime.Nano()), residentBytes: residentPages * int64(os.Getpagesize())}, err
}
