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
	// MaxDatagramSize limits a message. A longer one ends the connection.
	MaxDatagramSize = 1500
	maxHeaderSize   = 8 << 10
	// pathPrefix precedes the UDP port of the peer, since a host may run several.
	pathPrefix = "/quorumcast/"
)

// curves omits the post-quantum ones, which would add 2 kB to each handshake.
var curves = []tls.CurveID{tls.X25519, tls.CurveP256}

// Handler receives the events of tunnels, each tunnel's in order. HandleClosed is the last, also after a failed dial.
type Handler interface {
	// HandleOpened returns false to refuse the tunnel.
	HandleOpened(t *Tunnel) bool
	// HandleDatagram may modify datagram.
	HandleDatagram(t *Tunnel, datagram []byte)
	HandleClosed(t *Tunnel, err error)
}

// Tunnel is one connection. Its methods are safe for concurrent use, and only Dial blocks.
type Tunnel struct {
	// Address is the UDP address of a peer that is dialed, or the TCP address of one that has dialed.
	Address   netip.AddrPort
	IsInbound bool

	ctx    context.Context
	cancel context.CancelFunc
	signal chan struct{}

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
}

// New returns a tunnel that is not connected yet. It ends with ctx.
func New(ctx context.Context, address netip.AddrPort) *Tunnel {
	t := &Tunnel{Address: address, signal: make(chan struct{}, 1)}
	t.ctx, t.cancel = context.WithCancel(ctx)
	return t
}

// Close ends the tunnel or its dial.
func (t *Tunnel) Close() { t.cancel() }

// Send queues a copy of datagram. It returns false if that would exceed route.MaxQueuedBytes.
func (t *Tunnel) Send(datagram []byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queuedBytes+len(datagram) > route.MaxQueuedBytes {
		return false
	}
	t.queue, t.queuedBytes = append(t.queue, slices.Clone(datagram)), t.queuedBytes+len(datagram)
	wait.Notify(t.signal)
	return true
}

func (t *Tunnel) takeDatagram() (datagram []byte, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.queue) == 0 {
		t.queue = nil
		return nil, false
	}
	datagram, t.queue = t.queue[0], t.queue[1:]
	t.queuedBytes -= len(datagram)
	return datagram, true
}

// HasProxy reports whether the environment names a proxy for tunnels to hostPort.
func HasProxy(hostPort string) bool {
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: hostPort}})
	return proxy != nil
}

// Dial connects to the listener at hostPort, through the proxy in HTTPS_PROXY if there is one. It returns when the tunnel ends.
func (t *Tunnel) Dial(hostPort string, handler Handler) {
	defer t.cancel()
	client := &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{KeepAlive: -1, Control: tuneSocket}).DialContext,
			TLSClientConfig:     &tls.Config{InsecureSkipVerify: true, CurvePreferences: curves},
			TLSHandshakeTimeout: route.HandshakeTimeout, MaxResponseHeaderBytes: maxHeaderSize, DisableCompression: true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	defer client.CloseIdleConnections() // It also cancels a dial that is still running.
	ctx, cancel := context.WithTimeout(t.ctx, route.HandshakeTimeout)
	defer cancel()
	target := url.URL{Scheme: "wss", Host: hostPort, Path: fmt.Sprint(pathPrefix, t.Address.Port())}
	connection, _, err := websocket.Dial(ctx, target.String(), &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial closes it.
	if err == nil {
		err = t.run(connection, handler)
	}
	handler.HandleClosed(t, fmt.Errorf("tunnel to %s: %w", hostPort, err))
}

func (t *Tunnel) run(connection *websocket.Conn, handler Handler) error {
	var writer sync.WaitGroup
	defer writer.Wait()
	defer func() { _ = connection.CloseNow() }()
	defer t.cancel()
	if !handler.HandleOpened(t) {
		return net.ErrClosed
	}
	writer.Go(func() { t.writeQueue(connection) })
	connection.SetReadLimit(MaxDatagramSize)
	for {
		_, datagram, err := connection.Read(t.ctx)
		if err != nil {
			return err
		}
		handler.HandleDatagram(t, datagram)
	}
}

func (t *Tunnel) writeQueue(connection *websocket.Conn) {
	defer t.cancel()
	for t.ctx.Err() == nil {
		datagram, isFound := t.takeDatagram()
		if !isFound {
			select {
			case <-t.signal:
			case <-t.ctx.Done():
			}
		} else if connection.Write(t.ctx, websocket.MessageBinary, datagram) != nil {
			return
		}
	}
}
