package process

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// retainMessage publishes as a bridge of an earlier release does, without a marker. An empty payload deletes the message.
func (b *broker) retainMessage(topic, payload string, options ...string) {
	b.t.Helper()
	arguments := append([]string{"-h", "127.0.0.1", "-p", b.port, "-q", "1", "-r", "-t", topic, "-m", payload}, options...)
	requireSuccess(b.t, exec.Command(requireProgram(b.t, "mosquitto_pub"), arguments...).Run())
}

// removeMarkers leaves the broker as a bridge of an earlier release would have.
func (b *broker) removeMarkers() {
	b.t.Helper()
	const lastTopic = "last-marker"
	b.retainMessage(lastTopic, "last")
	reader := startProcess(b.t, exec.Command(requireProgram(b.t, "mosquitto_sub"), "-h", "127.0.0.1", "-p", b.port, "-F", "%t", "-t", "quorumcast-bridge/#", "-t", lastTopic))
	reader.waitForOutput(lastTopic)
	_ = reader.endWithSignal(syscall.SIGKILL)
	for _, topic := range strings.Fields(reader.output.String()) {
		b.retainMessage(topic, "")
	}
}

// readRetainedOrders returns what a new subscription gets once the bridge has checked the broker.
func (c *cluster) readRetainedOrders(b *broker) string {
	c.t.Helper()
	c.publishText("checked", "checked")
	b.waitForOutput("'quorumcast/orders/checked'")
	subscriber := b.subscribe()
	c.publishText("last", "last")
	subscriber.waitForOutput("last last")
	return subscriber.output.String()
}

func (c *cluster) reportSubscriberResult(id fmt.Stringer, result client.Result) {
	c.t.Helper()
	requireSuccess(c.t, c.Peers[0].Client.ReportResult(c.t.Context(), "test", client.Acknowledgement{ID: id.String(), Result: result}))
}

func TestSetpointThatAnEarlierReleaseRetainsAfterADeletionIsDeleted(t *testing.T) {
	t.Parallel()
	for _, trigger := range []string{"connection", "command"} {
		t.Run(trigger, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			bridge := c.startRawBridge(b, "--retain")
			c.publishText("valve", "open")
			c.waitForResults(0, 0)
			c.publishOrder(c.Peers[0], c.newCommand("valve", "close"))
			c.waitForResults(0, 0)
			b.retainMessage("quorumcast/orders/valve", "open")
			if trigger == "command" {
				c.publishOrder(c.Peers[0], c.newCommand("valve", "close again"))
			} else {
				_ = bridge.endWithSignal(syscall.SIGTERM)
				c.startRawBridge(b, "--retain")
			}
			if messages := c.readRetainedOrders(b); strings.Contains(messages, "valve open") {
				t.Errorf("a new subscription got %q, expected no setpoint from before the command", messages)
			}
		})
	}
}

func TestAppliedCommandThatASetpointWithoutAMarkerMayUndoIsReported(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain")
	c.publishText("valve", "open")
	c.waitForResults(0, 0)
	b.removeMarkers()
	b.saveState()
	command := c.publishOrder(c.Peers[0], c.newCommand("valve", "close"))
	c.waitForResults(0, 0)
	c.reportSubscriberResult(command.ID, client.ResultApplied)
	_, _ = bridge.endWithSignal(syscall.SIGKILL), b.endWithSignal(syscall.SIGKILL)
	c.restartFirstPeer()
	c.startRawBridge(b.start(), "--retain")
	c.expectUnresolvedSubjects(b, "valve")
}

func TestFailedSetpointIsDeletedOnlyAfterACommand(t *testing.T) {
	t.Parallel()
	for _, hasMarkers := range []bool{true, false} {
		t.Run(fmt.Sprint("markers=", hasMarkers), func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			bridge := c.startRawBridge(b, "--retain")
			valve, pump := c.publishText("valve", "open"), c.publishText("pump", "run")
			c.waitForResults(0, 0)
			c.reportSubscriberResult(valve.ID, client.ResultFailed)
			c.reportSubscriberResult(pump.ID, client.ResultFailed)
			if !hasMarkers {
				b.removeMarkers()
			}
			b.saveState()
			c.publishOrder(c.Peers[0], c.newCommand("valve", "close"))
			c.waitForResults(0, 2)
			_, _ = bridge.endWithSignal(syscall.SIGKILL), b.endWithSignal(syscall.SIGKILL)
			c.restartFirstPeer()
			c.startRawBridge(b.start(), "--retain")
			if messages := c.readRetainedOrders(b); strings.Contains(messages, "valve open") || !strings.Contains(messages, "pump run") {
				t.Errorf("a new subscription got %q, expected only the setpoint that no command has followed", messages)
			}
		})
	}
}

