package process

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestMQTTMessageCarriesOrderRankAndFence(t *testing.T) {
	runWithEachBroker(t, func(t *testing.T, b *broker, c *cluster) {
		oldSubscriber, subscriber := b.subscribe("-C", "1"), b.subscribe("-C", "1", "-V", "5", "-F", "%P")
		bridge := c.startBridge(b)
		order := c.publishCurrentSetpoint("intake/#14 + 100%", string(newRandomPayload(record.MaxPayloadSize)))
		requireSuccess(t, oldSubscriber.waitForExit())
		message, hasTopic := strings.CutPrefix(oldSubscriber.output.String(), orderTopicPrefix+"intake/%2314 %2B 100%25 ")
		var delivery client.Delivery
		if err := json.Unmarshal([]byte(message), &delivery); !hasTopic || err != nil || !strings.Contains(message, `"fence":`) ||
			delivery.Rank != readLog(t, c.Peers[0])[0].Rank || delivery.Attempt != 1 || !slices.Equal(delivery.Payload, order.Payload) {
			t.Errorf("message %.200q, error %v", &oldSubscriber.output, err)
		}
		subscriber.expectMessages(fmt.Sprintf("id:%s attempt:1 rank:%s fence:%d\n", order.ID, delivery.Rank, delivery.Fence))
		c.waitForResults(0, 0) // Forwarding is not applying.
		requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	})
}

func TestMQTTBridgeLosesNothingWhileBrokerOrDaemonIsDown(t *testing.T) {
	runWithEachBroker(t, func(_ *testing.T, b *broker, c *cluster) {
		bridge := c.startRawBridge(b, "--retain")
		bridge.waitForOutput("connected to broker")
		b.kill()
		bridge.waitForOutput("reconnecting to broker") // An order that enters the closed connection would fail.
		c.publishCurrentSetpoint("intake/14", "open")
		c.publishCurrentSetpoint("intake/14", "close")
		c.restartFirstPeer()
		c.publishCurrentSetpoint("intake/15", "open")
		b.start().waitForRetainedMessages("intake/14 close", "intake/15 open")
	})
}

// The setpoint is older than the retention window.
func TestBrokerThatReturnsEmptyGetsOnlyTheSetpointsAtTheCursors(t *testing.T) {
	runWithEachBroker(t, func(_ *testing.T, b *broker, c *cluster) {
		subscriber := b.subscribe()
		c.startRawBridge(b, "--retain").waitForOutput("connected to broker")
		c.publishOrder(c.Peers[0], c.Network.NewOrder("intake", time.Now().AddDate(0, 0, -35).UnixMilli(), []byte("close")))
		c.publishCurrentSetpoint("siren", "silence")
		subscriber.waitForOutput("siren silence")
		c.publishCurrentCommand("siren", "sound")
		subscriber.waitForOutput("siren sound")
		b.waitForRetainedMessages("intake close")
		b.kill()
		b.start().waitForRetainedMessages("intake close")
	})
}

func TestRetainedSetpointIsDeletedOnceItIsSupersededOrExpired(t *testing.T) {
	runWithEachBroker(t, func(_ *testing.T, b *broker, c *cluster) {
		bridge := c.startRawBridge(b, "--retain")
		for _, subject := range []string{"cancelled", "kept", "offline", "skipped"} {
			c.publishCurrentSetpoint(subject, "open")
		}
		b.waitForRetainedMessages("cancelled open", "kept open", "offline open", "skipped open")
		subscriber := b.subscribe()
		c.publishCurrentOrder(record.Header{Subject: "expiring"}, "open", 8*time.Second)
		c.publishCurrentOrder(record.Header{Subject: "cancelled", Tombstone: true}, "", 0)
		c.publishCurrentOrder(record.Header{Subject: "skipped"}, "close", time.Millisecond)
		subscriber.waitForOutput("expiring open")
		subscriber.waitForOutput("expiring (null)") // A broker of MQTT 3.1.1 behind this one would not expire it.
		b.waitForRetainedMessages("kept open", "offline open")
		_ = bridge.endWithSignal(syscall.SIGTERM)
		c.publishCurrentOrder(record.Header{Subject: "offline"}, "close", time.Millisecond)
		c.startRawBridge(b, "--retain")
		b.waitForRetainedMessages("kept open")
	})
}

func TestDeletionPrecedesCommandAndDoesNotExpire(t *testing.T) {
	runWithEachBroker(t, func(t *testing.T, b *broker, c *cluster) {
		c.publishCurrentSetpoint("gate", "open")
		c.startRawBridge(b, "--retain")
		b.waitForRetainedMessages("gate open")
		subscriber := b.subscribe("-C", "3", "-V", "5", "-F", "%p,%E")
		c.publishCurrentCommand("gate", "close")
		requireSuccess(t, subscriber.waitForExit())
		lines := strings.Fields(subscriber.output.String())
		_, expiryText, _ := strings.Cut(lines[1], ",") // mochi-mqtt gives every message an expiry of a day.
		if expiry, err := time.ParseDuration(expiryText + "s"); !strings.HasPrefix(lines[1], ",") || err == nil && expiry < time.Hour {
			t.Errorf("payloads and expiries %q, expected a deletion without an expiry between the setpoint and the command", lines)
		}
		b.waitForRetainedMessages()
	})
}

func TestBridgeWithoutRetainLeavesNoSupersededRetainedOrder(t *testing.T) {
	runWithEachBroker(t, func(_ *testing.T, b *broker, c *cluster) {
		bridge := c.startRawBridge(b, "--retain")
		c.publishCurrentSetpoint("gate", "old")
		c.publishCurrentSetpoint("pump", "old")
		b.waitForRetainedMessages("gate old", "pump old")
		_ = bridge.endWithSignal(syscall.SIGTERM)
		c.publishCurrentSetpoint("gate", "new")
		c.startRawBridge(b)
		b.waitForRetainedMessages()
	})
}

