package exec

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// cgroup is the directory of a version 2 control group. The methods of the empty value leave processes in their parent's cgroup.
type cgroup string

// findOwnCgroup returns "" if there is no version 2 hierarchy at either of systemd's mount points.
func findOwnCgroup() cgroup {
	memberships, _ := os.ReadFile("/proc/self/cgroup") // The kernel may lack cgroups.
	return locateCgroup(string(memberships), "/sys/fs/cgroup", "/sys/fs/cgroup/unified")
}

// locateCgroup takes the content of /proc/PID/cgroup, whose last line is that of version 2.
func locateCgroup(memberships string, mountPoints ...string) cgroup {
	_, path, isMember := strings.Cut("\n"+memberships, "\n0::")
	for _, mountPoint := range mountPoints {
		if _, err := os.Stat(filepath.Join(mountPoint, "cgroup.controllers")); err == nil && isMember {
			return cgroup(filepath.Join(mountPoint, strings.TrimSuffix(path, "\n")))
		}
	}
	return ""
}

// findDelegatedCgroup returns "" unless this process may manage its cgroup. An error means that it may, but cannot
// start a process in a child cgroup, as before Linux 5.7.
func findDelegatedCgroup() (cgroup, error) {
	own := findOwnCgroup()
	if !own.isDelegated(os.Geteuid(), unix.Getxattr) {
		return "", nil
	}
	probe, err := own.createChild(rand.Text())
	if err != nil {
		return "", err
	}
	defer probe.removeDirectory()
	command := exec.Command("/bin/sh", "-c", ":")
	command.SysProcAttr = new(syscall.SysProcAttr)
	if err := probe.startProcess(command); err != nil {
		return "", fmt.Errorf("start a process in %s, which needs Linux 5.7: %w", probe, err)
	}
	_ = command.Wait() // Only the start matters.
	return own, nil
}

// isDelegated applies systemd's conventions: it gives the directory to the service's user, and marks it with an
// extended attribute. Write access does not suffice, since root has that to the cgroups of other managers too.
func (c cgroup) isDelegated(userID int, getAttribute func(path, name string, value []byte) (int, error)) bool {
	for _, attribute := range []string{"user.delegate", "trusted.delegate"} {
		value := make([]byte, 1)
		if _, err := getAttribute(string(c), attribute, value); err == nil && value[0] == '1' {
			return true
		}
	}
	var status unix.Stat_t
	return unix.Stat(string(c), &status) == nil && status.Uid != 0 && int(status.Uid) == userID
}

func (c cgroup) createChild(token string) (cgroup, error) {
	if c == "" {
		return "", nil
	}
	path := filepath.Join(string(c), "attempt-"+token)
	return cgroup(path), os.Mkdir(path, 0o755)
}

// startProcess starts command inside c, so that it cannot fork before it is a member. command.SysProcAttr must be set.
func (c cgroup) startProcess(command *exec.Cmd) error {
	if c != "" {
		directory, err := os.Open(string(c))
		if err != nil {
			return err
		}
		defer func() { _ = directory.Close() }() // Nothing was written.
		command.SysProcAttr.UseCgroupFD, command.SysProcAttr.CgroupFD = true, int(directory.Fd())
	}
	return command.Start()
}

// killProcesses also reaches the processes of other users. It has no effect before Linux 5.14.
func (c cgroup) killProcesses() {
	if c != "" {
		_ = os.WriteFile(filepath.Join(string(c), "cgroup.kill"), []byte("1"), 0) // The caller signals the survivors.
	}
}

// removeDirectory moves the remaining processes, which are lasting services, to the parent.
// After a failure the directory remains until the service manager removes the parent.
func (c cgroup) removeDirectory() {
	if c == "" {
		return
	}
	members, _ := os.ReadFile(filepath.Join(string(c), "cgroup.procs"))
	for processID := range bytes.FieldsSeq(members) {
		_ = os.WriteFile(filepath.Join(filepath.Dir(string(c)), "cgroup.procs"), processID, 0)
	}
	_ = os.Remove(string(c))
}