func TestSetpointThatACommandHasFollowedIsDeletedWhileItIsHeld(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain")
	c.publishText("valve", "open")
	c.publishText("pump", "run")
	c.waitForResults(0, 0)
	b.saveState()
	c.publishOrder(c.Peers[0], c.newCommand("valve", "close"))
	c.waitForResults(0, 0)
	_, _ = bridge.endWithSignal(syscall.SIGKILL), b.endWithSignal(syscall.SIGKILL)
	c.Peers[1].Kill() // Without its witness, the station holds its orders after its restart.
	c.restartFirstPeer()
	c.startRawBridge(b.start(), "--retain")
	if messages := c.readRetainedOrders(b); strings.Contains(messages, "valve open") || !strings.Contains(messages, "pump run") {
		t.Errorf("a new subscription got %q, expected only the setpoint that no command has followed", messages)
	}
}

func TestUpgradeKeepsACurrentSetpointThatTheSubscriberHasFailed(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain")
	c.publishText("valve", "open")
	c.waitForResults(0, 0)
	current := c.publishText("valve", "close")
	c.waitForResults(0, 0)
	c.reportSubscriberResult(current.ID, client.ResultFailed)
	_ = bridge.endWithSignal(syscall.SIGTERM)
	b.removeMarkers()
	c.startRawBridge(b, "--retain")
	if messages := c.readRetainedOrders(b); !strings.Contains(messages, "valve close") {
		t.Errorf("a new subscription got %q, expected the current setpoint", messages)
	}
}

func TestUpgradeOfALaggingBridgeRevertsNoRetainedSetpoint(t *testing.T) {
	t.Parallel()
	for _, lastEvent := range []string{"setpoint", "failure", "command"} {
		t.Run(lastEvent, func(t *testing.T) {
			t.Parallel()
			b := startPersistentBroker(t)
			lagging, laggingBridge, currentBridge := startLaggingBridges(t, b, "--retain")
			_ = currentBridge.endWithSignal(syscall.SIGTERM)
			var failedCount uint64
			switch lastEvent {
			case "failure":
				failed := lagging.publishText("intake", "half open")
				lagging.waitForResults(0, 0)
				lagging.reportSubscriberResult(failed.ID, client.ResultFailed)
				failedCount = 1
			case "command":
				lagging.publishOrder(lagging.Peers[0], lagging.newCommand("intake", "flush"))
			}
			lagging.waitForResults(0, failedCount)
			_ = laggingBridge.endWithSignal(syscall.SIGTERM)
			if lastEvent != "setpoint" { // The other station's order has followed that event.
				b.retainMessage("quorumcast/orders/intake", "close", "-V", "5", "-D", "publish", "user-property", "id", lagging.newOrder("intake", []byte("close")).ID.String())
			}
			b.removeMarkers()
			lagging.startRawBridge(b, "--retain", "--client-id", "lagging")
			if messages := lagging.readRetainedOrders(b); !strings.Contains(messages, "intake close") {
				t.Errorf("a new subscription got %q, expected the newer setpoint", messages)
			}
		})
	}
}

func TestSetpointThatAnEarlierReleaseHasForwardedIsRepeatedAfterABrokerCrash(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.forwardAsEarlierRelease("intake", "close")
	_ = b.endWithSignal(syscall.SIGKILL)
	subscriber := b.start().subscribe()
	c.startRawBridge(b)
	c.publishText("notice", "last")
	var violation error
	if subscriber.waitForOutput("notice last"); !strings.Contains(subscriber.output.String(), "intake close") {
		violation = errors.New("the subscriber never got a setpoint that the broker has lost")
	}
	knownbug.ExpectFailure(t, "K17", violation)
}

func TestRestartAfterAnUpgradeRepeatsNoSetpoint(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.forwardAsEarlierRelease("intake", "close")
	subscriber, bridge := b.subscribe(), c.startRawBridge(b)
	c.publishText("pump", "run")
	c.waitForResults(0, 0)
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	c.startRawBridge(b)
	c.publishText("notice", "last")
	if subscriber.waitForOutput("notice last"); strings.Contains(subscriber.output.String(), "intake") || strings.Count(subscriber.output.String(), "pump") != 1 {
		t.Errorf("messages %q, expected no repetition", &subscriber.output)
	}
}

// forwardAsEarlierRelease publishes a setpoint, and acknowledges it for the bridge's consumer without a marker.
func (c *cluster) forwardAsEarlierRelease(subject, payload string) {
	c.t.Helper()
	c.publishText(subject, payload)
	consumer, err := c.Peers[0].Client.OpenConsumer(c.t.Context(), "test", client.ConsumerOptions{})
	requireSuccess(c.t, err)
	delivery, err := consumer.Next(c.t.Context())
	requireSuccess(c.t, err)
	requireSuccess(c.t, consumer.Acknowledge(c.t.Context(), client.Acknowledgement{ID: delivery.ID}))
}
