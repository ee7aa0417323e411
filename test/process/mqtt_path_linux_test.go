package process

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestLargeOrderCrossesASlowPathToTheBroker(t *testing.T) {
	t.Parallel()
	const transferDuration = 12 * time.Second // 64 KiB at 44 kbit/s
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-V", "5", "-F", "%l %P")
	proxy.pattern.Store(new("orders/schedule"))
	c.startRawBridge(proxy.broker)
	order := c.publishOrder(c.Peers[0], c.newOrder("schedule", newRandomPayload(record.MaxPayloadSize)))
	delayed := proxy.waitForInterception(t)
	time.Sleep(transferDuration)
	_, _ = delayed.broker.Write(delayed.data)
	if subscriber.waitForOutput("\n"); subscriber.output.String() != "65536 id:"+order.ID.String()+" attempt:1\n" {
		t.Errorf("messages %q, expected the first attempt", &subscriber.output)
	}
}

const (
	// markerSubscriptionPattern occurs in the first subscription of each connection.
	markerSubscriptionPattern = "quorumcast-bridge/%retained"
	// willTopicPattern occurs in a CONNECT with a will.
	willTopicPattern = "/connection"
)

// resetConnections closes the bridge's connection at each of the next resetCount packets that match the proxy's pattern, which must be set.
func (p *brokerProxy) resetConnections(t *testing.T, pattern string, resetCount int) {
	t.Helper()
	for index := range resetCount {
		request := p.waitForInterception(t)
		if index < resetCount-1 {
			p.pattern.Store(new(pattern))
		}
		requireSuccess(t, request.bridge.Close())
	}
}

func TestCommandHasAMarkerAfterResetsThatResembleARefusal(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	proxy := startBrokerProxy(t, b)
	proxy.pattern.Store(new(markerSubscriptionPattern))
	c.publishSirenCommand()
	c.startRawBridge(proxy.broker)
	proxy.resetConnections(t, markerSubscriptionPattern, 4)
	c.waitForResults(0, 0)
	b.waitForOutput("/commands'")
	_ = b.endWithSignal(syscall.SIGKILL)
	c.expectUnresolvedSubjects(b.start(), "siren")
}

func TestCommandOfAConnectionWithoutMarkersFailsOnlyIfTheBrokerHasCrashed(t *testing.T) {
	t.Parallel()
	for name, expectedSubjects := range map[string]string{"restart": "", "crash": "siren"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			proxy := startBrokerProxy(t, b)
			proxy.pattern.Store(new(markerSubscriptionPattern))
			c.publishSirenCommand()
			bridge := c.startRawBridge(proxy.broker)
			proxy.resetConnections(t, markerSubscriptionPattern, 5)
			c.waitForResults(0, 0)
			if strings.Contains(b.errorOutput.String(), "/commands'") {
				t.Fatal("the bridge wrote a command marker, expected a connection without markers")
			}
			if name == "crash" {
				_ = b.endWithSignal(syscall.SIGKILL)
				b.start()
			} else {
				_ = bridge.endWithSignal(syscall.SIGKILL)
				c.startRawBridge(b)
			}
			c.expectUnresolvedSubjects(b, expectedSubjects)
		})
	}
}

func TestBrokerThatRefusesMarkersByDisconnectingGetsACommand(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe()
	proxy.pattern.Store(new(markerSubscriptionPattern))
	c.publishSirenCommand()
	c.startRawBridge(proxy.broker)
	waitUntil(t, "the command", func() bool {
		if len(proxy.intercepted) > 0 {
			proxy.pattern.Store(new(markerSubscriptionPattern))
			_ = (<-proxy.intercepted).bridge.Close()
		}
		return strings.Contains(subscriber.output.String(), "siren sound")
	})
}

func TestCommandWhoseMarkerIsLostFailsOnlyIfTheBrokerHasCrashed(t *testing.T) {
	t.Parallel()
	for name, expectedSubjects := range map[string]string{"reset": "", "crash": "valve"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			proxy := startBrokerProxy(t, b)
			bridge := c.startRawBridge(proxy.broker)
			c.publishText("valve", "open")
			c.waitForResults(0, 0)
			b.saveState()
			proxy.pattern.Store(new("/commands"))
			command := c.publishOrder(c.Peers[0], c.newCommand("valve", "close"))
			markerWrite := proxy.waitForInterception(t)
			if name == "crash" {
				_ = b.endWithSignal(syscall.SIGKILL)
				b.start()
			}
			_ = markerWrite.bridge.Close() // The crash has closed it.
			bridge.waitForOutput("reconnecting to broker")
			if name == "reset" {
				c.reportSubscriberResult(command.ID, client.ResultApplied)
			}
			c.expectUnresolvedSubjects(b, expectedSubjects)
		})
	}
}

