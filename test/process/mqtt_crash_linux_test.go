package process

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/record"
)

func (b *broker) saveState() {
	requireSuccess(b.t, b.command.Process.Signal(syscall.SIGUSR1))
	b.waitForOutput("Saving in-memory database")
}

// listUnresolvedSubjects waits until the bridge has checked the broker, and has forwarded another order.
// It returns the subjects of the unresolved commands, separated by spaces.
func (c *cluster) listUnresolvedSubjects(b *broker) string {
	c.t.Helper()
	subscriber := b.subscribe()
	subscriber.waitForOutput(string(c.publishText("notice", "notice at "+strings.Repeat("+", len(c.published))+".").Payload))
	_ = subscriber.endWithSignal(syscall.SIGKILL)
	consumers, err := c.Peers[0].Client.ListConsumers(c.t.Context())
	requireSuccess(c.t, err)
	var subjects []string
	for _, order := range consumers[0].Unresolved {
		if order.OneShot {
			subjects = append(subjects, order.Subject)
		}
	}
	c.t.Logf("unresolved orders: %+v", consumers[0].Unresolved)
	return strings.Join(subjects, " ")
}

func (c *cluster) expectUnresolvedSubjects(b *broker, expected string) {
	c.t.Helper()
	if subjects := c.listUnresolvedSubjects(b); subjects != expected {
		c.t.Errorf("unresolved commands of %q, expected those of %q", subjects, expected)
	}
}

func TestCommandThatABrokerCrashMayHaveLostOrUndoneIsReported(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retain=true", "--retain=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t), startCluster(t, 2)
			bridge, peer := c.startRawBridge(b, flag), c.Peers[0]
			c.publishText("undone", "open")
			c.publishOrder(peer, c.newCommand("saved", "close"))
			c.waitForResults(0, 0)
			b.saveState()
			lost, undone, applied := c.publishOrder(peer, c.newCommand("lost", "close")), c.publishOrder(peer, c.newCommand("undone", "close")),
				c.publishOrder(peer, c.newCommand("applied", "close"))
			c.waitForResults(0, 0)
			for _, id := range []string{undone.ID.String(), applied.ID.String()} {
				requireSuccess(t, peer.Client.ReportResult(t.Context(), "test", client.Acknowledgement{ID: id, Result: client.ResultApplied}))
			}
			crashAll := func() {
				_, _ = bridge.endWithSignal(syscall.SIGKILL), b.endWithSignal(syscall.SIGKILL)
				c.restartFirstPeer()
				bridge = c.startRawBridge(b.start(), flag)
			}
			crashAll()
			c.expectUnresolvedSubjects(b, "lost undone")
			requireSuccess(t, peer.Client.DismissOrder(t.Context(), "test", lost.ID.String()))
			requireSuccess(t, peer.Client.ReportResult(t.Context(), "test", client.Acknowledgement{ID: undone.ID.String(), Result: client.ResultApplied}))
			crashAll()
			c.expectUnresolvedSubjects(b, "")
		})
	}
}

func TestBrokerThatLosesNothingFailsNoCommand(t *testing.T) {
	t.Parallel()
	for name, accessList := range map[string]string{
		"readable markers": "topic #\n", "withheld markers": "topic quorumcast/orders/#\ntopic write quorumcast-bridge/#\n", "refused markers": "topic quorumcast/orders/#\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t, "acl_file "+writeTemporaryFile(t, accessList)), startCluster(t, 2)
			c.startRawBridge(b)
			c.publishSirenCommand()
			c.waitForResults(0, 0)
			requireSuccess(t, b.endWithSignal(syscall.SIGTERM))
			c.expectUnresolvedSubjects(b.start(), "")
		})
	}
}

func TestChangeOfClientIDFailsOnlyALostCommand(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--client-id", "first")
	c.publishOrder(c.Peers[0], c.newCommand("saved", "close"))
	c.waitForResults(0, 0)
	b.saveState()
	c.publishOrder(c.Peers[0], c.newCommand("lost", "close"))
	c.waitForResults(0, 0)
	_, _ = bridge.endWithSignal(syscall.SIGTERM), b.endWithSignal(syscall.SIGKILL)
	c.startRawBridge(b.start(), "--client-id", "second")
	c.expectUnresolvedSubjects(b, "lost")
}

