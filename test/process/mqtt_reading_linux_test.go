package process

import (
	"fmt"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// forwardCommand publishes a command of "siren", and returns the number of failures once the bridge has acknowledged it.
// whileForwarding is called until then.
func (c *cluster) forwardCommand(whileForwarding func()) (failedCount uint64) {
	c.t.Helper()
	c.publishOrder(c.Peers[0], c.newCommand("siren", "sound"))
	c.waitForConsumer("the command's acknowledgement", func(status client.ConsumerStatus) bool {
		whileForwarding()
		failedCount = status.FailedCount
		return status.UnreadCount == 0
	})
	return failedCount
}

func TestSubscriptionThatCoversOnlyACommandHidesNoMissingSubscriber(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy := startBrokerProxy(t, b)
	c.startRawBridge(proxy.broker, "--retain")
	c.publishText("siren", "silence")
	c.waitForResults(0, 0)
	proxy.pattern.Store(new("sound"))
	failedCount := c.forwardCommand(func() {
		if len(proxy.intercepted) > 0 {
			delayed := <-proxy.intercepted
			b.subscribe() // It stands for another bridge that reads the topic.
			_, _ = delayed.broker.Write(delayed.data)
		}
	})
	if failedCount != 1 {
		t.Errorf("%d failures, expected that of the command without a subscriber", failedCount)
	}
}

func TestStalledReadOfATopicHidesNoMissingSubscriber(t *testing.T) {
	t.Parallel()
	b, c, other := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2), startCluster(t, 2)
	reader := other.startRawBridge(b, "--retain")
	other.publishText("siren", "test")
	other.waitForResults(0, 0)
	_ = reader.endWithSignal(syscall.SIGTERM)
	c.startRawBridge(b, "--retain")
	c.publishText("siren", "silence")
	c.waitForResults(0, 0)
	const topic = "quorumcast/orders/siren"
	proxy := startBrokerProxy(t, b)
	proxy.pattern.Store(new("\xff\xfe\x00\x00" + string(rune(len(topic))) + topic)) // the UNSUBSCRIBE, from its packet identifier on
	other.startRawBridge(proxy.broker, "--retain", "--client-id", "reader")
	proxy.waitForInterception(t)
	b.waitForOutput("reader 0 " + topic)
	var violation error
	if failedCount := c.forwardCommand(func() {}); failedCount == 0 {
		violation = fmt.Errorf("%d failures, expected that of the command without a subscriber", failedCount)
	}
	knownbug.ExpectFailure(t, "T72", violation)
}
