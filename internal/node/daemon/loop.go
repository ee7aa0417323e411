package daemon

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/node/probe"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// minTimerDelay makes one wake-up send several paced packets. The pacers' bursts cover it.
	minTimerDelay = time.Millisecond
	// maxTimerDelay keeps wire.Never within the seconds of a 32-bit timespec.
	maxTimerDelay = time.Hour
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

	// mutex guards the fields below.
	mutex     sync.Mutex
	core      *peer.Peer
	isStopped bool
	effects   peer.Effects
	outgoing  []datagram
	// deadline is when the core needs HandleTimer, and timer is set to it.
	deadline time.Duration
	// floodTimerDelay leaves the core's timers to the socket's polls under a flood, which saves their own wake-ups.
	floodTimerDelay time.Duration
	lastToken       uint64
	publishWaiters  map[uint64]chan<- peer.PublishResult
	traffic         trafficCounters
	queuedReads     []record.OrderID
}

// trafficCounters count UDP payloads.
type trafficCounters struct {
	receivedPackets, receivedBytes, sentPackets, sentBytes, failedSends uint64
}

func newEventLoop(core *peer.Peer, socket batchSocket, timer *eventTimer, writer *diskWriter, lossPercent float64) *eventLoop {
	timer.setDelay(minTimerDelay)
	return &eventLoop{
		core: core, socket: socket, writer: writer, lossProbability: lossPercent / 100,
		origin: time.Now(), timer: timer, publishWaiters: map[uint64]chan<- peer.PublishResult{},
		readSignal: make(chan struct{}, 1),
	}
}

// call applies one event.
func (l *eventLoop) call(use func(now time.Duration, core *peer.Peer)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	use(time.Since(l.origin), l.core)
	l.performEffects()
}

// receivePackets returns when the socket is closed or fails.
func (l *eventLoop) receivePackets(responder *probe.Responder) error {
	for {
		batch, err := l.socket.receiveBatch()
		if errors.Is(err, net.ErrClosed) {
			return errShuttingDown
		} else if err != nil {
			return fmt.Errorf("receive from the UDP socket: %w", err)
		}
		l.call(func(now time.Duration, core *peer.Peer) {
			l.floodTimerDelay = 2 * l.socket.getPollInterval()
			l.traffic.receivedPackets += uint64(len(batch))
			for _, received := range batch {
				l.traffic.receivedBytes += uint64(len(received.data))
				if answer := responder.BuildAnswer(now, received.data); answer != nil {
					l.outgoing = append(l.outgoing, datagram{address: received.address, data: answer})
				} else {
					core.HandlePacket(now, received.address, received.data)
				}
			}
		})
	}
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
	l.core.Shutdown(time.Since(l.origin))
	l.performEffects()
	l.isStopped = true
}

// performEffects requires l.mutex.
func (l *eventLoop) performEffects() {
	// Read the clock again: the event may have taken milliseconds of public-key work.
	now := time.Since(l.origin)
	l.core.Flush(now, &l.effects)
	defer l.effects.Reset()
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
	l.queueReads(l.effects.OrderReads)
	l.writer.queueWrites(l.effects.OrderWrites, l.effects.StateWrites)
	if deadline := l.core.NextDeadline(); deadline != l.deadline {
		l.deadline = deadline
		l.timer.setDelay(min(max(deadline-time.Since(l.origin), minTimerDelay, l.floodTimerDelay), maxTimerDelay))
	}
}

func (l *eventLoop) sendPackets() {
	for _, packet := range l.effects.Packets {
		l.traffic.sentPackets++
		l.traffic.sentBytes += uint64(len(packet.Data))
		if l.lossProbability == 0 || rand.Float64() >= l.lossProbability {
			l.outgoing = append(l.outgoing, datagram{address: packet.To, data: packet.Data})
		}
	}
	l.traffic.failedSends += uint64(l.socket.sendBatch(l.outgoing))
	clear(l.outgoing)
	l.outgoing = l.outgoing[:0]
}
