package process

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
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

func TestCommandHasAMarkerAfterResetsThatResembleARefusal(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	proxy, subscription := startBrokerProxy(t, b), "quorumcast-bridge/%retained"
	proxy.pattern.Store(new(subscription))
	c.publishSirenCommand()
	c.startRawBridge(proxy.broker)
	const resetCount = 4
	for index := range resetCount {
		request := proxy.waitForInterception(t)
		if index < resetCount-1 {
			proxy.pattern.Store(new(subscription))
		}
		requireSuccess(t, request.bridge.Close())
	}
	c.waitForResults(0, 0)
	_ = b.endWithSignal(syscall.SIGKILL)
	c.expectUnresolvedSubjects(b.start(), "siren")
}

func TestBrokerThatRefusesMarkersByDisconnectingGetsACommand(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber, subscription := startBrokerProxy(t, b), b.subscribe(), "quorumcast-bridge/%retained"
	proxy.pattern.Store(new(subscription))
	c.publishSirenCommand()
	c.startRawBridge(proxy.broker)
	waitUntil(t, "the command", func() bool {
		if len(proxy.intercepted) > 0 {
			proxy.pattern.Store(new(subscription))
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
