package modbus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/simonvetter/modbus"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/osutil/filelock"
)

// exceptions are the replies of a unit that has received a request, and has refused it or failed at it.
var exceptions = []error{
	modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue, modbus.ErrServerDeviceFailure,
	modbus.ErrServerDeviceBusy, modbus.ErrMemoryParityError,
}

func isException(err error) bool {
	return slices.ContainsFunc(exceptions, func(exception error) bool { return errors.Is(err, exception) })
}

// connection serializes the requests to one TCP server or serial line. The library sends each request once, and never reconnects.
type connection struct {
	settings pointmap.Connection
	// lock has an element while a goroutine uses the fields below. Reads first queue for readLock, so a write waits for one at most.
	lock, readLock chan struct{}
	client         *modbus.ModbusClient
	isOpen         bool
	// lockedLine is nil unless this process has locked the serial line.
	lockedLine *os.File
	// idleUntil gives the missing reply to a failed request, or to that of an earlier process, time to arrive on a serial line.
	idleUntil time.Time
	// failures has the last read of each unit, if that got no reply. The reads that have waited behind it share its result.
	failures map[uint8]unitFailure
}

type unitFailure struct {
	err  error
	time time.Time
}

func newConnection(settings pointmap.Connection) (*connection, error) {
	client, err := modbus.NewClient(&modbus.ClientConfiguration{
		URL: settings.URL, Timeout: settings.ResponseTimeout, Speed: settings.BaudRate, StopBits: settings.StopBitCount,
		Parity: map[string]uint{"even": modbus.PARITY_EVEN, "odd": modbus.PARITY_ODD}[settings.Parity], Logger: log.New(io.Discard, "", 0),
	})
	return &connection{
		settings: settings, client: client, lock: make(chan struct{}, 1), readLock: make(chan struct{}, 1), failures: map[uint8]unitFailure{},
		idleUntil: time.Now().Add(settings.ResponseTimeout),
	}, err
}

// runLocked calls use while lock has its element, unless ctx ends first.
func runLocked(ctx context.Context, lock chan struct{}, use func() error) error {
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
		return use()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readValue returns the read-back of point. If its unit has failed to reply after requestedAt, it returns that failure without a request.
func (c *connection) readValue(ctx context.Context, point *pointmap.Point, requestedAt time.Time) (value float64, err error) {
	err = runLocked(ctx, c.readLock, func() error {
		return runLocked(ctx, c.lock, func() error {
			words, err := c.readWords(point, point.ReadBack, requestedAt)
			if err == nil {
				value = point.DecodeValue(point.ReadBack, words)
			}
			return err
		})
	})
	return value, err
}

// readWords repeats the first failure of a unit, since a restart of the PLC may have ended the connection.
// Like the methods below, it requires c.lock.
func (c *connection) readWords(point *pointmap.Point, address pointmap.Address, requestedAt time.Time) (words []uint16, err error) {
	failure, hasFailed := c.failures[point.Unit]
	if failure.time.After(requestedAt) {
		return nil, failure.err
	}
	request := func() (err error) {
		var isSet bool
		switch address.Table {
		case pointmap.TableCoil:
			isSet, err = c.client.ReadCoil(address.Index)
		case pointmap.TableDiscrete:
			isSet, err = c.client.ReadDiscreteInput(address.Index)
		case pointmap.TableHolding:
			words, err = c.client.ReadRegisters(address.Index, uint16(point.CountWords(address)), modbus.HOLDING_REGISTER)
		default:
			words, err = c.client.ReadRegisters(address.Index, uint16(point.CountWords(address)), modbus.INPUT_REGISTER)
		}
		if address.Table.HasBits() {
			words = map[bool][]uint16{false: {0}, true: {1}}[isSet]
		}
		return err
	}
	if err = c.sendRequest(point.Unit, request); !hasFailed && !c.isOpen {
		err = c.sendRequest(point.Unit, request)
	}
	if delete(c.failures, point.Unit); err != nil {
		if err = fmt.Errorf("read %s of unit %d: %w", address, point.Unit, err); !isException(err) {
			c.failures[point.Unit] = unitFailure{err, time.Now()}
		}
	}
	return words, err
}

// writeWords sends one request at most.
func (c *connection) writeWords(point *pointmap.Point, words []uint16) error {
	err := c.sendRequest(point.Unit, func() error {
		switch {
		case point.Write.Table == pointmap.TableCoil:
			return c.client.WriteCoil(point.Write.Index, words[0] == 1)
		case len(words) == 1:
			return c.client.WriteRegister(point.Write.Index, words[0])
		}
		return c.client.WriteRegisters(point.Write.Index, words)
	})
	if err != nil {
		return fmt.Errorf("write %s of unit %d: %w", point.Write, point.Unit, err)
	}
	return nil
}

// sendRequest opens the connection if needed, and closes it after any error but an exception.
func (c *connection) sendRequest(unit uint8, request func() error) error {
	// RTU has no transaction number, so a late or stray reply would pass for that of this request, and each later one for that of its successor.
	if c.settings.IsSerial() {
		time.Sleep(time.Until(c.idleUntil))
		c.discardInput()
	}
	if err := c.open(); err != nil {
		c.close()
		return fmt.Errorf("open %s: %w", c.settings.URL, err)
	}
	_ = c.client.SetUnitId(unit) // It never fails.
	err := request()
	if isException(err) {
		return fmt.Errorf("exception: %w", err)
	} else if _, isProtocolError := errors.AsType[modbus.Error](err); isProtocolError {
		c.closeClient()
		c.idleUntil = time.Now().Add(c.settings.ResponseTimeout)
	} else if err != nil { // The path may now name another device.
		c.close()
	}
	return err
}

func (c *connection) open() (err error) {
	// Two processes on one line would take each other's replies. Windows itself opens a port only once.
	if c.settings.IsSerial() && c.lockedLine == nil && runtime.GOOS != "windows" {
		c.lockedLine, err = os.OpenFile(strings.TrimPrefix(c.settings.URL, "rtu://"), os.O_RDONLY|syscall.O_NOCTTY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return errors.Unwrap(err) // The caller names the path.
		} else if errors.Is(filelock.TryLock(c.lockedLine), filelock.ErrHeld) {
			return errors.New("another process uses the serial line")
		}
	}
	if !c.isOpen {
		err = c.client.Open()
		c.isOpen = err == nil
	}
	return err
}

func (c *connection) close() {
	if c.closeClient(); c.lockedLine != nil {
		_ = c.lockedLine.Close() // Nothing was written to it.
		c.lockedLine = nil
	}
}

func (c *connection) closeClient() {
	if c.isOpen {
		c.isOpen = false
		_ = c.client.Close() // No request is in progress.
	}
}
