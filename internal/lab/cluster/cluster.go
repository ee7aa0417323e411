// Package cluster runs a scenario in real time, with one process for each peer. An honest peer is the real
// daemon on a real UDP socket and a real disk, with the simulator's link model around the socket. It needs no
// privileges.
//
// Run executes one share of the fleet and returns its Record. Merge judges the records of all shares with the
// simulator's checker. Every process derives the same plan from the scenario, so shares tell each other only
// what depends on the run: the seal of a rotation, and that a record must be published again.
package cluster

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/testnetwork"
)

const (
	progressInterval = 200 * time.Millisecond
	// checkInterval is how often, after the scenario's end, a single share asks whether any order is still due.
	checkInterval = time.Second
	// clockTimeout is how long a share that is ready waits for share 0, at least.
	clockTimeout = 10 * time.Second
	// powerCutDelay is how long a share whose peers have lost power goes on, to send its republish notices.
	powerCutDelay = 2 * time.Second
)

// Options configures Run.
type Options struct {
	// PeerCommand is a program, with arguments, that calls RunPeer.
	PeerCommand []string
	// Directory is empty, and receives each peer's data directory and log file.
	Directory string
	// Share selects a part of the fleet. If it is nil, the whole fleet runs on the loopback interface, from
	// now until no order is due.
	Share *Share
	// OnProgress, if set, is called several times a second with the scenario time.
	OnProgress func(now time.Duration)
	// UnsyncedPeers are deliberately broken: they never sync their log. They prove that a run can fail.
	UnsyncedPeers []int
}

// Share places a runner in a run on several machines. Only Index and Interrupted differ between them.
type Share struct {
	// Hosts holds the address and first port of each share. A share of n peers uses n consecutive UDP ports,
	// and the TCP port with the first number.
	Hosts []netip.AddrPort
	Index int
	// StartTime is the beginning of the warm-up, on the clock of share 0.
	StartTime time.Time
	// Linger is how long the run goes on after the scenario's end.
	Linger time.Duration
	// PowerCutShareCount, if not 0, puts the peers of the scenario's first power loss on that many last shares,
	// whose machines really lose power. There Run returns just after it has killed them, with their unsynced
	// writes in the kernel's cache. The caller then cuts the power, and calls Run again with Interrupted.
	PowerCutShareCount int
	// Interrupted is the record that Run returned before the power cut. Options.Directory is the same as then.
	Interrupted *Record
}

// runner runs one share.
type runner struct {
	plan       *scenario.Plan
	options    Options
	layout     layout
	shareIndex int
	clock      clock
	history    historyLogs
	exchange   *exchange // nil without Options.Share
	// supervisors is indexed like plan.Peers, and nil for the peers of other shares.
	supervisors []*supervisor
	// ctx ends with the run. tasks counts the goroutines that use it.
	ctx   context.Context
	tasks sync.WaitGroup

	// mutex guards the fields below, and each supervisor's record.
	mutex    sync.Mutex
	workload *workload.Workload
	record   Record
	// orderNumbers maps what a peer delivered to the number that a Record stores.
	orderNumbers map[orderDigest]int
	// seals holds the known seals by rotation index. sealSignal is closed and replaced when one is signed.
	seals      map[int]seal
	sealSignal chan struct{}
	// openPublishCount counts the records that this share has yet to hand over, or to get an answer for.
	openPublishCount int
}

// Run runs a share of a plan. An error means that the run could not be carried out, or that ctx ended.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (*Record, error) {
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &runner{
		plan: plan, options: options, ctx: runCtx, workload: workload.New(plan, testnetwork.Epoch),
		supervisors: make([]*supervisor, len(plan.Peers)), orderNumbers: map[orderDigest]int{},
		seals: map[int]seal{}, sealSignal: make(chan struct{}),
	}
	defer r.release()
	if err := r.prepare(); err != nil {
		return nil, err
	}
	if err := r.startClock(); err != nil {
		return nil, err
	}
	for _, supervisor := range r.supervisors {
		if supervisor != nil {
			r.tasks.Go(supervisor.run)
		}
	}
	var maxLoad, meanLoad float64
	r.tasks.Go(func() { maxLoad, meanLoad = measureHostLoad(runCtx, r.clock) })
	end := r.waitForEnd()
	cancel()
	r.tasks.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.End, r.record.MaxHostCPUPercent = end, max(r.record.MaxHostCPUPercent, maxLoad)
	if r.isResumed() { // The two periods have equal weights.
		meanLoad = (meanLoad + r.record.MeanHostCPUPercent) / 2
	}
	r.record.MeanHostCPUPercent = meanLoad
	return &r.record, ctx.Err()
}

