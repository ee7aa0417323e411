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
)

// newTransport returns a transport that opens a connection to socketPath for each request.
func newTransport(socketPath string) *http.Transport {
	return &http.Transport{
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return unixsocket.Dial(ctx, socketPath) },
		DisableKeepAlives: true, DisableCompression: true, ReadBufferSize: responseBufferSize, ExpectContinueTimeout: continueTimeout,
	}
}
