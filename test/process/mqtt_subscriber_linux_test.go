package process

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

// exampleSubscriber is the pipeline of the manual.
type exampleSubscriber struct {
	*process
	client *exec.Cmd
}

func (c *cluster) buildExampleCommand(databasePath string) *exec.Cmd {
	script, err := filepath.Abs(filepath.Join(examplesDirectory, "mqtt_subscriber.py"))
	requireSuccess(c.t, err)
	command := exec.Command(requireProgram(c.t, "python3"), script, ".", "test", databasePath)
	command.Dir = c.Peers[0].Directory // Keeps the socket address short.
	return command
}

func (c *cluster) startExampleSubscriber(b *broker, databasePath string, arguments ...string) exampleSubscriber {
	return c.startExamplePipeline(b, c.buildExampleCommand(databasePath), arguments...)
}

func (c *cluster) startExamplePipeline(b *broker, script *exec.Cmd, arguments ...string) exampleSubscriber {
	reader, writer, err := os.Pipe()
	requireSuccess(c.t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	client := b.buildSubscriberCommand(append(arguments, "-c", "-i", "scada", "-F", `%t\t%P\t%x`)...)
	script.Stdin, client.Stdout = reader, writer
	b.waitForSubscription(func() { requireSuccess(c.t, client.Start()) })
	subscriber := exampleSubscriber{startProcess(c.t, script), client}
	c.t.Cleanup(subscriber.stopClient)
	return subscriber
}

func (s exampleSubscriber) stopClient() { _, _ = s.client.Process.Kill(), s.client.Wait() }

// expectActions ends the pipeline, and compares what it has applied, in the form "SUBJECT PERCENT".
func (s exampleSubscriber) expectActions(expected ...string) {
	s.t.Helper()
	s.stopClient()
	var lines strings.Builder
	for _, action := range expected {
		subject, percent, _ := strings.Cut(action, " ")
		fmt.Fprintf(&lines, "set '%s' to %s%%\n", subject, percent)
	}
	s.expectMessages(lines.String())
}

func (b *broker) saveState() {
	requireSuccess(b.t, b.command.Process.Signal(syscall.SIGUSR1))
	b.waitForOutput("Saving in-memory database")
}

func TestExampleSubscriberAppliesEachOrderOnceAndAcknowledges(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ version, flag string }{"JSON and 3.1.1": {"311", "--raw=false"}, "raw and 5": {"5", "--raw"}} {
		t.Run(name, func(t *testing.T) {
			runWithEachBroker(t, func(t *testing.T, b *broker, c *cluster) {
				subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"), "-V", test.version)
				bridge := c.startBridge(b, "--retain", test.flag)
				c.publishCurrentSetpoint("intake", "40")
				c.publishCurrentSetpoint("gate", "10")
				c.waitForResults(2, 0)
				c.publishCurrentCommand("gate", "0")
				c.waitForResults(3, 0)
				_ = bridge.endWithSignal(syscall.SIGTERM)
				c.startBridge(b, "--retain", test.flag)
				waitUntil(t, "the repetition", func() bool { return strings.Count(b.errorOutput.String(), "orders/intake'") >= 2 })
				invalid := c.publishCurrentSetpoint("pump", "140")
				if reason := c.waitForUnresolvedOrders(invalid)[0].Reason; !strings.Contains(reason, "expected 0 to 100") {
					t.Errorf("reason %q, expected that of the subscriber", reason)
				}
				subscriber.expectActions("intake 40", "gate 10", "gate 0")
			})
		})
	}
}

func TestExampleSubscriberRefusesRawMessagesOverMQTT311(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 1)
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	c.startRawBridge(b).waitForOutput("only an MQTT 5 subscriber")
	c.publishCurrentSetpoint("intake", "40")
	subscriber.waitForOutput("has no rank; remove the bridge's --raw, or subscribe with MQTT 5")
	subscriber.expectActions()
}

