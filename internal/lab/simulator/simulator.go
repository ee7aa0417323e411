// Package simulator runs a scenario in virtual time. It drives the real protocol core of every peer through
// packet-level links, a single CPU core and a disk that drops unsynced writes. The same scenario and seed
// give the same report on any number of workers.
//
// A test builds a scenario with the constructors of package scenario and calls Run. To look at peers or
// call them during the run, it uses New, RunUntil, CallPeer and Finish.
package simulator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/hostile"
	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/timeline"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// After plan.End, the checker is asked whether the run may end at intervals of minCheckInterval, or of
// 1/checkResolution of the time since plan.End if that is longer.
const (
	minCheckInterval = time.Second
	checkResolution  = 20
)

// maxForgeryCount ends a run early: a fleet that accepts forgeries spreads them without bound.
const maxForgeryCount = 10_000

var errForgeryLimit = fmt.Errorf("the run was stopped after honest peers had stored or sent %d forgeries", maxForgeryCount)

// Defect is a deliberate fault in a peer's driver, which proves that the checker can fail.
type Defect int

// The defects.
const (
	// DefectNoSync delivers orders without syncing the log.
	DefectNoSync Defect = iota + 1
	// DefectNoDelivery tells the core that orders were written, and discards them.
	DefectNoDelivery
	// DefectNoVerification accepts every signature.
	DefectNoVerification
	// DefectWrongPieces changes a byte of each piece that the peer encodes.
	DefectWrongPieces
	// DefectNoDecision hands out each order as soon as it is in the log.
	DefectNoDecision
	// DefectNoWake never tells the consumer that an order is due.
	DefectNoWake
	// DefectNoJournalSync loses every write of the journal since time 0 at a power loss.
	DefectNoJournalSync
)

// Options configures a simulation. Only Defects affects the run.
type Options struct {
	// WorkerCount limits the goroutines that run peers. 0 selects GOMAXPROCS.
	WorkerCount int
	// OnProgress, if set, is called after each window with the scenario time.
	OnProgress func(now time.Duration)
	// LogOutput receives the log and the deliveries of LoggedPeers and TracedPeers, and every packet and
	// link message of TracedPeers.
	LogOutput                io.Writer
	LoggedPeers, TracedPeers []int
	// OnMessage, if set, observes each link message that one of TracedPeers receives. It must not retain body.
	OnMessage func(now time.Duration, senderIndex int, kind wire.Kind, body []byte)
	// HasTimeline adds report.Report.Timeline. It takes about 300 bytes for each published order at each peer.
	// The messages of TracedPeers are not part of it.
	HasTimeline bool
	// Defects maps the index of a peer to its defect.
	Defects map[int]Defect
}

// Simulation is a run in progress. It is not safe for concurrent use.
type Simulation struct {
	plan      *scenario.Plan
	options   Options
	workload  *workload.Workload
	checker   *checker.Checker
	cache     *cache
	census    *hostile.Census
	censusAt  time.Duration
	bootstrap []netip.AddrPort
	// histories has an element for each number of history orders that a disk can start with.
	histories map[int]*orderset.Index
	// forgeryCount counts the forged messages and orders that honest peers have sent and stored.
	forgeryCount atomic.Int64
	// reportVerdicts memoizes audit.VerifyReport by the SHA-256 of its argument.
	reportVerdicts sync.Map

	// publishedByPrefix holds the index of each published order that has been signed, by the prefix of its ID.
	publishedByPrefix map[uint64]int
	// collector is nil without Options.HasTimeline. burst lasts from the first publication until the last.
	collector *timeline.Collector
	burst     scenario.Interval

	nodes        []*node
	scheduler    *scheduler
	windowLength time.Duration
	now          time.Duration
	actions      []scenario.Action // those that no node has yet
	warnings     []string
}

// Run simulates a scenario to its end. An error means that the scenario is invalid, that a peer panicked
// or that ctx ended; a run that breaks a promise has a report that did not pass.
func Run(ctx context.Context, description *scenario.Scenario, options Options) (*report.Report, error) {
	plan, err := scenario.Expand(description)
	if err != nil {
		return nil, err
	}
	return New(plan, options).Finish(ctx)
}

// New returns a simulation at the start of the warm-up.
func New(plan *scenario.Plan, options Options) *Simulation {
	if options.WorkerCount <= 0 {
		options.WorkerCount = runtime.GOMAXPROCS(0)
	}
	minDelays := netmodel.ListMinDelays(plan)
	s := &Simulation{
		plan: plan, options: options, workload: workload.New(plan, credentials.Epoch), checker: checker.New(plan), cache: newCache(),
		bootstrap: netmodel.ListBootstrapAddresses(plan), windowLength: slices.Min(minDelays),
		now: plan.Start, actions: slices.Clone(plan.Actions), census: hostile.NewCensus(plan), publishedByPrefix: map[uint64]int{},
	}
	if len(plan.Cells) > 0 {
		s.windowLength = min(s.windowLength, maxCellWindowLength)
	}
	s.registerOrders()
	s.buildHistories()
	var firstEpoch uint64
	if plan.HistoryCount == 0 {
		firstEpoch = 1
	}
	for index := range plan.Peers {
		group := plan.GetGroup(index)
		s.nodes = append(s.nodes, &node{
			simulation: s, index: index, shardKey: index, group: group, now: plan.Start, access: netmodel.NewAccess(plan, index),
			extraLookahead: minDelays[plan.Peers[index].GroupIndex] - s.windowLength,
			cpu:            processor{operationCost: scenario.ConvertMilliseconds(group.VerifyMilliseconds), idleAt: plan.Start},
			disk:           disk{simulation: s, historyCount: plan.HistoryCount, epoch: firstEpoch, state: map[string][]byte{}, journal: map[string][]byte{}},
		})
	}
	s.connectCells()
	s.attachLoggers()
	if options.HasTimeline {
		s.attachProbes()
	}
	s.scheduler = newScheduler(s.nodes, options.WorkerCount)
	return s
}

