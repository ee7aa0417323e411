package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// lanSuccessor is the peer with the next higher address in one LAN, or the lowest if there is none. The peers that answer
// first can form closed groups. So a peer that is cut off also links to its successor: that ring leads out of any group.
type lanSuccessor struct {
	candidate *candidate     // or nil
	proposed  netip.AddrPort // the nearest address that has answered since the last adoptSuccessors
}

// isNearerSuccessor reports whether a precedes b on the ring of addresses that starts after own. b may be the zero value.
func isNearerSuccessor(own netip.Addr, a, b netip.AddrPort) bool {
	if isHigher := own.Less(a.Addr()); b.IsValid() && isHigher != own.Less(b.Addr()) {
		return isHigher
	}
	return !b.IsValid() || a.Compare(b) < 0
}

func (o *Overlay) proposeSuccessor(address netip.AddrPort) {
	for index, subnet := range o.local.LANs {
		if s := &o.lan.successors[index]; subnet.Contains(address.Addr()) && isNearerSuccessor(subnet.Addr(), address, s.proposed) {
			s.proposed = address
		}
	}
}

// adoptSuccessors evaluates the answers once for each search. Answers are not authenticated, so the link to a
// replaced successor stays open; it is only not dialed again.
func (o *Overlay) adoptSuccessors(now time.Duration) {
	isDue := o.isDue(now, o.lan.adoptAt)
	for index, subnet := range o.local.LANs {
		s := &o.lan.successors[index]
		if s.candidate != nil && o.isLANPeerLost(s.candidate) {
			s.candidate = nil
		}
		if !isDue {
			continue
		}
		isNearer := s.proposed.IsValid() && (s.candidate == nil || isNearerSuccessor(subnet.Addr(), s.proposed, s.candidate.address))
		isKnown := slices.ContainsFunc(o.listPermanentCandidates(), func(c *candidate) bool { return c.address == s.proposed })
		if isNearer && !isKnown && o.isCutOff(now) {
			s.candidate = &candidate{descriptor: descriptor{address: s.proposed, serial: unknownSerial}}
		}
		s.proposed, o.lan.adoptAt = netip.AddrPort{}, wire.Never
	}
}

// listPermanentCandidates returns the pinned addresses and the selected peers of the LANs.
func (o *Overlay) listPermanentCandidates() []*candidate {
	candidates := slices.Concat(o.pinned, o.lan.candidates)
	for _, s := range o.lan.successors {
		if s.candidate != nil {
			candidates = append(candidates, s.candidate)
		}
	}
	return candidates
}
