package client

import (
	"context"
	"net"
	"net/http"
	"time"

	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
)

const (
	// responseBufferSize holds several entries of a streamed log.
	responseBufferSize = 16 << 10
	// maxEagerContentSize fits a socket's buffer. Larger content waits for "100 Continue", for at most continueTimeout,
	// because a failed write would hide the daemon's refusal.
	maxEagerContentSize = 128 << 10
	continueTimeout     = 10 * time.Second
	// idleTimeout is below the time after which the daemon may give the slot of a connection to another.
	idleTimeout = 250 * time.Millisecond
)

// newTransport returns a transport to socketPath whose consecutive requests share a connection.
func newTransport(socketPath string) *http.Transport {
	return &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return unixsocket.Dial(ctx, socketPath) },
		IdleConnTimeout: idleTimeout, DisableCompression: true, ReadBufferSize: responseBufferSize, ExpectContinueTimeout: continueTimeout,
	}
}
