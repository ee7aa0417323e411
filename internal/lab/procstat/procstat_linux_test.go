package procstat

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestFiguresAgreeWithGetrusage(t *testing.T) {
	const minCPUTime = 100 * time.Millisecond
	hostBefore := ReadHostTimes()
	var expected time.Duration
	for expected < minCPUTime {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		expected = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	if cpuTime := ReadCPUTime(os.Getpid()); (cpuTime - expected).Abs() > minCPUTime/2 {
		t.Errorf("CPU time %v, expected about %v", cpuTime, expected)
	}
	if size := ReadMaxResidentBytes(os.Getpid()); size < 1<<20 || size > 1<<30 {
		t.Errorf("peak resident memory %d bytes, expected 1 MiB to 1 GiB", size)
	}
	if percent := ReadHostTimes().ComputeBusyPercent(hostBefore); percent <= 0 || percent > 100 {
		t.Errorf("the host was %g%% busy, expected above 0 and at most 100", percent)
	}
}
