package process

import (
	"errors"
	"net"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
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
			var failedCount uint64
			if isBrokerKilled {
				failedCount = 1 // The broker may have lost the command.
				_ = b.endWithSignal(syscall.SIGKILL)
				b.start()
			}
			c.publishText("notice", "first")
			c.waitForResults(0, failedCount)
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

func (c *cluster) newCommand(subject, payload string) credentials.Order {
	return c.Network.SignOrder(record.Header{Subject: subject, IssuedAt: credentials.Epoch + int64(len(c.published)), OneShot: true}, []byte(payload))
}

func TestSubscriberGetsNoSecondFirstAttemptOfACommand(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.startConsumer("mqtt", "--broker", "mqtt://127.0.0.1:"+b.port)
	c.publishSirenCommand()
	c.waitForResults(0, 0)

	connection, err := net.Dial("tcp", "127.0.0.1:"+b.port)
	requireSuccess(t, err)
	hasMessage := make(chan struct{}, 1)
	unacknowledging := paho.NewClient(paho.ClientConfig{Conn: connection, EnableManualAcknowledgment: true,
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(paho.PublishReceived) (bool, error) { hasMessage <- struct{}{}; return true, nil }}})
	_, err = unacknowledging.Connect(t.Context(), &paho.Connect{ClientID: "scada", Properties: &paho.ConnectProperties{SessionExpiryInterval: paho.Uint32(600)}})
	requireSuccess(t, err)
	waitUntil(t, "the command", func() bool { return len(hasMessage) > 0 })
	requireSuccess(t, connection.Close())

	subscriber := b.subscribe("-c", "-i", "scada")
	c.publishText("notice", "last")
	var violation error
	if subscriber.waitForOutput("orders/notice"); regexp.MustCompile(`orders/siren .*"attempt":1\b`).MatchString(subscriber.output.String()) {
		violation = errors.New("the subscriber got the command as attempt 1 again")
	}
	knownbug.ExpectFailure(t, "B36", violation)
}

func TestCommandThatRunsAfterAnUndeliveredReportLeavesNoRetainedSetpoint(t *testing.T) {
	t.Parallel()
	for _, result := range []client.Result{client.ResultApplied, client.ResultFailed} {
		t.Run(string(result), func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			subscriber := b.subscribe()
			c.startRawBridge(b, "--retain")
			c.publishText("valve", "open")
			c.waitForResults(0, 0)
			command := c.publishOrder(c.Peers[0], c.newCommand("valve", "close"))
			c.waitForResults(0, 0)
			requireSuccess(t, c.Peers[0].Client.ReportResult(t.Context(), "test", client.Acknowledgement{ID: command.ID.String(), Result: client.ResultFailed, Undelivered: true}))
			waitUntil(t, "the repetition", func() bool {
				return strings.HasSuffix(subscriber.output.String(), "valve close\nquorumcast/orders/valve open\n")
			})
			time.Sleep(5 * time.Second) // The bridge checks the subject again within that time. Otherwise the case is only easier.
			c.reportSubscriberResult(command.ID, result)
			waitUntil(t, "the deletion", func() bool { return strings.HasSuffix(subscriber.output.String(), "valve (null)\n") })
		})
	}
}
