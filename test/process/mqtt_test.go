package process

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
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
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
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

func newBroker(t testing.TB, settings string) *broker {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	requireSuccess(t, listener.Close())
	account, err := user.Current()
	requireSuccess(t, err)
	port := fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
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
	subscriber := startProcess(b.t, exec.Command(requireProgram(b.t, "mosquitto_sub"), arguments...))
	b.waitForOutput("Sending SUBACK")
	return subscriber
}

func TestMQTTBridgeForwardsOrdersAsJSON(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 1)
	bridge := c.startConsumer("mqtt", "--broker", "mqtt://127.0.0.1:"+b.port)
	c.publishText("unheard", "close")
	c.waitForResults(0, 1)
	bridge.waitForOutput("no MQTT subscriber")

	subscriber := b.subscribe("-C", "1")
	order := c.publishOrder(c.Peers[0], c.newOrder("intake/#14 + 100%", newRandomPayload(record.MaxPayloadSize)))
	requireSuccess(t, subscriber.waitForExit())
	message, hasTopic := strings.CutPrefix(subscriber.output.String(), "quorumcast/orders/intake/%2314 %2B 100%25 ")
	var delivery client.Delivery
	if err := json.Unmarshal([]byte(message), &delivery); !hasTopic || err != nil ||
		delivery.ID != order.ID.String() || delivery.Attempt != 1 || !slices.Equal(delivery.Payload, order.Payload) {
		t.Errorf("message %.200q, error %v", &subscriber.output, err)
	}
	c.waitForResults(0, 1) // Forwarding is not applying.
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
}

func TestMQTTBridgeLosesNothingWhileBrokerOrDaemonIsDown(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 1)
	bridge := c.startConsumer("mqtt", "--broker", "mqtt://127.0.0.1:"+b.port, "--raw", "--retain")
	bridge.waitForOutput("connected to broker")
	_ = b.endWithSignal(syscall.SIGKILL)
	c.publishText("intake/14", "open")
	c.publishText("intake/14", "close")
	c.restartFirstPeer()
	c.publishText("intake/15", "open")
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{Subject: "siren", IssuedAt: credentials.Epoch, OneShot: true}, []byte("sound")))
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

// A broker disconnects a client that exceeds its packet size, so a bridge that repeats the order forwards no later one.
func TestMQTTBridgeReportsOrdersThatTheBrokerCannotKeep(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true\nmax_packet_size 4096").start(), startCluster(t, 1)
	bridge := c.startConsumer("mqtt", "--broker", "mqtt://127.0.0.1:"+b.port, "--raw", "--retain")
	c.publishOrder(c.Peers[0], c.newOrder("schedule", newRandomPayload(8000)))
	c.publishText("empty", "") // A retained message without a payload only deletes the previous one.
	c.publishText("intake/14", "close")
	bridge.waitForOutput("exceeds the broker's limit of 4096 bytes")
	b.waitForOutput("'quorumcast/orders/intake/14'")
	c.waitForResults(0, 2)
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
