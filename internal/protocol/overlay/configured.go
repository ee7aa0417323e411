package overlay

import (
	"net/netip"
	"slices"
	"time"
)

// IsConfigured reports whether address is a bootstrap or pinned address.
func (o *Overlay) IsConfigured(address netip.AddrPort) bool {
	hasAddress := func(c *candidate) bool { return c.address == address }
	return slices.ContainsFunc(o.discovery.bootstrap, hasAddress) || slices.ContainsFunc(o.pinned, hasAddress)
}

// IsOwnAddressConfigured reports whether a bootstrap or pinned address has led to this peer itself.
func (o *Overlay) IsOwnAddressConfigured() bool {
	isOwn := func(c *candidate) bool { return c.serial == o.config.Certificate.Serial }
	return slices.ContainsFunc(o.discovery.bootstrap, isOwn) || slices.ContainsFunc(o.pinned, isOwn)
}

// VisitBootstrap queries as many bootstrap peers as a first join does.
func (o *Overlay) VisitBootstrap(now time.Duration) {
	o.startRound(joinAnswerCount)
	o.wakeAt(now)
}
