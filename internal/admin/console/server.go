// Package console is the control room's service, beside an operator's peer. It collects the administrators' signatures
// for proposals, publishes them, and keeps a durable stream of events. It holds no signing key and has no authority.
// Other packages add routes and events through a Server.
package console

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	// DefaultAddress is the default of Options.Address.
	DefaultAddress = "127.0.0.1:8470"
	// pollInterval separates the checks of the peer's chain and of the deadlines, and the attempts after a failure.
	pollInterval = time.Second
	// peerTimeout bounds a request to the peer that does not wait for other peers.
	peerTimeout = 10 * time.Second
	// peerRequestCount bounds the concurrent requests to the peer for one batch. Concurrent orders share a sync.
	peerRequestCount = 16
	// sharedSlotCount requests of publishing proposals are in progress at once, besides one of each proposal.
	sharedSlotCount = peerRequestCount - 1
	// chainKey has the armored chain that the console last used.
	chainKey = "chain"
)

// Options configures Open.
type Options struct {
	// DataDirectory is that of a running peer. StateDirectory defaults to GetStateDirectory of it.
	DataDirectory, StateDirectory string
	// Address is HOST:PORT. Without a certificate, it must be a loopback address.
	Address                  string
	CertificatePath, KeyPath string
	// URLs are those at which administrators reach the console. The default follows from the address or the certificate.
	URLs       []string
	WebhookURL string
	// MapPath, unless it is empty, is the pointmap.Map that payloads must match. It is loaded again whenever it changes.
	MapPath string
	// IsReadOnly refuses the administrators' logins. With only a viewer's token in StateDirectory, nobody can then write.
	IsReadOnly bool
	// GetRoster returns the current roster, which is never nil.
	GetRoster func() *roster.Roster
	Logger    *slog.Logger
}

// GetStateDirectory returns the directory of a console's database and tokens.
func GetStateDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "console") }

// Server is one console. Routes must be added before Serve.
type Server struct {
	*eventLog
	options   Options
	peer      *client.Client
	chain     atomic.Pointer[record.Chain]
	listener  net.Listener
	tlsConfig *tls.Config // nil without a certificate
	mux       *http.ServeMux
	routes    []Route
	sessions  *sessionTable
	limiter   limiter
	proposals proposalTable
	pointMap  mapFile
	// recountedChain is the last for which recountOpenProposals has succeeded.
	recountedChain *record.Chain
	// sharedSlots is a semaphore; see forEachRequest.
	sharedSlots chan struct{}
	// descriptions has the running calls of describeProposal.
	descriptions singleflight.Group
	// problems has the latest error of each background job that is failing.
	problemMutex sync.Mutex
	problems     map[string]string
}

// Open loads the console's state, and binds its address. The caller must call Serve or Close.
func Open(ctx context.Context, options Options) (_ *Server, err error) {
	options.StateDirectory = cmp.Or(options.StateDirectory, GetStateDirectory(options.DataDirectory))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{options: options, peer: client.New(options.DataDirectory), mux: http.NewServeMux(), problems: map[string]string{}}
	s.peer.SkipsConfirmation, s.sharedSlots = true, make(chan struct{}, sharedSlotCount)
	if err := cmp.Or(checkWebhookURL(options.WebhookURL), s.pointMap.reload(options.MapPath), s.refreshChain(ctx)); err != nil {
		return nil, err
	}
	if s.eventLog, err = openEventLog(options.StateDirectory); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.loadChain(), s.loadProposals(), s.prepareOrderCursor(ctx), s.prepareWebhook(), s.listen()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.addRoutes()
	return s, nil
}

func (s *Server) listen() (err error) {
	address, scheme := cmp.Or(s.options.Address, DefaultAddress), "http"
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("the console's address is %q, expected HOST:PORT", address)
	}
	hosts := []string{host, "localhost"}
	if s.options.CertificatePath != "" {
		certificate, err := tls.LoadX509KeyPair(s.options.CertificatePath, s.options.KeyPath)
		if err != nil {
			return fmt.Errorf("load the TLS certificate: %w", err)
		}
		s.tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
		scheme, hosts = "https", slices.DeleteFunc(slices.Clone(certificate.Leaf.DNSNames), func(name string) bool { return strings.Contains(name, "*") })
		hosts = append(hosts, slicesx.Map(certificate.Leaf.IPAddresses, net.IP.String)...)
	} else if !IsLoopbackHost(host) {
		return fmt.Errorf("the console's address %q is not a loopback address; add --tls-cert and --tls-key", address)
	}
	if s.listener, err = net.Listen("tcp", address); err != nil {
		return fmt.Errorf("serve the console: %w", err)
	}
	urls := slices.Clone(s.options.URLs)
	if len(urls) == 0 {
		_, port, _ := net.SplitHostPort(s.listener.Addr().String())
		urls = slicesx.Map(hosts, func(host string) string { return scheme + "://" + net.JoinHostPort(host, port) })
	}
	s.sessions, err = newSessionTable(urls)
	return err
}

