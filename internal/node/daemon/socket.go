package daemon

import (
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// maxDatagramSize exceeds every MTU that a peer may configure.
	maxDatagramSize = 1500
	// datagramBatchSize is the number of datagrams moved by one system call.
	datagramBatchSize = 64
	// SocketBufferSize absorbs about 100 ms at 100 Mbit/s, so that a slow disk
	// read or a garbage collection loses no packets. The kernel may cap it.
	SocketBufferSize = 2 << 20
)

// Socket is the part of *net.UDPConn that the daemon uses. One goroutine reads
// while others write, one at a time. A write must not block or retain its data.
// After Close, a read must return net.ErrClosed.
type Socket interface {
	ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error)
	Close() error
}

// datagram is a payload and its remote address. An IPv4 address is never in
// IPv4-mapped form.
type datagram struct {
	address netip.AddrPort
	data    []byte
	// age is how long a received datagram has waited in the socket, or 0 if that is unknown.
	age time.Duration
	// followsDrop means that the socket has dropped a datagram since the previous one.
	followsDrop bool
}

// batchSocket moves several datagrams at a time.
type batchSocket interface {
	// receiveBatch waits for a datagram or, while they are frequent, for the next poll, whose result may be empty.
	// Polls are at most batchDelay apart. The result is valid until the next call.
	receiveBatch(batchDelay time.Duration) ([]datagram, error)
	// sendBatch returns how many datagrams the operating system refused. Like any
	// other loss, that is left to the link layer.
	sendBatch([]datagram) (failedCount int)
	// isPolling reports whether the next receiveBatch returns after one poll at the latest.
	// Only the goroutine that receives may call it.
	isPolling() bool
	// getMinBatchDelay is 0 except under a flood. Only the goroutine that receives may call it.
	getMinBatchDelay() time.Duration
	// setHub selects the limits for a peer that a whole fleet contacts.
	setHub(isHub bool)
	// Close makes receiveBatch return net.ErrClosed.
	Close() error
}

// listenUDP binds address. A wildcard host yields one socket for IPv4 and IPv6.
func listenUDP(address string) (*net.UDPConn, error) {
	connection, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	socket := connection.(*net.UDPConn)
	// The default sizes work too, with more loss in bursts.
	_ = socket.SetReadBuffer(SocketBufferSize)
	_ = socket.SetWriteBuffer(SocketBufferSize)
	return socket, nil
}

// portableSocket implements batchSocket with one call for each datagram.
type portableSocket struct {
	socket   Socket
	buffer   [maxDatagramSize]byte
	received [1]datagram
}

func (s *portableSocket) receiveBatch(time.Duration) ([]datagram, error) {
	size, from, err := s.socket.ReadFromUDPAddrPort(s.buffer[:])
	if err != nil {
		return nil, err
	}
	s.received[0] = datagram{address: unmapAddress(from), data: s.buffer[:size]}
	return s.received[:], nil
}

func (s *portableSocket) sendBatch(batch []datagram) (failedCount int) {
	for _, outgoing := range batch {
		if _, err := s.socket.WriteToUDPAddrPort(outgoing.data, outgoing.address); err != nil {
			failedCount++
		}
	}
	return failedCount
}

func (s *portableSocket) isPolling() bool { return false }

func (s *portableSocket) getMinBatchDelay() time.Duration { return 0 }

func (s *portableSocket) setHub(bool) {}

func (s *portableSocket) Close() error { return s.socket.Close() }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
