package exec

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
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

// The kernel refuses to start a process in an ordinary directory, which shows that the handler was to start in its cgroup.
func TestHandlerDoesNotStartOutsideItsCgroup(t *testing.T) {
	handlers, err := startSupervisor(t.Context(), Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer handlers.releaseLock()
	handlers.cgroup = cgroup(t.TempDir())
	err = handlers.runHandler(t.Context(), newCommand("true"), "gate")
	if children, _ := os.ReadDir(string(handlers.cgroup)); !errors.As(err, new(startError)) || len(children) > 0 {
		t.Errorf("error %v and cgroups %v, expected a failure to start and none", err, children)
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
