package daemon

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newBatchSocket uses recvmmsg and sendmmsg unless socket is wrapped. On success, the result owns socket.
func newBatchSocket(socket Socket) (batchSocket, error) {
	connection, isUDP := socket.(*net.UDPConn)
	if !isUDP {
		return &portableSocket{socket: socket}, nil
	}
	disableFragmentation(connection)
	reader, err := newPacedReader(connection)
	if err != nil {
		return nil, err
	}
	s := &linuxSocket{pacedReader: reader, isIPv4: connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Is4()}
	s.ages.getMaxAge(0, reader.origin.UnixNano())
	s.sources.findDefaultSource = findDefaultSource
	s.incoming.initialize()
	s.outgoing.initialize()
	for index := range s.buffers {
		s.incoming.setData(index, s.buffers[index][:])
		s.incoming.takeControls(index, time.Time{})
	}
	_ = s.unwatched.Control(func(descriptor uintptr) { // After a failure, every age or count of drops is 0.
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
	})
	if connection.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		// After a failure, the kernel chooses every source address.
		_ = s.unwatched.Control(func(descriptor uintptr) { _ = enablePacketInfo(descriptor, s.isIPv4) })
	}
	s.receiveCallback, s.sendCallback = s.callReceive, s.callSend
	return s, nil
}

// disableFragmentation sets the don't-fragment bit, and makes the kernel ignore ICMP reports of the path MTU,
// which anybody can forge: the links probe for it. An option that fails is for the other address family.
func disableFragmentation(connection *net.UDPConn) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // Fails only when closed, which newPacedReader reports.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
		})
	}
}

// linuxSocket implements batchSocket without allocations. Sending never waits:
// a full socket buffer drops the datagram instead of stalling the event loop.
type linuxSocket struct {
	*pacedReader
	isIPv4  bool
	sources sourceTable
	// dropCount is the kernel's count of dropped datagrams, as of the latest one that was received.
	dropCount uint32
	ages      ageLimiter

	incoming, outgoing messageVector
	buffers            [datagramBatchSize][maxDatagramSize]byte
	received           [datagramBatchSize]datagram

	// Arguments and results of the callbacks, which are bound once because a
	// closure would be allocated for every call.
	receiveCallback            func(descriptor uintptr) bool
	receivedCount              int
	receiveError               syscall.Errno
	sendCallback               func(descriptor uintptr) bool
	queuedCount, acceptedCount int
}

func (s *linuxSocket) receiveBatch(batchDelay time.Duration) ([]datagram, error) {
	if err := s.read(s.receiveCallback, s.receivedCount, batchDelay); err != nil {
		return nil, err
	}
	if s.receiveError != 0 && s.receiveError != unix.EAGAIN {
		return nil, os.NewSyscallError("recvmmsg", s.receiveError)
	}
	readAt := time.Now()
	maxAge := s.ages.getMaxAge(readAt.Sub(s.origin), readAt.UnixNano())
	for index := range s.receivedCount {
		local, age, dropCount := s.incoming.takeControls(index, readAt)
		s.received[index] = datagram{
			address: s.incoming.getAddress(index),
			data:    s.buffers[index][:s.incoming.headers[index].length],
			age:     min(age, maxAge), followsDrop: dropCount != s.dropCount,
		}
		s.dropCount = dropCount
		if local.IsValid() {
			s.sources.recordArrival(s.received[index], local)
		}
		s.incoming.headers[index].message.Namelen = unix.SizeofSockaddrInet6
	}
	return s.received[:s.receivedCount], nil
}

func (s *linuxSocket) setHub(isHub bool) { s.sources.setHub(isHub) }

func (s *linuxSocket) callReceive(descriptor uintptr) bool {
	s.receivedCount, s.receiveError = s.incoming.transfer(unix.SYS_RECVMMSG, descriptor, 0, datagramBatchSize)
	return s.receiveError != unix.EAGAIN
}

