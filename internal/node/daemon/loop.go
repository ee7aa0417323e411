package daemon

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/probe"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// minTimerDelay makes one wake-up send several paced packets. The pacers' bursts cover it.
	minTimerDelay = time.Millisecond
	// maxTimerDelay keeps wire.Never within the seconds of a 32-bit timespec.
	maxTimerDelay = time.Hour
	// maxDrainTime is for how long after a flush full batches are handled without another.
	maxDrainTime = 2 * time.Millisecond
	// maxDatagramAge limits how far an event is dated back. Only the server of starts learns the rest of a datagram's age.
	maxDatagramAge = 2 * link.MaxBatchDelay
)

var errShuttingDown = errors.New("the daemon is shutting down")

// eventLoop serializes the events of the core and performs its effects.
type eventLoop struct {
	socket          batchSocket
	writer          *diskWriter
	lossProbability float64
	origin          time.Time // of the core's monotonic time
	timer           *eventTimer
	wakeConsumers   func()
	readSignal      chan struct{}
	setRuntimeRole  func(isHubOrOperator bool) // may be nil
	isOperator      bool

	// mutex guards the fields below.
	mutex         sync.Mutex
	core          *peer.Peer
	isStopped     bool
	effects       peer.Effects
	paths         *paths
	cell          cellDriver
	hardwareClock hardwareClock
	outgoing      []datagram
	// flushedAt is the latest time that the core has been given, and deadline the time to which timer is set.
	flushedAt, deadline time.Duration
	// receivedAt replaces flushedAt after a batch without a flush, which is allowed until drainUntil.
	receivedAt, drainUntil time.Duration
	// isPolling leaves the core's timers to the socket's polls, which saves their own wake-ups.
	isPolling        bool
	lastToken        uint64
	publishWaiters   map[uint64]chan<- peer.PublishResult
	traffic          trafficCounters
	queuedReads      []record.OrderID
	queuedStateReads []string
}

// trafficCounters count UDP payloads.
type trafficCounters struct {
	receivedPackets, receivedBytes, sentPackets, sentBytes, failedSends uint64
}

func newEventLoop(core *peer.Peer, origin time.Time, socket batchSocket, timer *eventTimer, writer *diskWriter, lossPercent float64) *eventLoop {
	timer.setDelay(minTimerDelay)
	return &eventLoop{
		core: core, socket: socket, writer: writer, lossProbability: lossPercent / 100,
		origin: origin, timer: timer, publishWaiters: map[uint64]chan<- peer.PublishResult{},
		readSignal: make(chan struct{}, 1),
	}
}

// call applies one event.
func (l *eventLoop) call(use func(now time.Duration, core *peer.Peer)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.origin)
	l.hardwareClock.checkIfDue(now, l.core)
	use(now, l.core)
	l.performEffects()
}

// inspectCore is call for a function without side effects.
func (l *eventLoop) inspectCore(inspect func(now time.Duration, core delivery.Core)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	inspect(time.Since(l.origin), l.core)
}

// receivePackets returns when the socket is closed or fails.
func (l *eventLoop) receivePackets(responder *probe.Responder) error {
	for batchDelay := time.Duration(0); ; {
		batch, err := l.socket.receiveBatch(batchDelay)
		if errors.Is(err, net.ErrClosed) {
			return errShuttingDown
		} else if err != nil {
			return fmt.Errorf("receive from the UDP socket: %w", err)
		}
		batchDelay = l.handleBatch(batch, responder)
	}
}

