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
	c.publishText("intake", "open")
	previous.waitForOutput("moving")
	requireSuccess(t, previous.command.Process.Signal(syscall.SIGTERM))
	previous.waitForOutput("consumer is stopping")
	c.publishText("intake", "close")
	renamed := c.startConsumer("exec", "--name", "renamed", "sh", "-c", `[ -e "$0" ] && echo "handler: overlaps" || echo "handler: alone"`, runningPath)
	renamed.waitForOutput("consumer started")
	time.Sleep(2 * time.Second) // Without the wait, the handler starts within this time.
	requireSuccess(t, os.Remove(runningPath))
	if renamed.waitForOutput("handler: "); strings.Contains(renamed.output.String(), "overlaps") {
		t.Error("the handler of close ran beside the previous name's handler of open")
	}
}

func TestNewSerialNameWaitsForHandlerOfAnotherSubject(t *testing.T) {
	t.Parallel()
	c, runningPath := startCluster(t, 2), filepath.Join(t.TempDir(), "running")
	previous := c.startConsumer("exec", "--concurrency", "1", "sh", "-c", `touch "$0"; echo moving; while [ -e "$0" ]; do sleep 0.05; done`, runningPath)
	c.publishText("intake", "open")
	previous.waitForOutput("moving")
	requireSuccess(t, previous.command.Process.Signal(syscall.SIGTERM))
	previous.waitForOutput("consumer is stopping")
	c.publishText("pump", "stop")
	renamed := c.startConsumer("exec", "--name", "renamed", "--concurrency", "1", "--subject", "pump",
		"sh", "-c", `[ -e "$0" ] && echo "handler: overlaps" || echo "handler: alone"`, runningPath)
	renamed.waitForOutput("consumer started")
	time.Sleep(2 * time.Second) // Without the wait, the handler starts within this time.
	requireSuccess(t, os.Remove(runningPath))
	if renamed.waitForOutput("handler: "); strings.Contains(renamed.output.String(), "overlaps") {
		t.Error("the handler of pump ran beside the previous name's handler of intake")
	}
}

func TestExistingSerialNameWaitsForNoOtherName(t *testing.T) {
	t.Parallel()
	c, runningPath := startCluster(t, 2), filepath.Join(t.TempDir(), "running")
	arguments := []string{"--name", "siren", "--concurrency", "1", "--subject", "siren", "echo", "handler: sounding"}
	siren := c.startConsumer("exec", arguments...)
	siren.waitForOutput("consumer started")
	_ = siren.endWithSignal(syscall.SIGTERM)
	other := c.startConsumer("exec", "--concurrency", "1", "--timeout", "1h", "sh", "-c", `touch "$0"; echo moving; while [ -e "$0" ]; do sleep 0.05; done`, runningPath)
	c.publishText("intake", "open")
	other.waitForOutput("moving")
	requireSuccess(t, other.command.Process.Signal(syscall.SIGTERM))
	other.waitForOutput("consumer is stopping")
	c.publishText("siren", "sound")
	c.startConsumer("exec", arguments...).waitForOutput("handler: sounding")
	requireSuccess(t, os.Remove(runningPath))
}
