package modbus

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
)

// tcpServer calls handle with each request. That sends any replies, and returns false to close the connection.
type tcpServer struct {
	handle func(socket net.Conn, transactionID uint16, pdu []byte) bool
	// endErrs receives the error with which each connection has ended.
	endErrs chan error

	mutex          sync.Mutex
	writeFunctions []byte
}

func (s *tcpServer) start(t *testing.T, query, row string) (*connection, *pointmap.Point) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s.endErrs = make(chan error, 100)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go s.serveConnection(socket)
		}
	}()
	point := parsePoints(t, "tcp://"+listener.Addr().String()+query, row)[0]
	c := newConnection(point.Connection)
	t.Cleanup(func() { _ = listener.Close(); c.transport.close() })
	return c, point
}

func (s *tcpServer) serveConnection(socket net.Conn) {
	defer func() { _ = socket.Close() }()
	for {
		transactionID, pdu, err := readTCPFrame(socket)
		if err != nil {
			s.endErrs <- err
			return
		}
		if s.mutex.Lock(); pdu[0] > functionReadInputRegisters {
			s.writeFunctions = append(s.writeFunctions, pdu[0])
		}
		if s.mutex.Unlock(); !s.handle(socket, transactionID, pdu) {
			return
		}
	}
}

func (s *tcpServer) requireWrites(t *testing.T, expectedFunctions ...byte) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(s.writeFunctions, expectedFunctions) {
		t.Errorf("writes with the functions %d, expected %d", s.writeFunctions, expectedFunctions)
	}
}

func sendReply(socket net.Conn, transactionID uint16, pdu []byte) bool {
	_, err := socket.Write(append(append(appendWords(nil, transactionID, 0, uint16(len(pdu)+1)), 1), pdu...))
	return err == nil
}

// longTimeout keeps a busy host from causing a timeout.
const longTimeout = "?timeout=30s"

// A reset shows that the kernel has discarded the connection's data, which a graceful close goes on retransmitting.
func TestUnansweredWriteEndsWithAReset(t *testing.T) {
	t.Parallel()
	server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
		return pdu[0] == functionWriteRegister || sendReply(socket, transactionID, answerRequest(pdu))
	}}
	c, point := server.start(t, "?timeout=3s", "1,holding 0,input 0")
	if mayHaveWritten, err := writePoint(t.Context(), c, point); !mayHaveWritten || !errors.Is(err, errNoReply) {
		t.Fatalf("error %v, and a possible write: %t; expected an unanswered write", err, mayHaveWritten)
	}
	if err := <-server.endErrs; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection has ended with %v, expected a reset", err)
	}
}

func TestWriteGetsANewConnectionIfTheServerClosesAfterEachReply(t *testing.T) {
	server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
		sendReply(socket, transactionID, answerRequest(pdu))
		time.Sleep(20 * time.Millisecond) // The next request is on its way by then.
		return false
	}}
	c, point := server.start(t, longTimeout, "1,holding 0,input 0")
	for range 2 {
		if _, err := writePoint(t.Context(), c, point); err != nil {
			t.Error(err)
		}
	}
	server.requireWrites(t, functionWriteRegister, functionWriteRegister)
}

func TestUnitWithoutSingleWritesGetsTheOtherFunction(t *testing.T) {
	for row, expectedFunctions := range map[string][]byte{
		"1,holding 0,input 0": {functionWriteRegister, functionWriteRegisters, functionWriteRegisters},
		"1,coil 0,discrete 0": {functionWriteCoil, functionWriteCoils, functionWriteCoils},
	} {
		server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
			if pdu[0] == functionWriteCoil || pdu[0] == functionWriteRegister {
				return sendReply(socket, transactionID, []byte{pdu[0] | exceptionFlag, byte(exceptionIllegalFunction)})
			} else if pdu[0] == functionWriteCoils && !bytes.Equal(pdu[1:], []byte{0, 0, 0, 1, 1, 1}) ||
				pdu[0] == functionWriteRegisters && !bytes.Equal(pdu[1:], []byte{0, 0, 0, 1, 2, 0, 1}) {
				t.Errorf("request %x, expected the value 1 at address 0", pdu)
			}
			return sendReply(socket, transactionID, answerRequest(pdu))
		}}
		c, point := server.start(t, longTimeout, row)
		for range 2 {
			if _, err := writePoint(t.Context(), c, point); err != nil {
				t.Error(err)
			}
		}
		server.requireWrites(t, expectedFunctions...)
	}
}

