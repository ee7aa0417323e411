package process

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestNewNameWaitsForHandlerOfStoppingProcess(t *testing.T) {
	t.Parallel()
	c, runningPath := startCluster(t, 2), filepath.Join(t.TempDir(), "running")
	previous := c.startConsumer("exec", "sh", "-c", `touch "$0"; echo moving; while [ -e "$0" ]; do sleep 0.05; done`, runningPath)
	c.publishCurrentSetpoint("intake", "open")
	previous.waitForOutput("moving")
	requireSuccess(t, previous.command.Process.Signal(syscall.SIGTERM))
	previous.waitForOutput("consumer is stopping")
	c.publishCurrentSetpoint("intake", "close")
	renamed := c.startConsumer("exec", "--name", "renamed", "sh", "-c", `[ -e "$0" ] && echo "handler: overlaps" || echo "handler: alone"`, runningPath)
	renamed.waitForOutput("consumer started")
	time.Sleep(2 * time.Second) // Without the wait, the handler starts within this time.
	requireSuccess(t, os.Remove(runningPath))
	if renamed.waitForOutput("handler: "); strings.Contains(renamed.output.String(), "overlaps") {
		t.Error("the handler of close ran beside the previous name's handler of open")
	}
}

func TestStoppingBridgeDelaysOnlyItsOwnSubjectsAtAnotherConsumer(t *testing.T) {
	t.Parallel()
	for _, concurrency := range []string{"1", "16"} {
		t.Run("concurrency "+concurrency, func(t *testing.T) {
			t.Parallel()
			c, runningPath := startCluster(t, 2), filepath.Join(t.TempDir(), "running")
			stopping := c.startConsumer("exec", "--concurrency", concurrency, "--timeout", "1h",
				"sh", "-c", `touch "$0"; echo moving; while [ -e "$0" ]; do sleep 0.05; done`, runningPath)
			c.publishCurrentSetpoint("valve", "open")
			stopping.waitForOutput("moving")
			requireSuccess(t, stopping.command.Process.Signal(syscall.SIGTERM))
			stopping.waitForOutput("consumer is stopping")
			bridge := c.startConsumer("exec", "--name", "other", "--concurrency", concurrency,
				"sh", "-c", `if [ -e "$0" ]; then echo "$(cat) during"; else echo "$(cat) after"; fi`, runningPath)
			bridge.waitForOutput("a process that is stopping")
			c.publishCurrentCommand("valve", "flush")
			c.publishCurrentCommand("siren", "sound")
			c.publishCurrentSetpoint("pump", "stop")
			bridge.waitForOutput("sound during")
			bridge.waitForOutput("stop during")
			requireSuccess(t, os.Remove(runningPath))
			bridge.waitForOutput("flush after")
		})
	}
}
