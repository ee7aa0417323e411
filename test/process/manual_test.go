package process

import (
	"fmt"
	"math/rand/v2"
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
	script := strings.Join(listCodeBlocks(string(page), "sh"), "")
	// A socket file exists before its daemon accepts connections, so only an answer shows that the daemon has started.
	const waitForDaemons = "for serial in 1 14; do until quorumcast status --data fleet/$serial &> /dev/null; do sleep 0.1; done; done"
	output := runManualScript(t, strings.ReplaceAll(script, "sleep 2", waitForDaemons))
	for _, pattern := range []string{`intake-15 +15 +north +unconfirmed`, `intake-14 +14 +north +applied`, `intake-15 +15 +north +applied`} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("output does not match %q:\n%s", pattern, output)
		}
	}
}

// findUnusedAddress returns a loopback port below the ephemeral range, which no socket that binds port 0 can take meanwhile.
func findUnusedAddress(t *testing.T) string {
	t.Helper()
	for attempt := 1; ; attempt++ {
		socket, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", 26000+rand.IntN(6000)))
		if err == nil || attempt == 100 {
			requireSuccess(t, err)
			requireSuccess(t, socket.Close())
			return socket.LocalAddr().String()
		}
	}
}

// runManualScript runs script in an empty directory, with an unused port in place of 7450, and returns its standard output.
func runManualScript(t *testing.T, script string) string {
	t.Helper()
	script = "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n" + script
	script = strings.ReplaceAll(script, "127.0.0.1:7450", findUnusedAddress(t))

	programDirectory := t.TempDir()
	requireSuccess(t, os.Symlink(executable, filepath.Join(programDirectory, "quorumcast")))
	command := exec.Command(requireProgram(t, "bash"), "-e", "-c", script)
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), "XDG_CONFIG_HOME="+t.TempDir(), "PATH="+programDirectory+":"+os.Getenv("PATH"))
	shell := startProcess(t, command)
	if err := shell.waitForExit(); err != nil {
		t.Fatalf("%v\n%s%s", err, &shell.output, &shell.errorOutput)
	}
	return shell.output.String()
}
