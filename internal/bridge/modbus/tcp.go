package modbus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
)

const (
	// headerSize is that of the MBAP header, whose last byte is the unit identifier, and maxPDUSize the length of the rest.
	headerSize = 7
	maxPDUSize = 253
	// minDialTimeout allows for one lost SYN.
	minDialTimeout = 3 * time.Second
)

// tcpTransport is the connection to one server. It is closed after every request without a reply.
type tcpTransport struct {
	settings pointmap.Connection
	// socket is nil while the connection is closed. replyCount replies have arrived through it.
	socket     *net.TCPConn
	replyCount int
	// transactionID continues across connections, since a gateway may pass a late reply to the next one.
	transactionID uint16
}

func newTCPTransport(settings pointmap.Connection) *tcpTransport {
	return &tcpTransport{settings: settings, transactionID: uint16(rand.Uint32())}
}

// open makes a connection that discards its unacknowledged data when it is closed, or when the process ends.
// Otherwise the kernel would go on retransmitting a write, which could arrive after its successor.
func (t *tcpTransport) open() error {
	if t.socket != nil {
		return nil
	}
	dialer := net.Dialer{Timeout: max(t.settings.ResponseTimeout, minDialTimeout)}
	socket, err := dialer.Dial("tcp", strings.TrimPrefix(t.settings.URL, "tcp://"))
	if err == nil {
		t.socket, t.replyCount = socket.(*net.TCPConn), 0
		err = errors.Join(t.socket.SetLinger(0), limitRetransmissions(t.socket, t.settings.ResponseTimeout))
	}
	if err != nil {
		t.close()
		return fmt.Errorf("open %s: %w", t.settings.URL, err)
	}
	return nil
}

func (t *tcpTransport) close() {
	if t.socket != nil {
		_ = t.socket.Close() // Its unsent data is abandoned.
		t.socket = nil
	}
}

// pollIdle has nothing to do, since a read replaces a connection that has ended.
func (t *tcpTransport) pollIdle() {}

// prepareWrite finds out whether the server closes the connection after its first reply. The write then gets a new one.
func (t *tcpTransport) prepareWrite(read *request) error {
	if t.replyCount != 1 {
		return nil
	}
	_, err := t.exchange(read)
	if t.replyCount == 1 {
		t.close()
	}
	return err
}

// exchange repeats a read that has found an earlier connection closed.
func (t *tcpTransport) exchange(r *request) ([]byte, error) {
	if r.isWrite() && t.socket != nil && t.isClosedByServer() {
		t.close()
	}
	isReused := t.socket != nil
	reply, err := t.exchangeOnce(r)
	if err != nil && isReused && !r.isWrite() && !errors.Is(err, errNoReply) {
		return t.exchangeOnce(r)
	}
	return reply, err
}

// isClosedByServer also reports data that no request awaits, after which the connection is of no use either.
func (t *tcpTransport) isClosedByServer() bool {
	_ = t.socket.SetReadDeadline(time.Now().Add(time.Millisecond)) // The read meets the same error.
	_, err := t.socket.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (t *tcpTransport) exchangeOnce(r *request) (reply []byte, err error) {
	if err = t.open(); err == nil && r.isWrite() {
		err = r.confirm()
	}
	if err != nil {
		return nil, err
	}
	t.transactionID++
	frame := append(append(appendWords(nil, t.transactionID, 0, uint16(len(r.pdu)+1)), r.unit), r.pdu...)
	if err = t.socket.SetDeadline(time.Now().Add(t.settings.ResponseTimeout)); err == nil {
		_, err = t.socket.Write(frame)
	}
	for id := t.transactionID + 1; err == nil && id != t.transactionID; {
		id, reply, err = readTCPFrame(t.socket)
	}
	if err == nil {
		t.replyCount++
		return reply, nil
	}
	if t.close(); errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, errNoReply
	} else if errors.Is(err, io.EOF) {
		return nil, errors.New("the server closed the connection")
	}
	return nil, err
}

// readTCPFrame ignores the unit identifier, which not every server repeats.
func readTCPFrame(reader io.Reader) (transactionID uint16, pdu []byte, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	size := int(binary.BigEndian.Uint16(header[4:])) - 1
	if binary.BigEndian.Uint16(header[2:]) != 0 || size < 1 || size > maxPDUSize {
		return 0, nil, fmt.Errorf("the reply starts with %x, which is no header of Modbus TCP", header)
	}
	pdu = make([]byte, size)
	_, err = io.ReadFull(reader, pdu)
	return binary.BigEndian.Uint16(header[:]), pdu, err
}
