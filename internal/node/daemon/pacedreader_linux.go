package daemon

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A wake-up costs over ten times as much CPU as discarding a datagram. Above maxWakeUpRate a second,
	// the socket is drained at intervals instead, until quietPollCount polls in a row find it empty.
	// journal/flood-defense.md has the measurements.
	maxWakeUpRate  = 2500
	wakeUpBurst    = 500
	quietPollCount = 2
	// The interval halves when a poll finds more than maxBatchesPerPoll full batches, which is about half of
	// what Linux's default buffer limit holds, and otherwise grows.
	minPollInterval   = time.Millisecond
	maxPollInterval   = 8 * time.Millisecond
	maxBatchesPerPoll = 2
)

// pacedReader waits for datagrams: at once when they are few, and in batches under a flood.
//
// The Go runtime wakes a thread for each datagram on any descriptor that it watches, even if no goroutine
// is reading. So the socket has one descriptor that the runtime never watches, and a second only while traffic is light.
type pacedReader struct {
	file         *os.File
	unwatched    syscall.RawConn // of file
	origin       time.Time
	wakeUpBudget wire.Budget
	// pollInterval is 0 while traffic is light. fullBatchCount counts the full batches of the current poll.
	pollInterval   time.Duration
	fullBatchCount int
	// watchedConnection belongs to watchedFile. It is nil under a flood.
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
	r := &pacedReader{origin: time.Now(), wakeUpBudget: wire.NewBudget(maxWakeUpRate, wakeUpBurst)}
	if r.file, r.unwatched, err = duplicateSocket(original, false); err != nil {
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
	r.watchedFile, r.watchedConnection, err = duplicateSocket(r.unwatched, true)
	return err
}

func (r *pacedReader) stopWatching() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.watchedFile.Close() // Fails only after Close, which the next read reports.
	r.watchedFile, r.watchedConnection = nil, nil
}

// read calls receive until it returns true. hasBacklog says that the previous call may have left datagrams behind.
func (r *pacedReader) read(receive func(descriptor uintptr) bool, hasBacklog bool) error {
	if r.watchedConnection != nil && !hasBacklog && !r.wakeUpBudget.Take(time.Since(r.origin), 1) {
		r.stopWatching()
	}
	for emptyCount := 0; r.watchedConnection == nil; emptyCount++ {
		if hasBacklog && emptyCount == 0 {
			r.fullBatchCount++
		} else {
			r.waitForNextPoll()
		}
		hasReceived := false
		if err := r.unwatched.Control(func(descriptor uintptr) { hasReceived = receive(descriptor) }); err != nil || hasReceived {
			return r.translateError(err)
		}
		if emptyCount >= quietPollCount {
			_ = r.startWatching() // If descriptors have run out, polling goes on.
		}
	}
	r.pollInterval = 0
	return r.translateError(r.watchedConnection.Read(receive))
}

func (r *pacedReader) waitForNextPoll() {
	if r.pollInterval += minPollInterval / 8; r.fullBatchCount > maxBatchesPerPoll {
		r.pollInterval /= 2
	}
	r.pollInterval, r.fullBatchCount = min(max(r.pollInterval, minPollInterval), maxPollInterval), 0
	time.Sleep(r.pollInterval)
}

func (r *pacedReader) getPollInterval() time.Duration { return r.pollInterval }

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
	if r.watchedFile != nil {
		return errors.Join(r.watchedFile.Close(), r.file.Close())
	}
	return r.file.Close()
}
