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
	"fmt"
	"net/netip"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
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
	// HasWitnessShares gives each witness a share without other peers: the first of the shares that lose power if
	// the witness does, and otherwise the first of the others.
	HasWitnessShares bool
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
	orderNumbers    map[orderDigest]int
	signedEnvelopes map[string]bool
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
		plan: plan, options: options, ctx: runCtx, workload: workload.New(plan, credentials.Epoch),
		supervisors: make([]*supervisor, len(plan.Peers)), orderNumbers: map[orderDigest]int{}, signedEnvelopes: map[string]bool{},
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
