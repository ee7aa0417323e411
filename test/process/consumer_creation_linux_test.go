package process

import (
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestNewNameGetsCommandsBesideBusyProcessButNotAfterItsEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	logger := c.startConsumer("exec", "--concurrency", "1", "sh", "-c", `[ "$(cat)" = sound ] || { echo busy; sleep 600; }`)
	c.publishSirenCommand()
	c.waitForResults(1, 0)
	c.publishText("notice", "text")
	logger.waitForOutput("busy")
	expectWaitingCount := func(name string, expected uint64) {
		var status client.ConsumerStatus
		requireSuccess(t, c.Peers[0].Client.Call(t.Context(), "PUT", "/v1/consumers/"+name, client.ConsumerOptions{Subjects: []string{"siren"}}, &status))
		if status.WaitingCount != expected {
			t.Errorf("consumer %s has %d waiting commands, expected %d", name, status.WaitingCount, expected)
		}
	}
	expectWaitingCount("actuator", 1)
	_ = logger.endWithSignal(syscall.SIGKILL)
	expectWaitingCount("renamed", 0)
}
