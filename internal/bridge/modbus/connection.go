package modbus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/wait"
)

const (
	// idlePollInterval is the time within which an idle serial line is closed after its adapter was unplugged.
	idlePollInterval = 500 * time.Millisecond
	// lateReplyPollInterval separates the tries of a read that has failed with errLateReplyAwaited.
	lateReplyPollInterval = 50 * time.Millisecond
	// A silent address is read despite the failure of another once its last read is silenceAgeFactor times as old as that one's.
	silenceAgeFactor = 8
)

var (
	errNoReply = errors.New("request timed out")
	// errReadDeferred means that a read has to queue again, behind the units that answer.
	errReadDeferred = errors.New("the read is deferred")
)

// transport carries one request at a time, and opens its connection as needed.
type transport interface {
	// exchange returns the protocol data unit of the reply to r. It sends a write at most once, and only after r.confirm.
	exchange(r *request) ([]byte, error)
	// prepareWrite follows the reply to read, and may repeat that.
	prepareWrite(read *request) error
	// pollIdle is called every idlePollInterval in which there is no request.
	pollIdle()
	close()
}

// connection serializes the requests to one TCP server or serial line.
type connection struct {
	// lock has an element while a goroutine uses transport or multipleWrites. Reads first queue for readLock, and all requests to
	// a unit that has failed for failedUnitLock. So the write to a unit that answers waits for one of each at most.
	lock, readLock, failedUnitLock chan struct{}
	transport                      transport
	// multipleWrites has the tables whose last accepted write of a single element needed the function for several.
	multipleWrites map[unitTable]bool
	// silenceTimes has the time of the last read of each address, if that got no reply. It requires lock too.
	silenceTimes map[unitAddress]time.Time

	failureMutex sync.Mutex
	// failures has the last read of each unit, if that got no reply.
	failures map[uint8]unitFailure
}

type unitTable struct {
	unit  uint8
	table pointmap.Table
}

type unitAddress struct {
	unit    uint8
	address pointmap.Address
}

type unitFailure struct {
	err error
	// confirmedAt is zero after a single failure, which may be that of a frame or of an old connection.
	confirmedAt time.Time
	// silenceTime is the element of silenceTimes that the address had before that read.
	silenceTime time.Time
}

// coversRead reports whether a read shares f instead of sending a request. That requires that its address, with silenceTime, was
// hardly more likely to answer than the one that has failed. So a silent register hides no other, and those of a dead unit take turns.
func (f unitFailure) coversRead(requestedAt, silenceTime time.Time) bool {
	isSilenceRecent := !silenceTime.IsZero() && f.confirmedAt.Sub(silenceTime)/silenceAgeFactor < f.confirmedAt.Sub(f.silenceTime)
	return f.confirmedAt.After(requestedAt) && (f.silenceTime.IsZero() || isSilenceRecent)
}

func newConnection(settings pointmap.Connection) *connection {
	c := &connection{
		lock: make(chan struct{}, 1), readLock: make(chan struct{}, 1), failedUnitLock: make(chan struct{}, 1),
		transport: newTCPTransport(settings), multipleWrites: map[unitTable]bool{}, failures: map[uint8]unitFailure{},
		silenceTimes: map[unitAddress]time.Time{},
	}
	if settings.IsSerial() {
		c.transport = newRTUTransport(settings)
	}
	return c
}

// pollWhileIdle returns when ctx ends.
func (c *connection) pollWhileIdle(ctx context.Context) {
	for wait.Sleep(ctx, idlePollInterval) {
		select {
		case c.lock <- struct{}{}:
			c.transport.pollIdle()
			<-c.lock
		default:
		}
	}
}

