package exec

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The watchdog holds the consumer's lock, so the next process starts no handler while it runs.
func TestWatchdogWaitsForProcessThatItMayNotKill(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("processes of two users need root")
	}
	const unprivilegedID = 65534
	watchdog, privileged := exec.Command("/bin/sh", "-c", watchdogScript), exec.Command("sleep", "60")
	watchdog.Dir, watchdog.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	privileged.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := watchdog.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := watchdog.Start(); err != nil {
		t.Skip("cannot start a process of another user:", err)
	}
	if err := privileged.Start(); err != nil {
		t.Fatal(err)
	}
	fmt.Fprintln(input, strings.Join(descendants{groupID: privileged.Process.Pid, token: "unused"}.listWatchdogTargets(), " "))
	_ = input.Close()
	exit := make(chan struct{})
	go func() { _ = watchdog.Wait(); close(exit) }()
	select {
	case <-exit:
		t.Error("the watchdog ended before the privileged process")
	case <-time.After(2 * time.Second):
	}
	_ = privileged.Process.Kill()
	<-exit // The process is a zombie until Wait, and must not count.
	_ = privileged.Wait()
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
	descriptor, err := unix.FcntlInt(stopping.directory.Fd(), unix.F_DUPFD_CLOEXEC, 0) // It keeps the locks, like a watchdog that cannot end.
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	stopping.attempts["valve"] = descendants{}
	if stopping.releaseLock(); !other.isSubjectLocked("valve") {
		t.Error("the subject is not locked after releaseLock")
	}
}

func TestWatchdogStartsOneGrepForEachTarget(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "calls")
	watchdog := exec.Command("/bin/sh", "-c", `grep() { echo >>"$0"; command grep "$@"; }; `+watchdogScript, logPath)
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for range 3 { // These are newer than the watchdog, so it examines them.
		unrelated := exec.Command("sleep", "600")
		if err := unrelated.Start(); err != nil {
			t.Fatal(err)
		}
		defer func() { _, _ = unrelated.Process.Kill(), unrelated.Wait() }()
	}
	fmt.Fprintln(input, strings.Join(descendants{token: rand.Text()}.listWatchdogTargets(), " "))
	_, _ = input.Close(), watchdog.Wait()
	if calls, err := os.ReadFile(logPath); len(calls) != 1 {
		t.Errorf("%d calls of grep, error %v, expected 1", len(calls), err)
	}
}
