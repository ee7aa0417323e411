package daemon

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// configureMulticast joins group on the interface of each local address or, without a group, sets multicastTTL.
func configureMulticast(socket batchSocket, group netip.Addr, localAddresses []netip.Addr, joined joinedInterfaces) (err error) {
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
		var interfaces map[int][]netip.Addr
		if interfaces, err = listAddressesByInterface(); err != nil {
			return
		}
		err = joined.updateMemberships(interfaces, localAddresses, func(interfaceIndex int, isJoin bool) error {
			option, request := unix.IP_DROP_MEMBERSHIP, &unix.IPMreqn{Multiaddr: group.As4(), Ifindex: int32(interfaceIndex)}
			if isJoin {
				option = unix.IP_ADD_MEMBERSHIP
			}
			if err := unix.SetsockoptIPMreqn(int(descriptor), unix.IPPROTO_IP, option, request); err != nil && !errors.Is(err, unix.EADDRINUSE) {
				return fmt.Errorf("join %s: %w", group, err) // EADDRINUSE means that the socket is a member.
			}
			return nil
		})
	})
	return errors.Join(controlError, err)
}