func (s *Simulation) buildHistories() {
	entries := make([]orderset.Entry, s.plan.HistoryCount)
	for index := range entries {
		order := s.workload.Orders[index].Verified
		entries[index] = orderset.NewEntry(order)
		entries[index].ArrivedAt = order.Header().IssuedAt
	}
	counts := []int{0, len(entries)}
	for groupIndex := range s.plan.Scenario.Groups {
		counts = append(counts, s.plan.CountHeldHistory(groupIndex))
	}
	s.histories = map[int]*orderset.Index{}
	for _, count := range counts {
		if s.histories[count] == nil {
			s.histories[count] = orderset.NewIndex(entries[:count])
		}
	}
}

// GetWorkload returns the plan and the signed records of the run.
func (s *Simulation) GetWorkload() *workload.Workload { return s.workload }

// RunUntil runs every event up to and including the scenario time end. After an error, the simulation
// is unusable.
func (s *Simulation) RunUntil(ctx context.Context, end time.Duration) error {
	defer s.scheduler.startWorkers()()
	for {
		start := s.scheduler.nextEventAt
		if len(s.actions) > 0 {
			start = min(start, s.actions[0].At)
		}
		if start > end {
			s.now = max(s.now, end)
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if s.forgeryCount.Load() >= maxForgeryCount {
			s.now = start
			return errForgeryLimit
		}
		if start >= s.censusAt {
			s.census.Update(start, func(peerIndex int) bool { return s.nodes[peerIndex].process != nil })
			s.censusAt = start.Truncate(hostile.CensusInterval) + hostile.CensusInterval
		}
		outcomes, err := s.scheduler.runWindow(s.prepareWindow(start, min(end+1, s.censusAt)))
		if err != nil {
			return err
		}
		s.handleOutcomes(outcomes)
		if s.options.OnProgress != nil {
			s.options.OnProgress(start)
		}
	}
}

// prepareWindow returns the window from start, which ends by limit, and hands its actions to their nodes.
// It ends before a new rotation, whose seal depends on the entry peer's log at that time.
func (s *Simulation) prepareWindow(start, limit time.Duration) window {
	next := window{end: min(start+s.windowLength, limit), horizon: limit}
	for ; len(s.actions) > 0; s.actions = s.actions[1:] {
		action := s.actions[0]
		isNewRotation := action.Type == scenario.ActionRotate && action.Index == len(s.workload.Rotations)
		if action.At >= next.end || isNewRotation && action.At > start {
			return window{min(next.end, action.At), min(next.horizon, action.At)}
		}
		target := s.nodes[action.Peer]
		if isNewRotation {
			s.signRotation(target)
		}
		if action.Type == scenario.ActionStop {
			next.horizon = next.end // What the peer has not confirmed is published again in the next window.
		}
		target.actions = append(target.actions, action)
		s.scheduler.wakeNode(action.Peer, action.At)
	}
	return next
}

// CallPeer calls a function with the core of a running honest peer and the time on that core's clock,
// and then performs the core's effects. It reports false for any other peer.
func (s *Simulation) CallPeer(peerIndex int, call func(now time.Duration, core *peer.Peer)) bool {
	n := s.nodes[peerIndex]
	if n.process == nil || n.process.isPaused || n.process.honestCore == nil {
		return false
	}
	w := &s.scheduler.workers[0]
	n.now = s.now
	now := n.cpu.beginWork(n.now) - n.process.startedAt
	call(now, n.process.honestCore)
	n.flushCore(now, w)
	s.scheduler.wakeNode(peerIndex, s.now)
	return true
}

// Finish runs until the scenario's end, and further until every due order is delivered or past its
// deadline, and returns the report.
func (s *Simulation) Finish(ctx context.Context) (*report.Report, error) {
	for end := max(s.plan.End, s.now); ; end += max(minCheckInterval, ((end - s.plan.End) / checkResolution).Truncate(time.Second)) {
		if err := s.RunUntil(ctx, end); errors.Is(err, errForgeryLimit) {
			s.warnings = append(s.warnings, err.Error())
			break
		} else if err != nil {
			return nil, err
		}
		if len(s.actions) == 0 && s.checker.CountPending(end) == 0 {
			break
		}
	}
	usages := make([]report.Usage, len(s.nodes))
	for index, n := range s.nodes {
		usages[index] = n.measureUsage()
	}
	lastStations := report.LastStations{}
	s.checker.OnPair = func(pair checker.Pair) {
		if lastStations.AddPair(s.plan, pair); s.collector != nil {
			s.collector.AddPair(pair)
		}
	}
	result := report.Build("simulate", s.plan, s.checker.Evaluate(s.now), usages)
	result.AddChannels(s.plan, usages, lastStations)
	if result.Warnings = s.warnings; s.collector != nil {
		result.Timeline = s.buildTimeline()
	}
	return result, nil
}
