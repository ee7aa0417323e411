package process

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// startRestrictedBroker gives the user "bridge" bridgeRights. With its queue setting, Mosquitto disconnects after each refusal.
func startRestrictedBroker(t *testing.T, bridgeRights string) *broker {
	accessList := writeTemporaryFile(t, "topic #\nuser bridge\n"+bridgeRights)
	return startPersistentBroker(t, "max_queued_messages 0", "acl_file "+accessList)
}

func TestBrokerThatDisconnectsAfterARefusedMarkerGetsLaterOrders(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retain=true", "--retain=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			b, c := startRestrictedBroker(t, "topic write quorumcast/orders/#\n"), startCluster(t, 2)
			subscriber := b.subscribe()
			c.startRawBridge(b, flag, "--username", "bridge")
			c.publishText("valve", "open")
			subscriber.waitForOutput("valve open")
			c.publishText("pump", "run")
			c.publishOrder(c.Peers[0], c.newCommand("valve", "close"))
			subscriber.waitForOutput("pump run")
			subscriber.waitForOutput("valve close")
			c.waitForResults(0, 0)
		})
	}
}

func TestBrokerThatDisconnectsAfterARefusedSubjectGetsOtherOrders(t *testing.T) {
	t.Parallel()
	b, c := startRestrictedBroker(t, "topic quorumcast/orders/plant/#\ntopic quorumcast-bridge/#\n"), startCluster(t, 2)
	subscriber, bridge := b.subscribe(), c.startRawBridge(b, "--retain", "--username", "bridge")
	for _, payload := range []string{"first", "second"} {
		bridge.waitForOutput(c.publishText("notice", payload).ID.String())
	}
	c.publishText("plant/valve", "open")
	c.publishOrder(c.Peers[0], c.newCommand("plant/siren", "sound"))
	subscriber.waitForOutput("valve open")
	subscriber.waitForOutput("siren sound")
}

// prepareLaggingUpgrade returns a station without a bridge that lacks the retained setpoint "close", which has no marker.
func prepareLaggingUpgrade(t *testing.T, b *broker) *cluster {
	lagging, laggingBridge, currentBridge := startLaggingBridges(t, b, "--retain")
	_, _ = currentBridge.endWithSignal(syscall.SIGTERM), laggingBridge.endWithSignal(syscall.SIGTERM)
	b.removeMarkers()
	return lagging
}

func TestUpgradeOfALaggingBridgeRevertsNoSetpointAfterResetsDuringItsRead(t *testing.T) {
	t.Parallel()
	b := startPersistentBroker(t)
	lagging, proxy := prepareLaggingUpgrade(t, b), startBrokerProxy(t, b)
	const topicPattern = "orders/intake\x00" // The options byte excludes the UNSUBSCRIBE of the same write.
	proxy.pattern.Store(new(topicPattern))
	lagging.startRawBridge(proxy.broker, "--retain", "--client-id", "lagging")
	proxy.resetConnections(t, topicPattern, 3)
	if messages := lagging.readRetainedOrders(b); !strings.Contains(messages, "intake close") {
		t.Errorf("a new subscription got %q, expected the newer setpoint", messages)
	}
}

func TestUpgradeOfALaggingBridgeWithoutReadAccessRevertsNoSetpoint(t *testing.T) {
	t.Parallel()
	b := startRestrictedBroker(t, "topic write quorumcast/orders/#\ntopic quorumcast-bridge/#\n")
	lagging := prepareLaggingUpgrade(t, b)
	lagging.startRawBridge(b, "--retain", "--client-id", "lagging", "--username", "bridge")
	var violation error
	if !strings.Contains(lagging.readRetainedOrders(b), "intake close") {
		violation = errors.New("an older setpoint has replaced the retained one")
	}
	knownbug.ExpectFailure(t, "U73", violation)
}

// The result depends on the version of Mosquitto.
func TestAnonymousSubscriberGetsACommandThatFollowsARestartOfARestrictedBroker(t *testing.T) {
	t.Parallel()
	b, c := startRestrictedBroker(t, "topic #\n"), startCluster(t, 2)
	requireSuccess(t, b.endWithSignal(syscall.SIGTERM))
	c.startRawBridge(b.start(), "--username", "bridge")
	failedCount := c.forwardCommand(func() {})
	subscriber := b.subscribe("-c", "-i", "scada")
	c.publishText("notice", "last")
	var violation error
	if subscriber.waitForOutput("notice last"); failedCount == 0 && !strings.Contains(subscriber.output.String(), "siren sound") {
		violation = errors.New("the subscriber never got a command that the bridge acknowledged")
	}
	knownbug.AllowFailure(t, "K17", violation)
}

