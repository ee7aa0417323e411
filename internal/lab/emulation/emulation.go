// Package emulation benchmarks unmodified quorumcast processes behind an external link emulator, under which
// other systems can be measured too. Each peer runs in its own network namespace, and the benchmark uses only
// the command line and the public API.
package emulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/realtime"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

const (
	peerPort = 7450
	// maxIdlePeriod, or a quarter of the warm-up if that is shorter, ends the warm-up and measures idle traffic.
	maxIdlePeriod = 30 * time.Second
	// maxReadingLead, or an eighth of the warm-up if that is shorter, precedes time 0. Reading the counters of 500 hosts
	// takes tens of milliseconds, which would delay the first order and hide some of its bytes.
	maxReadingLead = 500 * time.Millisecond
	// pollInterval is the time between progress reports.
	pollInterval = 200 * time.Millisecond
	// drainTime follows the last delivery, so that the byte counts include the copies that were in flight.
	drainTime = time.Second
)

// Options configures Run.
type Options struct {
	// EmulatorCommand is the link emulator, with any arguments of its own.
	EmulatorCommand []string
	// BuildPeerCommand returns the command that runs the quorumcast program in a network namespace.
	BuildPeerCommand func(namespace string) []string
	// Directory is empty, and receives the peers' data directories and logs.
	Directory string
	// StopWhenComplete ends the run shortly after the last delivery, not at the scenario's duration.
	StopWhenComplete bool
	// OnProgress, if set, is called several times a second with the scenario time.
	OnProgress func(now time.Duration)
}

// delivery holds the times of one order at one peer. They are zero until it is delivered.
type delivery struct {
	// readAt is when an application had the order from the API, and loggedAt is the log's delivered_at.
	readAt, loggedAt time.Time
}

type benchmark struct {
	plan     *scenario.Plan
	options  Options
	workload *workload.Workload
	emulator *emulator
	peers    []*localcluster.Peer
	timeZero time.Time
	// fail ends the run with an error.
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup

	// publishedAt is indexed by order, and deliveries by peer and order. One task writes each element.
	publishedAt   []time.Time
	deliveries    [][]delivery
	deliveryCount atomic.Int64
}

// checkScenario refuses what an emulator without events, or an unmodified peer, cannot do.
func checkScenario(description *scenario.Scenario) error {
	if err := description.CheckRealProcesses(); err != nil {
		return err
	}
	isUnsupportedGroup := func(group scenario.Group) bool {
		return !group.IsHonest() || group.NATSymmetric || group.ClockOffsetSeconds != 0
	}
	isUnsupportedEvent := func(event scenario.Event) bool { return event.Type != scenario.EventPublish }
	if description.History != nil || slices.ContainsFunc(description.Groups, isUnsupportedGroup) || slices.ContainsFunc(description.Events, isUnsupportedEvent) {
		return fmt.Errorf("scenario %s has history, behavior, nat_symmetric, clock_offset_s or an event other than publish; run it with 'cluster'", description.Name)
	}
	return nil
}

// Run measures a scenario that only publishes orders. A wrong or repeated delivery is an error.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (result *Report, err error) {
	if err := checkScenario(plan.Scenario); err != nil {
		return nil, err
	}
	if len(plan.Orders) == 0 || len(plan.Peers) < 2 {
		return nil, fmt.Errorf("scenario %s has %d orders and %d peers, expected at least 1 and 2", plan.Scenario.Name, len(plan.Orders), len(plan.Peers))
	}
	b := &benchmark{plan: plan, options: options, publishedAt: make([]time.Time, len(plan.Orders))}
	b.workload = workload.New(plan, time.Now().Add(-plan.Start).UnixMilli())
	if b.emulator, err = startEmulator(options.EmulatorCommand, plan, options.Directory); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.emulator.stop()) }()
	if err := b.enrollPeers(); err != nil {
		return nil, err
	}
	defer (&localcluster.Cluster{Peers: b.peers}).Close()

	ctx, b.fail = context.WithCancelCause(ctx)
	measured, err := b.measureRun(ctx)
	b.fail(nil)
	b.tasks.Wait()
	if err != nil {
		return nil, err
	}
	return b.buildReport(measured), nil
}

func (b *benchmark) enrollPeers() error {
	getAddress := func(peerIndex int) string {
		return netip.AddrPortFrom(b.emulator.hosts[peerIndex].Address, peerPort).String()
	}
	var bootstrap []string
	for _, peerIndex := range b.plan.BootstrapPeers {
		bootstrap = append(bootstrap, getAddress(peerIndex))
	}
	for index, host := range b.emulator.hosts {
		device := b.workload.Enroll(index)
		directory := filepath.Join(b.options.Directory, device.Certificate.Name)
		identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: b.workload.Generations[0].Chain, IsNeverRun: true}
		if err := datadir.Directory(directory).InstallUnsynced(identity, bootstrap); err != nil {
			return err
		}
		commandLine := append(b.options.BuildPeerCommand(host.Namespace), "run", "--data", directory)
		b.peers = append(b.peers, localcluster.NewPeer(device.Certificate, directory, getAddress(index), commandLine...))
		b.deliveries = append(b.deliveries, make([]delivery, len(b.plan.Orders)))
	}
	return nil
}

