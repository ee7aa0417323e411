package daemon

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// joinedInterfaces holds the index of each interface on which a station's socket has joined its multicast group.
type joinedInterfaces map[int]bool

// updateMemberships joins the group on each interface that has one of localAddresses. It first leaves it on the deleted
// ones, whose memberships Linux keeps and counts against the limit of 20 for a socket.
func (j joinedInterfaces) updateMemberships(
	interfaces map[int][]netip.Addr, localAddresses []netip.Addr, setMembership func(interfaceIndex int, isJoin bool) error,
) (err error) {
	for index := range j {
		if _, exists := interfaces[index]; !exists {
			_ = setMembership(index, false) // It fails only if the membership is gone.
			delete(j, index)
		}
	}
	for index, addresses := range interfaces {
		if !slices.ContainsFunc(addresses, func(address netip.Addr) bool { return slices.Contains(localAddresses, address) }) {
			continue
		}
		if joinError := setMembership(index, true); joinError != nil {
			err = fmt.Errorf("interface %d: %w", index, joinError)
		} else {
			j[index] = true
		}
	}
	return err
}

// listAddressesByInterface has an entry for the index of every interface.
func listAddressesByInterface() (map[int][]netip.Addr, error) {
	interfaces, err := net.Interfaces()
	listed := map[int][]netip.Addr{}
	for _, networkInterface := range interfaces {
		addresses, err := networkInterface.Addrs()
		if err != nil {
			return nil, err
		}
		listed[networkInterface.Index] = nil
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				listed[networkInterface.Index] = append(listed[networkInterface.Index], prefix.Addr())
			}
		}
	}
	return listed, err
}