// The daemon does not take a setpoint for superseded by a command, so only the rank protects the command.
func TestExampleSubscriberIgnoresARankThatIsNotHigherUnlessTheFenceIsLater(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	subscriber := b.subscribe()
	bridge := c.startRawBridge(b)
	c.publishCurrentSetpoint("gate", "40")
	subscriber.waitForOutput("gate 40")
	c.publishCurrentSetpoint("intake", "20")
	c.publishCurrentCommand("gate", "0")
	c.waitForForwarding()
	orders, databasePath := readLog(t, c.Peers[0]), filepath.Join(t.TempDir(), "state.db")
	type message struct {
		orderIndex int
		fence      int64
	}
	expectOutput := func(expected string, messages ...message) {
		var input strings.Builder
		for _, message := range messages {
			order := orders[message.orderIndex]
			fmt.Fprintf(&input, "gate\tid:%s rank:%s fence:%d\t%x\ngate\t\t\n", order.ID, order.Rank, message.fence, order.Payload)
		}
		command := c.buildExampleCommand(databasePath)
		command.Stdin = strings.NewReader(input.String())
		startProcess(t, command).expectMessages(expected)
	}
	first := c.getSubjectFence("gate")
	expectOutput("set 'gate' to 40%\nset 'gate' to 0%\n",
		message{0, first}, message{2, first}, message{2, first}, message{0, first}, message{0, first - 1}, message{0, first + 1})
	_ = bridge.endWithSignal(syscall.SIGTERM)
	requireSuccess(t, c.Peers[0].Client.DeleteConsumer(t.Context(), "test"))
	c.startRawBridge(b)
	waitUntil(t, "the fence of the new consumer", func() bool { return c.getSubjectFence("gate") > first })
	waitUntil(t, "the repetition", func() bool { return strings.Count(subscriber.output.String(), "intake 20") > 1 })
	// The fenced command withholds the first setpoint. The second one has a lower rank than the command too, and is in force.
	second := c.getSubjectFence("gate")
	expectOutput("set 'gate' to 20%\n", message{0, second}, message{1, second}, message{1, second}, message{2, first}, message{2, second})
}

// getSubjectFence returns 0 unless the first peer's consumer has subject.
func (c *cluster) getSubjectFence(subject string) int64 {
	var list client.SubjectList
	err := c.Peers[0].Client.Call(c.t.Context(), http.MethodGet, "/v1/consumers/test/subjects?subject="+subject, nil, &list)
	if err != nil || len(list.Subjects) == 0 {
		return 0
	}
	return list.Subjects[0].Fence
}

// Every station stores every order, so a message of another station's bridge names an order that the daemon knows.
func TestExampleSubscriberAppliesNoMessageOfAnotherStation(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	other := c.Peers[1]
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	c.startBridge(b).waitForOutput("connected to broker")
	c.publishCurrentSetpoint("gate", "40")
	c.waitForResults(1, 0)
	c.publishCurrentOrder(record.Header{Subject: "gate", OneShot: true, TargetGroups: c.Peers[0].Certificate.ListTargets()}, "0", 0)
	c.waitForResults(2, 0)
	otherTargets := []string{record.FormatDeviceTarget(other.Certificate.Name)}
	c.publishCurrentOrder(record.Header{Subject: "pump", TargetGroups: otherTargets}, "99", 0)
	c.waitForConvergence(liveDeadline)
	c.startBridge(b, "--data", other.Directory, "--client-id", "other")
	waitUntil(t, "the messages of the other bridge", func() bool {
		return strings.Contains(b.errorOutput.String(), "orders/pump'") && strings.Count(b.errorOutput.String(), "PUBLISH from other") >= 2
	})
	c.publishCurrentOrder(record.Header{Subject: "notice", TargetGroups: c.Peers[0].Certificate.ListTargets()}, "1", 0)
	subscriber.waitForOutput("notice")
	subscriber.expectActions("gate 40", "gate 0", "notice 1")
}

