// Package procstat reads the resource usage of processes and of the machine from Linux's /proc. On other
// systems, and for a process that has ended, every figure is 0.
package procstat

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of CPU times in /proc, which Linux fixes at 1/100 s on every architecture that Go supports.
const clockTick = 10 * time.Millisecond

// readNumbers returns the numbers on the first line of a file that starts with label.
func readNumbers(path, label string) (numbers []int64) {
	contents, _ := os.ReadFile(path)
	for line := range strings.Lines(string(contents)) {
		if rest, found := strings.CutPrefix(line, label); found {
			for _, field := range strings.Fields(rest) {
				number, _ := strconv.ParseInt(field, 10, 64) // A field that is not a number keeps its position.
				numbers = append(numbers, number)
			}
			break
		}
	}
	return numbers
}

// ReadMaxResidentBytes returns a process's peak resident memory. Unlike the figure of getrusage, it excludes
// the memory that the process had before exec, which is its parent's.
func ReadMaxResidentBytes(processID int) int64 {
	if kibibytes := readNumbers(fmt.Sprintf("/proc/%d/status", processID), "VmHWM:"); len(kibibytes) > 0 {
		return kibibytes[0] << 10
	}
	return 0
}

// ResetMaxResidentBytes lowers this process's peak resident memory to the present amount.
func ResetMaxResidentBytes() {
	const resetPeakCommand = "5"
	_ = os.WriteFile("/proc/self/clear_refs", []byte(resetPeakCommand), 0) // On failure the peak is overstated.
}

// ReadCPUTime returns the user and system time of a process whose name has no space.
func ReadCPUTime(processID int) time.Duration {
	const userColumn, systemColumn = 13, 14
	if columns := readNumbers(fmt.Sprintf("/proc/%d/stat", processID), ""); len(columns) > systemColumn {
		return time.Duration(columns[userColumn]+columns[systemColumn]) * clockTick
	}
	return 0
}

// HostTimes is the time of all cores since boot.
type HostTimes struct{ busy, total int64 }

// ReadHostTimes returns the present HostTimes.
func ReadHostTimes() (times HostTimes) {
	const idleColumn, waitColumn, columnCount = 3, 4, 8 // Later columns repeat parts of these.
	for column, ticks := range readNumbers("/proc/stat", "cpu ") {
		if column < columnCount {
			times.total += ticks
			if column != idleColumn && column != waitColumn {
				times.busy += ticks
			}
		}
	}
	return times
}

// ComputeBusyPercent returns the share of the machine's CPU time that was not idle since an earlier reading.
func (t HostTimes) ComputeBusyPercent(earlier HostTimes) float64 {
	return 100 * float64(t.busy-earlier.busy) / float64(max(t.total-earlier.total, 1))
}
