package process

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge/mqtt"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
)

func startPersistentBroker(t *testing.T, settings ...string) *broker {
	b := newBroker(t, "allow_anonymous true\npersistence true\npersistence_location "+t.TempDir()+"/\n"+strings.Join(settings, "\n")).start()
	_ = b.subscribe("-c", "-i", "scada").endWithSignal(syscall.SIGKILL)
	return b
}

func TestOrderlyRestartOfBrokerRepeatsNoSetpoint(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.startRawBridge(b)
	c.publishText("pump", "run")
	c.waitForResults(0, 0)
	requireSuccess(t, b.endWithSignal(syscall.SIGTERM))
	subscriber := b.start().subscribe("-c", "-i", "scada")
	c.publishText("notice", "last")
	if subscriber.waitForOutput("notice last"); strings.Count(subscriber.output.String(), "pump run") != 1 {
		t.Errorf("messages %q, expected the setpoint once", &subscriber.output)
	}
}

func TestSubscriberEndsAtCurrentOrderAfterEachCrashOfBrokerAndBridge(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b)
	c.publishText("intake", "open")
	c.waitForResults(0, 0)
	requireSuccess(t, b.command.Process.Signal(syscall.SIGUSR1))
	b.waitForOutput("Saving in-memory database")
	c.publishText("intake", "close")
	for crashIndex := range 2 {
		c.waitForResults(0, 0)
		_, _ = bridge.endWithSignal(syscall.SIGKILL), b.endWithSignal(syscall.SIGKILL)
		subscriber := b.start().subscribe("-c", "-i", "scada")
		bridge = c.startRawBridge(b)
		c.publishText(fmt.Sprint("notice", crashIndex), "last")
		subscriber.waitForOutput(fmt.Sprint("notice", crashIndex))
		if output := subscriber.output.String(); strings.LastIndex(output, "intake close") <= strings.LastIndex(output, "intake open") {
			t.Errorf("crash %d: messages %q, expected close to be the last order of the intake", crashIndex, output)
		}
		_ = subscriber.endWithSignal(syscall.SIGKILL)
	}
}

func TestRetainingBridgeWaitsForSlowHandout(t *testing.T) {
	t.Parallel()
	const handoutDuration = 8 * time.Second // two syncs of a slow disk
	b, directory := newBroker(t, "allow_anonymous true").start(), t.TempDir()
	listener, err := unixsocket.Listen(datadir.Directory(directory).SocketPath())
	requireSuccess(t, err)
	daemon := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/next") {
			time.Sleep(handoutDuration)
			fmt.Fprint(writer, `{"id": "0c18258d", "subject": "siren", "one_shot": true, "attempt": 1}`)
		}
	})}
	go func() { _ = daemon.Serve(listener) }()
	t.Cleanup(func() { _ = daemon.Close() })
	peer, subscriber := client.New(directory), b.subscribe()
	consumer, err := peer.OpenConsumer(t.Context(), "test", client.ConsumerOptions{})
	requireSuccess(t, err)
	go func(ctx context.Context) {
		_ = mqtt.Run(ctx, consumer, mqtt.Options{Peer: peer, Address: "127.0.0.1:" + b.port, ClientID: "bridge", ConsumerID: "bridge",
			TopicPrefix: "quorumcast/orders", Retain: true, Logger: slog.New(slog.DiscardHandler)})
	}(t.Context())
	subscriber.waitForOutput("0c18258d")
}

func TestLaggingBridgeRevertsNoSetpointWhenItReconnects(t *testing.T) {
	t.Parallel()
	b, lagging, current := startPersistentBroker(t), startCluster(t, 2), startCluster(t, 2)
	lagging.startRawBridge(b, "--client-id", "lagging")
	current.startRawBridge(b, "--client-id", "current")
	lagging.publishText("intake", "open")
	lagging.waitForResults(0, 0)
	current.publishText("intake", "close")
	current.waitForResults(0, 0)
	requireSuccess(t, b.endWithSignal(syscall.SIGTERM))
	subscriber := b.start().subscribe("-c", "-i", "scada")
	lagging.publishText("notice", "last")
	if subscriber.waitForOutput("notice last"); strings.Count(subscriber.output.String(), "intake open") != 1 {
		t.Errorf("messages %q, expected the older setpoint once", &subscriber.output)
	}
}