func TestRefusalOfTheRememberedFunctionSelectsTheOther(t *testing.T) {
	var refusedFunction atomic.Int32
	server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
		if int32(pdu[0]) == refusedFunction.Load() {
			return sendReply(socket, transactionID, []byte{pdu[0] | exceptionFlag, byte(exceptionIllegalFunction)})
		}
		return sendReply(socket, transactionID, answerRequest(pdu))
	}}
	c, point := server.start(t, longTimeout, "1,holding 0,input 0")
	for _, function := range []int32{functionWriteRegister, functionWriteRegisters} {
		refusedFunction.Store(function)
		if _, err := writePoint(t.Context(), c, point); err != nil {
			t.Errorf("error %v, expected a write although the unit refuses function %d", err, function)
		}
	}
	server.requireWrites(t, functionWriteRegister, functionWriteRegisters, functionWriteRegisters, functionWriteRegister)
}

func TestUnansweredWriteDoesNotSelectItsFunction(t *testing.T) {
	var hasRefused atomic.Bool
	server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
		if pdu[0] == functionWriteRegister && !hasRefused.Swap(true) {
			return sendReply(socket, transactionID, []byte{pdu[0] | exceptionFlag, byte(exceptionIllegalFunction)})
		}
		return pdu[0] != functionWriteRegisters && sendReply(socket, transactionID, answerRequest(pdu))
	}}
	c, point := server.start(t, longTimeout, "1,holding 0,input 0")
	for _, isSuccessExpected := range []bool{false, true} {
		if _, err := writePoint(t.Context(), c, point); (err == nil) != isSuccessExpected {
			t.Errorf("error %v, expected success: %t", err, isSuccessExpected)
		}
	}
	server.requireWrites(t, functionWriteRegister, functionWriteRegisters, functionWriteRegister)
}

// The read-back gets an unknown exception, which must not prevent the write.
func TestOnlyARefusalProvesThatNothingWasWritten(t *testing.T) {
	for code, isExpected := range map[exception]bool{1: false, 2: false, 3: false, 4: true, 5: true, 6: false, 7: true, 8: true, 10: false, 11: true} {
		server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
			return sendReply(socket, transactionID, []byte{pdu[0] | exceptionFlag, byte(map[bool]exception{true: 7, false: code}[pdu[0] == functionReadInputRegisters])})
		}}
		c, point := server.start(t, longTimeout, "1,holding 0,input 0")
		if mayHaveWritten, err := writePoint(t.Context(), c, point); mayHaveWritten != isExpected || !errors.Is(err, code) {
			t.Errorf("exception %d: error %v, and a possible write: %t; expected %t", code, err, mayHaveWritten, isExpected)
		}
	}
}

func TestUnconfirmedWriteIsNotSent(t *testing.T) {
	server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
		return sendReply(socket, transactionID, answerRequest(pdu))
	}}
	c, point := server.start(t, longTimeout, "1,holding 0,input 0")
	refusal := errors.New("expired")
	if mayHaveWritten, err := c.writeWords(point, []uint16{1}, func() error { return refusal }); mayHaveWritten || !errors.Is(err, refusal) {
		t.Errorf("error %v, and a possible write: %t; expected the refusal", err, mayHaveWritten)
	}
	if _, err := c.readValue(t.Context(), point, time.Now()); err != nil {
		t.Error(err)
	}
	server.requireWrites(t)
}

func TestLateReplyOfAGatewayDoesNotCountOnTheNextConnection(t *testing.T) {
	abandonedIDs := make(chan uint16, 1)
	var dropOnce sync.Once
	server := &tcpServer{handle: func(socket net.Conn, transactionID uint16, pdu []byte) bool {
		isDropped := false
		if dropOnce.Do(func() { isDropped = true }); isDropped {
			abandonedIDs <- transactionID
			return false
		}
		return sendReply(socket, <-abandonedIDs, []byte{pdu[0], 2, 0, 99}) && sendReply(socket, transactionID, answerRequest(pdu))
	}}
	c, point := server.start(t, longTimeout, "1,holding 0,input 7")
	if value, err := c.readValue(t.Context(), point, time.Now()); err != nil || value != 7 {
		t.Errorf("value %g and error %v, expected 7", value, err)
	}
}
