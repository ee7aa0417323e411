package process

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSIGHUPEndsNeitherACommandNorTheDaemon(t *testing.T) {
	t.Parallel()
	c, releasePath := startCluster(t, 2), filepath.Join(t.TempDir(), "release")
	requireSuccess(t, c.Peers[0].Stop())
	daemon := startProcess(t, exec.Command(executable, "run", "--data", c.Peers[0].Directory, "--listen", c.Peers[0].Address))
	bridge := c.startConsumer("exec", "sh", "-c", `echo moving; until [ -e "$0" ]; do sleep 0.05; done`, releasePath)
	bridge.waitForOutput("consumer started")
	c.publishCurrentCommand("siren", "sound")
	bridge.waitForOutput("moving")
	for _, receiver := range []*process{bridge, daemon} {
		requireSuccess(t, receiver.command.Process.Signal(syscall.SIGHUP))
		receiver.waitForOutput("ignoring SIGHUP")
	}
	requireSuccess(t, os.WriteFile(releasePath, nil, 0o600))
	c.waitForResults(1, 0)
}

func TestLogLinesHavePrioritiesOnlyInTheJournal(t *testing.T) {
	t.Parallel()
	for inodeOffset, expectedPrefixes := range [][]string{{"<6>time=", "<3>time=", "<3>quorumcast: "}, {"time=", "time=", "quorumcast: "}} {
		c := startCluster(t, 1)
		output, err := os.Create(filepath.Join(t.TempDir(), "journal"))
		requireSuccess(t, err)
		var status unix.Stat_t
		requireSuccess(t, unix.Stat(output.Name(), &status))
		bridge := exec.CommandContext(t.Context(), executable, "consumer", "exec", "--data", c.Peers[0].Directory, "--name", "test", "--max-attempts", "1", "false")
		bridge.Stderr, bridge.Env = output, append(os.Environ(), fmt.Sprintf("JOURNAL_STREAM=%d:%d", status.Dev, status.Ino+uint64(inodeOffset)))
		requireSuccess(t, bridge.Start())
		c.publishText("intake", "open")
		c.waitForResults(0, 1)
		c.startConsumer("exec", "true") // The first process is replaced, and exits with an error.
		_, _ = bridge.Wait(), output.Close()
		content, err := os.ReadFile(output.Name())
		requireSuccess(t, err)
		lines := slices.Collect(strings.Lines(string(content)))
		if !slices.EqualFunc(lines, expectedPrefixes, strings.HasPrefix) {
			t.Errorf("lines %q, expected the prefixes %q", lines, expectedPrefixes)
		}
	}
}

// createCgroup returns the directory of a new cgroup below that of this process.
func createCgroup(t *testing.T, isDelegated bool) string {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	requireSuccess(t, err)
	_, ownPath, _ := strings.Cut("\n"+string(memberships), "\n0::")
	mountPoints, _ := filepath.Glob("/sys/fs/cgroup/unified")
	directory := filepath.Join(append(mountPoints, "/sys/fs/cgroup")[0], strings.TrimSpace(ownPath), "quorumcast-test-"+rand.Text())
	if err := os.Mkdir(directory, 0o755); err != nil {
		t.Skip("cannot create a cgroup, as without root or in a container:", err)
	}
	t.Cleanup(func() {
		_ = os.WriteFile(filepath.Join(directory, "cgroup.kill"), []byte("1"), 0)
		waitUntil(t, "the removal of "+directory, func() bool {
			for _, child := range listAttemptCgroups(directory) {
				_ = os.Remove(child)
			}
			return os.Remove(directory) == nil
		})
	})
	if isDelegated {
		requireSuccess(t, unix.Setxattr(directory, "user.delegate", []byte("1"), 0))
	}
	return directory
}

func listAttemptCgroups(directory string) []string {
	children, _ := filepath.Glob(filepath.Join(directory, "attempt-*"))
	return children
}

func (c *cluster) startBridgeInCgroup(directory string, arguments ...string) *process {
	file, err := os.Open(directory)
	requireSuccess(c.t, err)
	defer func() { _ = file.Close() }()
	command := exec.Command(executable, append([]string{"consumer", "exec", "--data", c.Peers[0].Directory, "--name", "test"}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(file.Fd())}
	return startProcess(c.t, command)
}

func TestDetachedProcessEndsWithItsAttemptInADelegatedCgroup(t *testing.T) {
	t.Parallel()
	const detach = "env -i setsid prlimit --locks=unlimited"
	for name, test := range map[string]struct{ launcher, ending, expected string }{
		"handler fails":                 {detach, "exit 1", "ended"},
		"timeout":                       {detach, "wait", "ended"},
		"bridge is killed":              {detach, "sleep 0.5; kill -9 " + bridgeID, "ended"},
		"own group and success":         {"env -i prlimit --locks=unlimited timeout 600", "exit 0", "ended"},
		"service of successful handler": {detach, "exit 0", "alive"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, c := createCgroup(t, true), startCluster(t, 2)
			arguments := []string{"--timeout", "5s", "--max-attempts", "1", "sh", "-c", descendantScript, filepath.Join(t.TempDir(), "child"), test.launcher, test.ending}
			bridge := c.startBridgeInCgroup(directory, arguments...)
			c.publishText("intake", "open")
			bridge.waitForOutput("moving")
			if c.publishText("intake", "close"); strings.Contains(test.ending, "PPID") {
				_ = bridge.waitForExit()
				bridge = c.startBridgeInCgroup(directory, arguments...)
			}
			if bridge.waitForOutput("child: "); !strings.Contains(bridge.output.String(), "child: "+test.expected) {
				t.Errorf("output %q, expected the child to be %s", &bridge.output, test.expected)
			}
			waitUntil(t, "the removal of the attempts' cgroups", func() bool { return len(listAttemptCgroups(directory)) == 0 })
		})
	}
}

func TestBridgeCreatesNoCgroupWithoutDelegation(t *testing.T) {
	t.Parallel()
	directory, c := createCgroup(t, false), startCluster(t, 1)
	bridge := c.startBridgeInCgroup(directory, "grep", "^0::", "/proc/self/cgroup")
	c.publishText("intake", "open")
	if bridge.waitForOutput("0::"); strings.Contains(bridge.output.String(), "attempt-") && os.Getuid() == 0 {
		t.Errorf("the handler ran in %s, expected %s", &bridge.output, directory)
	}
}
