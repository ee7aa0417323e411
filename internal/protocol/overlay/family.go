package overlay

import (
	"net/netip"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A handshake proves one address of a peer. A public peer with both IPv4 and IPv6 also states an alternate address in the
// other family. That is only a claim, so it is passed on only to peers that cannot use the proven one.

func isSameFamily(a, b netip.AddrPort) bool { return a.Addr().Is4() == b.Addr().Is4() }

// findAlternateAddress returns a local address in the other family than that of l, or the zero value. A private address
// counts only if l is in a private network too, because it usually belongs to a LAN without a route to the fleet.
func (o *Overlay) findAlternateAddress(l *link.Link) (alternate netip.AddrPort) {
	for _, address := range o.local.Addresses {
		if isSameFamily(address, l.Address()) || isLocal(address) && !isLocal(l.Address()) {
			continue
		}
		if !alternate.IsValid() || isLocal(alternate) && !isLocal(address) {
			alternate = address
		}
	}
	return alternate
}

// hasBothFamilies reports whether this peer can use addresses in the other family than that of l.
func (o *Overlay) hasBothFamilies(l *link.Link) bool {
	for _, observation := range o.nat.observations {
		if observation.address.IsValid() && !isSameFamily(observation.address, l.Address()) {
			return true
		}
	}
	return o.findAlternateAddress(l).IsValid()
}

// appendAlternateAddress adds the optional last field of a query or a welcome.
func (o *Overlay) appendAlternateAddress(encoded []byte, l *link.Link) []byte {
	if alternate := o.findAlternateAddress(l); alternate.IsValid() && !o.config.Link.NAT {
		return wire.AppendAddrPort(encoded, alternate)
	}
	return encoded
}

// readAlternateAddress stores the field of appendAlternateAddress in state.
func readAlternateAddress(reader *wire.Reader, state *linkState) {
	if reader.Len() == 0 {
		return
	}
	address, proven := reader.AddrPort(), state.link.Address()
	if reader.Err() == nil && !isSameFamily(address, proven) && isUsableAddress(address, proven) {
		state.alternate = &address
	}
}

// addressFamilies is a set of IP versions. The zero value has both.
type addressFamilies struct{ lacksIPv4, lacksIPv6 bool }

// getQueryFamilies returns the families that the sender of a query can use.
func getQueryFamilies(l *link.Link, flags byte) addressFamilies {
	hasBoth, isIPv4 := flags&queryBothFamilies != 0, l.Address().Addr().Is4()
	return addressFamilies{lacksIPv4: !hasBoth && !isIPv4, lacksIPv6: !hasBoth && isIPv4}
}

// adaptDescriptor returns d with an address in one of the families. alternate may be nil.
func (f addressFamilies) adaptDescriptor(d descriptor, alternate *netip.AddrPort) (adapted descriptor, isUsable bool) {
	if isIPv4 := d.address.Addr().Is4(); isIPv4 && !f.lacksIPv4 || !isIPv4 && !f.lacksIPv6 {
		return d, true
	}
	if alternate == nil || len(d.rendezvous) > 0 || isSameFamily(*alternate, d.address) {
		return d, false
	}
	d.address = *alternate
	return d, true
}

// findLinkedAlternate returns the alternate address of a peer that has a link, or nil.
func (o *Overlay) findLinkedAlternate(serial uint32) *netip.AddrPort {
	if l := o.config.Endpoint.FindLink(serial); l != nil && o.links.Get(l) != nil {
		return o.links.Get(l).alternate
	}
	return nil
}
