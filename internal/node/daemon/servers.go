package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"marrowbasin.example/quorumcast/internal/node/api"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
)

const (
	maxHeaderSize     = 16 << 10
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
	// drainTimeout is how long requests may take to finish at shutdown.
	drainTimeout = time.Second
)

// startServers serves the API socket and the optional metrics address.
func (d *Daemon) startServers() error {
	if address := d.options.Config.Metrics.Listen; address != "" {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("metrics.listen: %w", err)
		}
		d.options.Logger.Info("serving metrics", "address", listener.Addr().String())
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", api.NewMetricsHandler(d, d.consumers))
		d.goroutines.Go(func() { d.serveHTTP(listener, mux) })
	}
	if d.options.DisableAPI {
		return nil
	}
	path := d.options.Directory.SocketPath()
	listener, err := unixsocket.Listen(path)
	if err != nil {
		return fmt.Errorf("create the API socket %s: %w", path, err)
	}
	d.goroutines.Go(func() {
		d.serveHTTP(listener, api.NewHandler(d, d.log, d.consumers))
		_ = os.Remove(path) // The next start replaces a socket that remains.
	})
	return nil
}

// serveHTTP returns after the daemon has started to shut down.
func (d *Daemon) serveHTTP(listener net.Listener, handler http.Handler) {
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderSize, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		BaseContext: func(net.Listener) context.Context { return d.ctx },
		ErrorLog:    slog.NewLogLogger(d.options.Logger.Handler(), slog.LevelWarn),
	}
	d.goroutines.Go(func() { d.cancel(fmt.Errorf("serve HTTP: %w", api.Serve(server, listener))) })
	<-d.ctx.Done()
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		_ = server.Close() // Ends the streams of clients that do not read.
	}
}
