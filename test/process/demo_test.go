package process

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

var demoPeerCount = flag.Int("demo-peers", 12, "number of peers in the demo test")

// startDemo runs the demo outside the checkout, and returns its TMPDIR.
func startDemo(t *testing.T, peerCount int, arguments ...string) (*process, string) {
	directory := t.TempDir()
	command := exec.Command(executable, append([]string{"demo", "--peers", fmt.Sprint(peerCount), "--loss", "20"}, arguments...)...)
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory)
	return startProcess(t, command), directory
}

// listProcessesIn returns the command lines that mention directory, where /proc exists.
func listProcessesIn(directory string) (commandLines []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), directory) {
			commandLines = append(commandLines, string(content))
		}
	}
	return commandLines
}

func requireCleanup(t *testing.T, directory string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	if processes := listProcessesIn(directory); err != nil || len(entries) > 0 || len(processes) > 0 {
		t.Fatalf("the demo left files %v and processes %q (error %v)", entries, processes, err)
	}
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	t.Parallel()
	demo, directory := startDemo(t, *demoPeerCount)
	if err := demo.waitForExit(); err != nil {
		t.Fatalf("%v\n%s%s", err, &demo.output, &demo.errorOutput)
	}
	for _, expected := range []string{"Time to the last peer", "too few signatures", "invalid signature", "caught up on 3 orders", "signed a receipt", "exactly once"} {
		demo.waitForOutput(expected)
	}
	requireCleanup(t, directory)
}

func TestDemoCleansUpOnInterrupt(t *testing.T) {
	t.Parallel()
	demo, directory := startDemo(t, 5)
	demo.waitForOutput("5/5 running")
	if err := demo.endWithSignal(syscall.SIGINT); err == nil {
		t.Error("an interrupted demo exited with status 0")
	}
	demo.waitForOutput("interrupted")
	requireCleanup(t, directory)
}

func TestDemoRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	requireFailure(t, "--peers is 1, expected 2 to", "demo", "--peers", "1")
	requireFailure(t, "packet loss is 100%", "demo", "--loss", "100")
}