// measurements covers the time from just before 0, except for idle.
type measurements struct {
	idle, traffic           statistics
	cpuPercent, residentMiB []float64 // by peer
	hostCPUPercent          float64
}

func (b *benchmark) measureRun(ctx context.Context) (m measurements, err error) {
	b.timeZero = time.Now().Add(-b.plan.Start)
	started := make([]chan struct{}, len(b.peers))
	for index := range started {
		started[index] = make(chan struct{})
	}
	for _, action := range b.plan.Actions {
		b.tasks.Go(func() {
			if action.Type == scenario.ActionStart {
				b.runPeer(ctx, action, started[action.Peer])
			} else {
				b.publishOrder(ctx, action)
			}
		})
	}
	// The first reading ends formation, and the second the idle period.
	for _, at := range []time.Duration{max(-maxIdlePeriod, b.plan.Start/4), max(-maxReadingLead, b.plan.Start/8)} {
		if err := b.waitUntil(ctx, at, nil); err != nil {
			return m, err
		}
		if m.idle, err = b.emulator.takeStatistics(); err != nil {
			return m, err
		}
	}
	cpuTimes, hostTimes := make([]time.Duration, len(b.peers)), procstat.ReadHostTimes()
	for index, peer := range b.peers {
		select {
		case <-started[index]:
			cpuTimes[index] = procstat.ReadCPUTime(peer.ProcessID())
		default:
			return m, fmt.Errorf("peer %d had not started by the end of the warm-up of %v; lengthen it", index, -b.plan.Start)
		}
	}
	startTime := time.Now()
	if err := b.waitForEnd(ctx); err != nil {
		return m, err
	}
	elapsed := time.Since(startTime)
	m.hostCPUPercent = procstat.ReadHostTimes().ComputeBusyPercent(hostTimes)
	if m.traffic, err = b.emulator.takeStatistics(); err != nil {
		return m, err
	}
	for index, peer := range b.peers {
		m.cpuPercent = append(m.cpuPercent, 100*(procstat.ReadCPUTime(peer.ProcessID())-cpuTimes[index]).Seconds()/elapsed.Seconds())
		m.residentMiB = append(m.residentMiB, float64(procstat.ReadMaxResidentBytes(peer.ProcessID()))/(1<<20))
	}
	return m, nil
}

func (b *benchmark) waitForEnd(ctx context.Context) error {
	isComplete := func() bool {
		return b.options.StopWhenComplete && b.deliveryCount.Load() == int64(len(b.peers)*len(b.plan.Orders))
	}
	if err := b.waitUntil(ctx, b.plan.End, isComplete); err != nil || !isComplete() {
		return err
	}
	return b.waitUntil(ctx, time.Since(b.timeZero)+drainTime, nil)
}

// waitUntil reports progress until a scenario time, or until isDone, if not nil, returns true.
func (b *benchmark) waitUntil(ctx context.Context, end time.Duration, isDone func() bool) error {
	for now := time.Since(b.timeZero); now < end && (isDone == nil || !isDone()); now = time.Since(b.timeZero) {
		if b.options.OnProgress != nil {
			b.options.OnProgress(now)
		}
		if !b.sleepUntil(ctx, min(end, now+pollInterval)) {
			break
		}
	}
	return context.Cause(ctx)
}

func (b *benchmark) sleepUntil(ctx context.Context, at time.Duration) bool {
	return realtime.SleepFor(ctx, time.Until(b.timeZero.Add(at)))
}

// runPeer starts a peer, and then follows its log as an application does.
func (b *benchmark) runPeer(ctx context.Context, action scenario.Action, started chan<- struct{}) {
	if !b.sleepUntil(ctx, action.At) {
		return
	}
	peer, deliveries := b.peers[action.Peer], b.deliveries[action.Peer]
	if err := peer.Start(ctx); err != nil {
		b.fail(err)
		return
	}
	close(started)
	indexByID := make(map[string]int, len(deliveries))
	for index, order := range b.workload.Orders {
		indexByID[order.ID.String()] = index
	}
	for order, err := range peer.Client.FollowOrders(ctx, "") {
		readAt := time.Now()
		index, isKnown := indexByID[order.ID]
		if err == nil && (!isKnown || !deliveries[index].readAt.IsZero() || sha256.Sum256(order.Payload) != b.workload.Orders[index].PayloadHash) {
			err = fmt.Errorf("order %s was never published, is repeated or has another payload", order.ID)
		}
		if err != nil {
			b.fail(fmt.Errorf("log of peer %d: %w", action.Peer, err))
			return
		}
		deliveries[index] = delivery{readAt, order.DeliveredAt.Time}
		b.deliveryCount.Add(1)
	}
}

func (b *benchmark) publishOrder(ctx context.Context, action scenario.Action) {
	file := b.workload.Orders[action.Index].File.Armor()
	if !b.sleepUntil(ctx, action.At) {
		return
	}
	b.publishedAt[action.Index] = time.Now()
	if _, err := b.peers[action.Peer].Client.Publish(ctx, file); err != nil {
		b.fail(fmt.Errorf("publish order %d at peer %d: %w", action.Index, action.Peer, err))
	}
}
