package process

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// slowOpenScript appends the payload to the file $0 in a child process, which for "open" first waits for the file $0.release.
const slowOpenScript = `payload=$(cat); (sleep 0.1; echo moving; while [ $payload = open -a -d "${0%/*}" -a ! -e "$0.release" ]; do sleep 0.05; done; echo $payload >> "$0"); true`

func TestHandlerOfPreviousProcessCannotFollowItsSuccessor(t *testing.T) {
	t.Parallel()
	for signal, expected := range map[syscall.Signal]string{syscall.SIGKILL: "close\n", syscall.SIGTERM: "open\nclose\n", 0: "open\nclose\n"} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			c, path := startCluster(t, 1), filepath.Join(t.TempDir(), "gate")
			previous := c.startConsumer("exec", "sh", "-c", slowOpenScript, path)
			c.publishText("intake/14", "open")
			previous.waitForOutput("moving")
			c.publishText("intake/14", "close")
			requireSuccess(t, previous.command.Process.Signal(signal))
			next := c.startConsumer("exec", "sh", "-c", slowOpenScript, path)
			if signal == syscall.SIGKILL {
				next.waitForOutput("order applied")
			} else {
				next.waitForOutput("waiting for the previous process")
			}
			requireSuccess(t, os.WriteFile(path+".release", nil, 0o600))
			next.waitForOutput("order applied")
			time.Sleep(500 * time.Millisecond) // An orphaned handler would write now.
			if content, err := os.ReadFile(path); string(content) != expected {
				t.Errorf("the gate got %q, error %v, expected %q", content, err, expected)
			}
		})
	}
}
