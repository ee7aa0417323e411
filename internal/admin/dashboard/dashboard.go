// Package dashboard serves the control room's page on a loopback address. It
// uses only the local API. The page is static and fetches JSON; the server
// searches and limits the list of stations, so the roster's size does not
// reach the browser.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	_ "embed" // for the page
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// AnyPort is the loopback address with a port that the operating system selects.
const AnyPort = "127.0.0.1:0"

const (
	readHeaderTimeout = 10 * time.Second
	// contentPolicy allows no inline script, so users' text could not run even if it became markup.
	contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

var (
	//go:embed page/index.html
	pageMarkup string
	//go:embed page/dashboard.js
	pageScript string
	//go:embed page/elements.js
	elementScript string
	//go:embed page/dashboard.css
	pageStyle string
)

// Options configures Serve.
type Options struct {
	Peer *client.Client
	// RosterPath is loaded again whenever it changes. If it is empty, Roster is used.
	RosterPath string
	Roster     *roster.Roster
	// Address is a loopback HOST:PORT.
	Address string
	// OnReady receives the page's URL.
	OnReady func(url string)
}

type server struct {
	Options
	// secret is the first element of every path. Any local user can reach a loopback port,
	// and any web page can post to it, but neither may read orders or start surveys.
	secret    string
	orders    orderList
	roster    rosterWatcher
	scheduler *scheduler
	saved     savedCache
}

// Serve returns nil when ctx ends.
func Serve(ctx context.Context, options Options) error {
	host, _, err := net.SplitHostPort(options.Address)
	if err != nil || !isLoopbackHost(host) {
		return fmt.Errorf("the dashboard's address is %q, expected a loopback HOST:PORT such as 127.0.0.1:8470; use 'ssh -L' for remote access", options.Address)
	}
	s := &server{Options: options, secret: rand.Text(), roster: rosterWatcher{path: options.RosterPath, fleet: options.Roster}}
	s.scheduler = newScheduler(s.Peer, &s.orders, &s.roster)
	s.roster.reloadIfChanged()
	if _, err := s.roster.getRoster(); err != nil {
		return err
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := s.orders.readLog(ctx, s.Peer); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", options.Address)
	if err != nil {
		return fmt.Errorf("serve the dashboard: %w", err)
	}
	if err := s.scheduler.startFirstSurvey(ctx); client.HasCode(err, client.CodeRefused) {
		return errors.Join(err, listener.Close())
	}
	goroutines.Go(func() { s.orders.followLog(ctx, s.Peer) })
	goroutines.Go(func() { s.scheduler.runSchedule(ctx) })
	options.OnReady(fmt.Sprintf("http://%s/%s/", listener.Addr(), s.secret))
	httpServer := &http.Server{Handler: s, ReadHeaderTimeout: readHeaderTimeout, BaseContext: func(net.Listener) context.Context { return ctx }}
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the dashboard: %w", err)
	}
	return nil
}

func isLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// ServeHTTP refuses a Host header that is not a loopback name, which is how DNS rebinding arrives.
// It accepts any port, for tunnels.
func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	host, _, err := net.SplitHostPort(request.Host)
	if err != nil {
		host = request.Host
	}
	if !isLoopbackHost(host) {
		http.Error(writer, "the Host header is not a loopback address", http.StatusForbidden)
		return
	}
	secret, name, hasName := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if !hasName || subtle.ConstantTimeCompare([]byte(secret), []byte(s.secret)) != 1 {
		http.Error(writer, "open the whole URL that 'quorumcast dashboard' printed", http.StatusNotFound)
		return
	}
	switch request.Method + " " + name {
	case "GET ":
		writeFile(writer, "text/html", pageMarkup)
	case "GET dashboard.js":
		writeFile(writer, "text/javascript", pageScript)
	case "GET elements.js":
		writeFile(writer, "text/javascript", elementScript)
	case "GET dashboard.css":
		writeFile(writer, "text/css", pageStyle)
	case "GET view":
		s.serveView(writer, request)
	case "GET stations.csv":
		s.serveCSV(writer, request)
	case "POST survey":
		s.serveSurveyRequest(writer, request)
	default:
		http.NotFound(writer, request)
	}
}

func writeFile(writer http.ResponseWriter, mediaType, content string) {
	writer.Header().Set("Content-Type", mediaType+"; charset=utf-8")
	_, _ = io.WriteString(writer, content) // The browser may have gone.
}

func (s *server) serveView(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(s.buildView(request.Context(), request.URL.Query())) // The browser may have gone.
}

func (s *server) listSelectedIDs(request *http.Request) []string {
	orders, _ := s.orders.listOrders()
	_, selected := selectOrders(orders, request.URL.Query())
	return listIDs(selected)
}

// serveSurveyRequest only records a demand, so a survey that the peer cannot start now starts as soon as it can.
func (s *server) serveSurveyRequest(writer http.ResponseWriter, request *http.Request) {
	ids := s.listSelectedIDs(request)
	if len(ids) == 0 {
		http.Error(writer, "no listed order is selected", http.StatusConflict)
		return
	}
	s.scheduler.addDemand(ids, demandRequested)
	s.serveView(writer, request)
}

func (s *server) serveCSV(writer http.ResponseWriter, request *http.Request) {
	report, _ := s.buildReport(request.Context(), s.listSelectedIDs(request), s.scheduler.getState().current, client.Status{})
	if report == nil {
		http.Error(writer, "no listed order is selected, or the peer does not answer", http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	_ = report.WriteCSV(writer) // The browser may have gone.
}
