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

// IsOnSite reports whether a station reaches address without its radio. A pinned peer may lie behind the site's own router.
func (o *Overlay) IsOnSite(address netip.AddrPort) bool {
	isPinned := slices.ContainsFunc(o.pinned, func(c *candidate) bool { return c.address == address })
	return o.isOnLAN(address) || isPinned && !o.IsBootstrapAddress(address) ||
		slices.ContainsFunc(o.local.SiteSubnets, func(subnet netip.Prefix) bool { return subnet.Contains(address.Addr()) })
}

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
