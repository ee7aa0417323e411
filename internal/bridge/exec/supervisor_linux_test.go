package exec

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.Stdin, command.Stdout, command.Stderr, command.Env = os.Stdin, os.Stdout, os.Stderr, os.Environ()
	return command
}

func startTestSupervisor(t testing.TB) *supervisor {
	t.Helper()
	handlers, err := startSupervisor(t.Context(), Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(handlers.releaseLock)
	return handlers
}

func TestReaperIsReusedAndReportsEachOutcome(t *testing.T) {
	handlers := startTestSupervisor(t)
	first := handlers.idleReaper
	for _, testCase := range [][2]string{
		{"exit 3", "exit status 3"}, {"kill $$", "signal: terminated"}, {"kill -TERM $PPID", "<nil>"},
		{`[ "$0" = "$(printf '\377')" ] && [ ! -e /proc/$$/fd/3 ] && [ ! -e /proc/$$/fd/4 ]`, "<nil>"},
	} {
		if err := handlers.runHandler(t.Context(), newCommand("sh", "-c", testCase[0], "\xff"), "gate"); fmt.Sprint(err) != testCase[1] {
			t.Errorf("script %q: error %v, expected %s", testCase[0], err, testCase[1])
		}
	}
	if err := handlers.runHandler(t.Context(), newCommand(t.TempDir()+"/absent"), "gate"); !errors.As(err, new(startError)) || handlers.idleReaper != first {
		t.Errorf("error %v, expected a failure to start, and one reaper for all attempts", err)
	}
	first.stopReaper()
	<-first.exit
	if err := handlers.runHandler(t.Context(), newCommand("true"), "gate"); err != nil {
		t.Errorf("error %v after the end of the idle reaper, expected none", err)
	}
	if err := handlers.runHandler(t.Context(), newCommand("sh", "-c", "kill -9 $PPID; exec sleep 60"), "gate"); !errors.Is(err, errReaperLost) {
		t.Errorf("error %v, expected %v", err, errReaperLost)
	}
}

func TestFailedAttemptKillsOnlyItsOwnDetachedProcesses(t *testing.T) {
	handlers, directory := startTestSupervisor(t), t.TempDir()
	const script = `(env -i setsid sh -c 'echo $$ >"$0.new"; mv "$0.new" "$0"; exec sleep 600' "$0" &); until [ -e "$0" ] && [ -e "$1" ]; do sleep 0.01; done; eval "$2"`
	paths := []string{filepath.Join(directory, "failing"), filepath.Join(directory, "lasting")}
	isAlive := func(path string) bool {
		content, _ := os.ReadFile(path)
		processID, err := strconv.Atoi(strings.TrimSpace(string(content)))
		return err == nil && syscall.Kill(processID, 0) == nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error)
	go func() {
		results <- handlers.runHandler(ctx, newCommand("sh", "-c", script, paths[1], paths[0], "exec sleep 600"), "pump")
	}()
	err := handlers.runHandler(t.Context(), newCommand("sh", "-c", script, paths[0], paths[1], "exit 1"), "gate")
	if err == nil || isAlive(paths[0]) || !isAlive(paths[1]) {
		t.Errorf("error %v, own process alive %t, other process alive %t; expected a failure and only the other", err, isAlive(paths[0]), isAlive(paths[1]))
	}
	if cancel(); <-results == nil || isAlive(paths[1]) {
		t.Error("the cancelled attempt has succeeded, or has left its process")
	}
}

func TestStartOfAnotherConsumerKillsNoRunningAttempt(t *testing.T) {
	handlers, path := startTestSupervisor(t), filepath.Join(t.TempDir(), "running")
	results := make(chan error)
	go func() {
		const script = `: >"$0"; (setsid sh -c 'while [ -e "$0" ]; do sleep 0.01; done' "$0")`
		results <- handlers.runHandler(t.Context(), newCommand("sh", "-c", script, path), "gate")
	}()
	for _, err := os.Stat(path); err != nil; _, err = os.Stat(path) {
		time.Sleep(lockPollInterval)
	}
	other, err := startSupervisor(t.Context(), Options{DataDirectory: handlers.directory.Name(), ConsumerName: "other", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer other.releaseLock()
	if err := errors.Join(os.Remove(path), <-results); err != nil {
		t.Error(err)
	}
}

func BenchmarkAttempt(b *testing.B) {
	handlers := startTestSupervisor(b)
	for b.Loop() {
		if err := handlers.runHandler(b.Context(), newCommand("true"), "gate"); err != nil {
			b.Fatal(err)
		}
	}
}

func TestReleaseLocksTheSubjectsThatStillHaveAProcess(t *testing.T) {
	options := Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	var supervisors []*supervisor
	for _, options.ConsumerName = range []string{"stopping", "other"} {
		started, err := startSupervisor(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		supervisors = append(supervisors, started)
	}
	stopping, other := supervisors[0], supervisors[1]
	defer other.releaseLock()
	descriptor, err := unix.FcntlInt(stopping.directory.Fd(), unix.F_DUPFD_CLOEXEC, 0) // It keeps the locks, like a reaper that cannot end.
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	stopping.attempts["valve"] = stopping.idleReaper
	if stopping.releaseLock(); !other.isSubjectLocked("valve") {
		t.Error("the subject is not locked after releaseLock")
	}
}

func TestEndOfAnAttemptKillsTheDescendantOfAHandlerThatHasSucceeded(t *testing.T) {
	handlers, path := startTestSupervisor(t), filepath.Join(t.TempDir(), "descendant")
	const script = `(while kill -0 $$; do sleep 0.01; done; exec sh -c 'echo $$ >"$0.new"; mv "$0.new" "$0"; exec sleep 600' "$0") >/dev/null 2>&1 &`
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error)
	go func() { results <- handlers.runHandler(ctx, newCommand("sh", "-c", script, path), "gate") }()
	content, err := os.ReadFile(path)
	for ; err != nil; content, err = os.ReadFile(path) {
		time.Sleep(lockPollInterval)
	}
	time.Sleep(100 * time.Millisecond) // lets the handler's exit reach the supervisor
	cancel()
	err = <-results
	processID, _ := strconv.Atoi(strings.TrimSpace(string(content)))
	if isAlive := syscall.Kill(processID, 0) == nil; isAlive || !errors.Is(err, context.Canceled) {
		t.Errorf("error %v and descendant alive %t, expected %v and no descendant", err, isAlive, context.Canceled)
	}
}
