package daemon

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// configureMulticast joins group on the interface of each local address or, without a group, sets multicastTTL.
func configureMulticast(socket batchSocket, group netip.Addr, localAddresses []netip.Addr) (err error) {
	s, isUDP := socket.(*linuxSocket)
	if !isUDP {
		return errors.ErrUnsupported
	} else if group.IsValid() && len(localAddresses) == 0 {
		return fmt.Errorf("join %s: no address of cell.bases has a route", group)
	}
	controlError := s.unwatched.Control(func(descriptor uintptr) {
		if !group.IsValid() {
			err = os.NewSyscallError("set IP_MULTICAST_TTL", unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MULTICAST_TTL, multicastTTL))
			return
		}
		for _, local := range localAddresses {
			request := &unix.IPMreq{Multiaddr: group.As4(), Interface: local.As4()}
			joinError := unix.SetsockoptIPMreq(int(descriptor), unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, request)
			if joinError != nil && !errors.Is(joinError, unix.EADDRINUSE) { // The latter means that the socket is a member.
				err = fmt.Errorf("join %s at %s: %w", group, local, joinError)
			}
		}
	})
	return errors.Join(controlError, err)
}
