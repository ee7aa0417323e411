package process

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// brokerProxy relays TCP connections to a broker.
type brokerProxy struct {
	broker *broker // with the port of the proxy
	// pattern, once set, makes the proxy send the next client packet that contains it to intercepted instead.
	pattern     atomic.Pointer[string]
	intercepted chan interception
	resetCount  atomic.Int32
}

type interception struct {
	data           []byte
	bridge, broker net.Conn
}

func startBrokerProxy(t *testing.T, target *broker) *brokerProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	p := &brokerProxy{broker: &broker{port: port}, intercepted: make(chan interception, 1)}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go p.relayConnection(connection, "127.0.0.1:"+target.port)
		}
	}()
	return p
}

func (p *brokerProxy) relayConnection(bridge net.Conn, address string) {
	upstream, err := net.Dial("tcp", address)
	if err != nil {
		_ = bridge.Close()
		return
	}
	go func() { _, _ = io.Copy(bridge, upstream); _, _ = bridge.Close(), upstream.Close() }()
	for reader := bufio.NewReader(bridge); ; {
		packet, err := readMQTTPacket(reader)
		if errors.Is(err, syscall.ECONNRESET) {
			p.resetCount.Add(1)
		}
		if err != nil {
			return // As in an outage, the broker does not notice.
		}
		if pattern := p.pattern.Load(); pattern != nil && bytes.Contains(packet, []byte(*pattern)) && p.pattern.CompareAndSwap(pattern, nil) {
			p.intercepted <- interception{packet, bridge, upstream}
		} else {
			_, _ = upstream.Write(packet)
		}
	}
}

// readMQTTPacket returns one whole packet. A client writes it in parts, and a broker that gets only some of them disconnects.
func readMQTTPacket(reader *bufio.Reader) ([]byte, error) {
	packetType, err := reader.ReadByte()
	if err != nil {
		return nil, err
	}
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	body := make([]byte, size)
	_, err = io.ReadFull(reader, body)
	return append(binary.AppendUvarint([]byte{packetType}, size), body...), err
}

func (p *brokerProxy) waitForInterception(t *testing.T) interception {
	t.Helper()
	waitUntil(t, "an intercepted packet", func() bool { return len(p.intercepted) > 0 })
	return <-p.intercepted
}

func TestOrderOnAbandonedMQTTConnectionCannotFollowItsSuccessor(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-C", "2")
	proxy.pattern.Store(new("open"))
	bridge := c.startRawBridge(proxy.broker)
	c.publishText("intake", "open")
	delayed := proxy.waitForInterception(t)
	c.publishText("intake", "close")
	requireSuccess(t, delayed.bridge.Close())
	subscriber.waitForOutput("close")
	_, _ = delayed.broker.Write(delayed.data) // The broker should have closed the connection.
	c.publishText("marker", "last")
	subscriber.expectMessages("intake close\nmarker last\n")

	c.waitForResults(0, 1)
	_ = bridge.endWithSignal(syscall.SIGKILL)
	waitUntil(t, "a reset, with which the kernel discards unsent data", func() bool { return proxy.resetCount.Load() > 0 })
}

func TestCommandWaitsForBrokerThatNoLongerAnswers(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-C", "1", "-V", "5", "-F", "%p %P")
	c.startRawBridge(proxy.broker).waitForOutput("connected to broker")
	b.waitForOutput("Sending PINGRESP")
	proxy.pattern.Store(new(""))
	siren := c.publishSirenCommand()
	requireSuccess(t, proxy.waitForInterception(t).bridge.Close())
	c.publishText("marker", "last")
	subscriber.expectMessages("sound id:" + siren.ID.String() + " attempt:1\n")
}

func TestStopOfMQTTBridgeFailsNoCommand(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-C", "1")
	proxy.pattern.Store(new("sound"))
	bridge := c.startRawBridge(proxy.broker)
	c.publishSirenCommand()
	delayed := proxy.waitForInterception(t)
	requireSuccess(t, bridge.command.Process.Signal(syscall.SIGTERM))
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{Subject: "delay", IssuedAt: credentials.Epoch, TargetGroups: []string{"others"}}, nil))
	_, _ = delayed.broker.Write(delayed.data)
	requireSuccess(t, bridge.waitForExit())
	c.waitForResults(0, 0)
	subscriber.expectMessages("siren sound\n")
}