func TestCrashOfBrokerWithTheManualsSettingsFailsNoEarlierCommand(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t, "autosave_on_changes true", "autosave_interval 1", "max_queued_messages 0"), startCluster(t, 2)
	c.startRawBridge(b)
	c.publishSirenCommand()
	c.waitForResults(0, 0)
	c.expectUnresolvedSubjects(b, "")
	_ = b.endWithSignal(syscall.SIGKILL)
	c.expectUnresolvedSubjects(b.start(), "")
}

func TestFirstCommandThatABrokerCrashMayHaveLostIsReported(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.startRawBridge(b)
	c.publishSirenCommand()
	c.waitForResults(0, 0)
	_ = b.endWithSignal(syscall.SIGKILL)
	c.expectUnresolvedSubjects(b.start(), "siren")
}

// startLaggingBridges returns two stations that have forwarded "open", of which only the second has got and forwarded "close".
func startLaggingBridges(t *testing.T, b *broker, flag string) (lagging *cluster, laggingBridge, currentBridge *process) {
	c := enrollCluster(t, 2)
	startIsolated := func(peer *localcluster.Peer) *cluster {
		requireSuccess(t, peer.Start(t.Context()))
		return &cluster{Cluster: &localcluster.Cluster{Network: c.Network, Peers: []*localcluster.Peer{peer}}, t: t}
	}
	lagging, current := startIsolated(c.Peers[0]), startIsolated(c.Peers[1])
	laggingBridge = lagging.startRawBridge(b, flag, "--client-id", "lagging")
	current.publishOrder(current.Peers[0], lagging.publishText("intake", "open"))
	lagging.waitForResults(0, 0)
	current.publishText("intake", "close")
	currentBridge = current.startRawBridge(b, flag, "--client-id", "current")
	current.waitForResults(0, 0)
	return lagging, laggingBridge, currentBridge
}

func TestLaggingBridgeThatReconnectsLastRevertsNoSetpointAfterBrokerCrash(t *testing.T) {
	t.Parallel()
	b := startPersistentBroker(t)
	lagging, laggingBridge, currentBridge := startLaggingBridges(t, b, "--retain=false")
	laggingBridge.pauseProcess()
	currentBridge.pauseProcess()
	_ = b.endWithSignal(syscall.SIGKILL)
	subscriber := b.start().subscribe()
	requireSuccess(t, currentBridge.command.Process.Signal(syscall.SIGCONT))
	waitUntil(t, "the marker of the repetition", func() bool { return strings.Contains(b.errorOutput.String(), "'quorumcast-bridge/current/") })
	requireSuccess(t, laggingBridge.command.Process.Signal(syscall.SIGCONT))
	lagging.publishText("notice", "last")
	if subscriber.waitForOutput("notice last"); strings.Contains(subscriber.output.String(), "intake open") {
		t.Errorf("messages %q, expected no older setpoint", &subscriber.output)
	}
}

func TestSetpointThatALaggingBridgeRepeatsConcurrentlyIsReplaced(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retain=true", "--retain=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			b := startPersistentBroker(t)
			_, laggingBridge, currentBridge := startLaggingBridges(t, b, flag)
			laggingBridge.pauseProcess()
			currentBridge.pauseProcess()
			_ = b.endWithSignal(syscall.SIGKILL)
			subscriber := b.start().subscribe()
			// The lagging bridge is paused once the broker has answered its last subscription.
			lastFilter := map[string]string{"--retain=true": "quorumcast/orders/intake", "--retain=false": "quorumcast-bridge/#"}[flag]
			requireSuccess(t, laggingBridge.command.Process.Signal(syscall.SIGCONT))
			waitUntil(t, "the lagging bridge's read", func() bool {
				_, log, _ := strings.Cut(b.errorOutput.String(), "lagging 0 "+lastFilter)
				return strings.Contains(log, "Sending PINGRESP to lagging")
			})
			laggingBridge.pauseProcess()
			requireSuccess(t, currentBridge.command.Process.Signal(syscall.SIGCONT))
			subscriber.waitForOutput("intake close")
			requireSuccess(t, laggingBridge.command.Process.Signal(syscall.SIGCONT))
			subscriber.waitForOutput("intake open")
			waitUntil(t, "the current setpoint", func() bool { return strings.HasSuffix(subscriber.output.String(), "intake close\n") })
		})
	}
}

func TestMQTTBridgeAwaitsAResultByDefault(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startRawBridge(newBroker(t, "allow_anonymous true").start())
	c.waitForConsumer("the option awaits_result", func(status client.ConsumerStatus) bool { return status.Options.AwaitsResult })
}

