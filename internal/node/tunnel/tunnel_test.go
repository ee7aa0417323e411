package tunnel

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"marrowbasin.example/quorumcast/internal/protocol/route"
)

const udpPort = 7450

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// recorder is a Handler. It returns the datagrams of inbound tunnels, and records those of others.
type recorder struct {
	datagrams chan []byte
	results   chan error
	opened    string
}

func newRecorder() *recorder {
	return &recorder{datagrams: make(chan []byte, 100), results: make(chan error, 100)}
}

func (r *recorder) HandleOpened(c *Connection) bool {
	r.opened = fmt.Sprint(c.Token, " ", c.ID.Index)
	return true
}

func (r *recorder) HandleClosed(_ *Connection, err error) { r.results <- err }

func (r *recorder) HandleMessage(t *Connection, datagram []byte) {
	if len(datagram) > route.MaxMessageSize {
		panic("the datagram exceeds route.MaxMessageSize")
	}
	if t.IsInbound {
		t.Send(datagram)
	} else {
		r.datagrams <- datagram
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// dialListener starts a listener, and dials it for the peer with the UDP port dialedPort.
func dialListener(t *testing.T, dialedPort uint16) (*Connection, *recorder) {
	config, err := NewTLSConfig("", "")
	requireSuccess(t, err)
	listener, err := Listen(t.Context(), "127.0.0.1:0", config)
	requireSuccess(t, err)
	go func() { _ = Serve(t.Context(), listener, udpPort, newRecorder()) }()
	tunnel, events := New(t.Context(), route.ConnectionID{Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), dialedPort)}, "token"), newRecorder()
	go tunnel.Dial(listener.Addr().String(), events)
	return tunnel, events
}

func TestTunnelKeepsDatagramsAndEndsAtAnOversizedOne(t *testing.T) {
	tunnel, events := dialListener(t, udpPort)
	for _, size := range []int{1, route.MaxMessageSize, 0, 100} {
		expected := bytes.Repeat([]byte{byte(size)}, size)
		tunnel.Send(expected)
		select {
		case datagram := <-events.datagrams:
			if !bytes.Equal(datagram, expected) {
				t.Fatalf("received %d bytes, expected the %d that were sent", len(datagram), size)
			}
		case err := <-events.results:
			t.Fatal(err)
		}
	}
	tunnel.Send(make([]byte, route.MaxMessageSize+1))
	if err := <-events.results; !strings.Contains(err.Error(), "StatusMessageTooBig") {
		t.Errorf("error %v, expected StatusMessageTooBig", err)
	}
}

func TestListenerRefusesTheTunnelOfAnotherPeerOfItsHost(t *testing.T) {
	_, events := dialListener(t, udpPort+1)
	if err := <-events.results; !strings.Contains(err.Error(), "404") {
		t.Errorf("error %v, expected status 404", err)
	}
}

// The name has only an address at which nothing listens, as a shared name may lead to another peer.
func TestDirectDialConnectsToThePeersOwnAddress(t *testing.T) {
	config, err := NewTLSConfig("", "")
	requireSuccess(t, err)
	listener, err := Listen(t.Context(), "127.0.0.1:0", config)
	requireSuccess(t, err)
	go func() { _ = Serve(t.Context(), listener, udpPort, newRecorder()) }()
	listen := listener.Addr().(*net.TCPAddr).AddrPort()
	tunnel, events := New(t.Context(), route.ConnectionID{Address: netip.AddrPortFrom(listen.Addr(), udpPort)}, "token"), newRecorder()
	tunnel.DirectHost = listen.Addr()
	tunnel.Send([]byte("ping"))
	go tunnel.Dial(fmt.Sprint("127.0.0.2:", listen.Port()), events)
	select {
	case <-events.datagrams:
	case err := <-events.results:
		t.Fatal(err)
	}
}

func TestQueueIsLimited(t *testing.T) {
	tunnel, queuedBytes := New(t.Context(), route.ConnectionID{}, ""), 0
	for queuedBytes <= route.MaxQueuedBytes && tunnel.Send(make([]byte, 1024)) {
		queuedBytes += 1024
	}
	if tunnel.takeMessage(); queuedBytes != route.MaxQueuedBytes || !tunnel.Send(make([]byte, 1024)) {
		t.Errorf("queued %d bytes, expected %d and room after one was taken", queuedBytes, route.MaxQueuedBytes)
	}
}

