package process

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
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
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// broker is a Mosquitto server on a loopback port.
type broker struct {
	*process
	t                testing.TB
	port, configPath string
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

func (b *broker) start() *broker {
	b.process = startProcess(b.t, exec.Command(requireProgram(b.t, "mosquitto"), "-c", b.configPath))
	b.waitForOutput(" running")
	return b
}

// subscribe starts a stock MQTT 3.1.1 client that prints topics and payloads.
func (b *broker) subscribe(arguments ...string) *process {
	arguments = slices.Concat([]string{"-h", "127.0.0.1", "-p", b.port, "-q", "1", "-v", "-t", "quorumcast/orders/#"}, arguments)
	const logLine = " 1 quorumcast/orders/#"
	earlierCount := strings.Count(b.errorOutput.String(), logLine)
	subscriber := startProcess(b.t, exec.Command(requireProgram(b.t, "mosquitto_sub"), arguments...))
	waitUntil(b.t, "the subscription", func() bool { return strings.Count(b.errorOutput.String(), logLine) > earlierCount })
	return subscriber
}

func TestMQTTBridgeForwardsOrdersAsJSON(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 1)
	bridge := c.startConsumer("mqtt", "--broker", "mqtt://127.0.0.1:"+b.port)
	subscriber := b.subscribe("-C", "1")
	order := c.publishOrder(c.Peers[0], c.newOrder("intake/#14 + 100%", newRandomPayload(record.MaxPayloadSize)))
	requireSuccess(t, subscriber.waitForExit())
	message, hasTopic := strings.CutPrefix(subscriber.output.String(), "quorumcast/orders/intake/%2314 %2B 100%25 ")
	var delivery client.Delivery
	if err := json.Unmarshal([]byte(message), &delivery); !hasTopic || err != nil ||
		delivery.ID != order.ID.String() || delivery.Attempt != 1 || !slices.Equal(delivery.Payload, order.Payload) {
		t.Errorf("message %.200q, error %v", &subscriber.output, err)
	}
	c.waitForResults(0, 0) // Forwarding is not applying.
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
}

func TestMQTTBridgeLosesNothingWhileBrokerOrDaemonIsDown(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 1)
	bridge := c.startConsumer("mqtt", "--broker", "mqtt://127.0.0.1:"+b.port, "--raw", "--retain")
	bridge.waitForOutput("connected to broker")
	_ = b.endWithSignal(syscall.SIGKILL)
	bridge.waitForOutput("reconnecting to broker") // An order that enters the closed connection would fail.
	c.publishText("intake/14", "open")
	c.publishText("intake/14", "close")
	c.restartFirstPeer()
	c.publishText("intake/15", "open")
	c.publishSirenCommand()
	b.start()
	c.waitForResults(0, 1) // A one-shot command is never retained, and nobody has subscribed yet.

	subscriber := b.subscribe("-C", "3")
	c.publishText("marker", "last")
	requireSuccess(t, subscriber.waitForExit())
	lines := strings.Split(strings.TrimSpace(strings.ReplaceAll(subscriber.output.String(), "quorumcast/orders/", "")), "\n")
	if slices.Sort(lines); !slices.Equal(lines, []string{"intake/14 close", "intake/15 open", "marker last"}) {
		t.Errorf("messages %q, expected the current order of each subject", lines)
	}
}

func (c *cluster) startRawBridge(b *broker, arguments ...string) *process {
	return c.startConsumer("mqtt", append([]string{"--broker", "mqtt://127.0.0.1:" + b.port, "--raw", "--retry-delay", "50ms"}, arguments...)...)
}

// expectMessages waits for the exit of a subscriber, and compares its output.
func (p *process) expectMessages(expected string) {
	p.t.Helper()
	requireSuccess(p.t, p.waitForExit())
	if messages := strings.ReplaceAll(p.output.String(), "quorumcast/orders/", ""); messages != expected {
		p.t.Errorf("messages %.200q, expected %q", messages, expected)
	}
}