func TestManyRefusedSubjectsDoNotStallACommand(t *testing.T) {
	t.Parallel()
	b, c := startRestrictedBroker(t, "topic quorumcast/orders/plant/#\ntopic quorumcast-bridge/#\n"), startCluster(t, 2)
	subscriber := b.subscribe()
	for index := range 16 { // With a reconnection delay of 5 s for each, waitForOutput times out.
		c.publishText(fmt.Sprint("notice/", index), "boil")
	}
	c.publishOrder(c.Peers[0], c.newCommand("plant/siren", "sound"))
	c.startRawBridge(b, "--username", "bridge", "--retry-delay", "1m")
	subscriber.waitForOutput("siren sound")
}

func TestLostCommandIsReportedAfterAReloadHasGrantedTheMarkers(t *testing.T) {
	t.Parallel()
	const orderRights = "topic #\nuser bridge\ntopic quorumcast/orders/#\n"
	accessListPath := writeTemporaryFile(t, orderRights)
	b, c := startPersistentBroker(t, "max_queued_messages 0", "acl_file "+accessListPath), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--username", "bridge")
	c.publishText("valve", "open")
	bridge.waitForOutput("a marker was not stored")
	requireSuccess(t, os.WriteFile(accessListPath, []byte(orderRights+"topic quorumcast-bridge/#\n"), 0o600))
	requireSuccess(t, b.command.Process.Signal(syscall.SIGHUP))
	b.waitForOutput("Reloading config")
	c.publishSirenCommand()
	b.waitForOutput("'quorumcast/orders/siren'")
	c.waitForResults(0, 0)
	_ = b.endWithSignal(syscall.SIGKILL)
	c.expectUnresolvedSubjects(b.start(), "siren")
}

// pollOutputCount reports whether the standard output contains text minimumCount times before timeout. It never fails the test.
func (p *process) pollOutputCount(text string, minimumCount int, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); strings.Count(p.output.String(), text) < minimumCount; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestRefusedMarkersAndSubjectsDoNotRepeatAPermittedSetpoint(t *testing.T) {
	t.Parallel()
	const messageLimit, timeout = 10, 10 * time.Second
	b, c := startRestrictedBroker(t, "topic quorumcast/orders/plant/#\n"), startCluster(t, 2)
	subscriber := b.subscribe()
	c.publishText("plant/valve", "open")
	for index := range 16 {
		c.publishText(fmt.Sprint("notice/", index), "boil")
	}
	c.startRawBridge(b, "--username", "bridge").waitForOutput("connected to broker")
	var violation error
	if subscriber.pollOutputCount("valve open", messageLimit, timeout) {
		violation = fmt.Errorf("the subscriber got one setpoint %d times within %s", messageLimit, timeout)
	}
	knownbug.AllowFailure(t, "V72", violation)
}

func TestCommandDoesNotExpireBehindRefusedSubjects(t *testing.T) {
	t.Parallel()
	const refusedCount, lifetime = 60, 5 * time.Second
	b, c := startRestrictedBroker(t, "topic quorumcast/orders/plant/#\ntopic quorumcast-bridge/#\n"), startCluster(t, 2)
	subscriber := b.subscribe()
	c.startRawBridge(b, "--username", "bridge", "--retry-delay", "1m").waitForOutput("connected to broker")
	for index := range refusedCount { // The command would overtake setpoints with an old issue time.
		c.publishOrder(c.Peers[0], c.Network.NewOrder(fmt.Sprint("notice/", index), time.Now().UnixMilli(), []byte("boil")))
	}
	now := time.Now()
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{
		Subject: "plant/siren", OneShot: true, IssuedAt: now.UnixMilli(), ExpiresAt: now.Add(lifetime).UnixMilli(),
	}, []byte("sound")))
	var violation error
	if !subscriber.pollOutputCount("siren sound", 1, lifetime) {
		violation = fmt.Errorf("a command behind %d refused setpoints did not arrive within its lifetime of %s", refusedCount, lifetime)
	}
	knownbug.AllowFailure(t, "V73", violation)
}
