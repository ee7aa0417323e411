package daemon

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A wake-up costs over ten times as much CPU as discarding a datagram. Once the wake-ups are batchWakeUpBurst ahead of
	// one in each batch delay, the socket is drained at intervals instead, until a poll finds it empty. So the first
	// packets of an order never wait. journal/fast-link-regression.md has the measurements.
	batchWakeUpBurst = 4
	// More than floodRate datagrams a second are a flood, which is polled even if the links allow no delay (journal/flood-defense.md).
	floodRate  = 2500
	floodBurst = 500
	// The interval halves when a poll finds more than maxBatchesPerPoll full batches, which is about half of
	// what Linux's default buffer limit holds, and otherwise grows.
	minPollInterval      = time.Millisecond
	maxFloodPollInterval = 8 * time.Millisecond
	maxBatchesPerPoll    = 2
)

// pacedReader waits for datagrams: at once when they are few, and otherwise in batches.
//
// The Go runtime wakes a thread for each datagram on any descriptor that it watches, even if no goroutine
// is reading. So the socket has one descriptor that the runtime never watches, and a second only while traffic is light.
type pacedReader struct {
	file        *os.File
	unwatched   syscall.RawConn // of file
	origin      time.Time
	floodBudget wire.Budget
	// wakeUpsDueAt is when the wake-ups so far would have ended at one in each batch delay.
	wakeUpsDueAt time.Duration
	isFlooded    bool
	pollTimer    *eventTimer
	// pollInterval is what the socket buffer allows. fullBatchCount counts the full batches of the current poll.
	pollInterval   time.Duration
	fullBatchCount int
	// watchedConnection belongs to watchedFile. It is nil while the socket is polled.
	watchedConnection syscall.RawConn

	// mutex guards the fields below against Close.
	mutex       sync.Mutex
	watchedFile *os.File
	isClosed    bool
}

// newPacedReader takes over the socket of connection. On success it closes connection.
func newPacedReader(connection *net.UDPConn) (*pacedReader, error) {
	original, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	r := &pacedReader{origin: time.Now(), floodBudget: wire.NewBudget(floodRate, floodBurst)}
	if r.pollTimer, err = newEventTimer(); err != nil {
		return nil, err
	}
	if r.file, r.unwatched, err = duplicateSocket(original, false); err != nil {
		r.pollTimer.close()
		return nil, err
	}
	if err := errors.Join(r.startWatching(), connection.Close()); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// duplicateSocket returns another descriptor of socket. The runtime watches a file that is nonblocking when it
// is created. The mode has no other effect, because every transfer passes MSG_DONTWAIT.
func duplicateSocket(socket syscall.RawConn, isWatched bool) (file *os.File, connection syscall.RawConn, err error) {
	var duplicate int
	controlError := socket.Control(func(descriptor uintptr) {
		if err = unix.SetNonblock(int(descriptor), isWatched); err == nil {
			duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err := errors.Join(controlError, err); err != nil {
		return nil, nil, os.NewSyscallError("fcntl", err)
	}
	file = os.NewFile(uintptr(duplicate), "udp")
	connection, err = file.SyscallConn()
	return file, connection, err
}

func (r *pacedReader) startWatching() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFlooded, r.pollInterval = false, link.MaxBatchDelay
	r.watchedFile, r.watchedConnection, err = duplicateSocket(r.unwatched, true)
	return err
}

func (r *pacedReader) stopWatching() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.watchedFile.Close() // Fails only after Close, which the next read reports.
	r.watchedFile, r.watchedConnection = nil, nil
}

// read calls receive until it returns true, or once for a poll. previousCount is the number of datagrams of the last call.
func (r *pacedReader) read(receive func(descriptor uintptr) bool, previousCount int, batchDelay time.Duration) error {
	now, hasBacklog := time.Since(r.origin), previousCount == datagramBatchSize
	if !r.floodBudget.Take(now, float64(previousCount)) && !r.isFlooded {
		r.isFlooded, r.pollInterval = true, minPollInterval
	}
	if !r.isPolling() && !hasBacklog && (r.isFlooded || !r.admitWakeUp(now, batchDelay)) {
		r.stopWatching()
	}
	if !r.isPolling() {
		return r.translateError(r.watchedConnection.Read(receive))
	}
	if hasBacklog {
		r.fullBatchCount++
	} else {
		r.waitForNextPoll(batchDelay)
	}
	hasReceived := false
	err := r.unwatched.Control(func(descriptor uintptr) { hasReceived = receive(descriptor) })
	if !hasBacklog && (!hasReceived || !r.isFlooded && batchDelay <= minPollInterval) {
		_ = r.startWatching() // If descriptors have run out, polling goes on.
	}
	return r.translateError(err)
}

// admitWakeUp charges one wake-up, unless that exceeds batchWakeUpBurst.
func (r *pacedReader) admitWakeUp(now, batchDelay time.Duration) bool {
	if batchDelay > minPollInterval && r.wakeUpsDueAt > now+batchWakeUpBurst*batchDelay {
		return false
	}
	r.wakeUpsDueAt = max(r.wakeUpsDueAt, now) + batchDelay
	return true
}

func (r *pacedReader) waitForNextPoll(batchDelay time.Duration) {
	if r.fullBatchCount > maxBatchesPerPoll {
		r.pollInterval = min(r.pollInterval, batchDelay) / 2
	}
	r.pollInterval, r.fullBatchCount = min(r.pollInterval+minPollInterval/8, link.MaxBatchDelay), 0
	r.pollTimer.sleepFor(max(min(r.pollInterval, batchDelay), minPollInterval)) // After Close, the poll fails.
}

func (r *pacedReader) isPolling() bool { return r.watchedConnection == nil }

func (r *pacedReader) getMinBatchDelay() time.Duration {
	if r.isFlooded {
		return maxFloodPollInterval
	}
	return 0
}

func (r *pacedReader) translateError(err error) error {
	if err == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return net.ErrClosed
	}
	return err
}

// Close may be called during read.
func (r *pacedReader) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.pollTimer.close()
	if r.watchedFile != nil {
		return errors.Join(r.watchedFile.Close(), r.file.Close())
	}
	return r.file.Close()
}
