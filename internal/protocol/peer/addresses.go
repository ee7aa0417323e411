package peer

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// SetLocalNetwork tells the peer the interfaces on which it listens. Without it, the peer searches no LAN.
func (p *Peer) SetLocalNetwork(now time.Duration, local overlay.LocalNetwork) {
	p.setTime(now)
	p.overlay.SetLocalNetwork(now, local)
}

// SetContactEntries replaces the configured addresses, for host names that resolve after the start.
func (p *Peer) SetContactEntries(now time.Duration, entries witness.Entries) {
	p.setTime(now)
	p.config.ContactEntries = entries
	p.updateContacts(now)
}

// ListFailingContacts returns the bootstrap and pinned addresses that have stopped answering.
func (p *Peer) ListFailingContacts() (addresses []netip.AddrPort) {
	for _, contact := range slices.Concat(p.overlay.ListContacts()) {
		if contact.IsFailing {
			addresses = append(addresses, contact.Address)
		}
	}
	return addresses
}

// HasNeighbors reports whether any link carries broadcast.
func (p *Peer) HasNeighbors() bool {
	return p.overlay.NeighborCount() > 0 || p.cell.station != nil && p.cell.station.GetLink(p.now) != nil
}
