package modbus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/goburrow/serial"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/osutil/filelock"
)

const (
	// serialReadTimeout is the longest read of the line, and the shortest silence before a request.
	serialReadTimeout = 5 * time.Millisecond
	// bitsPerCharacter and the silence of 3.5 characters between frames are from "MODBUS over Serial Line" 1.02, section 2.5.1.
	bitsPerCharacter = 11
	// frameOverhead is the unit's address and the CRC, and maxFrameSize the length of the longest frame.
	frameOverhead = 3
	maxFrameSize  = 256
	// Once a unit has sent a late reply, its other missing replies are awaited for between these multiples of the response timeout.
	minLateReplyFactor = 3
	maxLateReplyFactor = 6
)

// errLateReplyAwaited means that a reply of the unit could be taken for that of another request. The request may be repeated shortly.
var errLateReplyAwaited = errors.New("the reply to an earlier request may still arrive")

// rtuTransport is one serial line. RTU has no transaction number, so it counts the missing replies of each unit, which answers in
// sequence. A reply counts only if no earlier request with its function lacks one. It then proves that all missing ones are lost.
type rtuTransport struct {
	settings pointmap.Connection
	// port is nil while the line is closed. lockedLine is another descriptor of the same device, and is closed with it.
	port       io.ReadWriteCloser
	lockedLine *os.File
	// input has the received bytes that are not yet part of a frame. The last of them arrived at lastInputAt.
	input       []byte
	lastInputAt time.Time
	// idleUntil gives the reply to the last request of an earlier process time to arrive.
	idleUntil time.Time
	missing   map[uint8]*missingReplies
}

// missingReplies describes the unanswered requests of one unit.
type missingReplies struct {
	// counts has their number for each function. If a reply empties it during a request, that reply may have been the request's
	// own, so lostAt still applies.
	counts      map[byte]int
	firstSentAt time.Time
	// lostAt is zero while the unit is silent. Otherwise the replies count as lost at that time, and it gets no request before.
	lostAt time.Time
	// ambiguousRead is the last request whose reply could not be told from a missing one, or nil.
	ambiguousRead []byte
}

// blocksRequest reports whether r has to wait. After lostAt, ambiguousRead has priority for timeout, since the read of a silent
// register would leave the replies missing.
func (m *missingReplies) blocksRequest(r *request, timeout time.Duration) bool {
	if m.ambiguousRead != nil && !bytes.Equal(r.pdu, m.ambiguousRead) {
		return time.Now().Before(m.lostAt.Add(timeout))
	}
	return time.Now().Before(m.lostAt)
}

func newMissingReplies() *missingReplies {
	return &missingReplies{counts: map[byte]int{}, firstSentAt: time.Now()}
}

func newRTUTransport(settings pointmap.Connection) *rtuTransport {
	return &rtuTransport{settings: settings, idleUntil: time.Now().Add(settings.ResponseTimeout), missing: map[uint8]*missingReplies{}}
}

func (t *rtuTransport) open() (err error) {
	if t.port != nil {
		return nil
	}
	path := strings.TrimPrefix(t.settings.URL, "rtu://")
	// Two processes on one line would take each other's replies. Windows itself opens a port only once.
	if runtime.GOOS != "windows" {
		t.lockedLine, err = os.OpenFile(path, os.O_RDONLY|syscall.O_NOCTTY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return errors.Unwrap(err) // The caller names the path.
		} else if errors.Is(filelock.TryLock(t.lockedLine), filelock.ErrHeld) {
			return errors.New("another process uses the serial line")
		}
	}
	port, err := serial.Open(&serial.Config{
		Address: path, BaudRate: int(t.settings.BaudRate), DataBits: 8, StopBits: int(t.settings.StopBitCount),
		Parity: strings.ToUpper(t.settings.Parity[:1]), Timeout: serialReadTimeout,
	})
	if err == nil {
		t.port = port
	}
	return err
}

func (t *rtuTransport) close() {
	if t.port != nil {
		_ = t.port.Close() // No request is in progress.
	}
	if t.lockedLine != nil {
		_ = t.lockedLine.Close() // Nothing was written to it.
	}
	t.port, t.lockedLine, t.input = nil, nil, nil
}

