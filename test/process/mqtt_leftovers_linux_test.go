package process

import (
	"strings"
	"syscall"
	"testing"
)

func TestBridgeWithoutRetainLeavesNoSupersededRetainedOrder(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain")
	b.subscribe()
	for _, subject := range []string{"gate", "intake", "pump", "siren"} {
		c.publishText(subject, "old")
	}
	c.waitForResults(0, 0)
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	c.publishText("gate", "new")
	c.startRawBridge(b).waitForOutput("connected to broker")
	c.publishText("intake", "new")
	c.publishOrder(c.Peers[0], c.newCommand("siren", "new"))
	c.waitForResults(0, 0)
	subscriber := b.subscribe("-C", "2")
	c.publishText("notice", "last")
	subscriber.expectMessages("pump old\nnotice last\n")
}

func TestRepairThatTheBrokerRefusesByDisconnectingBlocksNoOrder(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	bridge, subscriber := c.startRawBridge(b, "--retain"), b.subscribe()
	refusedSubject := "a" + strings.Repeat("/", 210) + "b" // Mosquitto allows 200 topic levels.
	for _, payload := range []string{"first", "second"} {
		c.publishText(refusedSubject, payload)
		bridge.waitForOutput("order was not forwarded")
	}
	c.publishText("intake", "close")
	subscriber.waitForOutput("intake close")
}
