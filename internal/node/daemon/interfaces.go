package daemon

import (
	"encoding/binary"
	"math"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

const (
	interfacePollInterval = 10 * time.Second
	// maxLocalAddressCount bounds the addresses, and so the broadcasts, of a host with many interfaces.
	maxLocalAddressCount = 32
	// maxLANPrefixLength excludes the two-host subnets of cellular modems.
	maxLANPrefixLength = 29
)

// startInterfaceWatch keeps the core informed of the interfaces of its listener. A peer that listens on one address
// uses no other interface and could not receive a broadcast, so it learns only the subnet of that address.
func (d *Daemon) startInterfaceWatch() {
	listen, err := netip.ParseAddrPort(d.listenAddress)
	if _, isUDP := d.options.Socket.(*net.UDPConn); !isUDP || err != nil || listen.Addr().IsLoopback() {
		return
	}
	var known overlay.LocalNetwork
	updateCore := func() error {
		addresses, err := listInterfaceAddresses()
		addresses, omittedCount := selectAddresses(addresses)
		attachedSubnets := listAttachedSubnets(addresses, listen.Addr())
		radioAddresses := d.loop.cell.listLocalAddresses()
		for index, address := range addresses { // A search on a shared channel would link every pair of stations.
			addresses[index].canBroadcast = address.canBroadcast && !slices.Contains(radioAddresses, address.prefix.Addr())
		}
		local := describeLocalNetwork(addresses, listen.Port(), d.options.Config.LANDiscovery)
		if d.loop.cell.settings.IsStation() && len(radioAddresses) > 0 {
			local.SiteSubnets = listSiteSubnets(addresses, radioAddresses)
		}
		local.HasContacts = len(d.options.Config.Bootstrap)+len(d.options.Config.Pinned) > 0
		if !listen.Addr().IsUnspecified() {
			local, omittedCount = overlay.LocalNetwork{}, 0
		}
		local.AttachedSubnets = attachedSubnets
		if err == nil && !reflect.DeepEqual(local, known) {
			if known = local; omittedCount > 0 {
				d.options.Logger.Warn("the host has too many addresses; peers on their LANs are found only if pinned",
					"omitted_count", omittedCount, "limit", maxLocalAddressCount)
			}
			d.Call(func(now time.Duration, core *peer.Peer) { core.SetLocalNetwork(now, local) })
		}
		return err
	}
	if err := updateCore(); err != nil {
		d.options.Logger.Warn("cannot list the network interfaces, so peers on the LAN are not found", "error", err)
	}
	d.goroutines.Go(func() {
		for d.sleep(interfacePollInterval) {
			_ = updateCore() // The last result stays in use.
		}
	})
}

type interfaceAddress struct {
	prefix       netip.Prefix
	canBroadcast bool
}

func listInterfaceAddresses() (listed []interfaceAddress, err error) {
	interfaces, err := net.Interfaces()
	for _, networkInterface := range interfaces {
		if networkInterface.Flags&net.FlagUp == 0 {
			continue
		}
		addresses, err := networkInterface.Addrs()
		if err != nil {
			return nil, err
		}
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				listed = append(listed, interfaceAddress{prefix, networkInterface.Flags&net.FlagBroadcast != 0})
			}
		}
	}
	return listed, err
}

// selectAddresses returns up to maxLocalAddressCount usable addresses, those of IPv4 first, and the number of further ones.
func selectAddresses(addresses []interfaceAddress) (selected []interfaceAddress, omittedCount int) {
	usable := slices.DeleteFunc(slices.Clone(addresses), func(address interfaceAddress) bool {
		host := address.prefix.Addr()
		return !host.IsGlobalUnicast() && (!host.Is4() || !host.IsLinkLocalUnicast())
	})
	if len(usable) <= maxLocalAddressCount {
		return usable, 0
	}
	slices.SortStableFunc(usable, func(a, b interfaceAddress) int { return a.prefix.Addr().BitLen() - b.prefix.Addr().BitLen() })
	return usable[:maxLocalAddressCount], len(usable) - maxLocalAddressCount
}

func describeLocalNetwork(addresses []interfaceAddress, port uint16, searchesLANs bool) (local overlay.LocalNetwork) {
	for _, address := range addresses {
		host := address.prefix.Addr()
		if host.IsGlobalUnicast() {
			local.Addresses = append(local.Addresses, netip.AddrPortFrom(host, port))
		}
		isLAN := address.canBroadcast && host.Is4() && (host.IsPrivate() || host.IsLinkLocalUnicast()) && address.prefix.Bits() <= maxLANPrefixLength
		if !isLAN || !searchesLANs {
			continue
		}
		local.LANs = append(local.LANs, address.prefix)
		for _, port := range slices.Compact([]uint16{port, datadir.DefaultPort}) {
			local.BroadcastAddresses = append(local.BroadcastAddresses, netip.AddrPortFrom(computeBroadcastAddress(address.prefix), port))
		}
	}
	return local
}

// listAttachedSubnets returns the subnets of the broadcast interfaces on which a listener at listenAddress receives.
func listAttachedSubnets(addresses []interfaceAddress, listenAddress netip.Addr) (subnets []netip.Prefix) {
	for _, address := range addresses {
		if address.canBroadcast && (listenAddress.IsUnspecified() || address.prefix.Addr() == listenAddress) {
			subnets = append(subnets, address.prefix)
		}
	}
	return subnets
}

// listSiteSubnets returns the subnets of addresses that hold none of radioAddresses.
func listSiteSubnets(addresses []interfaceAddress, radioAddresses []netip.Addr) (subnets []netip.Prefix) {
	for _, address := range addresses {
		if !slices.ContainsFunc(radioAddresses, address.prefix.Contains) {
			subnets = append(subnets, address.prefix)
		}
	}
	return subnets
}

// computeBroadcastAddress returns the last address of an IPv4 subnet.
func computeBroadcastAddress(subnet netip.Prefix) netip.Addr {
	broadcast := subnet.Addr().As4()
	binary.BigEndian.PutUint32(broadcast[:], binary.BigEndian.Uint32(broadcast[:])|math.MaxUint32>>subnet.Bits())
	return netip.AddrFrom4(broadcast)
}
