package process

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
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
	runWithEachBroker(t, func(t *testing.T, b *broker, c *cluster) {
		proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-C", "2")
		proxy.pattern.Store(new("open"))
		bridge := c.startRawBridge(proxy.broker)
		c.publishCurrentSetpoint("intake", "open")
		delayed := proxy.waitForInterception(t)
		c.publishCurrentSetpoint("intake", "close")
		requireSuccess(t, delayed.bridge.Close())
		subscriber.waitForOutput("close")
		_, _ = delayed.broker.Write(delayed.data) // The broker should have closed the connection.
		c.publishCurrentSetpoint("notice", "last")
		subscriber.expectMessages("intake close\nnotice last\n")

		c.waitForForwarding()
		_ = bridge.endWithSignal(syscall.SIGKILL)
		waitUntil(t, "a reset, with which the kernel discards unsent data", func() bool { return proxy.resetCount.Load() > 0 })
	})
}

func TestCommandAndLargeOrderEnterNoDeadConnection(t *testing.T) {
	t.Parallel()
	for name, isCommand := range map[string]bool{"command": true, "large setpoint": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
			proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-V", "5", "-F", "%P")
			c.startRawBridge(proxy.broker).waitForOutput("connected to broker")
			proxy.pattern.Store(new(""))
			payload := "sound"
			if !isCommand {
				payload = string(newRandomPayload(record.MaxPayloadSize))
			}
			order := c.publishCurrentOrder(record.Header{Subject: "siren", OneShot: isCommand}, payload, 0)
			requireSuccess(t, proxy.waitForInterception(t).bridge.Close())
			subscriber.waitForOutput("id:" + order.ID.String() + " attempt:1 ")
		})
	}
}

func TestCommandThatMayHaveArrivedIsReportedAndNotRepeated(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-C", "1")
	proxy.pattern.Store(new("sound"))
	c.startRawBridge(proxy.broker).waitForOutput("connected to broker")
	command := c.publishCurrentCommand("siren", "sound")
	requireSuccess(t, proxy.waitForInterception(t).bridge.Close())
	if reason := c.waitForUnresolvedOrders(command)[0].Reason; !strings.Contains(reason, "may have arrived") {
		t.Errorf("reason %q, expected that the command may have arrived", reason)
	}
	time.Sleep(time.Second) // A retry would be due after 50 ms.
	c.publishCurrentSetpoint("notice", "last")
	subscriber.expectMessages("notice last\n")
}

func TestLargeOrderCrossesASlowPathToTheBroker(t *testing.T) {
	t.Parallel()
	const transferDuration = 12 * time.Second // 64 KiB at 44 kbit/s
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-V", "5", "-F", "%l %P")
	proxy.pattern.Store(new("orders/schedule"))
	c.startRawBridge(proxy.broker)
	order := c.publishCurrentSetpoint("schedule", string(newRandomPayload(record.MaxPayloadSize)))
	delayed := proxy.waitForInterception(t)
	time.Sleep(transferDuration)
	_, _ = delayed.broker.Write(delayed.data)
	if subscriber.waitForOutput("\n"); !strings.HasPrefix(subscriber.output.String(), "65536 id:"+order.ID.String()+" attempt:1 ") {
		t.Errorf("messages %q, expected the first attempt", &subscriber.output)
	}
}

func TestStopOfMQTTBridgeFailsNoCommand(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe("-C", "1")
	proxy.pattern.Store(new("sound"))
	bridge := c.startRawBridge(proxy.broker)
	bridge.waitForOutput("connected to broker")
	c.publishCurrentCommand("siren", "sound")
	delayed := proxy.waitForInterception(t)
	requireSuccess(t, bridge.command.Process.Signal(syscall.SIGTERM))
	bridge.waitForOutput("consumer is stopping")
	_, _ = delayed.broker.Write(delayed.data)
	requireSuccess(t, bridge.waitForExit())
	c.waitForResults(0, 0)
	subscriber.expectMessages("siren sound\n")
}

func TestLostPubackKeepsResultOfSubscriberAndRetainedOrder(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe()
	proxy.pattern.Store(new("close"))
	bridge := c.startRawBridge(proxy.broker, "--retain")
	order := c.publishCurrentSetpoint("intake", "close")
	delayed := proxy.waitForInterception(t)
	bridge.pauseProcess()
	requireSuccess(t, delayed.bridge.Close())
	_, _ = delayed.broker.Write(delayed.data)
	subscriber.waitForOutput("close")
	requireSuccess(t, c.Peers[0].Client.ReportResult(t.Context(), "test", client.Acknowledgement{ID: order.ID.String(), Result: client.ResultApplied}))
	requireSuccess(t, bridge.command.Process.Signal(syscall.SIGCONT))
	c.publishCurrentSetpoint("notice", "last")
	b.waitForRetainedMessages("intake close", "notice last")
	if _, output, _ := strings.Cut(subscriber.output.String(), "close"); strings.Contains(output, "intake (null)") {
		t.Errorf("later messages %q, expected no deletion of the setpoint", output)
	}
	c.waitForResults(1, 0)
}