func TestMQTTBridgeRetriesUntilASubscriberArrives(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true\nretain_available false").start(), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain")
	c.publishText("intake", "open")
	c.publishSirenCommand()
	bridge.waitForOutput("no MQTT subscriber")
	bridge.waitForOutput(c.publishText("intake", "close").ID.String())
	b.subscribe("-C", "1").expectMessages("intake close\n")
	c.waitForResults(0, 2)
	consumers, err := c.Peers[0].Client.ListConsumers(t.Context())
	if err != nil || len(consumers[0].Unresolved) != 1 || consumers[0].Unresolved[0].Subject != "siren" {
		t.Errorf("consumers %+v, error %v, expected only the command to be unresolved", consumers, err)
	}
}

// Mosquitto announces max_packet_size, but not message_size_limit.
func TestOversizedOrderBlocksNoOtherAndLeavesNoStaleRetainedOrder(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"max_packet_size", "message_size_limit"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			b, c := newBroker(t, "allow_anonymous true\n"+setting+" 4096").start(), startCluster(t, 2)
			bridge := c.startRawBridge(b, "--retain")
			c.publishText("gate", "open")
			c.waitForResults(0, 0)
			bridge.waitForOutput(c.publishOrder(c.Peers[0], c.newOrder("gate", newRandomPayload(8000))).ID.String())
			bridge.waitForOutput(c.publishText("empty", "").ID.String()) // A message without a payload is never retained.
			c.publishText("intake", "close")
			b.waitForOutput("'quorumcast/orders/intake'")
			subscriber := b.subscribe("-C", "2", "-T", "quorumcast/orders/empty")
			c.publishText("marker", "last")
			subscriber.expectMessages("intake close\nmarker last\n")
		})
	}
}

func TestMQTTBridgePassesExpiryToBroker(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	subscriber := b.subscribe("-C", "1", "-V", "5", "-F", "%E")
	c.startRawBridge(b)
	now := time.Now()
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{
		Subject: "siren", OneShot: true, IssuedAt: now.Add(-time.Hour).UnixMilli(), ExpiresAt: now.Add(10 * time.Minute).UnixMilli(),
	}, []byte("sound")))
	requireSuccess(t, subscriber.waitForExit())
	expiry, err := time.ParseDuration(strings.TrimSpace(subscriber.output.String()) + "s")
	if err != nil || expiry > 10*time.Minute || expiry < 10*time.Minute-time.Since(now)-2*time.Second {
		t.Errorf("message expiry %q, expected the remainder of 600 s", &subscriber.output)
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

func TestMQTTBridgeUsesTLSAndPassword(t *testing.T) {
	t.Parallel()
	certificatePath, keyPath := writeLoopbackCertificate(t)
	accountsPath := writeTemporaryFile(t, "")
	runProgram(t, requireProgram(t, "mosquitto_passwd"), "-b", accountsPath, "bridge", "test password")
	b := newBroker(t, fmt.Sprintf("certfile %s\nkeyfile %s\npassword_file %s", certificatePath, keyPath, accountsPath)).start()
	c := startCluster(t, 1)
	c.publishText("intake/14", "close")
	for _, attempt := range []struct {
		expectedOutput string
		arguments      []string
	}{
		{"failed to verify certificate", nil},
		{"Not authorized", []string{"--ca-file", certificatePath}},
		{"connected to broker", []string{"--ca-file", certificatePath, "--password-file", writeTemporaryFile(t, "test password\r\n")}},
	} {
		common := []string{"--broker", "mqtts://127.0.0.1:" + b.port, "--username", "bridge", "--retain"}
		c.startConsumer("mqtt", slices.Concat(common, attempt.arguments)...).waitForOutput(attempt.expectedOutput)
	}
	c.waitForResults(0, 0)
	b.waitForOutput("'quorumcast/orders/intake/14'")
}
