package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// unkillableFixture runs bridges without CAP_KILL. The payloads "hang" and "leave" start a process of another user, and "fail" exits with 1.
type unkillableFixture struct {
	*cluster
	// lifetime is the only writer of a FIFO. Those processes end once it is closed.
	lifetime *os.File
}

func newUnkillableFixture(t *testing.T) unkillableFixture {
	if exec.Command(requireProgram(t, "setpriv"), "--bounding-set=-kill", "--reuid=65534", "true").Run() != nil {
		t.Skip("processes of two users need root")
	}
	path := filepath.Join(t.TempDir(), "lifetime")
	requireSuccess(t, syscall.Mkfifo(path, 0o600))
	lifetime, err := os.OpenFile(path, os.O_RDWR, 0)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = lifetime.Close() })
	return unkillableFixture{startCluster(t, 2), lifetime}
}

func (f unkillableFixture) startBridge(arguments ...string) *process {
	const script = `payload=$(cat); echo "started $payload"
case $payload in hang | leave) setpriv --reuid=65534 cat <"$0" >/dev/null 2>&1 & ;; fail) exit 1 ;; esac
[ "$payload" = leave ] || wait`
	return startProcess(f.t, exec.Command("setpriv", slices.Concat(
		[]string{"--bounding-set=-kill", "--inh-caps=-kill", executable, "consumer", "exec", "--data", f.Peers[0].Directory},
		addDefaultFlags(arguments, "--name", "test", "--timeout", "5s"), []string{"sh", "-c", script, f.lifetime.Name()})...))
}

// requireOnlyValveBlocked requires bridge to serve another subject at once, and "valve" only once its unkillable process has ended.
func (f unkillableFixture) requireOnlyValveBlocked(bridge *process) {
	f.t.Helper()
	f.publishCurrentSetpoint("valve", "close")
	f.publishCurrentCommand("pump", "stop")
	bridge.waitForOutput("started stop")
	if bridge.waitForOutput("cannot be killed"); strings.Contains(bridge.output.String(), "close") {
		f.t.Errorf("output %q, expected no handler beside the process of its subject", &bridge.output)
	}
	requireSuccess(f.t, f.lifetime.Close())
	bridge.waitForOutput("started close")
}

func TestNoOrderWaitsInsideTheBridgeForAnUnkillableProcess(t *testing.T) {
	t.Parallel()
	for _, payload := range []string{"hang", "leave"} {
		t.Run(payload, func(t *testing.T) {
			t.Parallel()
			f := newUnkillableFixture(t)
			bridge := f.startBridge()
			f.publishCurrentCommand("valve", payload)
			f.waitForResults(0, 1)
			f.publishCurrentCommand("valve", "flush")
			f.waitForConsumer("the blocked attempt", func(status client.ConsumerStatus) bool { return status.RetryingCount > 0 })
			f.publishCurrentSetpoint("valve", "close")
			requireSuccess(t, f.lifetime.Close())
			if bridge.waitForOutput("started close"); strings.Contains(bridge.output.String(), "flush") {
				t.Errorf("output %q, expected the command to fail unstarted", &bridge.output)
			}
		})
	}
}

func TestUnkillableProcessKeepsItsSlot(t *testing.T) {
	t.Parallel()
	f := newUnkillableFixture(t)
	bridge := f.startBridge("--concurrency", "1")
	f.publishCurrentCommand("valve", "hang")
	f.waitForResults(0, 1)
	f.publishCurrentSetpoint("pump", "stop")
	if time.Sleep(2 * time.Second); strings.Contains(bridge.output.String(), "stop") {
		t.Errorf("output %q, expected no handler beside the process", &bridge.output)
	}
	requireSuccess(t, f.lifetime.Close())
	bridge.waitForOutput("started stop")
}

func TestUnkillableProcessBlocksOnlyItsSubjectAfterARestart(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			f := newUnkillableFixture(t)
			first := f.startBridge()
			f.publishCurrentCommand("valve", "hang")
			f.waitForResults(0, 1)
			requireSuccess(t, first.command.Process.Signal(signal))
			bridge := f.startBridge()
			bridge.waitForOutput("waiting for the previous process")
			f.requireOnlyValveBlocked(bridge)
		})
	}
}

