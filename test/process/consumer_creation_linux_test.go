package process

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// A device cannot tell a second actuator from a new name of the first, whether or not that one's process still runs.
func TestNewNameGetsNoEarlierCommandAndReportsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	first := c.startConsumer("exec", "--concurrency", "1", "sh", "-c", `[ "$(cat)" = sound ] || { echo busy; sleep 600; }`)
	siren := c.publishSirenCommand()
	c.waitForResults(1, 0)
	c.publishText("notice", "text")
	first.waitForOutput("busy")
	requireFence := func(name string) {
		var status client.ConsumerStatus
		requireSuccess(t, c.Peers[0].Client.Call(t.Context(), "PUT", "/v1/consumers/"+name, client.ConsumerOptions{Subjects: []string{"siren"}}, &status))
		if reports := status.Unresolved; status.UnreadCount != 0 || len(reports) != 1 || reports[0].Outcome != client.OutcomeFenced {
			t.Errorf("consumer %+v, expected no unread order and one fenced command", status)
		}
	}
	requireFence("second")
	_ = first.endWithSignal(syscall.SIGKILL)
	requireFence("renamed")
	if output := runProgram(t, executable, "consumer", "list", "--data", c.Peers[0].Directory); !strings.Contains(output, "renamed fenced order "+siren.ID.String()) {
		t.Errorf("consumer list printed %q, expected the fenced command", output)
	}

	renamed := c.startConsumer("exec", "--name", "renamed", "--subject", "siren", "cat")
	renamed.waitForOutput("consumer started")
	time.Sleep(time.Second) // The fence is dated by the upper end of the known time, plus a margin.
	c.publishCurrentCommand("siren", "again")
	if renamed.waitForOutput("again"); renamed.output.String() != "again" {
		t.Errorf("the handler got %q, expected only the new command", &renamed.output)
	}
}
