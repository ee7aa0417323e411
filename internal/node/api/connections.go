package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// A client may pause for any time, as a pager does. The server closes a stalled connection only to give its slot to another.
const (
	// maxConnectionCount of one listener exceeds the requests that can be in progress.
	maxConnectionCount = 5*maxConcurrentRequests + 64
	// stallTimeout is the wait for a client after which its connection counts as stalled.
	stallTimeout       = 500 * time.Millisecond
	stallCheckInterval = stallTimeout / 5
)

// connection records since when the server has been waiting for its client to send a request, and to read.
type connection struct {
	net.Conn
	requestWaitStart, writeWaitStart atomic.Pointer[time.Time]
	cancelRequests                   context.CancelFunc
	// isHandled is true from the start of a handler until its response is written. Any other write is net/http's own.
	isHandled atomic.Bool
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeWaitStart.Store(new(time.Now()))
	defer c.writeWaitStart.Store(nil)
	if c.isHandled.Load() {
		return c.Conn.Write(data)
	} else if _, err := c.Conn.Write(convertRefusal(data)); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *connection) getWaitDuration() time.Duration {
	if start := cmp.Or(c.writeWaitStart.Load(), c.requestWaitStart.Load()); start != nil {
		return time.Since(*start)
	}
	return 0
}

// CloseWrite lets net/http deliver a refusal before it closes a connection with an unread body.
func (c *connection) CloseWrite() error {
	if closer, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		return closer.CloseWrite()
	}
	return nil
}

// connectionPool is a semaphore whose slots are taken back from stalled connections. A connection holds at most one.
type connectionPool struct {
	slots   chan struct{}
	mutex   sync.Mutex
	holders map[*connection]bool // without those that the pool has closed
}

func newConnectionPool(slotCount int) *connectionPool {
	return &connectionPool{slots: make(chan struct{}, slotCount), holders: map[*connection]bool{}}
}

// acquire waits for a slot. It returns false if ctx ends first.
func (p *connectionPool) acquire(ctx context.Context, c *connection) bool {
	if !p.waitForSlot(ctx) {
		return false
	}
	p.addHolder(c)
	return true
}

// addHolder gives c the slot that waitForSlot has taken.
func (p *connectionPool) addHolder(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.holders[c] = true
}

func (p *connectionPool) waitForSlot(ctx context.Context) bool {
	for {
		select {
		case p.slots <- struct{}{}:
			return true
		default:
			p.closeLongestStalled()
		}
		select {
		case p.slots <- struct{}{}:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(stallCheckInterval):
		}
	}
}

func (p *connectionPool) closeLongestStalled() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var stalled *connection
	longestWait := stallTimeout
	for holder := range p.holders {
		if wait := holder.getWaitDuration(); wait >= longestWait {
			stalled, longestWait = holder, wait
		}
	}
	if stalled != nil {
		_ = stalled.Close() // Another pool may have closed it already.
		stalled.cancelRequests()
		delete(p.holders, stalled)
	}
}

func (p *connectionPool) release(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.holders, c)
	<-p.slots
}

type boundedListener struct {
	net.Listener
	ctx         context.Context
	connections *connectionPool
}

func (l boundedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: accepted}
	if !l.connections.acquire(l.ctx, c) {
		return nil, errors.Join(l.ctx.Err(), c.Close())
	}
	c.requestWaitStart.Store(new(time.Now()))
	return c, nil
}

type connectionKey struct{}

// getConnection requires a request that arrived through Serve.
func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// requestBody ends its connection's wait for the request when it has been read in full.
type requestBody struct {
	io.ReadCloser
	connection *connection
}

func (b requestBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.connection.requestWaitStart.Store(nil)
	} else if _, isNetworkError := errors.AsType[net.Error](err); err != nil && !isNetworkError {
		err = client.NewError(client.CodeInvalidRequest, "request body: %v", err)
	}
	return count, err
}

// Serve is server.Serve with limits on what stalled clients can hold. The handler of NewHandler requires it.
// server.BaseContext must be set.
func Serve(server *http.Server, listener net.Listener) error {
	bounded := boundedListener{listener, server.BaseContext(listener), newConnectionPool(maxConnectionCount)}
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		ctx, c.(*connection).cancelRequests = context.WithCancel(ctx)
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		c.(*connection).isHandled.Store(false) // No state changes while a response is being written.
		if state == http.StateClosed {
			c.(*connection).cancelRequests()
			bounded.connections.release(c.(*connection))
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c, tracked := getConnection(request), *request
		c.isHandled.Store(true)
		defer func() { c.requestWaitStart.Store(new(time.Now())) }()
		tracked.Body = requestBody{request.Body, c}
		if c.requestWaitStart.Store(new(time.Now())); request.ContentLength == 0 {
			c.requestWaitStart.Store(nil)
		}
		if !strings.HasPrefix(request.URL.Path, "/") { // http.ServeMux would answer in plain text.
			writeError(writer, client.NewError(client.CodeInvalidRequest, "the request target %.200q is no path", request.RequestURI))
			return
		}
		handler.ServeHTTP(writer, &tracked)
	})
	return server.Serve(bounded)
}
