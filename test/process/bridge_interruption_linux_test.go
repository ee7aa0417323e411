package process

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestAttemptIncludesDescendantsThatForkAndExit(t *testing.T) {
	t.Parallel()
	const orderCount = 5
	const script = `[ -e "$0" ] && echo overlap
: >"$0"; echo "started $(cat)"
fork_child() { if [ "$1" -gt 0 ]; then fork_child $(($1 - 1)) & else rm -f "$0"; fi; }
exec >/dev/null 2>&1; fork_child 500`
	c := startCluster(t, 2)
	for index := range orderCount {
		c.publishText(fmt.Sprint("intake", index), fmt.Sprint(index))
	}
	consumer := c.startConsumer("exec", "--concurrency", "1", "sh", "-c", script, filepath.Join(t.TempDir(), "running"))
	waitUntil(t, "every attempt", func() bool { return strings.Count(consumer.output.String(), "started") == orderCount })
	if strings.Contains(consumer.output.String(), "overlap") {
		t.Errorf("output %q, expected no attempt beside a descendant of the previous one", &consumer.output)
	}
}

func TestNewNameSkipsCommandsOfBridgeThatIsShuttingDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	bridge := c.startConsumer("exec", "--concurrency", "1", "sh", "-c", `[ "$(cat)" = sound ] || { echo busy; sleep 600; }`)
	c.publishCurrentCommand("siren", "sound")
	c.waitForResults(1, 0)
	c.publishText("notice", "text")
	bridge.waitForOutput("busy")
	requireSuccess(t, bridge.command.Process.Signal(syscall.SIGTERM))
	bridge.waitForOutput("consumer is stopping")
	var status client.ConsumerStatus
	requireSuccess(t, c.Peers[0].Client.Call(t.Context(), "PUT", "/v1/consumers/renamed", client.ConsumerOptions{Subjects: []string{"siren"}}, &status))
	_ = bridge.endWithSignal(syscall.SIGKILL)
	if status.WaitingCount != 0 {
		t.Error("the acknowledged command waits for the new name")
	}
}
