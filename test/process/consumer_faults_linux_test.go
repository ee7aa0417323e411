package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// pauseProcess returns once every thread has stopped.
func (p *process) pauseProcess() {
	requireSuccess(p.t, p.command.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(p.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	requireSuccess(p.t, err)
}

func (c *cluster) waitForConsumer(description string, isSatisfied func(client.ConsumerStatus) bool) {
	c.t.Helper()
	defer func() {
		if c.t.Failed() {
			status, _ := c.Peers[0].Client.GetStatus(c.t.Context())
			c.t.Logf("consumer %+v, evidence %+v, log:\n%s", c.getConsumerStatus(), status.Evidence, c.Peers[0].ReadLogTail())
		}
	}()
	waitUntil(c.t, description, func() bool {
		consumers, _ := c.Peers[0].Client.ListConsumers(c.t.Context())
		return len(consumers) == 1 && isSatisfied(consumers[0])
	})
}

// handOutWhilePaused pauses an idle bridge, and returns once the daemon has answered its request with the order that publish adds.
func (c *cluster) handOutWhilePaused(bridge *process, publish func()) {
	c.waitForConsumer("a waiting request", func(status client.ConsumerStatus) bool { return status.Connected })
	bridge.pauseProcess()
	publish()
	c.waitForConsumer("the end of the request", func(status client.ConsumerStatus) bool { return status.IdleSeconds > 0 })
}

func TestBridgeThatWasPausedRunsNoExpiredCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	bridge := c.startConsumer("exec", "cat")
	var command credentials.Order
	c.handOutWhilePaused(bridge, func() {
		command = c.publishCurrentOrder(record.Header{Subject: "siren", OneShot: true}, "sound", 8*time.Second)
	})
	waitUntil(t, "the expiry of the command", func() bool {
		order, _ := c.Peers[0].Client.GetOrder(t.Context(), command.ID.String())
		return order.Expired
	})
	c.publishText("marker", "last")
	requireSuccess(t, bridge.command.Process.Signal(syscall.SIGCONT))
	if bridge.waitForOutput("last"); bridge.output.String() != "last" {
		t.Errorf("the handler got %q, expected only the marker", &bridge.output)
	}
}

func TestReplacedBridgeThatWasPausedRunsNoCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	bridge := c.startConsumer("exec", "cat")
	c.handOutWhilePaused(bridge, func() {
		c.publishSirenCommand()
	})
	consumers, err := c.Peers[0].Client.ListConsumers(t.Context())
	requireSuccess(t, err)
	replacement, err := c.Peers[0].Client.OpenConsumer(t.Context(), consumers[0].Name, client.ConsumerOptions{OneShotRetry: client.OneShotRetryAlways})
	requireSuccess(t, err)
	delivery, err := replacement.Next(newContext(t, liveDeadline))
	requireSuccess(t, errors.Join(err, replacement.Acknowledge(t.Context(), client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied})))
	if _ = bridge.endWithSignal(syscall.SIGCONT); bridge.output.String() != "" {
		t.Errorf("the handler got %q, which the replacement had applied", &bridge.output)
	}
}

func TestBridgeWithoutFreeSlotIsNotSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.startConsumer("exec", "--concurrency", "1", "--timeout", "1h", "sleep", "600")
	c.publishText("intake", "close")
	var longestIdleSeconds uint64
	c.waitForConsumer("a request during the attempt", func(status client.ConsumerStatus) bool {
		if status.RunningCount > 0 {
			longestIdleSeconds = max(longestIdleSeconds, status.IdleSeconds)
		}
		return status.IdleSeconds < longestIdleSeconds
	})
}

func TestBridgeContinuesIfRestoreRemovesItsRunningOrder(t *testing.T) {
	t.Parallel()
	c, backup, releasePath := startCluster(t, 2), t.TempDir(), filepath.Join(t.TempDir(), "release")
	station := c.Peers[1]
	storePath := filepath.Join(station.Directory, "store")
	bridge := c.startConsumer("exec", "--data", station.Directory, "sh", "-c", `cat; until [ -e "$0" ]; do sleep 0.05; done`, releasePath)
	bridge.waitForOutput("consumer started")
	requireSuccess(t, errors.Join(station.Stop(), os.CopyFS(backup, os.DirFS(storePath)), station.Start(t.Context())))
	c.publishText("intake", "half open")
	bridge.waitForOutput("half open")
	requireSuccess(t, errors.Join(station.Stop(), os.WriteFile(releasePath, nil, 0o600), os.RemoveAll(storePath),
		os.CopyFS(storePath, os.DirFS(backup)), station.Start(t.Context())))
	c.publishText("intake", "fully closed")
	bridge.waitForOutput("fully closed")
}

