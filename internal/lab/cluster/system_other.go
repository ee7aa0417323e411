//go:build !linux

package cluster

import (
	"net"
	"net/netip"
	"syscall"
)

func buildProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func countKernelDrops(syscall.RawConn) int64 { return 0 }

func receiveDatagram(descriptor uintptr, buffer []byte) (size int, ok bool) {
	size, err := syscall.Read(int(descriptor), buffer)
	return size, err == nil
}

func sendDatagram(connection *net.UDPConn, _ syscall.RawConn, data []byte, to netip.AddrPort) error {
	_, err := connection.WriteToUDPAddrPort(data, to)
	return err
}
