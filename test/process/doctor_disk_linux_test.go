package process

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestDoctorFailsOnAFileSystemThatTakesNoWrite(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	directory, mountPoint := enrollCluster(t, 1).Peers[0].Directory, t.TempDir()
	for _, test := range []struct{ fault, expectedFinding string }{
		{"true", `WARN +disk .*in RAM`},
		{"mount -o remount,ro .", `FAIL +disk .*read-only`},
		{"for index in $(seq 64); do touch $index || true; done", `FAIL +disk .*inodes`},
	} {
		runShell(t, "mount -t tmpfs -o nr_inodes=64 none %[1]s; cp -a %[2]s/. %[1]s; cd %[1]s; %[3]s", mountPoint, directory, test.fault)
		output, _ := exec.Command(executable, "doctor", "--data", mountPoint).Output() // It also fails because no daemon runs.
		runShell(t, "umount %s", mountPoint)
		if !regexp.MustCompile(test.expectedFinding).Match(output) {
			t.Errorf("after %q, doctor printed\n%sexpected %q", test.fault, output, test.expectedFinding)
		}
	}
}
