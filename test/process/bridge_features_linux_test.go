package process

import (
	"encoding/json"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestPreemptStopsTheHandlerOfASupersededOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	bridge := c.startConsumer("exec", "--preempt", "--timeout", "1h", "--concurrency", "1", "--", "sh", "-c",
		`read -r action; echo "started $action"; [ "$action" = close ] || sleep 3600; echo "QUORUMCAST_VALUE=0 %" >&2; echo done >&2`)
	bridge.waitForOutput("consumer started")
	c.publishCurrentSetpoint("gate", "open")
	bridge.waitForOutput("started open")
	c.publishCurrentOrder(record.Header{Subject: "gate", TargetGroups: []string{record.FormatDeviceTarget("station-2")}}, "other", 0)
	c.waitForConvergence(liveDeadline)
	if strings.Contains(bridge.errorOutput.String(), "preempted") {
		t.Fatal("an order for another device has preempted the handler")
	}
	c.publishCurrentSetpoint("gate", "close")
	c.waitForResults(1, 0)

	command := c.publishCurrentCommand("gate", "flush")
	bridge.waitForOutput("started flush")
	c.publishCurrentSetpoint("gate", "close")
	c.waitForResults(2, 1)
	if unresolved := c.waitForUnresolvedOrders(command); !strings.Contains(unresolved[0].Reason, "preempted") {
		t.Errorf("the command is reported as %+v, expected a preemption", unresolved[0])
	}
	c.requireState(c.writeRoster(2, nil), `"close" applied .* reports 0 %\n`, "--survey", "--device", "station-1")

	c.publishCurrentCommand("gate", "rinse")
	bridge.waitForOutput("started rinse")
	time.Sleep(time.Second) // A command with an earlier issue time may be of the same batch.
	c.publishCurrentCommand("gate", "close")
	c.waitForResults(3, 2)
	bridge.waitForOutput("preempted by a later command")
}

func TestSubscriberReportsAValueAndItsDrift(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.startBridge(b, "--retain").waitForOutput("connected to broker")
	id, rosterPath := c.publishCurrentSetpoint("gate", "40").ID.String(), c.writeRoster(2, nil)
	c.waitForForwarding()
	for _, step := range []struct {
		acknowledgement client.Acknowledgement
		expectedNotes   string
	}{
		{client.Acknowledgement{ID: id, Result: client.ResultApplied, Value: "39.8"}, `reports 39.8\n`},
		{client.Acknowledgement{ID: id, Result: client.ResultObserved, Value: "7\x1b[2J", Drifted: true}, `reports 7[^\x1b]*; drifted\n`},
	} {
		requireSuccess(t, c.Peers[0].Client.ReportResult(t.Context(), "test", step.acknowledgement))
		c.requireState(rosterPath, `"40" applied .* `+step.expectedNotes, "--survey", "--device", "station-1")
	}
}

func TestHistorianGetsEveryOrder(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 1) // A lone peer does not know the time, so an actuator would get no command.
	elsewhere := []string{record.FormatDeviceTarget("elsewhere")}
	c.publishCurrentOrder(record.Header{Subject: "gate", TargetGroups: elsewhere}, "open", 0)
	c.publishCurrentOrder(record.Header{Subject: "gate", TargetGroups: elsewhere, OneShot: true}, "flush", time.Millisecond)
	c.publishCurrentSetpoint("notice", "superseded")
	c.publishCurrentOrder(record.Header{Subject: "notice", Tombstone: true}, "", 0)

	// Each order fails for want of a subscriber first.
	bridge := c.startBridge(b, "--all-targets")
	waitUntil(t, "a failure of each order", func() bool { return c.getConsumerStatus().RetryingCount == 4 })
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	equipment := b.subscribe()
	historian := b.subscribe("-t", "quorumcast/history/#", "-V", "5", "-F", "%t|%E|%p", "-C", "5")
	c.startBridge(b, "--all-targets")
	c.publishCurrentOrder(record.Header{Subject: "gate", TargetGroups: []string{"other-group"}}, "close", time.Hour)
	requireSuccess(t, historian.waitForExit())
	ordersByID := map[string]client.Order{}
	for line := range strings.Lines(historian.output.String()) {
		var order client.Order
		topic, message, _ := strings.Cut(line, "||") // A message with an expiry does not match.
		if err := json.Unmarshal([]byte(message), &order); err != nil || topic != "quorumcast/history/"+order.Subject || order.Targeted != (order.Subject == "notice") {
			t.Errorf("message %q, expected an order without a message expiry below the history's prefix", line)
		}
		ordersByID[order.ID] = order
	}
	if len(ordersByID) != len(c.published) || equipment.output.String() != "" {
		t.Errorf("the historian got %d of %d orders, and the equipment %q", len(ordersByID), len(c.published), &equipment.output)
	}
	_, err := c.Peers[0].Client.OpenConsumer(t.Context(), "valve", client.ConsumerOptions{AllTargets: true})
	if !client.HasCode(err, client.CodeInvalidRequest) {
		t.Errorf("an actuator with all_targets got the error %v, expected a refusal", err)
	}
}
