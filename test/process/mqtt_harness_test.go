package process

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	orderTopicPrefix = "quorumcast/orders/"
	// subscriptionLogLine is what Mosquitto logs for the subscription of broker.subscribe.
	subscriptionLogLine = " 1 " + orderTopicPrefix + "#"
	// resultDeadline is the time after which an order without a result is reported.
	resultDeadline = 30 * time.Second
)

// broker is a server process on a loopback port: Mosquitto, or mochi-mqtt if configPath is empty.
type broker struct {
	*process
	t                testing.TB
	port, configPath string
	mochiCommand     []string
}

func writeTemporaryFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// reserveTCPPort returns a port without a listener. An open connection keeps the kernel from
// assigning it to another socket until the test ends, while a server with SO_REUSEADDR can bind it.
func reserveTCPPort(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	outgoing, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	accepted, err := listener.Accept()
	requireSuccess(t, err)
	t.Cleanup(func() { _, _ = outgoing.Close(), accepted.Close() })
	requireSuccess(t, listener.Close())
	waitUntil(t, "the end of the listener, which a child process shares between its fork and exec", func() bool {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err == nil {
			_ = connection.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	})
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

func newBroker(t testing.TB, settings string) *broker {
	account, err := user.Current()
	requireSuccess(t, err)
	port := reserveTCPPort(t)
	config := fmt.Sprintf("user %s\nlog_type all\nlistener %s 127.0.0.1\n%s\n", account.Username, port, settings)
	return &broker{t: t, port: port, configPath: writeTemporaryFile(t, config)}
}

// buildMochiBroker compiles into the temporary account's directory, which TestMain removes.
var buildMochiBroker = sync.OnceValues(func() (string, error) {
	directory, err := os.UserConfigDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "mochibroker")
	if output, err := exec.Command("go", "build", "-o", path, "./mochibroker").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build mochibroker: %w: %s", err, output)
	}
	return path, nil
})

func newMochiBroker(t testing.TB, arguments ...string) *broker {
	program, err := buildMochiBroker()
	requireSuccess(t, err)
	port := reserveTCPPort(t)
	return &broker{t: t, port: port, mochiCommand: append([]string{program, "-port", port}, arguments...)}
}

// startPersistentBroker returns a Mosquitto with a session of the absent client "scada".
func startPersistentBroker(t *testing.T, settings ...string) *broker {
	b := newBroker(t, "allow_anonymous true\npersistence true\npersistence_location "+t.TempDir()+"/\n"+strings.Join(settings, "\n")).start()
	_ = b.subscribe("-c", "-i", "scada").endWithSignal(syscall.SIGKILL)
	return b
}

// runWithEachBroker runs test in parallel against brokers of two makes, with their default settings.
func runWithEachBroker(t *testing.T, test func(*testing.T, *broker, *cluster)) {
	t.Parallel()
	t.Run("mosquitto", func(t *testing.T) {
		t.Parallel()
		test(t, newBroker(t, "allow_anonymous true").start(), startCluster(t, 2))
	})
	t.Run("mochi", func(t *testing.T) {
		t.Parallel()
		test(t, newMochiBroker(t).start(), startCluster(t, 2))
	})
}

func (b *broker) start() *broker {
	if b.configPath == "" {
		b.process = startProcess(b.t, exec.Command(b.mochiCommand[0], b.mochiCommand[1:]...))
	} else {
		b.process = startProcess(b.t, exec.Command(requireProgram(b.t, "mosquitto"), "-c", b.configPath))
	}
	b.waitForOutput(" running")
	return b
}

// kill ends the server, which saves nothing.
func (b *broker) kill() {
	_ = b.endWithSignal(syscall.SIGKILL)
}

func (b *broker) buildSubscriberCommand(arguments ...string) *exec.Cmd {
	common := []string{"-h", "127.0.0.1", "-p", b.port, "-q", "1", "-v", "-t", orderTopicPrefix + "#"}
	return exec.Command(requireProgram(b.t, "mosquitto_sub"), append(common, arguments...)...)
}

// waitForSubscription calls start, and returns once the broker has one more subscription.
func (b *broker) waitForSubscription(start func()) {
	earlierCount := strings.Count(b.errorOutput.String(), subscriptionLogLine)
	start()
	waitUntil(b.t, "the subscription", func() bool { return strings.Count(b.errorOutput.String(), subscriptionLogLine) > earlierCount })
}

// subscribe starts a stock MQTT 3.1.1 client that prints topics and payloads.
func (b *broker) subscribe(arguments ...string) (subscriber *process) {
	b.waitForSubscription(func() { subscriber = startProcess(b.t, b.buildSubscriberCommand(arguments...)) })
	return subscriber
}

// readRetainedMessages kills a mosquitto_sub that hangs. The signal handler of its option -W takes a lock that the interrupted
// code may hold: https://github.com/eclipse-mosquitto/mosquitto/issues/3175.
func (b *broker) readRetainedMessages() string {
	const killTimeout = 5 * time.Second
	subscriber := startProcess(b.t, b.buildSubscriberCommand("--retained-only", "-W", "1"))
	defer time.AfterFunc(killTimeout, func() { _ = subscriber.command.Process.Kill() }).Stop()
	_ = subscriber.waitForExit() // The timeout of -W is a failure.
	return subscriber.output.String()
}