func TestBridgeThatConnectsHidesNoMissingSubscriberFromAnother(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retain=true", "--retain=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			b, c, other := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2), startCluster(t, 1)
			bridge, proxy := c.startRawBridge(b), startBrokerProxy(t, b)
			bridge.waitForOutput("connected to broker")
			const unsubscribeHeader = "\xa2"
			proxy.pattern.Store(new(unsubscribeHeader))
			reader := other.startRawBridge(proxy.broker, flag, "--client-id", "reader")
			proxy.waitForInterception(t)
			reader.pauseProcess() // The broker keeps its subscription.
			c.publishText("intake", "close")
			bridge.waitForOutput("no MQTT subscriber")
			b.subscribe("-C", "1").expectMessages("intake close\n")
		})
	}
}

func TestCommandIsNotFailedWhileAnotherBridgeConnects(t *testing.T) {
	t.Parallel()
	b, c, other := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2), startCluster(t, 1)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-C", "1")
	proxy.pattern.Store(new("sound"))
	c.startRawBridge(proxy.broker)
	c.publishSirenCommand()
	delayed := proxy.waitForInterception(t)
	other.startRawBridge(b).waitForOutput("connected to broker")
	_, _ = delayed.broker.Write(delayed.data)
	subscriber.expectMessages("siren sound\n")
	c.waitForResults(0, 0)
}

func TestRetainedOrderWithoutItsMarkerUndoesNoCommand(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	proxy := startBrokerProxy(t, b)
	bridge := c.startRawBridge(proxy.broker, "--retain")
	c.publishText("siren", "test")
	c.publishOrder(c.Peers[0], c.newCommand("siren", "first"))
	c.waitForResults(0, 0)
	proxy.pattern.Store(new("silence"))
	c.publishText("siren", "silence")
	delayed := proxy.waitForInterception(t)
	bridge.pauseProcess()
	subscriber := b.subscribe()
	_, _ = delayed.broker.Write(delayed.data)
	subscriber.waitForOutput("silence")
	b.saveState()
	requireSuccess(t, bridge.command.Process.Signal(syscall.SIGCONT))
	c.publishOrder(c.Peers[0], c.newCommand("siren", "second"))
	c.waitForResults(0, 0)
	_ = b.endWithSignal(syscall.SIGKILL)
	c.expectUnresolvedSubjects(b.start(), "siren")
	c.expectNoRetainedSetpoint(b, "silence")
}

func (c *cluster) expectNoRetainedSetpoint(b *broker, payload string) {
	c.t.Helper()
	subscriber := b.subscribe()
	c.publishText("notice", "last")
	if subscriber.waitForOutput("notice last"); strings.Contains(subscriber.output.String(), payload) {
		c.t.Errorf("a new subscription got %q, expected no setpoint from before the command", &subscriber.output)
	}
}

func TestBridgeThatMayNotSubscribeDeletesASetpointThatABrokerCrashRestores(t *testing.T) {
	t.Parallel()
	accessList := writeTemporaryFile(t, "topic read quorumcast/orders/#\nuser bridge\ntopic write quorumcast/orders/#\n")
	b, c := startPersistentBroker(t, "acl_file "+accessList), startCluster(t, 2)
	c.startRawBridge(b, "--retain", "--username", "bridge")
	c.publishText("siren", "silence")
	c.waitForResults(0, 0)
	b.saveState()
	c.publishOrder(c.Peers[0], c.newCommand("siren", "sound"))
	c.waitForResults(0, 0)
	_ = b.endWithSignal(syscall.SIGKILL)
	c.expectUnresolvedSubjects(b.start(), "")
	c.expectNoRetainedSetpoint(b, "silence")
}

func TestBridgeThatMayNotSubscribeDeletesAHeldSetpointBeforeACommand(t *testing.T) {
	t.Parallel()
	accessList := writeTemporaryFile(t, "topic read quorumcast/orders/#\nuser bridge\ntopic write quorumcast/orders/#\n")
	b, c := startPersistentBroker(t, "acl_file "+accessList), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain", "--username", "bridge")
	c.publishText("siren", "silence")
	c.waitForResults(0, 0)
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{Subject: "siren", IssuedAt: time.Now().UnixMilli(), OneShot: true}, []byte("sound")))
	c.Peers[1].Kill() // Without its witness, the station holds both orders after its restart.
	c.restartFirstPeer()
	c.startRawBridge(b, "--retain", "--username", "bridge")
	b.subscribe("-c", "-i", "scada").waitForOutput("siren sound")
	c.expectNoRetainedSetpoint(b, "silence")
}
