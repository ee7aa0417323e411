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
	// PowerCutShareCount is Share.PowerCutShareCount.
	PowerCutShareCount int

	peerAssignments []assignment
	// powerCutAt is the time of the plan's first power loss, if PowerCutShareCount is not 0.
	powerCutAt time.Duration
	// portCount is the number of peers in the largest share.
	portCount int
}

// assignment is a peer's share, and its index among the peers of that share.
type assignment struct{ shareIndex, portOffset int32 }

// assignPeers distributes the peers of the plan's first power loss round-robin over the last PowerCutShareCount
// shares, and all other peers over the other shares.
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
	var steadyPeerCount, cutPeerCount int
	for index := range plan.Peers {
		firstShare, shareCount, assignedCount := 0, steadyCount, &steadyPeerCount
		if isCut[index] {
			firstShare, shareCount, assignedCount = steadyCount, l.PowerCutShareCount, &cutPeerCount
		}
		l.peerAssignments[index] = assignment{int32(firstShare + *assignedCount%shareCount), int32(*assignedCount / shareCount)}
		l.portCount = max(l.portCount, *assignedCount/shareCount+1)
		*assignedCount++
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