// isResumed reports whether the share continues after a power cut of its machine.
func (r *runner) isResumed() bool {
	return r.options.Share != nil && r.options.Share.Interrupted != nil
}

// awaitsPowerCut reports whether the share ends at a power cut of its machine.
func (r *runner) awaitsPowerCut() bool { return r.layout.losesPower(r.shareIndex) && !r.isResumed() }

func (r *runner) prepare() error {
	if err := r.buildLayout(); err != nil {
		return err
	}
	r.history = historyLogs{r.options.Directory, r.workload}
	r.numberOrders()
	if err := r.prepareRecord(); err != nil {
		return err
	}
	for _, peer := range r.record.Peers {
		if err := r.addPeer(peer); err != nil {
			return fmt.Errorf("prepare peer %d: %w", peer.Index, err)
		}
	}
	for _, action := range r.plan.Actions {
		isAfterCut := action.At > r.layout.powerCutAt || action.At == r.layout.powerCutAt && action.Type != scenario.ActionStop
		isDue := !r.layout.losesPower(r.shareIndex) || isAfterCut == r.isResumed()
		if supervisor := r.supervisors[action.Peer]; supervisor != nil && isDue {
			supervisor.addAction(action)
		}
	}
	if r.isResumed() {
		return nil
	}
	var installers errgroup.Group
	installers.SetLimit(runtime.GOMAXPROCS(0))
	for _, supervisor := range r.supervisors {
		if supervisor != nil {
			installers.Go(supervisor.installDirectory)
		}
	}
	err := installers.Wait()
	if r.awaitsPowerCut() {
		unix.Sync() // The credentials were installed without syncs.
	}
	return err
}

// prepareRecord starts the share's record, or continues the one from before a power cut.
func (r *runner) prepareRecord() error {
	if r.isResumed() {
		r.record = *r.options.Share.Interrupted
		if r.record.RunID != r.layout.RunID || r.record.ShareIndex != r.shareIndex || r.record.ResumedAt != scenario.Forever {
			return fmt.Errorf("the record is not that of share %d before its power cut; resume with the arguments of the first start", r.shareIndex)
		}
		for _, known := range r.record.Seals {
			r.addSeal(known)
		}
		return r.record.validate(r.plan, &r.record)
	}
	r.record = Record{
		Version: recordVersion, RunID: r.layout.RunID, ShareIndex: r.shareIndex, ShareCount: len(r.layout.Hosts),
		PowerCutShareCount: r.layout.PowerCutShareCount, Scenario: r.plan.Scenario, CoreCount: runtime.NumCPU(),
	}
	if r.awaitsPowerCut() {
		r.record.ResumedAt = scenario.Forever
	}
	for index := range r.plan.Peers {
		if r.layout.findShare(index) == r.shareIndex {
			r.record.Peers = append(r.record.Peers, &PeerRecord{Index: index, Disk: diskRecord{HistoryCount: r.plan.HistoryCount}})
		}
	}
	return nil
}

func (r *runner) buildLayout() error {
	share := r.options.Share
	if share == nil {
		r.layout.Hosts = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")}
		r.layout.RunID, r.layout.Ports = rand.Uint32(), make([]uint16, len(r.plan.Peers))
		return r.layout.assignPeers(r.plan)
	}
	if share.Index < 0 || share.Index >= len(share.Hosts) {
		return fmt.Errorf("share index %d is outside the list of %d hosts", share.Index, len(share.Hosts))
	}
	r.layout, r.shareIndex = layout{Hosts: share.Hosts, PowerCutShareCount: share.PowerCutShareCount}, share.Index
	if err := r.layout.assignPeers(r.plan); err != nil {
		return err
	}
	portCount := r.layout.portCount
	for _, host := range share.Hosts {
		if !host.Addr().IsValid() || host.Addr().Is4() != share.Hosts[0].Addr().Is4() {
			return fmt.Errorf("hosts %s and %s must both have IPv4 or both have IPv6 addresses", share.Hosts[0], host)
		}
		if host.Port() == 0 || int(host.Port())+portCount-1 > math.MaxUint16 {
			return fmt.Errorf("host %s needs %d consecutive ports between 1 and 65535; choose another first port", host, portCount)
		}
	}
	identity, err := json.Marshal([]any{r.plan.Scenario, len(share.Hosts), share.StartTime.UnixMilli(), share.Linger, share.PowerCutShareCount})
	digest := sha256.Sum256(identity)
	r.layout.RunID = binary.BigEndian.Uint32(digest[:])
	return err
}

