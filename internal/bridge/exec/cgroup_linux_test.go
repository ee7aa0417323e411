package exec

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// These tests use ordinary directories as cgroups, so they need no privilege. Package process has those with the kernel's.

func writeFile(t *testing.T, directory cgroup, name, content string) {
	t.Helper()
	if err := os.WriteFile(filepath.Join(string(directory), name), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, directory cgroup, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(string(directory), name))
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(content))
}

// createAttemptCgroup returns a child of parent with empty control files.
func createAttemptCgroup(t *testing.T, parent cgroup) cgroup {
	t.Helper()
	child, err := parent.createChild(rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	writeFile(t, child, "cgroup.kill", "")
	writeFile(t, child, "cgroup.procs", "")
	return child
}

func TestCgroupIsLocatedOnlyInAVersion2Hierarchy(t *testing.T) {
	legacy, unified := t.TempDir(), t.TempDir()
	writeFile(t, cgroup(unified), "cgroup.controllers", "")
	for memberships, expected := range map[string]string{
		"0::/system.slice/gate.service\n":                  unified + "/system.slice/gate.service",
		"10:cpu:/other\n1:name=systemd:/other\n0::/gate\n": unified + "/gate",
		"10::/other\n": "",
		"":             "",
	} {
		if actual := locateCgroup(memberships, legacy, unified); string(actual) != expected || locateCgroup(memberships, legacy) != "" {
			t.Errorf("memberships %q: cgroup %q, expected %q, and none in version 1", memberships, actual, expected)
		}
	}
}

func TestCgroupIsDelegatedByAnAttributeOrByAnUnprivilegedOwner(t *testing.T) {
	directory := cgroup(t.TempDir())
	for _, testCase := range []struct {
		attribute, value string
		userID           int
		expected         bool
	}{
		{"user.delegate", "1", -1, true},
		{"trusted.delegate", "1", -1, true},
		{"user.delegate", "0", -1, false},
		{"", "", -1, false},
		{"", "", os.Geteuid(), os.Geteuid() != 0},
	} {
		getAttribute := func(_, name string, value []byte) (int, error) {
			if name != testCase.attribute {
				return 0, unix.ENODATA
			}
			return copy(value, testCase.value), nil
		}
		if directory.isDelegated(testCase.userID, getAttribute) != testCase.expected {
			t.Errorf("%+v: the result is not the expected one", testCase)
		}
	}
}

func TestCgroupListsOnlyTheProcessesOfItsAttempt(t *testing.T) {
	attempt := cgroup("/sys/fs/cgroup/gate/attempt-A")
	for path, expected := range map[string]bool{
		"/gate/attempt-A": true, "/gate/attempt-A/nested": true, "/gate/attempt-B": false, "/gate": false,
	} {
		if attempt.isListed([]byte("0::"+path+"\n")) != expected {
			t.Errorf("path %s: membership expected: %t", path, expected)
		}
	}
}

// The kernel refuses to start a process in an ordinary directory, which shows that the handler was to start in its cgroup.
func TestHandlerDoesNotStartOutsideItsCgroup(t *testing.T) {
	handlers, err := startSupervisor(t.Context(), Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer handlers.releaseLock()
	handlers.cgroup = cgroup(t.TempDir())
	command := exec.CommandContext(t.Context(), "true")
	setProcessGroup(command)
	err = handlers.runHandler(t.Context(), command, "gate")
	if children, _ := os.ReadDir(string(handlers.cgroup)); err == nil || command.Process != nil || len(children) > 0 {
		t.Errorf("error %v and cgroups %v, expected a failure to start and none", err, children)
	}
}

func TestBridgeAndWatchdogKillACgroupUnlessItMayHoldAService(t *testing.T) {
	for name, kill := range map[string]func(cgroup, descendants){
		"bridge": func(_ cgroup, attempt descendants) { attempt.killProcesses() },
		"watchdog": func(parent cgroup, attempt descendants) {
			watchdog := exec.Command("/bin/sh", "-c", watchdogScript, "sh", string(parent))
			watchdog.Stdin = strings.NewReader(fmt.Sprintln(strings.Join(attempt.listWatchdogTargets(), " ")))
			_ = watchdog.Run() // Its rmdir fails, since the control files are ordinary ones.
		},
	} {
		for excludesServices, expected := range map[bool]string{false: "1", true: ""} {
			parent := cgroup(t.TempDir())
			attempt := descendants{token: rand.Text(), cgroup: createAttemptCgroup(t, parent), excludesServices: excludesServices}
			if kill(parent, attempt); readFile(t, attempt.cgroup, "cgroup.kill") != expected {
				t.Errorf("%s, excludesServices %t: cgroup.kill is not %q", name, excludesServices, expected)
			}
		}
	}
}

func TestRemovalOfACgroupMovesItsServiceToTheParent(t *testing.T) {
	parent := cgroup(t.TempDir())
	child := createAttemptCgroup(t, parent)
	writeFile(t, parent, "cgroup.procs", "")
	writeFile(t, child, "cgroup.procs", "4711\n")
	if child.removeDirectory(); readFile(t, parent, "cgroup.procs") != "4711" {
		t.Error("process 4711 was not written to the parent's cgroup.procs")
	}
}