// pollIdle closes a line that has hung up, since an adapter that is still open returns under another name.
func (t *rtuTransport) pollIdle() {
	if t.port != nil {
		_ = t.waitForSilence() // The next request opens the line again, or meets the same error.
	}
}

func (t *rtuTransport) prepareWrite(*request) error { return nil }

func (t *rtuTransport) exchange(r *request) ([]byte, error) {
	if err := t.open(); err != nil {
		t.close()
		return nil, fmt.Errorf("open %s: %w", t.settings.URL, err)
	}
	time.Sleep(time.Until(t.idleUntil))
	if err := t.waitForSilence(); err != nil {
		return nil, err
	}
	missing := t.missing[r.unit]
	if missing != nil && len(missing.counts) == 0 {
		missing = nil
		delete(t.missing, r.unit)
	} else if missing != nil && missing.blocksRequest(r, t.settings.ResponseTimeout) {
		return nil, errLateReplyAwaited
	}
	if r.isWrite() {
		if err := r.confirm(); err != nil {
			return nil, err
		}
	}
	if missing == nil {
		missing = newMissingReplies()
	} else if !missing.lostAt.IsZero() {
		// The replies count as lost only if this request is answered. Otherwise the unit may have paused, and they stay missing.
		missing.lostAt, missing.ambiguousRead = time.Time{}, nil
		delete(t.missing, r.unit)
	}
	reply, err := t.sendCountedFrame(r, missing)
	if errors.Is(err, errNoReply) && !missing.lostAt.IsZero() && !r.isWrite() {
		return t.repeatAfterBarrier(r, missing)
	}
	return reply, err
}

// repeatAfterBarrier repeats a read during which the unit has sent a reply that may be a missing one. It first sends a barrier:
// a request without an effect, whose function lacks no reply. Any reply to that, even an exception, follows all earlier ones.
func (t *rtuTransport) repeatAfterBarrier(read *request, missing *missingReplies) ([]byte, error) {
	missing.ambiguousRead = read.pdu
	for _, barrier := range []*request{buildRead(read.point, read.point.Write), buildEchoRequest(read.unit)} {
		if missing.counts[barrier.pdu[0]] > 0 {
			continue
		} else if err := t.waitForSilence(); err != nil {
			return nil, err
		}
		if _, err := t.sendCountedFrame(barrier, missing); errors.Is(err, errNoReply) {
			continue
		} else if err != nil {
			return nil, err
		} else if err := t.waitForSilence(); err != nil {
			return nil, err
		}
		return t.sendCountedFrame(read, newMissingReplies())
	}
	return nil, errLateReplyAwaited
}

// sendCountedFrame forgets the unit's missing replies if r is answered. Otherwise they are missing, with the reply to r.
func (t *rtuTransport) sendCountedFrame(r *request, missing *missingReplies) ([]byte, error) {
	reply, err := t.sendFrame(r)
	if err == nil {
		delete(t.missing, r.unit)
	} else {
		t.missing[r.unit] = missing
		missing.counts[r.pdu[0]]++
	}
	return reply, err
}

// sendFrame waits for the reply beyond those of other units and requests (section 2.4.1).
func (t *rtuTransport) sendFrame(r *request) ([]byte, error) {
	frame := append([]byte{r.unit}, r.pdu...)
	frame = binary.LittleEndian.AppendUint16(frame, computeCRC(frame))
	if _, err := t.port.Write(frame); err != nil {
		t.close()
		return nil, err
	}
	sentAt, transmitTime := time.Now(), t.computeTransmitTime(len(frame)+r.replySize+frameOverhead)
	isRead := r.pdu[0] <= functionReadInputRegisters
	for timeout := transmitTime + t.settings.ResponseTimeout; time.Since(sentAt) < timeout; {
		if _, err := t.readInput(); err != nil {
			return nil, err
		} else if isRead && bytes.HasPrefix(t.input, frame) { // The echo of another request would pass for its reply.
			return nil, errors.New("the adapter echoes each request; turn its echo off")
		}
		for unit, pdu := t.takeFrame(); pdu != nil; unit, pdu = t.takeFrame() {
			isLate, isMatch := t.recordLateReply(unit, pdu), unit == r.unit && pdu[0]&^exceptionFlag == r.pdu[0]
			if isMatch && !isLate {
				return pdu, nil
			} else if isMatch && isRead { // It is probably the read's own. A second one gets as long, and then a barrier decides.
				timeout = min(timeout, 2*time.Since(sentAt)+transmitTime)
			}
		}
	}
	return nil, errNoReply
}