func (s *linuxSocket) sendBatch(batch []datagram) (failedCount int) {
	s.acceptedCount = 0
	now := time.Now()
	for index, outgoing := range batch {
		if !s.isIPv4 || outgoing.address.Addr().Is4() {
			s.outgoing.setAddress(s.queuedCount, outgoing.address, s.isIPv4)
			s.outgoing.setSource(s.queuedCount, s.sources.selectSource(now, outgoing), s.isIPv4)
			s.outgoing.setData(s.queuedCount, outgoing.data)
			s.queuedCount++
		}
		if s.queuedCount == datagramBatchSize || index == len(batch)-1 {
			_ = s.unwatched.Write(s.sendCallback) // Fails only when closed; acceptedCount shows it.
			s.queuedCount = 0
		}
	}
	return len(batch) - s.acceptedCount
}

func (s *linuxSocket) callSend(descriptor uintptr) bool {
	for index := 0; index < s.queuedCount; {
		count, errno := s.outgoing.transfer(unix.SYS_SENDMMSG, descriptor, index, s.queuedCount-index)
		if (errno == unix.EINVAL || errno == unix.ENETUNREACH) && s.outgoing.headers[index].message.Controllen != 0 {
			s.sources.useDefaultSource(s.outgoing.getAddress(index))
			s.outgoing.setSource(index, netip.Addr{}, s.isIPv4)
			continue
		}
		if errno != 0 {
			index++ // The error concerns only the first datagram, such as an unreachable network.
			continue
		}
		index += count
		s.acceptedCount += count
	}
	return true
}

// messageVector is an array of struct mmsghdr and the memory that it points to.
type messageVector struct {
	headers [datagramBatchSize]struct {
		message unix.Msghdr
		length  uint32
	}
	segments [datagramBatchSize]unix.Iovec
	controls [datagramBatchSize][3]packetInfo // room for an arrival time and a count of drops too
	// addresses holds a struct sockaddr_in or sockaddr_in6 for each message.
	addresses [datagramBatchSize][unix.SizeofSockaddrInet6]byte
	zones     zoneTable
}

func (v *messageVector) initialize() {
	for index := range v.headers {
		message := &v.headers[index].message
		message.Name, message.Namelen = &v.addresses[index][0], unix.SizeofSockaddrInet6
		message.Iov = &v.segments[index]
		message.Control = (*byte)(unsafe.Pointer(&v.controls[index]))
		message.SetIovlen(1)
	}
}

func (v *messageVector) setData(index int, data []byte) {
	v.segments[index].Base = unsafe.SliceData(data)
	v.segments[index].SetLen(len(data))
}

func (v *messageVector) setAddress(index int, address netip.AddrPort, isIPv4Socket bool) {
	encoded := v.addresses[index][:]
	clear(encoded)
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if isIPv4Socket {
		binary.NativeEndian.PutUint16(encoded, unix.AF_INET)
		*(*[4]byte)(encoded[4:]) = address.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(encoded, unix.AF_INET6)
		*(*[16]byte)(encoded[8:]) = address.Addr().As16()
		binary.NativeEndian.PutUint32(encoded[24:], v.zones.findIndex(address.Addr().Zone()))
	}
}

func (v *messageVector) getAddress(index int) netip.AddrPort {
	encoded := v.addresses[index][:]
	port := binary.BigEndian.Uint16(encoded[2:])
	if binary.NativeEndian.Uint16(encoded) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(encoded[4:])), port)
	}
	zone := v.zones.findName(binary.NativeEndian.Uint32(encoded[24:]))
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(encoded[8:])).Unmap().WithZone(zone), port)
}

// transfer makes one system call for count messages from startIndex. The call
// cannot block, so it bypasses the Go scheduler, whose entry and exit would wake
// the runtime's monitor thread for every packet.
func (v *messageVector) transfer(systemCall, descriptor uintptr, startIndex, count int) (int, syscall.Errno) {
	for {
		result, _, errno := unix.RawSyscall6(systemCall, descriptor,
			uintptr(unsafe.Pointer(&v.headers[startIndex])), uintptr(count), unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(result), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}
