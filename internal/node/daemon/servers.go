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
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
)

const (
	// maxHeaderSize admits a query with client.MaxRunningCount subjects of the largest size, in percent-encoding.
	maxHeaderSize       = 64 << 10
	readHeaderTimeout   = 10 * time.Second
	idleTimeout         = 5 * time.Minute
	listenRetryInterval = time.Second
	// drainTimeout is how long requests may take to finish at shutdown.
	drainTimeout = time.Second
)

// startServers serves the API socket and the optional metrics address. Relaying needs neither, so only an API socket
// that fails on a working disk prevents the start.
func (d *Daemon) startServers() error {
	if address := d.options.Config.Metrics.Listen; address != "" {
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", api.NewMetricsHandler(d, d.consumers))
		listen := func() (net.Listener, error) {
			listener, err := net.Listen("tcp", address)
			if err == nil {
				d.options.Logger.Info("serving metrics", "address", listener.Addr().String())
			}
			return listener, err
		}
		_ = d.startServer("metrics.listen", listen, func(listener net.Listener) { d.serveHTTP(listener, mux) })
	}
	if d.options.DisableAPI {
		return nil
	}
	path := d.options.Directory.SocketPath()
	err := d.startServer(path, func() (net.Listener, error) { return unixsocket.Listen(path) }, func(listener net.Listener) {
		d.serveHTTP(listener, api.NewHandler(d, d.log, d.consumers, d.newSurveyScheduler()))
		_ = os.Remove(path) // The next start replaces a socket that remains.
	})
	if err != nil && !store.IsDiskFault(err) {
		return fmt.Errorf("create the API socket %s: %w", path, err)
	}
	return nil
}

// startServer calls serve in the background as soon as listen succeeds. It returns the error of the first attempt.
func (d *Daemon) startServer(name string, listen func() (net.Listener, error), serve func(net.Listener)) error {
	listener, firstErr := listen()
	if firstErr != nil {
		d.options.Logger.Error("cannot open a listener", "listener", name, "error", firstErr)
		d.listenErrors.Store(name, firstErr)
	}
	d.goroutines.Go(func() {
		for err := firstErr; err != nil; listener, err = listen() {
			if d.listenErrors.Store(name, err); !d.sleep(listenRetryInterval) {
				return
			}
		}
		d.listenErrors.Delete(name)
		serve(listener)
	})
	return firstErr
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