func (t *rtuTransport) computeTransmitTime(characterCount int) time.Duration {
	return time.Duration(characterCount) * bitsPerCharacter * time.Second / time.Duration(t.settings.BaudRate)
}

// recordLateReply reports whether a frame may answer a request that has timed out.
func (t *rtuTransport) recordLateReply(unit uint8, pdu []byte) bool {
	missing, function := t.missing[unit], pdu[0]&^exceptionFlag
	if missing == nil || missing.counts[function] == 0 {
		return false
	}
	// The other replies may be as late as this one.
	timeout := t.settings.ResponseTimeout
	delay := min(max(time.Since(missing.firstSentAt)+timeout, minLateReplyFactor*timeout), maxLateReplyFactor*timeout)
	missing.lostAt = time.Now().Add(delay + t.computeTransmitTime(len(pdu)+frameOverhead))
	if missing.counts[function]--; missing.counts[function] == 0 {
		delete(missing.counts, function)
	}
	return true
}

// waitForSilence consumes the input until the line has been idle for the time between two frames.
func (t *rtuTransport) waitForSilence() error {
	silence := t.computeTransmitTime(7) / 2
	for deadline := time.Now().Add(t.settings.ResponseTimeout + t.computeTransmitTime(maxFrameSize)); ; {
		hasInput, err := t.readInput()
		if err != nil {
			return err
		}
		for unit, pdu := t.takeFrame(); pdu != nil; unit, pdu = t.takeFrame() {
			t.recordLateReply(unit, pdu)
		}
		if !hasInput && time.Since(t.lastInputAt) >= silence {
			t.input = nil
			return nil
		} else if hasInput && time.Now().After(deadline) {
			return errors.New("the serial line is never silent")
		}
	}
}

// readInput waits for up to serialReadTimeout. It closes the line after an error, since its path may now name another device.
func (t *rtuTransport) readInput() (hasInput bool, err error) {
	var buffer [maxFrameSize]byte
	count, err := t.port.Read(buffer[:])
	switch {
	case count > 0:
		t.input, t.lastInputAt = append(t.input[max(0, len(t.input)-maxFrameSize):], buffer[:count]...), time.Now()
		return true, nil
	case errors.Is(err, serial.ErrTimeout) || errors.Is(err, syscall.EAGAIN):
		return false, nil
	case err == nil:
		err = errors.New("the serial line has hung up")
	}
	t.close()
	return false, err
}

// takeFrame removes the first valid reply from the input, with the noise before it. Without one, pdu is nil.
func (t *rtuTransport) takeFrame() (unit uint8, pdu []byte) {
	for rest := t.input; len(rest) >= 2+frameOverhead; rest = rest[1:] {
		size := writeReplySize + frameOverhead
		if function := rest[1]; function&exceptionFlag != 0 {
			size = 2 + frameOverhead
		} else if function <= functionReadInputRegisters {
			size = 2 + int(rest[2]) + frameOverhead
		}
		if size <= len(rest) && computeCRC(rest[:size-2]) == binary.LittleEndian.Uint16(rest[size-2:]) {
			t.input = rest[size:]
			return rest[0], rest[1 : size-2]
		}
	}
	return 0, nil
}

// computeCRC is the CRC-16 of section 6.2.2.
func computeCRC(data []byte) uint16 {
	crc := uint16(0xFFFF)
	for _, value := range data {
		crc ^= uint16(value)
		for range 8 {
			crc = crc>>1 ^ (crc&1)*0xA001
		}
	}
	return crc
}
