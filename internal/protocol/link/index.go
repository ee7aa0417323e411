package link

import (
	"net/netip"
	"slices"
)

// indexAddress moves l to address in Endpoint.byAddress. An invalid address removes it.
func (l *Link) indexAddress(address netip.AddrPort) {
	index, old := l.endpoint.byAddress, l.indexedAddress
	if address == old {
		return
	}
	if index[old] = slices.DeleteFunc(index[old], func(other *Link) bool { return other == l }); len(index[old]) == 0 {
		delete(index, old)
	}
	if l.indexedAddress = address; address.IsValid() {
		index[address] = append(index[address], l)
	}
}

// FindFirstLink returns the first link, in the order of Links, that has address or serial and for which isMatch is true, or nil.
func (e *Endpoint) FindFirstLink(address netip.AddrPort, serial uint32, isMatch func(*Link) bool) (first *Link) {
	for _, links := range [...][]*Link{e.byAddress[address], e.bySerial[serial]} {
		for _, l := range links {
			if (first == nil || l.slot < first.slot) && isMatch(l) {
				first = l
			}
		}
	}
	return first
}

// CrowdedLinkCount is the number of links above which passes over all links are coalesced. Only witnesses reach it.
const CrowdedLinkCount = 1024
