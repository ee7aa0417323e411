// Package daemon drives the protocol core with a real socket, disk and clock,
// and serves the local API.
//
// The core is single-threaded. Whichever goroutine has an event for it (the
// socket reader, the timer, the disk writer or an API request) locks it, applies
// the event and sends the resulting packets, so that forwarding a packet takes
// no goroutine switch. Disk writes are queued for the disk writer, which never
// holds the lock during I/O.
package daemon

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/probe"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/version"
	"marrowbasin.example/quorumcast/record"
)

// Options configures Start.
type Options struct {
	Directory datadir.Directory
	Config    datadir.Config
	// Logger defaults to discarding.
	Logger *slog.Logger
	// LossPercent of outgoing packets are dropped at random, for demonstrations.
	// It requires a loopback address.
	LossPercent float64
	// SetRuntimeRole, if not nil, is called often, and never concurrently. See TuneRuntime.
	SetRuntimeRole func(isHubOrOperator bool)

	// The remaining fields are hooks for tests and the lab; zero selects the real thing.

	// Socket replaces the one that Config.Listen names. The daemon closes it.
	Socket Socket
	// Gateway, if it is valid, relays every datagram of the socket; see gatewaySocket.
	Gateway    netip.AddrPort
	FileSystem store.FileSystem
	// NewCore replaces peer.New, to instrument the core or to make it hostile.
	NewCore func(now time.Duration, config peer.Config) (*peer.Peer, error)
	// Now is the wall clock. Timers never depend on it.
	Now func() time.Time
	// IsClockSynchronized reports whether a time service vouches for Now. The default asks the kernel, unless Now is set.
	IsClockSynchronized func() bool
	// ReadHardwareClock reads the real-time clock. The default asks the kernel, unless Now is set.
	ReadHardwareClock func() (time.Time, error)
	// DiskStallTimeout replaces diskStallTimeout.
	DiskStallTimeout time.Duration
	// DisableAPI omits the Unix socket.
	DisableAPI bool
}

// Daemon is a running peer. Its methods are safe for concurrent use.
type Daemon struct {
	fileSystem    *store.StartupFileSystem
	options       Options
	identity      datadir.Identity
	store         *store.Store
	log           *delivery.Log
	consumers     *delivery.Consumers
	listenAddress string
	startedAt     time.Time
	// origin is the zero of the core's monotonic time.
	origin time.Time
	// isClockReplaced means that Options.Now was set.
	isClockReplaced bool
	// branchError is not nil if the states of a pin were damaged at the start.
	branchError error
	// listenErrors holds, by name, the error of each listener that is not open yet.
	listenErrors sync.Map
	// hostNames holds the contacts that need a lookup, by HOST:PORT. The lock of the core guards it and their addresses.
	hostNames map[string]*hostName

	socket io.Closer
	loop   *eventLoop
	writer *diskWriter
	// publishers holds the requests that wait in admitPublications.
	publishers publisherQueues
	bundle     bundleImport

	// ctx ends when the daemon starts to shut down, or fails with a cause.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	closeError error
}