func TestBridgeThatNeverRetainedSendsNoDeletion(t *testing.T) {
	runWithEachBroker(t, func(_ *testing.T, b *broker, c *cluster) {
		subscriber := b.subscribe("-C", "2")
		c.startRawBridge(b)
		c.publishCurrentSetpoint("gate", "open")
		subscriber.waitForOutput("gate open")
		c.publishCurrentCommand("gate", "close")
		subscriber.expectMessages("gate open\ngate close\n")
	})
}

func TestMQTTBridgeRetriesUntilASubscriberArrives(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true\nretain_available false").start(), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain")
	bridge.waitForOutput("does not support retained messages")
	c.publishCurrentSetpoint("intake", "open")
	bridge.waitForOutput("no MQTT subscriber")
	bridge.waitForOutput(c.publishCurrentCommand("siren", "sound").ID.String())
	bridge.waitForOutput(c.publishCurrentSetpoint("intake", "close").ID.String())
	subscriber := b.subscribe()
	subscriber.waitForOutput("intake close")
	subscriber.waitForOutput("siren sound") // Its attempts certainly had no effect.
	if c.waitForForwarding(); strings.Count(subscriber.output.String(), "\n") != 2 {
		t.Errorf("messages %q, expected each valid order once", &subscriber.output)
	}
}

func TestMQTTBridgePassesExpiryToBroker(t *testing.T) {
	runWithEachBroker(t, func(t *testing.T, b *broker, c *cluster) {
		subscriber, now := b.subscribe("-C", "1", "-V", "5", "-F", "%E"), time.Now()
		c.startRawBridge(b)
		c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{
			Subject: "gate", IssuedAt: now.Add(-time.Hour).UnixMilli(), ExpiresAt: now.Add(10 * time.Minute).UnixMilli(),
		}, []byte("open")))
		requireSuccess(t, subscriber.waitForExit())
		expiry, err := time.ParseDuration(strings.TrimSpace(subscriber.output.String()) + "s")
		if err != nil || expiry > 10*time.Minute || expiry < 10*time.Minute-time.Since(now)-2*time.Second {
			t.Errorf("message expiry %q, expected the remainder of 600 s", &subscriber.output)
		}
	})
}

// mochi-mqtt never says that a message has no subscriber.
func TestOrderWithoutAResultIsReportedUnlessTheBridgeFeedsADisplay(t *testing.T) {
	t.Parallel()
	b, station, display := newMochiBroker(t).start(), startCluster(t, 2), startCluster(t, 2)
	display.startRawBridge(b, "--awaits-result=false", "--topic-prefix", "display").waitForOutput("connected to broker")
	display.publishCurrentSetpoint("intake", "close")
	display.waitForForwarding()
	station.startRawBridge(b).waitForOutput("connected to broker")
	setpoint, command := station.publishCurrentSetpoint("intake", "close"), station.publishCurrentCommand("siren", "sound")
	station.waitForUnresolvedOrders(setpoint, command)
	if status, err := station.Peers[0].Client.GetStatus(t.Context()); err != nil || status.Healthy {
		t.Errorf("problems %v, error %v, expected a problem", status.Problems, err)
	}
	if unresolved := display.getConsumerStatus().Unresolved; len(unresolved) > 0 {
		t.Errorf("unresolved orders %+v, expected none for a display", unresolved)
	}
	requireSuccess(t, station.Peers[0].Client.ReportResult(t.Context(), "test", client.Acknowledgement{ID: command.ID.String(), Result: client.ResultApplied}))
	station.waitForUnresolvedOrders(setpoint)
}

func TestSecondWriterOfTheSameTopicsIsNamed(t *testing.T) {
	runWithEachBroker(t, func(t *testing.T, b *broker, c *cluster) {
		first, second := c.startRawBridge(b), startCluster(t, 1).startRawBridge(b)
		waitUntil(t, "the cause", func() bool {
			return strings.Contains(first.errorOutput.String()+second.errorOutput.String(), "give each its own --topic-prefix")
		})
	})
}

func TestSecondWriterExitsIfTheBrokerNamesTheTakeover(t *testing.T) {
	t.Parallel()
	b, first, second := newMochiBroker(t).start(), startCluster(t, 1), startCluster(t, 1)
	first.startRawBridge(b, "--retain").waitForOutput("connected to broker")
	time.Sleep(16 * time.Second) // The first connection is stable after 15 s.
	intruder := second.startRawBridge(b, "--retain")
	if err := intruder.waitForExit(); err == nil || !strings.Contains(intruder.errorOutput.String(), "quorumcast: the broker disconnected: Session taken over") {
		t.Errorf("error %v, output %q, expected a failure that names the takeover", err, &intruder.errorOutput)
	}
	first.publishCurrentSetpoint("intake", "close")
	b.waitForRetainedMessages("intake close")
}

func TestStationsWithTheirOwnTopicsShareABroker(t *testing.T) {
	runWithEachBroker(t, func(t *testing.T, b *broker, c *cluster) {
		var bridges []*process
		var expected []string
		for _, peer := range c.Peers {
			bridges = append(bridges, c.startRawBridge(b, "--data", peer.Directory, "--retain", "--topic-prefix", orderTopicPrefix+"{device}"))
			expected = append(expected, peer.Certificate.Name+"/intake close")
		}
		c.publishCurrentSetpoint("intake", "close")
		b.waitForRetainedMessages(expected...)
		for _, bridge := range bridges {
			if strings.Contains(bridge.errorOutput.String(), "reconnecting") {
				t.Errorf("output %q, expected one connection", &bridge.errorOutput)
			}
		}
	})
}