func TestBridgeWithRestrictedAccessRepeatsNoSetpointAfterCommand(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retain=true", "--retain=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			accessList := writeTemporaryFile(t, "topic read quorumcast/orders/#\nuser bridge\ntopic write quorumcast/orders/#\n")
			b, c := startPersistentBroker(t, "acl_file "+accessList), startCluster(t, 2)
			c.startRawBridge(b, flag, "--username", "bridge")
			c.publishText("siren", "silence")
			c.publishSirenCommand()
			c.waitForResults(0, 0)
			requireSuccess(t, b.endWithSignal(syscall.SIGTERM))
			subscriber := b.start().subscribe("-c", "-i", "scada")
			c.publishText("notice", "last")
			subscriber.waitForOutput("notice last")
			forbiddenPattern := "Received PUBLISH.*orders/siren"
			if flag == "--retain=true" { // It may repeat a deletion, which has 0 bytes.
				forbiddenPattern += `.*\([1-9]\d* bytes`
			}
			if regexp.MustCompile(forbiddenPattern).MatchString(b.errorOutput.String()) {
				t.Errorf("messages %q, expected no repetition after the command", &subscriber.output)
			}
		})
	}
}

func TestLostSetpointIsRepeatedUntilASubscriberArrives(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b)
	c.publishText("intake", "close")
	c.publishText("siren", "silence")
	c.publishOrder(c.Peers[0], c.newCommand("siren", "sound"))
	c.waitForResults(0, 0)
	_ = b.endWithSignal(syscall.SIGKILL) // It has not saved the subscriber's session.
	b.start()
	bridge.waitForOutput("order was not forwarded again")
	subscriber := b.subscribe()
	subscriber.waitForOutput("intake close")
	c.publishText("notice", "last")
	if subscriber.waitForOutput("notice last"); strings.Contains(subscriber.output.String(), "siren") {
		t.Errorf("messages %q, expected no setpoint from before the command", &subscriber.output)
	}
}

func TestRestartedBridgeRepeatsASetpointOnlyIfTheBrokerHasLostIt(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		accessList    string
		brokerSignal  syscall.Signal
		expectedCount int
	}{
		"crash":            {"topic #\n", syscall.SIGKILL, 1},
		"orderly restart":  {"topic #\n", syscall.SIGTERM, 0},
		"withheld markers": {"topic quorumcast/orders/#\ntopic write quorumcast-bridge/#\n", syscall.SIGTERM, 0},
		"refused markers":  {"topic quorumcast/orders/#\n", syscall.SIGTERM, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, c := startPersistentBroker(t, "acl_file "+writeTemporaryFile(t, testCase.accessList)), startCluster(t, 2)
			bridge := c.startRawBridge(b)
			c.publishText("intake", "close")
			c.publishText("siren", "silence")
			c.publishOrder(c.Peers[0], c.newCommand("siren", "sound"))
			c.waitForResults(0, 0)
			_, _ = bridge.endWithSignal(syscall.SIGKILL), b.endWithSignal(testCase.brokerSignal)
			c.restartFirstPeer()
			subscriber := b.start().subscribe()
			c.startRawBridge(b)
			if testCase.expectedCount > 0 {
				subscriber.waitForOutput("intake close")
			}
			c.publishText("notice", "last")
			subscriber.waitForOutput("notice last")
			if output := subscriber.output.String(); strings.Count(output, "intake close") != testCase.expectedCount || strings.Contains(output, "siren") {
				t.Errorf("messages %q, expected %d repetitions of the intake's setpoint and none of the siren's", output, testCase.expectedCount)
			}
		})
	}
}

func TestRetryOfARepetitionReadsOnlyTheMarkersOfItsSubject(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	c.startRawBridge(b, "--client-id", "site/bridge")
	c.publishText("intake", "close")
	c.waitForResults(0, 0)
	b.waitForOutput("'quorumcast-bridge/site%2Fbridge/")
	_ = b.endWithSignal(syscall.SIGKILL)
	b.start()
	waitUntil(t, "a retry", func() bool { return strings.Count(b.errorOutput.String(), "'quorumcast/orders/intake'") >= 2 })
	if log := b.errorOutput.String(); strings.Count(log, " 0 quorumcast-bridge/#") != 1 || !strings.Contains(log, " 0 quorumcast-bridge/+/") {
		t.Errorf("broker log %q, expected one subscription to all markers, and then one to those of the subject", log)
	}
}