// Start opens the data directory and starts the peer. The API accepts requests
// when it returns. The caller must call Close or Run.
func Start(options Options) (*Daemon, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.NewCore == nil {
		options.NewCore = peer.New
	}
	options.DiskStallTimeout = cmp.Or(options.DiskStallTimeout, diskStallTimeout)
	if options.FileSystem == nil {
		options.FileSystem = store.OSFileSystem{}
	}
	isClockReplaced := options.Now != nil
	if !isClockReplaced {
		options.Now = time.Now
	}
	if !isClockReplaced && options.IsClockSynchronized == nil {
		options.IsClockSynchronized = IsClockSynchronized
	}
	if !isClockReplaced && options.ReadHardwareClock == nil {
		options.ReadHardwareClock = findHardwareClock()
	}
	d := &Daemon{options: options, socket: options.Socket, startedAt: options.Now(), isClockReplaced: isClockReplaced, writer: newDiskWriter()}
	d.hostNames = map[string]*hostName{}
	d.publishers.smallSlot, d.publishers.largeSlot = make(chan struct{}, 1), make(chan struct{}, 1)
	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	if err := d.start(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	options.Logger.Info("peer started", "device", d.identity.Certificate.Name, "network", d.identity.Chain.Name(),
		"address", d.listenAddress, "order_count", d.store.LastSequence())
	return d, nil
}

func (d *Daemon) start() (err error) {
	if d.identity, err = d.options.Directory.LoadIdentity(); err != nil {
		return err
	}
	// The store's lock comes first: a second daemon must not touch the sockets.
	states, err := d.openStore()
	if err != nil {
		return err
	}
	if err := d.openSocket(); err != nil {
		return err
	}
	socket, err := newBatchSocket(d.options.Socket)
	if err != nil {
		return err
	}
	if d.options.Gateway.IsValid() {
		socket = &gatewaySocket{batchSocket: socket, gateway: d.options.Gateway}
	}
	d.socket = socket
	config := d.buildPeerConfig(states)
	d.origin = time.Now()
	core, err := d.options.NewCore(0, config)
	if err != nil {
		return fmt.Errorf("start the peer in %s: %w", d.options.Directory, err)
	}
	d.fileSystem.EndStartup() // The core has read its pages.
	d.resumeBundle(core)
	timer, err := newEventTimer()
	if err != nil {
		return err
	}
	context.AfterFunc(d.ctx, timer.close)
	d.loop = newEventLoop(core, d.origin, socket, timer, d.writer, d.options.LossPercent)
	d.log = delivery.NewLog(d.store, d.loop.inspectCore)
	d.loop.wakeConsumers, d.consumers = d.log.Wake, delivery.NewConsumers(d.ctx, d.log, d.store.ReadJournal(), d.callForConsumer)
	d.loop.hardwareClock = hardwareClock{readTime: d.options.ReadHardwareClock, readWallTime: d.options.Now, logger: d.options.Logger}
	d.loop.hardwareClock.check(time.Since(d.origin), core)
	d.loop.setRuntimeRole, d.loop.isOperator = d.options.SetRuntimeRole, d.identity.Certificate.Operator
	d.loop.cell.settings = config.Cell
	d.startMulticast()
	d.startPaths()
	if err := d.startServers(); err != nil {
		return err
	}
	d.startInterfaceWatch()
	d.goroutines.Go(func() { d.cancel(d.loop.receivePackets(probe.NewResponder(d.identity.Chain.NetworkID()))) })
	d.goroutines.Go(d.loop.runTimer)
	d.goroutines.Go(d.runDiskWriter)
	d.goroutines.Go(d.runJournalWriter)
	d.goroutines.Go(d.runDiskReader)
	d.goroutines.Go(d.runScrubber)
	d.goroutines.Go(d.runDamageTracker)
	d.goroutines.Go(d.runStallMonitor)
	d.goroutines.Go(d.runBundleRetries)
	d.Call(func(_ time.Duration, core *peer.Peer) { d.watchContacts(core) })
	return nil
}

// openStore returns the state files that belong to the core. Those with pages are nil, since the core loads them one at a time.
func (d *Daemon) openStore() (states map[string][]byte, err error) {
	d.fileSystem = &store.StartupFileSystem{FileSystem: d.options.FileSystem}
	d.store, err = store.Open(store.Config{
		Directory: d.options.Directory.StorePath(), Network: d.identity.Chain.NetworkID(),
		FileSystem: d.fileSystem, MaxDiskBytes: int64(d.options.Config.Storage.MaxMiB) << 20,
		NeverRunPath: d.options.Directory.NeverRunPath(), Owner: formatStoreOwner(d.identity.Certificate),
		OnDamage: d.handleDamage, OnSynced: d.reportOrdersSynced, Logger: d.options.Logger,
	})
	if err != nil {
		return nil, err
	}
	if states, err = d.store.ReadStatesExcept(chain.IsPageState); errors.Is(err, store.ErrBranchUnknown) {
		d.branchError = err
	} else if err != nil {
		return nil, err
	}
	d.rebuildAbandonedState(states)
	d.migrateStates(states)
	return states, d.loadKeptStates(states)
}

func formatStoreOwner(certificate *record.Certificate) string {
	return fmt.Sprintf("%d %x", certificate.Serial, certificate.DeviceKey[:])
}

func (d *Daemon) openSocket() error {
	if d.options.Socket != nil {
		d.listenAddress = d.options.Config.Listen
		return nil
	}
	socket, err := listenUDP(d.options.Config.Listen)
	if err != nil {
		return err
	}
	d.options.Socket, d.socket, d.listenAddress = socket, socket, socket.LocalAddr().String()
	if d.options.LossPercent != 0 && !socket.LocalAddr().(*net.UDPAddr).IP.IsLoopback() {
		return fmt.Errorf("simulated packet loss needs a loopback address, but the peer listens on %s", d.listenAddress)
	}
	return nil
}

func (d *Daemon) buildPeerConfig(states map[string][]byte) peer.Config {
	config := peer.Config{
		Chain: d.identity.Chain, Certificate: d.identity.Certificate, DeviceKey: d.identity.DeviceKey,
		Link:           d.options.Config.Link.Override(d.identity.Certificate.Link),
		IsUplinkCapped: d.options.Config.Link.UplinkKbit != nil, IsDownlinkCapped: d.options.Config.Link.DownlinkKbit != nil,
		Bootstrap: parseLiteralAddresses(d.options.Config.Bootstrap), Pinned: parseLiteralAddresses(d.options.Config.Pinned),
		ContactEntries: d.listContactEntries(), WitnessPins: d.options.Config.WitnessFingerprints, Cell: d.options.Config.Cell.GetSettings(),
		Published: listPublishedOrders(d.store), LogEpoch: d.store.GetEpoch(), IsNeverRun: d.store.IsNeverRun(), Clocks: d.getClocks(),
		Index: buildIndex(d.store), State: states, LoadState: d.readPageState, Journal: d.store.ReadJournal(), Version: version.Get(),
		HasDiskCap:      d.options.Config.Storage.MaxMiB > 0,
		FindDiskFailure: d.findDiskFailure, IsBranchUnknown: d.branchError != nil,
		PublicKeyCost: measurePublicKeyCost(d.identity.DeviceKey), Logger: d.options.Logger,
	}
	config.OnWitnessListsChanged = func() { d.watchContacts(d.loop.core) }
	_, _ = rand.Read(config.Seed[:]) // It never returns an error.
	config.KeySource = kernelRandomSource{}
	return config
}

// measurePublicKeyCost times a signature check. The fastest of a few excludes
// table initialization and preemption.
func measurePublicKeyCost(key ed25519.PrivateKey) time.Duration {
	message := []byte("quorumcast cost measurement")
	signature, cost := ed25519.Sign(key, message), time.Second
	for range 5 {
		startTime := time.Now()
		ed25519.Verify(key.Public().(ed25519.PublicKey), message, signature)
		cost = min(cost, time.Since(startTime))
	}
	return max(cost, time.Microsecond)
}

// Run reports readiness to a service manager, waits until ctx ends or the
// daemon fails, and closes the daemon.
func (d *Daemon) Run(ctx context.Context) error {
	d.notify("READY=1")
	var watchdogTicks <-chan time.Time
	if interval := getWatchdogInterval(); interval > 0 {
		watchdogTicks = time.Tick(interval)
	}
	for {
		select {
		case <-watchdogTicks:
			d.Call(func(time.Duration, *peer.Peer) {}) // Blocks if the core hangs.
			d.notify("WATCHDOG=1")
		case <-ctx.Done():
			d.notify("STOPPING=1")
			return d.Close()
		case <-d.ctx.Done():
			return errors.Join(context.Cause(d.ctx), d.Close())
		}
	}
}

func (d *Daemon) notify(message string) {
	if err := notifyServiceManager(message); err != nil {
		d.options.Logger.Warn("service manager is unreachable", "error", err)
	}
}

// Close tells the neighbors, finishes the queued writes and releases the data
// directory.
func (d *Daemon) Close() error {
	d.closeOnce.Do(func() {
		if d.loop != nil {
			select { // A command whose cursor is on disk would otherwise be reported without having run.
			case <-d.consumers.Close():
			case <-time.After(drainTimeout):
			}
			d.loop.shutDown()
		}
		d.cancel(errShuttingDown)
		if d.socket != nil {
			d.closeError = d.socket.Close()
		}
		d.goroutines.Wait()
		if d.store != nil {
			d.closeError = errors.Join(d.closeError, d.store.Close())
		}
	})
	return d.closeError
}

// Call runs use with exclusive access to the core, and then performs the
// core's effects. use must not block.
func (d *Daemon) Call(use func(now time.Duration, core *peer.Peer)) { d.loop.call(use) }

// Store returns the log, for reading.
func (d *Daemon) Store() *store.Store { return d.store }

// Consumers returns the peer's durable consumers.
func (d *Daemon) Consumers() *delivery.Consumers { return d.consumers }

// GetChain returns the chain on disk, which a restart keeps.
func (d *Daemon) GetChain() (chain *record.Chain) {
	d.Call(func(_ time.Duration, core *peer.Peer) { chain = core.GetSavedChain() })
	return chain
}
