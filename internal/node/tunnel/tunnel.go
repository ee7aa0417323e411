// Package tunnel carries datagrams as the binary messages of WebSocket connections over TLS.
//
// TLS only lets a connection pass firewalls and proxies. The sessions inside authenticate both ends and encrypt, so
// a client accepts any certificate, including that of a proxy which inspects TLS.
package tunnel

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"

	"github.com/coder/websocket"

	"marrowbasin.example/quorumcast/internal/protocol/route"
	"marrowbasin.example/quorumcast/internal/wait"
)

const (
	maxHeaderSize = 8 << 10
	// pathPrefix precedes the UDP port of the peer, since a host may run several.
	pathPrefix = "/quorumcast/"
	// connectionHeader holds Connection.Token and the index, separated by a space. A proxy would log a query.
	connectionHeader = "Quorumcast-Connection"
	maxTokenSize     = 64
)

// curves omits the post-quantum ones, which would add 2 kB to each handshake.
var curves = []tls.CurveID{tls.X25519, tls.CurveP256}

// Handler receives the events of connections, each connection's in order. HandleClosed is the last, also after a failed dial.
type Handler interface {
	// HandleOpened returns false to refuse the connection.
	HandleOpened(c *Connection) bool
	// HandleMessage may modify message.
	HandleMessage(c *Connection, message []byte)
	HandleClosed(c *Connection, err error)
}

// Connection is one connection of a tunnel. Its methods are safe for concurrent use, and only Dial blocks.
type Connection struct {
	// ID has the connection's own TCP address if it is inbound. Handler.HandleOpened may replace that with its tunnel's.
	ID route.ConnectionID
	// Token is the dialing peer's random name for the tunnel. It is empty if a proxy has removed connectionHeader.
	Token     string
	IsInbound bool
	// DirectHost, if it is valid, is where a dial without a proxy connects. The listener's name may also have other peers' addresses.
	DirectHost netip.Addr

	ctx    context.Context
	cancel context.CancelFunc
	signal chan struct{}

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
}

// New returns a connection that is not dialed yet. It ends with ctx.
func New(ctx context.Context, id route.ConnectionID, token string) *Connection {
	c := &Connection{ID: id, Token: token, signal: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// Close ends the connection or its dial.
func (c *Connection) Close() { c.cancel() }

// Send queues a copy of message. It returns false if that would exceed route.MaxQueuedBytes.
func (c *Connection) Send(message []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queuedBytes+len(message) > route.MaxQueuedBytes {
		return false
	}
	c.queue, c.queuedBytes = append(c.queue, slices.Clone(message)), c.queuedBytes+len(message)
	wait.Notify(c.signal)
	return true
}

func (c *Connection) takeMessage() (message []byte, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == 0 {
		c.queue = nil
		return nil, false
	}
	message, c.queue = c.queue[0], c.queue[1:]
	c.queuedBytes -= len(message)
	return message, true
}

// Dial connects to the listener at hostPort, through the proxy in HTTPS_PROXY if there is one. It returns when the connection ends.
func (c *Connection) Dial(hostPort string, handler Handler) {
	defer c.cancel()
	isProxied := HasProxy(hostPort)
	if err := CheckProxyVariable(); err != nil && isProxied {
		handler.HandleClosed(c, fmt.Errorf("tunnel to %s: %w", hostPort, err))
		return
	}
	dialSocket := func(ctx context.Context, network, address string) (net.Conn, error) {
		if _, port, err := net.SplitHostPort(address); err == nil && !isProxied && c.DirectHost.IsValid() {
			address = net.JoinHostPort(c.DirectHost.String(), port)
		}
		return (&net.Dialer{KeepAlive: -1, Control: tuneSocket}).DialContext(ctx, network, address)
	}
	client := &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: dialSocket,
			TLSClientConfig:     &tls.Config{InsecureSkipVerify: true, CurvePreferences: curves},
			TLSHandshakeTimeout: route.HandshakeTimeout, MaxResponseHeaderBytes: maxHeaderSize, DisableCompression: true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	defer client.CloseIdleConnections() // It also cancels a dial that is still running.
	ctx, cancel := context.WithTimeout(c.ctx, route.HandshakeTimeout)
	defer cancel()
	target := url.URL{Scheme: "wss", Host: hostPort, Path: fmt.Sprint(pathPrefix, c.ID.Address.Port())}
	options := &websocket.DialOptions{HTTPClient: client, HTTPHeader: http.Header{connectionHeader: {fmt.Sprint(c.Token, " ", c.ID.Index)}}}
	socket, _, err := websocket.Dial(ctx, target.String(), options) //nolint:bodyclose // Dial closes it.
	if err == nil {
		err = c.run(socket, handler)
	}
	handler.HandleClosed(c, fmt.Errorf("tunnel to %s: %w", hostPort, err))
}

func (c *Connection) run(socket *websocket.Conn, handler Handler) error {
	var writer sync.WaitGroup
	defer writer.Wait()
	defer func() { _ = socket.CloseNow() }()
	defer c.cancel()
	if !handler.HandleOpened(c) {
		return net.ErrClosed
	}
	writer.Go(func() { c.writeQueue(socket) })
	socket.SetReadLimit(route.MaxMessageSize) // A longer message ends the connection.
	for {
		_, message, err := socket.Read(c.ctx)
		if err != nil {
			return err
		}
		handler.HandleMessage(c, message)
	}
}

func (c *Connection) writeQueue(socket *websocket.Conn) {
	defer c.cancel()
	for c.ctx.Err() == nil {
		message, isFound := c.takeMessage()
		if !isFound {
			select {
			case <-c.signal:
			case <-c.ctx.Done():
			}
		} else if socket.Write(c.ctx, websocket.MessageBinary, message) != nil {
			return
		}
	}
}
