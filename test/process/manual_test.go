package process

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestGettingStartedPageWorks runs the shell blocks of the page as one script, on an unused port.
func TestGettingStartedPageWorks(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/getting-started.md")
	requireSuccess(t, err)
	script := "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n"
	for _, block := range regexp.MustCompile("(?ms)^```sh\n(.*?)^```").FindAllStringSubmatch(string(page), -1) {
		script += block[1]
	}
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireSuccess(t, err)
	requireSuccess(t, socket.Close())
	script = strings.ReplaceAll(script, "127.0.0.1:7450", socket.LocalAddr().String())
	script = strings.ReplaceAll(script, "sleep 2", "until [ -S fleet/1/api.sock -a -S fleet/14/api.sock ]; do sleep 0.1; done")

	programDirectory := t.TempDir()
	requireSuccess(t, os.Symlink(executable, filepath.Join(programDirectory, "quorumcast")))
	command := exec.Command(requireProgram(t, "bash"), "-e", "-c", script)
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), "PATH="+programDirectory+":"+os.Getenv("PATH"))
	shell := startProcess(t, command)
	if err := shell.waitForExit(); err != nil {
		t.Fatalf("%v\n%s%s", err, &shell.output, &shell.errorOutput)
	}
	for _, pattern := range []string{`intake-15 +15 +north +unconfirmed`, `intake-14 +14 +north +applied`, `intake-15 +15 +north +applied`} {
		if !regexp.MustCompile(pattern).MatchString(shell.output.String()) {
			t.Errorf("output does not match %q:\n%s", pattern, &shell.output)
		}
	}
}
