package cluster

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// buildProcessAttributes keeps Ctrl-C from the peers, and ends even a paused peer if the runner is killed.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// countKernelDrops returns the number of datagrams that found the socket's receive buffer full.
func countKernelDrops(socket syscall.RawConn) int64 {
	var counters [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(counters))
	_ = socket.Control(func(descriptor uintptr) {
		// On failure the count is 0.
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return int64(counters[unix.SK_MEMINFO_DROPS])
}

// The next two functions cannot block, so like the daemon's own socket they bypass the Go scheduler. Otherwise each
// call would wake the runtime's monitor thread, which costs more CPU than the packet.

func receiveDatagram(descriptor uintptr, buffer []byte) (size int, ok bool) {
	result, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(result), errno == 0
}

func sendDatagram(connection *net.UDPConn, raw syscall.RawConn, data []byte, to netip.AddrPort) error {
	var address [unix.SizeofSockaddrInet6]byte
	binary.BigEndian.PutUint16(address[2:], to.Port())
	if connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Is4() {
		binary.NativeEndian.PutUint16(address[:], unix.AF_INET)
		copy(address[4:], to.Addr().AsSlice())
	} else {
		binary.NativeEndian.PutUint16(address[:], unix.AF_INET6)
		*(*[16]byte)(address[8:]) = to.Addr().As16()
	}
	var errno syscall.Errno
	if err := raw.Control(func(descriptor uintptr) {
		_, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)),
			unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&address)), uintptr(len(address)))
	}); err != nil || errno == 0 {
		return err
	}
	return errno
}