// addPeer binds a peer's socket, which the runner keeps so that the port survives restarts.
func (r *runner) addPeer(peer *PeerRecord) error {
	index := peer.Index
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.layout.getListenAddress(r.layout.getPeerAddress(index))))
	if err != nil {
		return err
	}
	if r.layout.Ports != nil {
		r.layout.Ports[index] = connection.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	}
	_ = connection.SetReadBuffer(receiveBufferSize) // The report shows the drops that a smaller one causes.
	socket, err := connection.File()
	if err = errors.Join(err, connection.Close()); err != nil {
		return err
	}
	r.supervisors[index] = newSupervisor(r, peer, filepath.Join(r.options.Directory, fmt.Sprintf("peer-%d", index)), socket)
	return errors.Join(r.history.prepare(r.plan.HistoryCount), r.history.prepare(r.plan.CountHeldHistory(r.plan.Peers[index].GroupIndex)))
}

func (r *runner) release() {
	if r.exchange != nil {
		r.exchange.stop()
	}
	for _, supervisor := range r.supervisors {
		if supervisor != nil {
			_ = supervisor.socket.Close() // Only peers write to it.
		}
	}
}

// startClock sets scenario time, in agreement with share 0.
func (r *runner) startClock() error {
	share := r.options.Share
	if share == nil {
		r.clock = newClock(procstat.ReadMonotonicClock() - r.plan.Start)
		return nil
	}
	r.clock = newClock(procstat.ReadMonotonicClock() + time.Until(share.StartTime) - r.plan.Start)
	var err error
	if r.exchange, err = startExchange(&r.layout, share.Index, r.clock.origin, r.handleNotice); err != nil {
		return err
	}
	if share.Index > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, max(time.Until(share.StartTime), clockTimeout))
		defer cancel()
		offset, maxError, err := r.exchange.measureClockOffset(ctx, r.clock.origin, time.Until(share.StartTime)/2)
		switch {
		case errors.Is(err, errRequestRefused) || r.ctx.Err() != nil:
			return fmt.Errorf("read the clock of share 0: %w", errors.Join(err, r.ctx.Err()))
		case err != nil: // The loss of one machine must not end the run on all others.
			r.addWarning("share %d uses its own wall clock, whose error is unknown, because share 0 did not answer: %v", share.Index, err)
		default:
			r.clock, r.record.MaxClockError = newClock(r.clock.TimeZero-offset), max(r.record.MaxClockError, maxError)
		}
	}
	if now := r.clock.now(); r.isResumed() {
		r.record.ResumedAt = now
	} else if now >= 0 {
		return fmt.Errorf("share %d was ready only %v after the warm-up had ended; choose a later start time", share.Index, now.Round(time.Millisecond))
	} else if now > r.plan.Start {
		r.addWarning("share %d was ready %v after the start time, which shortened its warm-up", share.Index, (now - r.plan.Start).Round(time.Millisecond))
	}
	return nil
}

// waitForEnd returns the scenario time at which the run ends.
func (r *runner) waitForEnd() time.Duration {
	end := r.plan.End
	if r.options.Share != nil {
		end += r.options.Share.Linger
	}
	if r.awaitsPowerCut() {
		r.clock.sleepUntil(r.ctx, r.layout.powerCutAt+powerCutDelay)
		return end
	}
	for r.clock.sleepUntil(r.ctx, min(end, r.clock.now()+progressInterval)) {
		now := r.clock.now()
		if r.options.OnProgress != nil {
			r.options.OnProgress(now)
		}
		if now < end {
			continue
		}
		if r.options.Share != nil || r.isComplete(end) {
			break
		}
		end += checkInterval
	}
	return end
}

// isComplete reports whether a run with a single share may end at a time.
func (r *runner) isComplete(at time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.openPublishCount == 0 && replayRecords(r.workload, []*Record{&r.record}).CountPending(at) == 0
}

func (r *runner) addWarning(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.record.Warnings) < maxWarningCount {
		r.record.Warnings = append(r.record.Warnings, fmt.Sprintf(format, arguments...))
	}
}