func TestCommandWhoseMarkerIsLostIsNotFailedAfterFurtherInterruptions(t *testing.T) {
	t.Parallel()
	for _, interruption := range []string{"reset", "restart"} {
		t.Run(interruption, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			proxy := startBrokerProxy(t, b)
			proxy.pattern.Store(new("/commands"))
			bridge := c.startRawBridge(proxy.broker)
			c.publishSirenCommand()
			markerWrite := proxy.waitForInterception(t)
			proxy.pattern.Store(new(markerSubscriptionPattern))
			requireSuccess(t, markerWrite.bridge.Close())
			if subscription := proxy.waitForInterception(t); interruption == "reset" {
				requireSuccess(t, subscription.bridge.Close())
			} else {
				_ = bridge.endWithSignal(syscall.SIGKILL)
				proxy.pattern.Store(new(markerSubscriptionPattern))
				c.startRawBridge(proxy.broker)
				proxy.resetConnections(t, markerSubscriptionPattern, 1)
			}
			c.expectUnresolvedSubjects(b, "")
		})
	}
}

// loseMarkerAfterFailedConnects returns the subjects of the commands that are then unresolved.
func loseMarkerAfterFailedConnects(t *testing.T, resetCount int) string {
	b, c := startPersistentBroker(t), startCluster(t, 2)
	proxy := startBrokerProxy(t, b)
	proxy.pattern.Store(new(willTopicPattern))
	bridge := c.startRawBridge(proxy.broker)
	proxy.resetConnections(t, willTopicPattern, resetCount)
	bridge.waitForOutput("connected to broker")
	proxy.pattern.Store(new("/commands"))
	c.publishSirenCommand()
	requireSuccess(t, proxy.waitForInterception(t).bridge.Close())
	return c.listUnresolvedSubjects(b)
}

func TestResetsOfTwoConnectsKeepTheWill(t *testing.T) {
	t.Parallel()
	if subjects := loseMarkerAfterFailedConnects(t, 2); subjects != "" {
		t.Errorf("unresolved commands of %q, expected none", subjects)
	}
}

func TestCommandWhoseMarkerIsLostOnAConnectionWithoutAWillIsNotFailed(t *testing.T) {
	t.Parallel()
	var violation error
	if subjects := loseMarkerAfterFailedConnects(t, 3); subjects != "" {
		violation = fmt.Errorf("the command of %q is failed, although the broker has kept it", subjects)
	}
	knownbug.ExpectFailure(t, "T82", violation)
}

func TestWillThatABrokerPublishesAfterItsCrashHidesNoLostCommand(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	proxy := startBrokerProxy(t, b)
	proxy.pattern.Store(new(willTopicPattern))
	bridge := c.startRawBridge(proxy.broker)
	request := proxy.waitForInterception(t)
	_, _ = request.broker.Write(request.data)
	packet, err := packets.ReadPacket(bytes.NewReader(request.data))
	requireSuccess(t, err)
	c.publishSirenCommand()
	c.waitForResults(0, 0)
	_, _ = bridge.endWithSignal(syscall.SIGKILL), b.endWithSignal(syscall.SIGKILL)
	connect := packet.Content.(*packets.Connect)
	b.start().retainMessage(connect.WillTopic, string(connect.WillMessage), "-V", "5", "-D", "publish", "user-property", "id", string(connect.WillMessage))
	c.startRawBridge(b)
	c.expectUnresolvedSubjects(b, "siren")
}

func TestCommandWaitsIfTheConnectionEndsAtTheMarkerOfItsDeletion(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe()
	c.startRawBridge(proxy.broker, "--retain")
	c.publishText("siren", "silence")
	c.waitForResults(0, 0)
	proxy.pattern.Store(new("\x00\x04none")) // the marker's user property
	c.publishOrder(c.Peers[0], c.newCommand("siren", "sound"))
	requireSuccess(t, proxy.waitForInterception(t).bridge.Close())
	subscriber.waitForOutput("siren sound")
	c.waitForResults(0, 0)
}

// Only a small packet has the short timeout that notices a dead connection early.
func TestLargeOrderEntersNoDeadConnection(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-V", "5", "-F", "%l %P")
	c.startRawBridge(proxy.broker)
	c.publishText("notice", "first")
	c.waitForResults(0, 0)
	proxy.pattern.Store(new(""))
	order := c.publishOrder(c.Peers[0], c.newOrder("schedule", newRandomPayload(record.MaxPayloadSize)))
	request := proxy.waitForInterception(t)
	if len(request.data) >= record.MaxPayloadSize {
		t.Fatalf("the first packet has %d bytes, expected a ping", len(request.data))
	}
	requireSuccess(t, request.bridge.Close())
	subscriber.waitForOutput("65536 id:" + order.ID.String() + " attempt:1\n")
}