// handleBatch gives the core each datagram with its arrival time, so that batching does not disturb the measurements
// of links. It returns how long the next batch may wait.
func (l *eventLoop) handleBatch(batch []datagram, responder *probe.Responder) time.Duration {
	readAt := time.Since(l.origin)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isPolling = l.socket.isPolling()
	l.traffic.receivedPackets += uint64(len(batch))
	now := max(l.flushedAt, l.receivedAt)
	if lockedAt := time.Since(l.origin); l.hardwareClock.checkIfDue(lockedAt, l.core) {
		now = lockedAt
	}
	for _, received := range batch {
		now = max(now, readAt-min(received.age, maxDatagramAge))
		l.traffic.receivedBytes += uint64(len(received.data))
		if answer := responder.BuildAnswer(now, received.data); answer != nil {
			l.outgoing = append(l.outgoing, datagram{address: received.address, data: answer})
		} else {
			l.cell.recordArrival(now, received)
			l.paths.router.HandleUDP(now, received.address, received.data)
			arrival := starts.Arrival{Delay: max(now-(readAt-received.age), 0), FollowsDrop: received.followsDrop}
			l.core.HandleQueuedPacket(now, received.address, received.data, arrival)
		}
	}
	// A flush also runs the timers, such as those of a witness's queue. Milliseconds of those after each batch would overflow the socket.
	if len(batch) == datagramBatchSize && readAt < l.drainUntil {
		l.receivedAt = now
		return 0
	}
	l.performEffects()
	isHub := l.core.Endpoint().GetAccessEstimate().IsHub
	if l.socket.setHub(isHub); l.setRuntimeRole != nil {
		l.setRuntimeRole(isHub || l.isOperator)
	}
	return l.core.Endpoint().ComputeBatchDelay(l.socket.getMinBatchDelay())
}

// runTimer returns when the timer is closed.
func (l *eventLoop) runTimer() {
	for l.timer.waitForExpiry() {
		l.call(func(now time.Duration, core *peer.Peer) {
			l.deadline = wire.Never // The timer is no longer set.
			core.HandleTimer(now)
		})
	}
}

// shutDown sends the core's last packets and queues its last writes.
func (l *eventLoop) shutDown() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.origin)
	l.hardwareClock.checkIfDue(now, l.core)
	l.core.Shutdown(now)
	l.performEffects()
	l.isStopped = true
}

// performEffects requires l.mutex.
func (l *eventLoop) performEffects() {
	// Read the clock again: the event may have taken milliseconds of public-key work.
	l.flushedAt = time.Since(l.origin)
	l.core.Flush(l.flushedAt, &l.effects)
	defer l.effects.Reset()
	l.drainUntil = time.Since(l.origin) + maxDrainTime
	for _, result := range l.effects.PublishResults {
		if waiter, isWaiting := l.publishWaiters[result.Token]; isWaiting {
			delete(l.publishWaiters, result.Token)
			waiter <- result
		}
	}
	if l.effects.IsEligibilityChanged {
		l.wakeConsumers()
	}
	if l.isStopped {
		return
	}
	l.sendPackets()
	l.queueReads(l.effects.OrderReads, l.effects.StateReads)
	if len(l.effects.OrderWrites) > 0 {
		l.writer.knownTime.Store(newKnownTime(l.core.GetEvidence(l.flushedAt).Time, l.origin.Add(l.flushedAt)))
	}
	l.writer.queueWrites(l.effects.OrderWrites, l.effects.StateWrites)
	l.writer.journal.queueWrites(l.effects.JournalWrites)
	deadline := l.core.NextDeadline()
	if l.isPolling {
		deadline = wire.Never
	}
	if deadline != l.deadline {
		l.deadline = deadline
		l.timer.setDelay(min(max(deadline-time.Since(l.origin), minTimerDelay), maxTimerDelay))
	}
}

func (l *eventLoop) sendPackets() {
	for _, packet := range l.effects.Packets {
		l.traffic.sentPackets++
		l.traffic.sentBytes += uint64(len(packet.Data))
		if l.lossProbability == 0 || rand.Float64() >= l.lossProbability {
			l.paths.router.Send(l.flushedAt, packet.To, packet.Data)
		}
	}
	l.traffic.failedSends += uint64(l.socket.sendBatch(l.outgoing))
	clear(l.outgoing)
	l.outgoing = l.outgoing[:0]
}
