package process

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// descendantScript starts, for "open", a child process with the launcher $1, and then runs the command $2.
// For "close" it prints its own cgroup, and whether that process is alive. $0 is a file for its process ID.
const descendantScript = `if [ "$(cat)" = close ]; then cat /proc/self/cgroup; grep -qs 'State:.[RSD]' "/proc/$(cat "$0")/status" && echo "child: alive" || echo "child: ended"; exit; fi
$1 sh -c 'echo $$ >"$0"; while [ -e "$0" ]; do sleep 0.05; done' "$0" >/dev/null 2>&1 &
until [ -s "$0" ]; do sleep 0.01; done; echo moving; eval "$2"`

func TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject(t *testing.T) {
	t.Parallel()
	const killBoth = "sleep 0.5; bridge=" + bridgeID + "; kill -STOP $PPID; kill -9 $bridge $PPID"
	for name, test := range map[string]struct{ launcher, ending string }{
		"reaper is killed":                      {"", "sleep 0.5; kill -9 $PPID; wait"},
		"setsid and reaper is killed":           {"setsid", "sleep 0.5; kill -9 $PPID; wait"},
		"both are killed":                       {"", killBoth},
		"setsid and both are killed":            {"setsid", killBoth},
		"no environment and both are killed":    {"env -i setsid", killBoth},
		"no marks and both are killed":          {"env -i setsid prlimit --locks=unlimited", killBoth},
		"handler is killed":                     {"", "kill $$"},
		"handler succeeds":                      {"", "exit 0"},
		"setsid and handler fails":              {"setsid", "exit 1"},
		"own group and success":                 {"timeout 600", "exit 0"},
		"own group and timeout":                 {"timeout 600", "wait"},
		"setsid and consumer is killed":         {"setsid", "sleep 0.5; kill -9 " + bridgeID},
		"no environment and handler fails":      {"env -i setsid", "exit 1"},
		"no environment and success":            {"env -i timeout 600", "exit 0"},
		"no environment and consumer is killed": {"env -i setsid", "sleep 0.5; kill -9 " + bridgeID},
		"no marks and handler fails":            {"env -i setsid prlimit --locks=unlimited", "exit 1"},
		"no marks and timeout":                  {"env -i setsid prlimit --locks=unlimited", "wait"},
		"no marks and success":                  {"env -i prlimit --locks=unlimited timeout 600", "exit 0"},
		"no marks and consumer is killed":       {"env -i setsid prlimit --locks=unlimited", "sleep 0.5; kill -9 " + bridgeID},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2)
			arguments := []string{"--timeout", "5s", "--max-attempts", "1", "sh", "-c", descendantScript, filepath.Join(t.TempDir(), "child"), test.launcher, test.ending}
			consumer := c.startConsumer("exec", arguments...)
			c.publishText("intake", "open")
			consumer.waitForOutput("moving")
			if c.publishText("intake", "close"); strings.Contains(test.ending, "PPID") {
				_ = consumer.waitForExit()
				consumer = c.startConsumer("exec", arguments...)
			}
			var violation error
			if consumer.waitForOutput("child: "); strings.Contains(consumer.output.String(), "alive") {
				violation = errors.New("the handler of close ran beside a child process of the handler of open")
			}
			ownCgroup, _ := os.ReadFile("/proc/self/cgroup") // The kernel may lack cgroups.
			hasDelegatedCgroup := !strings.Contains(consumer.output.String(), string(ownCgroup))
			if name == "no marks and both are killed" && !hasDelegatedCgroup {
				knownbug.ExpectFailure(t, "K16", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}

func TestCommandThatReplacedProcessCompletesIsApplied(t *testing.T) {
	t.Parallel()
	c, releasePath := startCluster(t, 2), filepath.Join(t.TempDir(), "release")
	previous := c.startConsumer("exec", "sh", "-c", `echo moving; until [ -e "$0" ]; do sleep 0.05; done`, releasePath)
	c.publishCurrentCommand("siren", "sound")
	previous.waitForOutput("moving")
	c.startConsumer("exec", "true").waitForOutput("waiting for the previous process")
	requireSuccess(t, os.WriteFile(releasePath, nil, 0o600))
	_ = previous.waitForExit()
	if consumers, err := c.Peers[0].Client.ListConsumers(t.Context()); err != nil || consumers[0].AppliedCount != 1 || len(consumers[0].Unresolved) != 0 {
		t.Errorf("consumers %+v, error %v, expected the command to be applied", consumers, err)
	}
}

func TestCommandThatCannotBeWrittenToClientStaysFirstAttempt(t *testing.T) {
	t.Parallel()
	c, options := startCluster(t, 2), client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever}
	_, err := c.Peers[0].Client.OpenConsumer(t.Context(), "test", options)
	requireSuccess(t, err)
	c.publishCurrentCommand("siren", "sound")
	c.publishText("marker", "last")
	waitUntil(t, "two waiting orders", func() bool {
		consumers, _ := c.Peers[0].Client.ListConsumers(t.Context())
		return len(consumers) == 1 && consumers[0].WaitingCount == 2
	})
	connection, err := unixsocket.Dial(t.Context(), filepath.Join(c.Peers[0].Directory, "api.sock"))
	requireSuccess(t, err)
	defer func() { _ = connection.Close() }()
	requireSuccess(t, connection.(*net.UnixConn).CloseRead())
	fmt.Fprint(connection, "POST /v1/consumers/test/next HTTP/1.0\r\n\r\n")
	waitUntil(t, "the end of the request", func() bool { _, err := connection.Write([]byte("\n")); return err != nil })
	consumer, err := c.Peers[0].Client.OpenConsumer(t.Context(), "test", options)
	requireSuccess(t, err)
	if delivery, err := consumer.Next(newContext(t, time.Minute)); err != nil || delivery.Subject != "siren" || delivery.Attempt != 1 {
		t.Errorf("subject %q, attempt %d, error %v, expected the first attempt of siren", delivery.Subject, delivery.Attempt, err)
	}
}

func TestServiceOfSuccessfulHandlerOutlivesItsBridge(t *testing.T) {
	t.Parallel()
	c, servicePath := startCluster(t, 2), filepath.Join(t.TempDir(), "service")
	arguments := []string{"--timeout", "2s", "--max-attempts", "1", "sh", "-c", descendantScript, servicePath, "env -i setsid", "sleep 60 >/dev/null 2>&1 &"}
	bridge := c.startConsumer("exec", arguments...)
	c.publishText("intake", "open")
	c.waitForResults(0, 1) // The timeout kills the other descendant.
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	bridge = c.startConsumer("exec", arguments...)
	c.publishText("intake", "close")
	if bridge.waitForOutput("child: "); !strings.Contains(bridge.output.String(), "alive") {
		t.Error("the service was killed at the end of the bridge")
	}
}

// A service manager kills the reaper with the bridge, but no service that has left their cgroup.
func TestNextBridgeKillsNoServiceOfASuccessfulHandler(t *testing.T) {
	t.Parallel()
	c, servicePath := startCluster(t, 2), filepath.Join(t.TempDir(), "service")
	arguments := []string{"sh", "-c", descendantScript, servicePath, "setsid", `echo $PPID >"$0.reaper"`}
	bridge := c.startConsumer("exec", arguments...)
	c.publishText("intake", "open")
	c.waitForResults(1, 0)
	_ = bridge.endWithSignal(syscall.SIGKILL)
	runProgram(t, "sh", "-c", `reaper=$(cat "$0.reaper"); ! grep -qs attempt-reaper "/proc/$reaper/cmdline" || kill -9 "$reaper" || true`, servicePath)
	bridge = c.startConsumer("exec", arguments...)
	c.publishText("intake", "close")
	if bridge.waitForOutput("child: "); !strings.Contains(bridge.output.String(), "alive") {
		t.Error("the next bridge has killed the service")
	}
}
