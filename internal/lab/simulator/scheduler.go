package simulator

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

const (
	// shardsPerWorker lets workers even out their load within a window.
	shardsPerWorker = 8
	// minStepsPerWorker is the work in a window that pays for waking another worker.
	minStepsPerWorker = 24
	cacheLineSize     = 64
)

// scheduler runs nodes in parallel, in windows of virtual time that are no longer than the least delay
// between two peers. No packet that is sent in a window arrives in it, so within a window nodes are
// independent. Each node orders its arrivals by time, sender and sequence number, so neither the number
// of workers nor their speed affects the result.
//
// A node that has an event in a window also runs ahead of it, as far as its own access delay guarantees
// that nothing else can arrive. That handles more of its events while its memory is in the CPU's cache.
type scheduler struct {
	shards  []shard
	workers []worker
	// locations is indexed like the nodes.
	locations []location
	// nextEventAt is the time of the earliest event of any node.
	nextEventAt time.Duration

	window        window
	lastStepCount int
	nextShard     atomic.Int32
	busyWorkers   sync.WaitGroup
}

// window is a period of virtual time. Every event before end runs, and none from horizon on.
type window struct{ end, horizon time.Duration }

// location holds the index of a node's shard, and the node's position in it.
type location struct{ shardIndex, position int32 }

// shard is the unit of work of a window: the nodes whose shardKey has one remainder.
type shard struct {
	// incoming is a stack of the datagrams that were sent to the shard's nodes.
	incoming atomic.Pointer[datagram]
	_        [cacheLineSize]byte
	nodes    []*node
	// wakeTimes holds the time of each node's next event, and nextEventAt their minimum.
	wakeTimes   []time.Duration
	nextEventAt time.Duration
	_           [cacheLineSize]byte
}

// worker is the state of one goroutine during a window.
type worker struct {
	scheduler   *scheduler
	wake        chan struct{}
	effects     peer.Effects
	nextEventAt time.Duration
	stepCount   int
	current     *node
	outcomes    []publishOutcome
	err         error
	_           [cacheLineSize]byte
}

func newScheduler(nodes []*node, workerCount int) *scheduler {
	workerCount = max(min(workerCount, len(nodes)/minStepsPerWorker), 1)
	s := &scheduler{
		shards: make([]shard, 1+(workerCount-1)*shardsPerWorker), workers: make([]worker, workerCount), nextEventAt: scenario.Forever,
	}
	for _, node := range nodes {
		shard := &s.shards[node.shardKey%len(s.shards)]
		s.locations = append(s.locations, location{int32(node.shardKey % len(s.shards)), int32(len(shard.nodes))})
		shard.nodes, shard.wakeTimes = append(shard.nodes, node), append(shard.wakeTimes, scenario.Forever)
	}
	for index := range s.workers {
		s.workers[index].scheduler = s
	}
	return s
}

// startWorkers starts a goroutine for each worker but the first, which is the caller of runWindow.
func (s *scheduler) startWorkers() (stop func()) {
	var goroutines sync.WaitGroup
	for index := 1; index < len(s.workers); index++ {
		worker := &s.workers[index]
		worker.wake = make(chan struct{}, 1)
		goroutines.Go(func() {
			for range worker.wake {
				worker.runShards()
				s.busyWorkers.Done()
			}
		})
	}
	return func() {
		for index := 1; index < len(s.workers); index++ {
			close(s.workers[index].wake)
		}
		goroutines.Wait()
	}
}

// wakeNode makes sure that a node runs at a time. It is called between windows.
func (s *scheduler) wakeNode(nodeIndex int, at time.Duration) {
	s.shards[s.locations[nodeIndex].shardIndex].lowerWakeTime(int(s.locations[nodeIndex].position), at)
	s.nextEventAt = min(s.nextEventAt, at)
}

// runWindow runs a window, and returns the outcomes of publishing in it, in any order.
func (s *scheduler) runWindow(next window) (outcomes []publishOutcome, err error) {
	active := s.workers[:min(1+s.lastStepCount/minStepsPerWorker, len(s.workers))]
	s.window = next
	s.nextShard.Store(0)
	s.busyWorkers.Add(len(active) - 1)
	for index := 1; index < len(active); index++ {
		active[index].wake <- struct{}{}
	}
	active[0].runShards()
	s.busyWorkers.Wait()

	s.nextEventAt, s.lastStepCount = scenario.Forever, 0
	for index := range active {
		worker := &active[index]
		if worker.err != nil {
			return nil, worker.err
		}
		s.nextEventAt = min(s.nextEventAt, worker.nextEventAt)
		s.lastStepCount += worker.stepCount
		outcomes, worker.outcomes = append(outcomes, worker.outcomes...), nil
	}
	return outcomes, nil
}

// runShards takes shards until none is left. It turns a panic of a peer into w.err.
func (w *worker) runShards() {
	defer func() {
		if cause := recover(); cause != nil {
			w.err = fmt.Errorf("peer %d (%s) at %v: panic: %v\n%s", w.current.index, w.current.group.Name, w.current.now, cause, debug.Stack())
		}
	}()
	s := w.scheduler
	w.nextEventAt, w.stepCount = scenario.Forever, 0
	for index := int(s.nextShard.Add(1)) - 1; index < len(s.shards); index = int(s.nextShard.Add(1)) - 1 {
		w.runShard(&s.shards[index], s.window)
	}
}

func (w *worker) runShard(shard *shard, current window) {
	if shard.incoming.Load() != nil {
		for next := shard.incoming.Swap(nil); next != nil; {
			datagram := next
			next, datagram.next = datagram.next, nil
			position := int(w.scheduler.locations[datagram.receiverIndex].position)
			shard.nodes[position].arrivals.push(datagram)
			shard.lowerWakeTime(position, datagram.at)
		}
	}
	if shard.nextEventAt < current.end {
		nextEventAt := scenario.Forever
		for position, wakeTime := range shard.wakeTimes {
			if wakeTime < current.end {
				w.current = shard.nodes[position]
				wakeTime = w.current.runUntil(min(current.end+w.current.extraLookahead, current.horizon), w)
				shard.wakeTimes[position] = wakeTime
			}
			nextEventAt = min(nextEventAt, wakeTime)
		}
		shard.nextEventAt = nextEventAt
	}
	w.nextEventAt = min(w.nextEventAt, shard.nextEventAt)
}

func (s *shard) lowerWakeTime(position int, at time.Duration) {
	s.wakeTimes[position] = min(s.wakeTimes[position], at)
	s.nextEventAt = min(s.nextEventAt, at)
}

// transmit hands a datagram to its receiver's shard, which another worker may be running.
func (w *worker) transmit(datagram *datagram) {
	w.nextEventAt = min(w.nextEventAt, datagram.at)
	incoming := &w.scheduler.shards[w.scheduler.locations[datagram.receiverIndex].shardIndex].incoming
	for {
		datagram.next = incoming.Load()
		if incoming.CompareAndSwap(datagram.next, datagram) {
			return
		}
	}
}