// runLocked calls use while lock, unless it is nil, has its element. It fails if ctx ends first.
func runLocked(ctx context.Context, lock chan struct{}, use func() error) error {
	if lock == nil {
		return use()
	}
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
		return use()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readValue returns the read-back of point.
func (c *connection) readValue(ctx context.Context, point *pointmap.Point, requestedAt time.Time) (float64, error) {
	words, err := c.readWords(ctx, point, point.ReadBack, requestedAt)
	if err != nil {
		return 0, err
	}
	return point.DecodeValue(point.ReadBack, words), nil
}

func (c *connection) readWords(ctx context.Context, point *pointmap.Point, address pointmap.Address, requestedAt time.Time) (words []uint16, err error) {
	err = c.runAfterRead(ctx, point, address, requestedAt, c.readLock, func(read []uint16, err error) error {
		words = read
		return err
	})
	return words, err
}

// runAfterRead reads address, and calls use with the words or the unit's exception while it still holds c.lock. It repeats the
// first failure of a unit. It returns a failure that covers the read without a request.
// queue, unless it is nil, is the lock for which it waits first.
func (c *connection) runAfterRead(
	ctx context.Context, point *pointmap.Point, address pointmap.Address, requestedAt time.Time, queue chan struct{}, use func([]uint16, error) error,
) error {
	for {
		selectedQueue := queue
		if c.getFailure(point.Unit).err != nil {
			selectedQueue = c.failedUnitLock
		}
		isRead := false
		err := runLocked(ctx, selectedQueue, func() error {
			return runLocked(ctx, c.lock, func() error {
				words, err := c.readOnce(point, address, requestedAt, selectedQueue == c.failedUnitLock)
				if isRead = err == nil || isUnitException(err); !isRead {
					return err
				}
				return use(words, err)
			})
		})
		if isRead || !errors.Is(err, errReadDeferred) && !errors.Is(err, errLateReplyAwaited) {
			return err
		} else if errors.Is(err, errLateReplyAwaited) && !wait.Sleep(ctx, lateReplyPollInterval) {
			return context.Cause(ctx)
		}
	}
}

func (c *connection) getFailure(unit uint8) unitFailure {
	c.failureMutex.Lock()
	defer c.failureMutex.Unlock()
	return c.failures[unit]
}

// readOnce requires c.lock, like the methods below.
func (c *connection) readOnce(point *pointmap.Point, address pointmap.Address, requestedAt time.Time, hasFailedUnitLock bool) ([]uint16, error) {
	key := unitAddress{point.Unit, address}
	previous, silenceTime := c.getFailure(point.Unit), c.silenceTimes[key]
	if previous.coversRead(requestedAt, silenceTime) {
		return nil, previous.err
	} else if previous.err != nil && !hasFailedUnitLock {
		return nil, errReadDeferred
	}
	words, err := c.sendRequest(buildRead(point, address))
	if errors.Is(err, errLateReplyAwaited) {
		return nil, err
	} else if err != nil {
		err = fmt.Errorf("read %s of unit %d: %w", address, point.Unit, err)
	}
	c.failureMutex.Lock()
	defer c.failureMutex.Unlock()
	switch c.silenceTimes[key] = time.Now(); {
	case err == nil || isUnitException(err):
		delete(c.failures, point.Unit)
		delete(c.silenceTimes, key)
	case previous.err == nil && silenceTime.IsZero():
		c.failures[point.Unit], err = unitFailure{err: err}, errReadDeferred
	default:
		c.failures[point.Unit] = unitFailure{err, time.Now(), silenceTime}
	}
	return words, err
}

// writeWords must follow a read of point's read-back. It sends a second request only if the unit has refused the function of the
// first, and none unless confirm succeeds directly before it. mayHaveWritten is false if the unit has certainly executed neither.
func (c *connection) writeWords(point *pointmap.Point, words []uint16, confirm func() error) (mayHaveWritten bool, err error) {
	key := unitTable{point.Unit, point.Write.Table}
	for usesMultiple, isFirstRequest := c.multipleWrites[key], true; ; usesMultiple, isFirstRequest = !usesMultiple, false {
		isSent := false
		if err = c.transport.prepareWrite(buildRead(point, point.ReadBack)); err == nil {
			_, err = c.sendRequest(buildWrite(point, words, usesMultiple, func() error {
				err := confirm()
				isSent = err == nil
				return err
			}))
		}
		if errors.Is(err, exceptionIllegalFunction) && isFirstRequest && len(words) == 1 {
			continue
		} else if len(words) == 1 && (err == nil || errors.Is(err, exceptionIllegalFunction)) {
			// A unit in some states refuses every write as an illegal function, so only a success shows which function it has.
			c.multipleWrites[key] = usesMultiple && err == nil
		}
		if err != nil {
			err = fmt.Errorf("write %s of unit %d: %w", point.Write, point.Unit, err)
		}
		return isSent && !isRefusal(err), err
	}
}

func (c *connection) sendRequest(r *request) ([]uint16, error) {
	reply, err := c.transport.exchange(r)
	if err != nil {
		return nil, err
	}
	return r.parseReply(reply)
}
