package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A station of a radio cell is confined: it has no neighbors beyond its site, registers nowhere, and only visits its witnesses.

// A dial of a witness sends two initiations.
const (
	confinedRoundTrip   = 2 * time.Second
	confinedDialTimeout = 10 * time.Second
)

// IsConfined reports whether the peer is such a station.
func (o *Overlay) IsConfined() bool { return o.config.GetAirTime != nil }

// GetAirTime returns the earliest time, not before now, at which the peer may ask or visit a witness.
func (o *Overlay) GetAirTime(now time.Duration) time.Duration {
	if !o.IsConfined() {
		return now
	}
	return o.config.GetAirTime(now)
}

// IsOnLAN reports whether address is in one of LocalNetwork.LANs.
func (o *Overlay) IsOnLAN(address netip.AddrPort) bool { return o.isOnLAN(address) }

// IsBootstrapAddress reports whether address is that of a bootstrap peer.
func (o *Overlay) IsBootstrapAddress(address netip.AddrPort) bool {
	return slices.ContainsFunc(o.discovery.bootstrap, func(c *candidate) bool { return c.address == address })
}

// maintainConfinedLinks replaces maintainLinks.
func (o *Overlay) maintainConfinedLinks(now time.Duration) {
	o.search.speedUpAt = wire.Never
	o.advanceAttempts(now)
	o.searchLAN(now)
	o.connectPinned(now)
	o.endVisits(now)
}
