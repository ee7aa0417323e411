package process

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestRetainedSetpointUndoesNoLaterCommand(t *testing.T) {
	t.Parallel()
	for name, isBrokerKilled := range map[string]bool{"broker keeps running": false, "broker returns to an earlier save": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			c.startRawBridge(b, "--retain")
			c.publishText("siren", "silence")
			c.waitForResults(0, 0)
			requireSuccess(t, b.command.Process.Signal(syscall.SIGUSR1))
			b.waitForOutput("Saving in-memory database")
			c.publishSirenCommand()
			c.waitForResults(0, 0)
			if isBrokerKilled {
				_ = b.endWithSignal(syscall.SIGKILL)
				b.start()
			}
			c.publishText("notice", "first")
			c.waitForResults(0, 0)
			subscriber := b.subscribe()
			c.publishText("notice", "last")
			if subscriber.waitForOutput("notice last"); strings.Contains(subscriber.output.String(), "siren") {
				t.Errorf("a new subscription got %q, expected no setpoint from before the command", &subscriber.output)
			}
		})
	}
}

func TestReturningSubscriberGetsNoPredecessorOfAnExpiredOrder(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.startRawBridge(b)
	const lifetime = 4 * time.Second
	c.publishOrder(c.Peers[0], c.Network.NewOrder("intake", time.Now().UnixMilli(), []byte("open")))
	c.waitForResults(0, 0)
	issueTime := time.Now()
	c.publishOrder(c.Peers[0], c.Network.SignOrder(
		record.Header{Subject: "intake", IssuedAt: issueTime.UnixMilli(), ExpiresAt: issueTime.Add(lifetime).UnixMilli()}, []byte("close")))
	c.waitForResults(0, 0)
	time.Sleep(lifetime + 2*time.Second) // The broker counts in whole seconds.
	subscriber := b.subscribe("-c", "-i", "scada")
	c.publishOrder(c.Peers[0], c.Network.NewOrder("notice", time.Now().UnixMilli(), []byte("last")))
	var violation error
	if subscriber.waitForOutput("notice last"); strings.Contains(subscriber.output.String(), "intake open") {
		violation = errors.New("the subscriber got a superseded order")
	}
	knownbug.ExpectFailure(t, "B25", violation)
}
