package process

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// startRestrictedBroker lets the user "bridge" write below plant/, and read nothing.
// With its queue setting, Mosquitto disconnects after each refusal.
func startRestrictedBroker(t *testing.T) *broker {
	accessList := writeTemporaryFile(t, "topic #\nuser bridge\ntopic write "+orderTopicPrefix+"plant/#\n")
	return startPersistentBroker(t, "max_queued_messages 0", "acl_file "+accessList)
}

func TestRefusedOrderIsReportedWithTheReasonAndBlocksNoOther(t *testing.T) {
	t.Parallel()
	for name, startBroker := range map[string]func(*testing.T) *broker{
		"mosquitto": startRestrictedBroker,
		"mochi":     func(t *testing.T) *broker { return newMochiBroker(t).start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, c := startBroker(t), startCluster(t, 2)
			subscriber, bridge := b.subscribe(), c.startRawBridge(b, "--retain", "--username", "bridge", "--awaits-result=false")
			bridge.waitForOutput(c.publishCurrentSetpoint("denied/notice", "first").ID.String())
			setpoint, command := c.publishCurrentSetpoint("denied/notice", "second"), c.publishCurrentCommand("denied/siren", "sound")
			for _, order := range c.waitForUnresolvedOrders(setpoint, command) {
				if !strings.Contains(order.Reason, "Not authorized (MQTT reason code 0x87)") {
					t.Errorf("reason %q, expected that of the broker", order.Reason)
				}
			}
			c.publishCurrentSetpoint("plant/valve", "open")
			c.publishCurrentCommand("plant/siren", "sound")
			subscriber.waitForOutput("valve open")
			subscriber.waitForOutput("plant/siren sound")
		})
	}
}

func TestMessageThatTheBrokerRefusesByDisconnectingBlocksNoOrder(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	bridge, subscriber := c.startRawBridge(b, "--retain"), b.subscribe()
	refusedSubject := "a" + strings.Repeat("/", 210) + "b" // Mosquitto allows 200 topic levels.
	for _, payload := range []string{"first", "second"} {
		bridge.waitForOutput(c.publishCurrentSetpoint(refusedSubject, payload).ID.String())
	}
	c.publishCurrentSetpoint("intake", "close")
	subscriber.waitForOutput("intake close")
}

func TestRefusedSubjectsBackOffAndDoNotRepeatAPermittedSetpoint(t *testing.T) {
	t.Parallel()
	const refusedCount, observationTime = 16, 10 * time.Second
	b, c := startRestrictedBroker(t), startCluster(t, 2)
	subscriber := b.subscribe()
	c.publishCurrentSetpoint("plant/valve", "open")
	for index := range refusedCount {
		c.publishCurrentSetpoint(fmt.Sprint("notice/", index), "boil")
	}
	bridge := c.startRawBridge(b, "--username", "bridge")
	subscriber.waitForOutput("valve open")
	time.Sleep(observationTime)
	// The attempts of a subject follow each other after at least 0, 1, 2, 4 and 8 s.
	messageCount, connectionCount := strings.Count(subscriber.output.String(), "valve open"), strings.Count(bridge.errorOutput.String(), "connected to broker")
	if messageCount > 3 || connectionCount > 6*refusedCount+1 {
		t.Errorf("%d messages of one setpoint and %d connections within %s", messageCount, connectionCount, observationTime)
	}
}

func TestCommandDoesNotExpireBehindRefusedSubjects(t *testing.T) {
	t.Parallel()
	const refusedCount, lifetime = 60, 5 * time.Second
	b, c := startRestrictedBroker(t), startCluster(t, 2)
	subscriber := b.subscribe()
	c.startRawBridge(b, "--username", "bridge", "--retry-delay", "1m").waitForOutput("connected to broker")
	for index := range refusedCount {
		c.publishCurrentSetpoint(fmt.Sprint("notice/", index), "boil")
	}
	c.publishCurrentOrder(record.Header{Subject: "plant/siren", OneShot: true}, "sound", lifetime)
	subscriber.waitForOutput("siren sound")
}

// Mosquitto announces max_packet_size, but not message_size_limit.
func TestOversizedOrderBlocksNoOtherAndLeavesNoStaleRetainedOrder(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"max_packet_size", "message_size_limit"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			b, c := newBroker(t, "allow_anonymous true\n"+setting+" 4096").start(), startCluster(t, 2)
			bridge := c.startRawBridge(b, "--retain")
			c.publishCurrentSetpoint("gate", "open")
			b.waitForRetainedMessages("gate open")
			bridge.waitForOutput(c.publishCurrentSetpoint("gate", string(newRandomPayload(8000))).ID.String())
			bridge.waitForOutput(c.publishCurrentSetpoint("empty", "").ID.String()) // A message without a payload is never retained.
			c.publishCurrentSetpoint("intake", "close")
			b.waitForRetainedMessages("intake close")
		})
	}
}

func TestMQTTBridgeNamesABrokerWithoutQoS1(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.publishCurrentSetpoint("intake", "close")
	for _, b := range []*broker{
		newBroker(t, "allow_anonymous true\nmax_qos 0"),
		newMochiBroker(t, "-only-qos-0"),
	} {
		c.startRawBridge(b.start()).waitForOutput("the broker's maximum QoS is 0")
	}
	if status := c.getConsumerStatus(); status.WaitingCount != 1 || len(status.Unresolved) != 0 {
		t.Errorf("consumer %+v, expected the order to wait", status)
	}
}

func TestMQTTBridgeNamesTheReasonOfADisconnection(t *testing.T) {
	t.Parallel()
	b := newMochiBroker(t).start()
	bridge := startCluster(t, 1).startRawBridge(b)
	bridge.waitForOutput("connected to broker")
	requireSuccess(t, b.endWithSignal(syscall.SIGTERM))
	bridge.waitForOutput("Server shutting down (MQTT reason code 0x8B)")
}