// IsLoopbackHost reports whether host is "localhost" or a loopback address.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// GetURL returns the first of the console's URLs, without a final slash.
func (s *Server) GetURL() string { return s.sessions.urls[0] }

// Close releases the address and the database.
func (s *Server) Close() error {
	if s.listener != nil {
		_ = s.listener.Close() // Serve may have closed it.
	}
	return s.database.Close()
}

// Serve runs the console until ctx ends, closes it, and then returns nil.
func (s *Server) Serve(ctx context.Context) (err error) {
	var jobs sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		jobs.Wait()
		err = errors.Join(err, s.Close())
	}()
	jobs.Go(func() { s.repeatJob(ctx, "read the peer's chain", s.refreshChain) })
	jobs.Go(func() { s.repeatJob(ctx, "save the chain", s.saveChain) })
	jobs.Go(func() {
		s.repeatJob(ctx, "check the database", func(context.Context) error { return s.checkDatabaseFile() })
	})
	jobs.Go(func() { s.repeatJob(ctx, "recount the signatures", s.recountOpenProposals) })
	jobs.Go(func() { s.repeatJob(ctx, "close overdue proposals", s.closeOverdueProposals) })
	jobs.Go(func() { s.repeatJob(ctx, orderJob, s.followOrders) })
	jobs.Go(func() { s.runPublications(ctx) })
	if s.options.WebhookURL != "" {
		jobs.Go(func() { s.repeatJob(ctx, webhookJob, s.deliverNotifications) })
	}
	server := &http.Server{
		Handler: http.HandlerFunc(s.serveHTTP), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headerTimeout, ReadTimeout: transferTimeout, WriteTimeout: responseTimeout, IdleTimeout: headerTimeout,
		MaxHeaderBytes: maxHeaderSize, ConnState: s.limiter.trackConnection,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	listener := s.listener
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the console: %w", err)
	}
	return nil
}

// repeatJob calls job until ctx ends, with pollInterval between the calls.
func (s *Server) repeatJob(ctx context.Context, name string, job func(context.Context) error) {
	for err := job(ctx); ctx.Err() == nil; err = job(ctx) {
		if s.SetProblem(name, err); !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// SetProblem lists err among Information.Problems, until it is called with nil for the same job.
func (s *Server) SetProblem(job string, err error) {
	s.problemMutex.Lock()
	defer s.problemMutex.Unlock()
	_, hasProblem := s.problems[job]
	if delete(s.problems, job); err != nil {
		s.problems[job] = job + ": " + err.Error()
	}
	if err != nil && !hasProblem {
		s.options.Logger.Warn("a job has failed, and is retried", "job", job, "error", err)
	} else if err == nil && hasProblem {
		s.options.Logger.Info("a job has recovered", "job", job)
	}
}

// refreshChain keeps the previous chain after a failure, so that signing goes on while the peer restarts.
// It also keeps it if the peer has only a prefix of it, as after the loss of its store. A pin never shortens a chain.
func (s *Server) refreshChain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	previous := s.chain.Load()
	text, err := s.peer.GetChain(ctx)
	if err != nil || previous != nil && slices.Equal(text, previous.Armor()) {
		return err
	}
	chain, err := record.ParseChain(text)
	if err == nil && (previous == nil || !previous.Contains(chain.Generation(), chain.HeadHash())) {
		s.chain.CompareAndSwap(previous, chain) // A concurrent call may have stored a later one.
	}
	return err
}

// loadChain takes the saved chain if it extends the peer's. It requires refreshChain.
func (s *Server) loadChain() error {
	text := s.LoadState(chainKey)
	if text == nil {
		return nil
	}
	saved, err := record.ParseChain(text)
	if err != nil {
		return fmt.Errorf("%s: the saved chain: %w; %s", s.database.Path(), err, damageAdvice)
	} else if held := s.chain.Load(); saved.Contains(held.Generation(), held.HeadHash()) {
		s.chain.Store(saved)
	}
	return nil
}

func (s *Server) saveChain(context.Context) error {
	if text := s.chain.Load().Armor(); !slices.Equal(text, s.LoadState(chainKey)) {
		return s.EmitWithState(chainKey, text)
	}
	return nil
}

func (s *Server) getInformation(request *http.Request, _ struct{}) (Information, error) {
	chain := s.chain.Load()
	s.problemMutex.Lock()
	defer s.problemMutex.Unlock()
	return Information{
		Network: chain.Name(), Generation: chain.Generation(), Threshold: chain.Head().Threshold, Caller: GetCaller(request),
		Administrators: record.ListNames(chain.Head().Administrators), Problems: append([]string{}, slices.Sorted(maps.Values(s.problems))...),
	}, nil
}
