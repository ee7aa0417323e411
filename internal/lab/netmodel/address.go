package netmodel

import (
	"encoding/binary"
	"net/netip"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Virtual addresses are in 10.0.0.0/8 and never reach a real network. The low 20 bits hold the peer's
// index. The next 4 bits and the port hold the number of its address changes.
const (
	addressPrefix  = 10 << 24
	peerIndexBits  = 20
	hostsPerPeer   = 16
	basePort       = 7400
	portsPerPeer   = 50_000
	firstNATPort   = 1024
	totalPortCount = 1 << 16
)

// GetAddress returns the public address of a peer at a time. Behind a symmetric NAT, other peers see
// other ports.
func GetAddress(plan *scenario.Plan, peerIndex int, at time.Duration) netip.AddrPort {
	changes := plan.Peers[peerIndex].AddressChanges
	changeCount := sort.Search(len(changes), func(index int) bool { return changes[index] > at })
	var host [4]byte
	binary.BigEndian.PutUint32(host[:], uint32(addressPrefix|(changeCount+1)%hostsPerPeer<<peerIndexBits|peerIndex))
	return netip.AddrPortFrom(netip.AddrFrom4(host), uint16(basePort+changeCount%portsPerPeer))
}

// ListBootstrapAddresses returns the addresses that every peer is configured with.
func ListBootstrapAddresses(plan *scenario.Plan) []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(plan.BootstrapPeers))
	for position, peerIndex := range plan.BootstrapPeers {
		addresses[position] = GetAddress(plan, peerIndex, plan.Start)
	}
	return addresses
}

// FindPeer returns the peer to which address is routed, whether or not it is that peer's current address.
func FindPeer(plan *scenario.Plan, address netip.AddrPort) (peerIndex int, found bool) {
	if !address.Addr().Unmap().Is4() {
		return 0, false
	}
	host := getHost(address)
	peerIndex = int(host % (1 << peerIndexBits))
	return peerIndex, host&0xff000000 == addressPrefix && peerIndex < len(plan.Peers)
}

func getHost(address netip.AddrPort) uint32 {
	host := address.Addr().As4()
	return binary.BigEndian.Uint32(host[:])
}

// packAddress returns an IPv4 address and port as a compact map key.
func packAddress(address netip.AddrPort) uint64 {
	return uint64(getHost(address))<<16 | uint64(address.Port())
}