func TestReturningSubscriberAppliesNoCommandFromBeforeAFence(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 3)
	c.startBridge(b)
	c.publishCurrentSetpoint("intake", "40")
	c.waitForForwarding()
	command := c.publishCurrentCommand("dose", "5")
	c.waitForForwarding()
	c.Peers[0].Kill()
	requireSuccess(t, os.RemoveAll(filepath.Join(c.Peers[0].Directory, "store")))
	requireSuccess(t, c.Peers[0].Start(t.Context()))
	c.waitForUnresolvedOrders(command)
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	subscriber.waitForOutput("intake")
	c.publishCurrentSetpoint("notice", "1")
	subscriber.waitForOutput("notice")
	subscriber.expectActions("intake 40", "notice 1")
}

// The broker cannot expire a message that waits in the subscriber's pipe.
func TestExampleSubscriberAppliesNoOrderWhoseExpiryIsUnknown(t *testing.T) {
	t.Parallel()
	const lifetime = 10 * time.Second
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	c.startBridge(b).waitForOutput("connected to broker")
	subscriber.pauseProcess()
	c.publishCurrentOrder(record.Header{Subject: "expired", OneShot: true}, "1", lifetime)
	c.publishCurrentOrder(record.Header{Subject: "valid", OneShot: true}, "2", time.Hour)
	c.waitForForwarding()
	c.publishCurrentSetpoint("notice", "3")
	c.waitForForwarding()
	c.Peers[0].Kill()
	c.Peers[1].Kill()
	time.Sleep(lifetime)
	requireSuccess(t, c.Peers[0].Start(t.Context()))
	requireSuccess(t, subscriber.command.Process.Signal(syscall.SIGCONT))
	subscriber.waitForOutput("notice")
	requireSuccess(t, c.Peers[1].Start(t.Context()))
	subscriber.waitForOutput("valid")
	if output := subscriber.output.String(); strings.Contains(output, "expired") || strings.Count(output, "valid") != 1 {
		t.Errorf("output %q, expected only the valid command, once", output)
	}
}

// The broker does not repeat a message that mosquitto_sub has acknowledged.
func TestExampleSubscriberKeepsAWaitingCommandAcrossItsRestart(t *testing.T) {
	t.Parallel()
	b, c, databasePath := startPersistentBroker(t), startCluster(t, 2), filepath.Join(t.TempDir(), "state.db")
	c.startBridge(b)
	c.publishCurrentOrder(record.Header{Subject: "gate", OneShot: true}, "40", time.Hour)
	c.waitForForwarding()
	command := c.buildExampleCommand(databasePath)
	command.Dir = t.TempDir() // It finds no daemon there.
	subscriber := c.startExamplePipeline(b, command)
	subscriber.waitForOutput("keeping a message")
	b.waitForOutput("Received PUBACK from scada")
	subscriber.stopClient()
	_ = subscriber.endWithSignal(syscall.SIGKILL)
	subscriber = c.startExampleSubscriber(b, databasePath)
	c.publishCurrentSetpoint("notice", "1")
	subscriber.waitForOutput("notice")
	subscriber.expectActions("gate 40", "notice 1")
}

func TestBrokerThatReturnsToAnEarlierSaveRevertsNothing(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retain=true", "--retain=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			b, c, databasePath := startPersistentBroker(t), startCluster(t, 2), filepath.Join(t.TempDir(), "state.db")
			bridge := c.startBridge(b, flag)
			c.publishCurrentSetpoint("gate", "90")
			c.publishCurrentSetpoint("intake", "90")
			c.waitForForwarding()
			b.saveState()
			subscriber := c.startExampleSubscriber(b, databasePath)
			c.waitForResults(2, 0)
			c.publishCurrentCommand("gate", "0")
			c.waitForResults(3, 0)
			subscriber.expectActions("gate 90", "intake 90", "gate 0")
			c.publishCurrentSetpoint("intake", "10")
			c.waitForForwarding()
			_ = bridge.endWithSignal(syscall.SIGKILL)
			b.kill()
			subscriber = c.startExampleSubscriber(b.start(), databasePath)
			c.startBridge(b, flag)
			c.waitForResults(4, 0)
			subscriber.expectActions("intake 10")
			if retained := b.readRetainedMessages(); strings.Contains(retained, "orders/gate") {
				t.Errorf("retained messages %q, expected no setpoint from before the command", retained)
			}
		})
	}
}