// waitForRetainedMessages waits until a new subscription gets exactly the sorted lines expected.
func (b *broker) waitForRetainedMessages(expected ...string) {
	b.t.Helper()
	var lines []string
	defer func() {
		if b.t.Failed() {
			b.t.Logf("retained messages %.200q", lines)
		}
	}()
	waitUntil(b.t, fmt.Sprintf("the retained messages %q", expected), func() bool {
		lines = slices.Sorted(strings.SplitSeq(strings.ReplaceAll(b.readRetainedMessages(), orderTopicPrefix, ""), "\n"))[1:]
		return slices.Equal(lines, expected)
	})
}

func (c *cluster) startBridge(b *broker, arguments ...string) *process {
	return c.startConsumer("mqtt", addDefaultFlags(arguments, "--broker", "mqtt://127.0.0.1:"+b.port, "--retry-delay", "50ms")...)
}

func (c *cluster) startRawBridge(b *broker, arguments ...string) *process {
	return c.startBridge(b, append(arguments, "--raw")...)
}

// publishCurrentOrder publishes an order that is issued now, and outranks the earlier ones. lifetime is 0 for no expiry.
func (c *cluster) publishCurrentOrder(header record.Header, payload string, lifetime time.Duration) credentials.Order {
	c.t.Helper()
	if header.OneShot {
		c.waitForStartDate(c.Peers[0])
	}
	time.Sleep(time.Millisecond)
	if header.IssuedAt = time.Now().UnixMilli(); lifetime != 0 {
		header.ExpiresAt = header.IssuedAt + lifetime.Milliseconds()
	}
	return c.publishOrder(c.Peers[0], c.Network.SignOrder(header, []byte(payload)))
}

func (c *cluster) publishCurrentSetpoint(subject, payload string) credentials.Order {
	c.t.Helper()
	return c.publishCurrentOrder(record.Header{Subject: subject}, payload, 0)
}

// waitForStartDate returns once a new order counts as issued after the start of peer and the creation of its consumers.
func (c *cluster) waitForStartDate(peer *localcluster.Peer) {
	status, _ := peer.Client.GetStatus(c.t.Context())
	time.Sleep(time.Until(status.Evidence.LatestTime.Add(knowntime.Margin + time.Millisecond)))
	time.Sleep(time.Until(status.Evidence.FenceTime.Add(time.Millisecond))) // A wider estimate of the time may have dated it.
}

func (c *cluster) publishCurrentCommand(subject, payload string) credentials.Order {
	c.t.Helper()
	return c.publishCurrentOrder(record.Header{Subject: subject, OneShot: true}, payload, 0)
}

func (c *cluster) getConsumerStatus() (status client.ConsumerStatus) {
	if consumers, _ := c.Peers[0].Client.ListConsumers(c.t.Context()); len(consumers) == 1 {
		status = consumers[0]
	}
	return status
}

// waitForForwarding waits until the bridge has acknowledged every order without a failure.
func (c *cluster) waitForForwarding() {
	c.t.Helper()
	c.waitForConvergence(liveDeadline)
	waitUntil(c.t, "the forwarding of every order", func() bool {
		status := c.getConsumerStatus()
		return status.Name != "" && status.UnreadCount == 0 && status.WaitingCount == 0
	})
}

// waitForUnresolvedOrders waits until exactly the orders expected are unresolved, and returns them.
func (c *cluster) waitForUnresolvedOrders(expected ...credentials.Order) (unresolved []client.UnresolvedOrder) {
	c.t.Helper()
	for deadline := time.Now().Add(resultDeadline + liveDeadline); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		unresolved = c.getConsumerStatus().Unresolved
		isMissing := func(order credentials.Order) bool {
			return !slices.ContainsFunc(unresolved, func(other client.UnresolvedOrder) bool { return other.ID == order.ID.String() })
		}
		if len(unresolved) == len(expected) && !slices.ContainsFunc(expected, isMissing) {
			return unresolved
		}
	}
	c.t.Fatalf("unresolved orders %+v, expected %d particular ones", unresolved, len(expected))
	return nil
}

// expectMessages waits for the exit of a subscriber, and compares its output.
func (p *process) expectMessages(expected string) {
	p.t.Helper()
	requireSuccess(p.t, p.waitForExit())
	if messages := strings.ReplaceAll(p.output.String(), orderTopicPrefix, ""); messages != expected {
		p.t.Errorf("messages %.200q, expected %q", messages, expected)
	}
}

func writeLoopbackCertificate(t *testing.T) (certificatePath, keyPath string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireSuccess(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	template.Subject.CommonName = "test broker"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireSuccess(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	requireSuccess(t, err)
	return writeTemporaryFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))),
		writeTemporaryFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
}