func TestBlockedAttemptsDoNotCountTowardMaxAttempts(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"one process": false, "restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newUnkillableFixture(t)
			arguments := []string{"--max-attempts", "2"}
			if isRestarted { // The signal must not interrupt a second attempt.
				arguments = append(arguments, "--retry-delay", "1h")
			}
			bridge := f.startBridge(arguments...)
			f.publishCurrentCommand("valve", "hang")
			f.waitForResults(0, 1)
			f.publishCurrentSetpoint("valve", "fail")
			bridge.waitForOutput("previous attempt cannot be killed")
			if isRestarted {
				f.waitForConsumer("the blocked attempt", func(status client.ConsumerStatus) bool { return status.RetryingCount == 1 })
				_ = bridge.endWithSignal(syscall.SIGKILL)
				f.restartFirstPeer() // This makes the retry due.
			}
			if requireSuccess(t, f.lifetime.Close()); isRestarted {
				bridge = f.startBridge("--max-attempts", "2")
			}
			bridge.waitForOutput("started fail")
			f.waitForConsumer("the final failure", func(status client.ConsumerStatus) bool {
				return status.RetryingCount == 0 && status.RunningCount == 0 && status.UnreadCount == 0
			})
			f.publishCurrentSetpoint("pump", "stop")
			bridge.waitForOutput("started stop")
			if runCount := strings.Count(bridge.output.String(), "started fail"); runCount != 2 {
				t.Errorf("the handler ran %d times, expected 2", runCount)
			}
		})
	}
}

func TestUnkillableProcessOfAStoppedBridgeBlocksOnlyItsSubjectAtAnotherConsumer(t *testing.T) {
	t.Parallel()
	f := newUnkillableFixture(t)
	first := f.startBridge()
	f.publishCurrentCommand("valve", "hang")
	f.waitForResults(0, 1)
	requireSuccess(t, first.command.Process.Signal(syscall.SIGTERM))
	first.waitForOutput("consumer is stopping")
	bridge := f.startBridge("--name", "other")
	bridge.waitForOutput("consumer started")
	f.requireOnlyValveBlocked(bridge)
}

func TestCommandWaitsForTheRunningHandlerOfAStoppingBridgeBeyondItsOwnTimeout(t *testing.T) {
	t.Parallel()
	f := newUnkillableFixture(t)
	first := f.startBridge("--timeout", "5m")
	f.publishCurrentCommand("valve", "hang")
	first.waitForOutput("started hang")
	f.waitForConsumer("the result running", func(status client.ConsumerStatus) bool { return status.RunningCount > 0 })
	requireSuccess(t, first.command.Process.Signal(syscall.SIGTERM))
	first.waitForOutput("consumer is stopping")
	bridge := f.startBridge("--name", "other")
	bridge.waitForOutput("consumer started")
	f.publishCurrentCommand("valve", "flush")
	bridge.waitForOutput("a process that is stopping")
	time.Sleep(9 * time.Second)
	requireSuccess(t, f.lifetime.Close())
	bridge.waitForOutput("started flush")
}

// Any account can read the mark of a survivor in /proc, and set it.
func TestUnrelatedProcessOfAnotherUserCannotHoldTheNextBridge(t *testing.T) {
	t.Parallel()
	f := newUnkillableFixture(t)
	first := f.startConsumer("exec", "prlimit", "--locks", "--noheadings", "--output=SOFT")
	f.publishCurrentSetpoint("valve", "open")
	f.waitForResults(1, 0)
	requireSuccess(t, first.endWithSignal(syscall.SIGTERM))
	mark := strings.TrimSpace(first.output.String())
	startProcess(t, exec.Command("setpriv", "--reuid=65534", "prlimit", "--locks="+mark+":", "sh", "-c", "echo marked; exec sleep 600")).waitForOutput("marked")
	bridge := f.startBridge()
	f.publishCurrentSetpoint("pump", "stop")
	bridge.waitForOutput("killing the processes")
	bridge.waitForOutput("started stop")
}