func TestLostSetpointIsRepeatedUntilASubscriberArrives(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b)
	c.publishCurrentSetpoint("intake", "10")
	followed := c.publishCurrentSetpoint("gate", "90")
	c.waitForForwarding()
	command := c.publishCurrentCommand("gate", "0")
	c.waitForForwarding()
	b.kill() // It has not saved the subscriber's session.
	b.start()
	bridge.waitForOutput("no MQTT subscriber")
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"), "-V", "5")
	subscriber.waitForOutput("intake")
	c.waitForUnresolvedOrders(followed, command)
	subscriber.expectActions("intake 10")
}

func TestOrderThatTheBrokerDropsIsReported(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t, "max_queued_messages 1"), startCluster(t, 2)
	c.startBridge(b)
	c.publishCurrentSetpoint("pump", "10")
	c.waitForForwarding()
	setpoint, command := c.publishCurrentSetpoint("intake", "20"), c.publishCurrentCommand("gate", "30")
	c.waitForForwarding()
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	c.waitForUnresolvedOrders(setpoint, command)
	subscriber.expectActions("pump 10")
}

func TestReturningSubscriberAppliesNoPredecessorOfAnExpiredOrder(t *testing.T) {
	t.Parallel()
	const lifetime = 4 * time.Second
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.startBridge(b)
	c.publishCurrentSetpoint("intake", "90")
	c.waitForForwarding()
	expiring := c.publishCurrentOrder(record.Header{Subject: "intake"}, "0", lifetime)
	c.waitForForwarding()
	time.Sleep(lifetime + 2*time.Second) // The broker counts in whole seconds.
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	c.publishCurrentSetpoint("notice", "1")
	c.waitForUnresolvedOrders(expiring)
	subscriber.expectActions("notice 1")
}

func TestBridgesContinueWhenTheDaemonReturnsEmpty(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 3)
	station := c.Peers[2]
	subscriber := b.subscribe("-V", "5", "-F", "%p %P")
	handler := c.startConsumer("exec", "--data", station.Directory, "--name", "handler", "--subject", "gate", "sh", "-c", `echo "$(cat) attempt $QUORUMCAST_ATTEMPT"`)
	handler.waitForOutput("consumer started")
	c.startRawBridge(b, "--data", station.Directory, "--subject", "intake").waitForOutput("consumer started")
	c.waitForStartDate(station)
	order := c.publishCurrentSetpoint("intake", "open")
	c.publishCurrentSetpoint("gate", "open")
	subscriber.waitForOutput(fmt.Sprintf("open id:%s attempt:1", order.ID))
	handler.waitForOutput("open attempt 1")
	station.Kill()
	requireSuccess(t, os.RemoveAll(filepath.Join(station.Directory, "store")))
	requireSuccess(t, station.Start(t.Context()))
	handler.waitForOutput("open attempt 2")
	subscriber.waitForOutput(fmt.Sprintf("open id:%s attempt:2", order.ID))
	if fields := strings.Fields(subscriber.output.String()); fields[len(fields)-1] <= fields[4] {
		t.Errorf("messages %q, expected a later fence in the repetition", &subscriber.output)
	}
	c.waitForStartDate(station)
	c.publishCurrentSetpoint("gate", "close")
	handler.waitForOutput("close attempt 1")
}

func TestExampleSubscriberAppliesASetpointThatOnlyAFilteredGroupSupersedes(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), enrollCluster(t, 1)
	template := *c.Peers[0].Certificate
	template.Groups = []string{"intakes", "pumps"}
	certificatePath := datadir.Directory(c.Peers[0].Directory).CertificatePath()
	requireSuccess(t, os.WriteFile(certificatePath, c.Network.Enroll(template).Certificate.Armor(), 0o600))
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	c.publishCurrentOrder(record.Header{Subject: "level", TargetGroups: []string{"intakes"}}, "40", 0)
	c.publishCurrentOrder(record.Header{Subject: "level", TargetGroups: []string{"pumps"}}, "90", 0)
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	c.startBridge(b, "--group", "intakes")
	c.waitForResults(1, 0)
	subscriber.expectActions("level 40")
}