func TestListenerGetsTheTokenAndRefusesAnInvalidIndex(t *testing.T) {
	for header, expected := range map[string]string{
		"": " 0", "abc 0": "abc 0", "abc 26": "abc 26", "abc 27": "", "abc -1": "", "abc": "", strings.Repeat("a", maxTokenSize+1) + " 1": "",
	} {
		reader, events := bufio.NewReader(strings.NewReader(upgradeRequest)), newRecorder()
		request, err := http.ReadRequest(reader)
		requireSuccess(t, err)
		request.RemoteAddr = "192.0.2.1:50000"
		request.Header.Set(connectionHeader, header)
		newUpgrader(t.Context(), udpPort, events)(replayedConnection{ResponseRecorder: httptest.NewRecorder(), input: reader}, request)
		if events.opened != expected {
			t.Errorf("header %q opened the token and index %q, expected %q", header, events.opened, expected)
		}
	}
}

// pipeListener accepts the connections in its channel.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.connections)
	return nil
}

func TestListenerEndsASilentHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, err := NewTLSConfig("", "")
		requireSuccess(t, err)
		listener, startTime := pipeListener{connections: make(chan net.Conn)}, time.Now()
		go func() { _ = Serve(t.Context(), tls.NewListener(listener, config), udpPort, newRecorder()) }()
		clientEnd, serverEnd := net.Pipe()
		listener.connections <- serverEnd
		if _, _ = io.Copy(io.Discard, clientEnd); time.Since(startTime) != route.HandshakeTimeout {
			t.Errorf("the connection ended after %v, expected %v", time.Since(startTime), route.HandshakeTimeout)
		}
	})
}

func TestCertificateFilesAreReadAtEachHandshake(t *testing.T) {
	path := filepath.Join(t.TempDir(), "listener.pem")
	if _, err := NewTLSConfig(path, path); err == nil {
		t.Error("a missing file was accepted")
	}
	writeCertificate := func() []byte {
		generated, err := NewTLSConfig("", "")
		requireSuccess(t, err)
		certificate := generated.Certificates[0]
		key, err := x509.MarshalECPrivateKey(certificate.PrivateKey.(*ecdsa.PrivateKey))
		requireSuccess(t, err)
		content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
		requireSuccess(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: key})...), 0o600))
		return certificate.Certificate[0]
	}
	writeCertificate()
	config, err := NewTLSConfig(path, path)
	requireSuccess(t, err)
	renewed := writeCertificate()
	served, err := config.GetCertificate(nil)
	if requireSuccess(t, err); !bytes.Equal(served.Certificate[0], renewed) {
		t.Error("the listener serves the old certificate, expected the renewed one")
	}
}

// replayedConnection is a hijacked connection that reads fixed bytes and discards what is written.
type replayedConnection struct {
	*httptest.ResponseRecorder
	net.Conn
	input *bufio.Reader
}

func (c replayedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c replayedConnection) Write(data []byte) (int, error)  { return len(data), nil }
func (c replayedConnection) Close() error                    { return nil }

func (c replayedConnection) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return c, bufio.NewReadWriter(bufio.NewReader(c), bufio.NewWriter(c)), nil
}

const upgradeRequest = "GET /quorumcast/7450 HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nQuorumcast-Connection: abc 1\r\n\r\n"

// FuzzListener passes the listener a request and the frames after it. The recorder checks each datagram.
func FuzzListener(f *testing.F) {
	f.Add([]byte(upgradeRequest + "\x82\x82\x00\x00\x00\x00hi\x89\x80\x00\x00\x00\x00"))
	f.Add([]byte(upgradeRequest + "\x82\xfe\x05\xfb\x00\x00\x00\x00" + strings.Repeat("a", route.MaxMessageSize+1)))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader, events := bufio.NewReader(bytes.NewReader(input)), newRecorder()
		request, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		request.RemoteAddr = "192.0.2.1:50000"
		connection := replayedConnection{ResponseRecorder: httptest.NewRecorder(), input: reader}
		newUpgrader(context.Background(), udpPort, events)(connection, request)
		if isUpgraded := connection.Code == http.StatusSwitchingProtocols; isUpgraded != (len(events.results) == 1) {
			t.Errorf("status %d and %d closed tunnels, expected one for each upgrade", connection.Code, len(events.results))
		}
	})
}