func TestConsumerRequestsNeitherIgnoreFieldsNorDropFilters(t *testing.T) {
	t.Parallel()
	peer := startCluster(t, 1).Peers[0].Client
	_, err := peer.OpenConsumer(t.Context(), "test", client.ConsumerOptions{Subjects: []string{"intake"}})
	requireSuccess(t, err)
	for _, body := range []string{`{"epoch": 1}`, `{}}`} {
		if err := peer.Call(t.Context(), "POST", "/v1/consumers/test/next?wait_s=0", []byte(body), nil); !client.HasCode(err, client.CodeInvalidRequest) {
			t.Errorf("body %s: error %v, expected %s", body, err, client.CodeInvalidRequest)
		}
	}
	var status client.ConsumerStatus
	if err := peer.Call(t.Context(), "PUT", "/v1/consumers/test", nil, &status); err != nil || len(status.Options.Subjects) != 1 {
		t.Errorf("options %+v, error %v, expected the earlier filter", status.Options, err)
	}
}

func TestPythonExampleRetriesCommandWhileDatabaseIsLocked(t *testing.T) {
	t.Parallel()
	python, c, databasePath := requireProgram(t, "python3"), startCluster(t, 2), filepath.Join(t.TempDir(), "state.db")
	script, err := filepath.Abs(filepath.Join(examplesDirectory, "consumer.py"))
	requireSuccess(t, err)
	command := exec.Command(python, script, ".", databasePath)
	command.Dir = c.Peers[0].Directory // Keeps the socket address short.
	example := startProcess(t, command)
	c.waitForResults(0, 0)
	reader := startProcess(t, exec.Command(python, "-uc", `import signal, sqlite3, sys
database = sqlite3.connect(sys.argv[1]); database.execute("BEGIN"); database.execute("SELECT * FROM applied"); print("locked"); signal.pause()`, databasePath))
	reader.waitForOutput("locked")
	c.publishCurrentCommand("intake/14", "40")
	c.waitForConsumer("a failed attempt", func(status client.ConsumerStatus) bool { return len(status.Unresolved) == 1 })
	_ = reader.endWithSignal(syscall.SIGKILL)
	c.waitForResults(1, 0)
	if _ = example.endWithSignal(syscall.SIGKILL); example.output.String() != "set 'intake/14' to 40%\n" {
		t.Errorf("output %q, expected one line for the attempt that succeeded", &example.output)
	}
}

func TestHandlerOfAStoppingBridgeDelaysOnlyItsSubjectAtAnotherConsumer(t *testing.T) {
	t.Parallel()
	c, lifetimePath := startCluster(t, 2), filepath.Join(t.TempDir(), "lifetime")
	requireSuccess(t, os.WriteFile(lifetimePath, nil, 0o600))
	archiver := c.startConsumer("exec", "--name", "archiver", "--timeout", "10m", "sh", "-c", `echo archiving; while [ -e "$0" ]; do sleep 0.05; done`, lifetimePath)
	bridge := c.startConsumer("exec", "sh", "-c", `if [ -e "$0" ]; then echo "$(cat) during"; else echo "$(cat) after"; fi`, lifetimePath)
	c.publishText("valve", "open")
	archiver.waitForOutput("archiving")
	bridge.waitForOutput("open during")
	requireSuccess(t, archiver.command.Process.Signal(syscall.SIGTERM))
	isWaiting := func() bool { return strings.Contains(bridge.errorOutput.String(), "a process that is stopping") }
	waitUntil(t, "a wait for the lock of the subject", func() bool { // The lock follows the signal after an unknown delay.
		payload := fmt.Sprint("probe ", len(c.published), ":")
		c.publishText("valve", payload)
		waitUntil(t, "the handout of "+payload, func() bool { return isWaiting() || strings.Contains(bridge.output.String(), payload) })
		return isWaiting()
	})
	c.publishText("valve", "close")
	c.publishText("siren", "sound")
	bridge.waitForOutput("sound during")
	requireSuccess(t, os.Remove(lifetimePath))
	bridge.waitForOutput("close after")
}
