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
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const examplesDirectory = "../../examples"

// startConsumer runs "quorumcast consumer MODE" at the first peer.
func (c *cluster) startConsumer(mode string, arguments ...string) *process {
	arguments = addDefaultFlags(arguments, "--data", c.Peers[0].Directory, "--name", "test")
	return startProcess(c.t, exec.Command(executable, slices.Concat([]string{"consumer", mode}, arguments)...))
}

// addDefaultFlags prepends each pair of a flag and its value in defaults, unless arguments has that flag.
func addDefaultFlags(arguments []string, defaults ...string) []string {
	for pair := range slices.Chunk(defaults, 2) {
		if !slices.ContainsFunc(arguments, func(argument string) bool { return argument == pair[0] || strings.HasPrefix(argument, pair[0]+"=") }) {
			arguments = slices.Concat(pair, arguments)
		}
	}
	return arguments
}

// waitForResults waits until the first peer's only consumer has read everything.
func (c *cluster) waitForResults(appliedCount, failedCount uint64) {
	c.t.Helper()
	waitUntil(c.t, "the consumer's results", func() bool {
		consumers, _ := c.Peers[0].Client.ListConsumers(c.t.Context())
		return len(consumers) == 1 && consumers[0].UnreadCount == 0 &&
			consumers[0].AppliedCount == appliedCount && consumers[0].FailedCount == failedCount
	})
}

func (c *cluster) publishSirenCommand() credentials.Order {
	return c.publishCurrentCommand("siren", "sound")
}

func (c *cluster) restartFirstPeer() {
	c.Peers[0].Kill()
	requireSuccess(c.t, c.Peers[0].Start(c.t.Context()))
}

func TestHandlerReceivesPayloadAndMetadataAsData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	consumer := c.startConsumer("exec", "--subject", "intake*", "sh", "-c", `cat; env | grep ^QUORUMCAST_`)
	c.publishText("other", "filtered")
	header := record.Header{Subject: "intake $(id) `id`", Generation: 1, IssuedAt: time.Now().UnixMilli(), OneShot: true}
	header.ExpiresAt = header.IssuedAt + time.Hour.Milliseconds()
	order := c.publishOrder(c.Peers[0], c.Network.SignOrder(header, []byte("close\x00\xff\n")))
	c.waitForResults(1, 0)
	requireSuccess(t, consumer.endWithSignal(syscall.SIGTERM))
	for _, line := range []string{
		"close\x00\xff", "ORDER_ID=" + order.ID.String(), "SUBJECT=intake $(id) `id`", "SEQUENCE=2", "GENERATION=1", "ONE_SHOT=true",
		"ISSUED_AT=" + client.NewTimestamp(header.IssuedAt).String(), "EXPIRES_AT=" + client.NewTimestamp(header.ExpiresAt).String(),
		"ATTEMPT=1", "RETRY=false", "RECOVERED=false", "EXPIRY_UNKNOWN=false", "RANK=" + header.GetRank(order.ID).String(),
	} {
		if output := consumer.output.String(); !strings.Contains(output, line+"\n") || strings.Contains(output, "filtered") {
			t.Errorf("output %q, expected line %q and no filtered order", output, line)
		}
	}
}

func TestHandlerIsRetriedThenReportedAsFailed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, subject := range []string{"flaky", "jammed", "hanging", "last"} {
		c.publishText(subject, "")
	}
	consumer := c.startConsumer("exec", "--max-attempts", "2", "--retry-delay", "1ms", "--timeout", "2s", "--", "sh", "-c", `
		echo "$QUORUMCAST_SUBJECT $QUORUMCAST_ATTEMPT $QUORUMCAST_RETRY"
		case $QUORUMCAST_SUBJECT in
		flaky) [ "$QUORUMCAST_RETRY" = true ] ;;
		jammed) echo "motor stalled" >&2; exit 3 ;;
		hanging) sleep 600 ;;
		esac`)
	c.waitForResults(2, 2)
	requireSuccess(t, consumer.endWithSignal(syscall.SIGINT))
	const expected = "flaky 1 false\nflaky 2 true\nhanging 1 false\nhanging 2 true\njammed 1 false\njammed 2 true\nlast 1 false\n"
	if output := strings.Join(slices.Sorted(strings.Lines(consumer.output.String())), ""); output != expected {
		t.Errorf("attempts %q, expected %q", output, expected)
	}
	consumer.waitForOutput("exit status 3: motor stalled")
	consumer.waitForOutput("timeout after 2s")
}

