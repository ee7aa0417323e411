package route

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// Anyone can open a tunnel. These limits apply to the accepted ones that carry no authenticated link.
const (
	// maxLinklessCount bounds their memory, which is about 56 KiB each.
	maxLinklessCount = 512
	// Messages per second, and their burst, on one of them. Handshakes and the exchanges of a start need a few.
	linklessMessageRate, linklessMessageBurst = 20, 200
)

// limitLinklessTunnels makes room for one more. It closes the oldest one of the source that has the most.
func (r *Router) limitLinklessTunnels() {
	if len(r.inbound) < maxLinklessCount {
		return
	}
	hasLink := make(map[netip.AddrPort]bool, len(r.inbound))
	for address := range r.core.ListLinkAddresses() {
		hasLink[address] = true
	}
	var addresses []netip.AddrPort
	counts := map[netip.Prefix]int{}
	for address := range r.inbound {
		if !hasLink[address] {
			addresses = append(addresses, address)
			counts[getSourcePrefix(address.Addr())]++
		}
	}
	if len(addresses) < maxLinklessCount {
		return
	}
	r.closeInbound(slices.MinFunc(addresses, func(a, b netip.AddrPort) int {
		return cmp.Or(cmp.Compare(counts[getSourcePrefix(b.Addr())], counts[getSourcePrefix(a.Addr())]), cmp.Compare(r.inbound[a].usedAt, r.inbound[b].usedAt), a.Compare(b))
	}))
}

// admitMessage closes the tunnel at address, and returns false, if that exceeds its rate before it has had a link.
func (r *Router) admitMessage(now time.Duration, address netip.AddrPort, tunnel *inbound) bool {
	if tunnel.hasLink || tunnel.linklessBudget.Take(now, 1) {
		return true
	}
	for linked := range r.core.ListLinkAddresses() { // The last sweep may have preceded the handshake.
		if linked == address {
			tunnel.hasLink = true
			return true
		}
	}
	r.closeInbound(address)
	return false
}
