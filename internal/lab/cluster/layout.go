package cluster

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// layout maps peers to shares and real addresses. Call assignPeers before any other method.
type layout struct {
	// RunID separates the packets of runs that use the same ports.
	RunID uint32
	// Hosts holds the address and the first port of each share. The share's peers use consecutive UDP ports.
	Hosts []netip.AddrPort
	// Ports, if not nil, holds each peer's port instead.
	Ports []uint16
	// PowerCutShareCount and HasWitnessShares are those of Share.
	PowerCutShareCount int
	HasWitnessShares   bool

	peerAssignments []assignment
	// powerCutAt is the time of the plan's first power loss, if PowerCutShareCount is not 0.
	powerCutAt time.Duration
	// portCount is the number of peers in the largest share.
	portCount int
}

// assignment is a peer's share, and its index among the peers of that share.
type assignment struct{ shareIndex, portOffset int32 }

// assignPeers distributes the peers of the plan's first power loss round-robin over the last PowerCutShareCount
// shares, and all other peers over the other shares. With HasWitnessShares, each witness first takes a share of its
// range for itself.
func (l *layout) assignPeers(plan *scenario.Plan) error {
	isCut, steadyCount := make([]bool, len(plan.Peers)), len(l.Hosts)-l.PowerCutShareCount
	if l.PowerCutShareCount < 0 || steadyCount < 1 {
		return fmt.Errorf("%d of %d shares are to lose power, expected 0 to %d", l.PowerCutShareCount, len(l.Hosts), len(l.Hosts)-1)
	}
	if l.PowerCutShareCount > 0 {
		isPowerLoss := func(action scenario.Action) bool {
			return action.Type == scenario.ActionStop && action.Mode == scenario.StopPowerLoss
		}
		first := slices.IndexFunc(plan.Actions, isPowerLoss)
		if first < 0 {
			return fmt.Errorf("%d shares are to lose power, but scenario %s stops no peer with power_loss", l.PowerCutShareCount, plan.Scenario.Name)
		}
		l.powerCutAt = plan.Actions[first].At
		for _, action := range plan.Actions {
			isCut[action.Peer] = isCut[action.Peer] || isPowerLoss(action) && action.At == l.powerCutAt
		}
	}
	l.peerAssignments = make([]assignment, len(plan.Peers))
	type shareRange struct{ firstShare, shareCount, peerCount int }
	rangesByCut := map[bool]*shareRange{false: {0, steadyCount, 0}, true: {steadyCount, l.PowerCutShareCount, 0}}
	var isolatedPeers, otherPeers []int
	for index := range plan.Peers {
		if l.HasWitnessShares && slices.Contains(plan.BootstrapPeers, index) {
			isolatedPeers = append(isolatedPeers, index)
		} else {
			otherPeers = append(otherPeers, index)
		}
	}
	for position, index := range slices.Concat(isolatedPeers, otherPeers) {
		shares := rangesByCut[isCut[index]]
		if shares.shareCount == 0 {
			return fmt.Errorf("no share is left for peer %d, because each of the %d witnesses takes one; add hosts", index, len(isolatedPeers))
		}
		portOffset := shares.peerCount / shares.shareCount
		l.peerAssignments[index] = assignment{int32(shares.firstShare + shares.peerCount%shares.shareCount), int32(portOffset)}
		l.portCount = max(l.portCount, portOffset+1)
		if position < len(isolatedPeers) {
			shares.firstShare, shares.shareCount = shares.firstShare+1, shares.shareCount-1
		} else {
			shares.peerCount++
		}
	}
	return nil
}

func (l *layout) findShare(peerIndex int) int { return int(l.peerAssignments[peerIndex].shareIndex) }

// losesPower reports whether the machine of a share loses power at powerCutAt.
func (l *layout) losesPower(shareIndex int) bool {
	return shareIndex >= len(l.Hosts)-l.PowerCutShareCount
}

func (l *layout) getPeerAddress(peerIndex int) netip.AddrPort {
	host := l.Hosts[l.findShare(peerIndex)]
	if l.Ports != nil {
		return netip.AddrPortFrom(host.Addr(), l.Ports[peerIndex])
	}
	return netip.AddrPortFrom(host.Addr(), host.Port()+uint16(l.peerAssignments[peerIndex].portOffset))
}

// getListenAddress returns what to bind so as to receive at address. On several machines that is every local
// address, because a machine may resolve its own name differently from the others.
func (l *layout) getListenAddress(address netip.AddrPort) netip.AddrPort {
	if slices.ContainsFunc(l.Hosts, func(host netip.AddrPort) bool { return !host.Addr().IsLoopback() }) {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port()) // Go binds both address families.
	}
	return address
}