func TestHandlerGetsOrderAgainAfterItsActuatorReturns(t *testing.T) {
	t.Parallel()
	c, readyPath := startCluster(t, 2), filepath.Join(t.TempDir(), "ready")
	arguments := []string{"--retry-delay", "10ms", "sh", "-c", `echo "$QUORUMCAST_SUBJECT attempt $QUORUMCAST_ATTEMPT"
		[ "$QUORUMCAST_SUBJECT" = display ] || [ -e "$0" ] || { echo "PLC offline" >&2; exit 1; }
		echo "applied $(cat)"`, readyPath}
	consumer := c.startConsumer("exec", arguments...)
	c.publishText("intake", "open")
	siren := c.publishSirenCommand()
	consumer.waitForOutput("intake attempt 5")
	c.publishText("intake", "close")
	c.publishText("display", "notice")
	consumer.waitForOutput("applied notice")
	requireSuccess(t, consumer.endWithSignal(syscall.SIGTERM))
	c.restartFirstPeer()

	requireSuccess(t, os.WriteFile(readyPath, nil, 0o600))
	restarted := c.startConsumer("exec", arguments...)
	c.waitForResults(2, 2)
	requireSuccess(t, restarted.endWithSignal(syscall.SIGTERM))
	output := consumer.output.String() + restarted.output.String()
	if !strings.Contains(output, "applied close") || strings.Contains(output, "applied open") || strings.Count(output, "siren attempt") != 1 {
		t.Errorf("output %q, expected only the current order to be applied, and one attempt at the command", output)
	}
	directory := c.Peers[0].Directory
	if output := runProgram(t, executable, "consumer", "list", "--data", directory); !strings.Contains(output, "siren: exit status 1: PLC offline") {
		t.Errorf("consumer list printed %q, expected the failed command", output)
	}
	var metrics []byte
	requireSuccess(t, c.Peers[0].Client.Call(t.Context(), "GET", "/metrics", nil, &metrics))
	for _, sample := range []string{`problem{code="order_failed"} 1`, `consumer_missed_commands_total{consumer="test",result="failed"} 1`} {
		if !strings.Contains(string(metrics), sample) {
			t.Errorf("metrics lack %s:\n%s", sample, metrics)
		}
	}
	runProgram(t, executable, "consumer", "dismiss", "--data", directory, "--name", "test", siren.ID.String())
	if output := runProgram(t, executable, "consumer", "list", "--data", directory); strings.Contains(output, "PLC offline") {
		t.Errorf("consumer list printed %q after the dismissal", output)
	}
}

func TestBlockedHandlerDelaysOnlyItsOwnSubject(t *testing.T) {
	t.Parallel()
	c, readyPath := startCluster(t, 2), filepath.Join(t.TempDir(), "ready")
	consumer := c.startConsumer("exec", "--timeout", "1h", "sh", "-c", `payload=$(cat); echo "start $payload"
		while [ "$payload" = open ] && [ ! -e "$0" ] && kill -0 $PPID; do sleep 0.05; done
		echo "end $payload"`, readyPath)
	c.publishText("intake", "open")
	consumer.waitForOutput("start open")
	c.publishText("intake", "close")
	c.publishText("pump", "stop")
	consumer.waitForOutput("end stop")
	requireSuccess(t, os.WriteFile(readyPath, nil, 0o600))
	consumer.waitForOutput("end close")
	c.waitForResults(3, 0)
	if output := consumer.output.String(); output != "start open\nstart stop\nend stop\nend open\nstart close\nend close\n" {
		t.Errorf("output %q, expected that only different subjects overlap", output)
	}
}

// bridgeID expands, in a handler's shell, to the process ID of the bridge, which is the parent of the handler's reaper.
const bridgeID = `$(cut -d' ' -f4 /proc/$PPID/stat)`

func TestInterruptedCommandIsReportedAndNotRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.publishSirenCommand()
	if err := c.startConsumer("exec", "sh", "-c", `kill -KILL $PPID`).waitForExit(); err == nil {
		t.Fatal("the consumer survived SIGKILL")
	}
	c.startConsumer("exec", "true")
	c.waitForResults(0, 1)
}

func TestStalledConsumerStopsNoOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	stalled, other := c.startConsumer("exec", "--name", "stalled", "true"), c.startConsumer("exec", "printenv", "QUORUMCAST_SUBJECT")
	c.publishText("first", "")
	stalled.waitForOutput("order applied")
	requireSuccess(t, stalled.command.Process.Signal(syscall.SIGSTOP))
	c.publishOrder(c.Peers[0], c.newOrder("large", newRandomPayload(record.MaxPayloadSize))) // More than a socket buffer holds.
	c.publishText("last", "")
	other.waitForOutput("first\nlarge\nlast\n")
}

func TestHandlerAttemptAfterCrashIsMarkedAndStopLetsItFinish(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.publishText("intake/14", "close")
	if err := c.startConsumer("exec", "sh", "-c", "kill -KILL "+bridgeID).waitForExit(); err == nil {
		t.Fatal("the consumer survived SIGKILL")
	}
	c.restartFirstPeer()
	consumer := c.startConsumer("exec", "sh", "-c", `kill -TERM `+bridgeID+`; sleep 0.2; echo "finished attempt $QUORUMCAST_ATTEMPT"`)
	requireSuccess(t, consumer.waitForExit())
	consumer.waitForOutput("finished attempt 2")
	c.waitForResults(1, 0)
}

func TestSecondConsumerProcessEndsFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.startConsumer("exec", "cat")
	first.waitForOutput("consumer started")
	second := c.startConsumer("exec", "cat")
	first.waitForOutput("was opened by another process")
	c.publishText("intake/14", "close")
	second.waitForOutput("close")
	if err := first.waitForExit(); err == nil || first.output.String() != "" {
		t.Errorf("the replaced process ended with %v and handled %q", err, &first.output)
	}
	requireFailure(t, "executable file not found", "consumer", "exec", "--data", c.Peers[0].Directory, "--name", "typo", "no-such-handler")
	c.waitForResults(1, 0)
	if output := runProgram(t, executable, "consumer", "list", "--data", c.Peers[0].Directory); !strings.Contains(output, "test  0       1        0") {
		t.Errorf("consumer list printed %q", output)
	}
	runProgram(t, executable, "consumer", "delete", "--data", c.Peers[0].Directory, "--name", "test")
	second.waitForOutput("does not exist")
}

func TestShellHandlerExample(t *testing.T) {
	t.Parallel()
	c, outputDirectory := startCluster(t, 1), t.TempDir()
	c.startConsumer("exec", "--max-attempts", "1", "--", filepath.Join(examplesDirectory, "handler.sh"), outputDirectory)
	c.publishText("intake/14", "open")
	c.waitForResults(1, 0)
	c.restartFirstPeer()
	c.publishText("intake/14", "close")
	c.publishOrder(c.Peers[0], c.Network.NewOrder("intake/14", credentials.Epoch-1, []byte("late open")))
	c.publishText("intake 14", "another subject")
	c.waitForResults(2, 1)
	if content, err := os.ReadFile(filepath.Join(outputDirectory, "intake_14")); err != nil || string(content) != "close" {
		t.Errorf("content %q, error %v, expected the newest order", content, err)
	}
}

func TestPythonConsumerExample(t *testing.T) {
	t.Parallel()
	python, c := requireProgram(t, "python3"), startCluster(t, 1)
	script, err := filepath.Abs(filepath.Join(examplesDirectory, "consumer.py"))
	requireSuccess(t, err)
	databasePath := filepath.Join(t.TempDir(), "state.db")
	startExample := func() *process {
		command := exec.Command(python, script, ".", databasePath)
		command.Dir = c.Peers[0].Directory // Keeps the socket address short.
		return startProcess(t, command)
	}
	example := startExample()
	c.publishText("intake/14", "40")
	c.publishText("intake/15", "wide open")
	c.waitForResults(1, 1)
	c.restartFirstPeer()
	c.publishText("intake/16", "0")
	c.waitForResults(2, 1)
	_ = example.endWithSignal(syscall.SIGKILL)
	if output := example.output.String(); output != "set 'intake/14' to 40%\nset 'intake/16' to 0%\n" {
		t.Errorf("output %q", output)
	}

	// Even a lost position repeats no effect.
	requireSuccess(t, c.Peers[0].Client.DeleteConsumer(t.Context(), "python-example"))
	example = startExample()
	c.waitForResults(2, 1)
	if output := example.output.String(); output != "" {
		t.Errorf("orders were applied again: %q", output)
	}
}