func TestReplacedMQTTBridgeRevertsNoSetpoint(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	subscriber, first := b.subscribe("-C", "2"), c.startRawBridge(b)
	first.waitForOutput("connected to broker")
	c.handOutWhilePaused(first, func() { c.publishCurrentSetpoint("intake", "open") })
	c.publishCurrentSetpoint("intake", "close")
	c.startRawBridge(b)
	c.waitForForwarding()
	_ = first.endWithSignal(syscall.SIGCONT)
	c.publishCurrentSetpoint("notice", "last")
	subscriber.expectMessages("intake close\nnotice last\n")
}

func TestMQTTBridgeWaitsForSlowHandout(t *testing.T) {
	t.Parallel()
	const handoutDuration = 8 * time.Second // two syncs of a slow disk
	b, directory := newBroker(t, "allow_anonymous true").start(), enrollCluster(t, 1).Peers[0].Directory
	listener, err := unixsocket.Listen(datadir.Directory(directory).SocketPath())
	requireSuccess(t, err)
	daemon := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/next") {
			time.Sleep(handoutDuration)
			fmt.Fprint(writer, `{"id": "0c18258d", "subject": "siren", "one_shot": true, "attempt": 1}`)
		} else if strings.HasSuffix(request.URL.Path, "/handout") {
			fmt.Fprint(writer, `{"state": "valid"}`)
		}
	})}
	go func() { _ = daemon.Serve(listener) }()
	t.Cleanup(func() { _ = daemon.Close() })
	subscriber := b.subscribe()
	startProcess(t, exec.Command(executable, "consumer", "mqtt", "--data", directory, "--name", "test", "--broker", "mqtt://127.0.0.1:"+b.port))
	subscriber.waitForOutput("0c18258d")
}

func TestCommandIsSentAfterTheConnectionHasEndedAtItsDeletion(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	proxy, subscriber := startBrokerProxy(t, b), b.subscribe()
	c.startRawBridge(proxy.broker, "--retain")
	c.publishCurrentSetpoint("siren", "silence")
	c.waitForForwarding()
	proxy.pattern.Store(new("orders/siren"))
	c.publishCurrentCommand("siren", "sound")
	requireSuccess(t, proxy.waitForInterception(t).bridge.Close())
	subscriber.waitForOutput("siren sound")
	c.waitForResults(0, 0)
	b.waitForRetainedMessages()
}

// The subscriber has failed both setpoints, and the station has no witness when the broker returns.
func TestRestoredBrokerKeepsOnlyTheSetpointThatNoCommandHasFollowed(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b, "--retain")
	valve, pump := c.publishCurrentSetpoint("valve", "open"), c.publishCurrentSetpoint("pump", "open")
	c.waitForForwarding()
	for _, id := range []record.OrderID{valve.ID, pump.ID} {
		failure := client.Acknowledgement{ID: id.String(), Result: client.ResultFailed}
		requireSuccess(t, c.Peers[0].Client.ReportResult(t.Context(), "test", failure))
	}
	b.saveState()
	c.publishCurrentCommand("valve", "close")
	b.waitForOutput("orders/valve', ... (5 bytes)")
	c.waitForResults(0, 2)
	_ = bridge.endWithSignal(syscall.SIGKILL)
	b.kill()
	c.Peers[1].Kill()
	c.restartFirstPeer()
	b.start().waitForRetainedMessages("pump open", "valve open")
	c.startRawBridge(b, "--retain")
	b.waitForRetainedMessages("pump open")
}

// A subscriber that checks no rank relies on the repetition.
func TestPlainSubscriberEndsAtTheCurrentOrderAfterEachCrashOfBrokerAndBridge(t *testing.T) {
	t.Parallel()
	b, c := startPersistentBroker(t), startCluster(t, 2)
	bridge := c.startRawBridge(b)
	c.publishCurrentSetpoint("intake", "open")
	c.waitForForwarding()
	b.saveState()
	c.publishCurrentSetpoint("intake", "close")
	c.waitForForwarding()
	for range 2 {
		_ = bridge.endWithSignal(syscall.SIGKILL)
		b.kill()
		subscriber := b.start().subscribe("-c", "-i", "scada", "-C", "2")
		bridge = c.startRawBridge(b)
		subscriber.expectMessages("intake open\nintake close\n")
	}
}