func TestLostPubackKeepsResultOfSubscriberAndRetainedOrder(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-V", "5", "-F", "%p %P")
	proxy.pattern.Store(new("close"))
	bridge := c.startRawBridge(proxy.broker, "--retain")
	order := c.publishText("intake", "close")
	delayed := proxy.waitForInterception(t)
	bridge.pauseProcess()
	requireSuccess(t, delayed.bridge.Close())
	_, _ = delayed.broker.Write(delayed.data)
	subscriber.waitForOutput("close")
	requireSuccess(t, c.Peers[0].Client.Call(t.Context(), "POST", "/v1/consumers/test/ack", client.Acknowledgement{ID: order.ID.String(), Result: client.ResultApplied}, nil))
	requireSuccess(t, bridge.command.Process.Signal(syscall.SIGCONT))
	last := c.publishText("marker", "last")
	lastMessage := fmt.Sprintf("last id:%s attempt:1\n", last.ID)
	subscriber.waitForOutput(lastMessage)
	if expected := fmt.Sprintf("close id:%s attempt:1\n", order.ID) + lastMessage; subscriber.output.String() != expected {
		t.Errorf("messages %q, expected %q", &subscriber.output, expected) // A deletion would be an empty message.
	}
	c.waitForResults(1, 0)
}

func TestSubscriberEndsAtCurrentOrderAfterBrokerCrash(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retain=true", "--retain=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			b, c := newBroker(t, "allow_anonymous true\npersistence true\npersistence_location "+t.TempDir()+"/").start(), startCluster(t, 2)
			_ = b.subscribe("-c", "-i", "scada").endWithSignal(syscall.SIGKILL)
			c.startRawBridge(b, flag)
			c.publishText("intake", "open")
			c.waitForResults(0, 0)
			requireSuccess(t, b.command.Process.Signal(syscall.SIGUSR1))
			b.waitForOutput("Saving in-memory database")
			c.publishText("intake", "close")
			c.waitForResults(0, 0)
			_ = b.endWithSignal(syscall.SIGKILL)
			subscriber := b.start().subscribe("-c", "-i", "scada")
			c.publishText("marker", "last")
			subscriber.waitForOutput("marker last")
			if output := subscriber.output.String(); strings.LastIndex(output, "intake close") <= strings.LastIndex(output, "intake open") {
				t.Errorf("messages %q, expected close to be the last order of the intake", output)
			}
		})
	}
}

func TestRetainedOrderIsDeletedIfItsSuccessorIsSkipped(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	bridge, subscriber := c.startRawBridge(b, "--retain"), b.subscribe("-C", "6")
	const hour = 3_600_000
	publishExpiredSuccessor := func(subject string) {
		peer := client.New(c.Peers[0].Directory)
		peer.SkipsConfirmation = true
		_, err := peer.Publish(t.Context(), c.Network.SignOrder(record.Header{Subject: subject, IssuedAt: credentials.Epoch + hour, ExpiresAt: credentials.Epoch + hour + 1}, nil).File.Armor())
		requireSuccess(t, err)
	}
	c.publishText("gate", "open")
	c.publishText("intake", "open")
	c.waitForResults(0, 0)
	c.publishOrder(c.Peers[0], c.Network.NewOrder("pump", credentials.Epoch+2*hour, []byte("stop")))
	c.waitForResults(0, 0)
	publishExpiredSuccessor("gate")
	subscriber.waitForOutput("gate (null)")
	c.publishOrder(c.Peers[0], c.Network.NewOrder("gate", credentials.Epoch+2*hour, []byte("close")))
	c.waitForResults(0, 0)
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	publishExpiredSuccessor("intake")
	c.startRawBridge(b, "--retain")
	subscriber.expectMessages("gate open\nintake open\npump stop\ngate (null)\ngate close\nintake (null)\n")
}
