package overlay

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// A peer keeps links to lanLinkCount peers of its LAN: the first that answer. See also lanSuccessor.
	lanLinkCount = 3
	// maxLANInboundCount links from the LAN are admitted without a slot.
	maxLANInboundCount = 16
	// maxLANFailureCount failures free a LAN peer's entry for another.
	maxLANFailureCount = 3
	// While entries are free, the delay between searches doubles within these limits.
	minLANSearchDelay = time.Second
	maxLANSearchDelay = 5 * time.Minute
	// maxCutOffSearchDelay replaces maxLANSearchDelay while isCutOff. It leaves most of a deadline after a LAN has healed.
	maxCutOffSearchDelay = 8 * time.Second
)

// LocalNetwork describes the network interfaces on which a peer listens.
type LocalNetwork struct {
	Addresses []netip.AddrPort
	// LANs are the subnets in which to look for peers, by sending to BroadcastAddresses. Each holds this host's address, unmasked.
	LANs               []netip.Prefix
	BroadcastAddresses []netip.AddrPort
	// SiteSubnets are those of all interfaces but the radio's at a station of a cell, whether they are searched or not.
	SiteSubnets []netip.Prefix
	// AttachedSubnets are those of the broadcast interfaces on which the peer listens, whether they are searched or not.
	AttachedSubnets []netip.Prefix
	// HasContacts means that a bootstrap or pinned address is configured, even if it has not been resolved yet.
	HasContacts bool
}

// lanDiscovery finds peers that stay reachable when the site loses its uplink. They are treated like pinned peers,
// except that they are never witnesses.
type lanDiscovery struct {
	candidates            []*candidate
	successors            []lanSuccessor // one for each of LocalNetwork.LANs
	nonce                 uint32
	searchAt, searchDelay time.Duration
	// cutOffSearchAt replaces a later searchAt while isCutOff.
	cutOffSearchAt time.Duration
	adoptAt        time.Duration // see adoptSuccessors
}

// SetLocalNetwork must be called again when the interfaces change.
func (o *Overlay) SetLocalNetwork(now time.Duration, local LocalNetwork) {
	o.local, o.lan.searchAt, o.lan.searchDelay = local, now, 0
	o.lan.successors = make([]lanSuccessor, len(local.LANs))
	o.wakeAt(now)
}

func (o *Overlay) isOnLAN(address netip.AddrPort) bool {
	return slices.ContainsFunc(o.local.LANs, func(subnet netip.Prefix) bool { return subnet.Contains(address.Addr()) })
}

// IsOnAttachedSubnet reports whether address is in a subnet of this host. One that holds a bootstrap peer is the fleet's network.
func (o *Overlay) IsOnAttachedSubnet(address netip.AddrPort) bool {
	return slices.ContainsFunc(o.local.AttachedSubnets, func(subnet netip.Prefix) bool {
		isInSubnet := func(c *candidate) bool { return subnet.Contains(c.address.Addr()) }
		return subnet.Contains(address.Addr()) && !slices.ContainsFunc(o.discovery.bootstrap, isInSubnet)
	})
}

// isInsideSite reports whether the path to address bypasses the uplink, and so says nothing about rates, NAT or reachability.
// A LAN that holds a contact is the fleet's network, not a site.
func (o *Overlay) isInsideSite(address netip.AddrPort) bool {
	contacts := o.discovery.bootstrap
	if len(contacts) == 0 {
		contacts = o.pinned
	}
	return o.local.HasContacts && o.isOnLAN(address) && !slices.ContainsFunc(contacts, func(c *candidate) bool { return o.isOnLAN(c.address) })
}

// IsIsolated reports whether the peer has no neighbor outside its site.
func (o *Overlay) IsIsolated() bool { return o.neighborCount == o.siteNeighborCount }

// HasOnlyDiscoveredLANNeighbors reports whether the peer is isolated, and none of its neighbors is a pinned gateway.
func (o *Overlay) HasOnlyDiscoveredLANNeighbors() bool {
	return o.neighborCount > 0 && o.IsIsolated() && !slices.ContainsFunc(o.pinned, func(c *candidate) bool { return o.findConfiguredLink(c) != nil })
}

// hasLANSlot reports whether a peer at address may have a link that takes no ordinary slot. own is that link, if it exists.
func (o *Overlay) hasLANSlot(address netip.AddrPort, own *link.Link) bool {
	if !o.isOnLAN(address) {
		return false
	}
	inboundCount := 0
	for l, state := range o.links.All() {
		inboundCount += int(encodeBool(l != own && state.role == roleInbound && o.isOnLAN(l.Address())))
	}
	return inboundCount < maxLANInboundCount
}

// isCutOff reports whether the peer is isolated, and no checkpoint shows that its site neighbors lead to a witness.
func (o *Overlay) isCutOff(now time.Duration) bool {
	return o.IsIsolated() && (o.health.proofAt == 0 || o.isDue(now, o.health.proofAt+maxTotalSilence))
}

func (o *Overlay) isLANPeerLost(c *candidate) bool {
	return !c.inUse && (c.failureCount >= maxLANFailureCount || c.isOwn || !o.isOnLAN(c.address))
}

func (o *Overlay) searchLAN(now time.Duration) {
	lan := &o.lan
	lan.candidates = slices.DeleteFunc(lan.candidates, func(c *candidate) bool {
		isLost := o.isLANPeerLost(c)
		if isLost {
			lan.searchAt, lan.searchDelay = min(lan.searchAt, now+urgentRetryDelay), 0
		}
		return isLost
	})
	if len(o.local.BroadcastAddresses) == 0 {
		return
	}
	o.adoptSuccessors(now)
	isCutOff := o.isCutOff(now)
	if isCutOff {
		lan.searchAt = min(lan.searchAt, lan.cutOffSearchAt)
	}
	if len(lan.candidates) == lanLinkCount && !isCutOff || !o.isDue(now, lan.searchAt) {
		return
	}
	lan.nonce, lan.searchDelay = o.config.Random.Uint32(), min(max(2*lan.searchDelay, minLANSearchDelay), maxLANSearchDelay)
	lan.searchAt, lan.cutOffSearchAt = now+o.addJitter(lan.searchDelay), now+o.addJitter(maxCutOffSearchDelay)
	lan.adoptAt = now + minLANSearchDelay/2
	o.wakeAt(min(lan.adoptAt, lan.searchAt))
	for _, address := range o.local.BroadcastAddresses {
		o.sendSignal(address, binary.BigEndian.AppendUint32([]byte{signalLANSearch}, lan.nonce))
	}
}

// handleLANSearch ignores this peer's own broadcast, which it receives too.
func (o *Overlay) handleLANSearch(now time.Duration, from netip.AddrPort, nonce uint32) {
	if nonce != o.lan.nonce && o.isOnLAN(from) && o.signalBudget.Take(now, 1) && o.hasLANSlot(from, nil) {
		o.sendSignal(from, binary.BigEndian.AppendUint32([]byte{signalLANAnswer}, nonce))
	}
}

func (o *Overlay) handleLANAnswer(now time.Duration, from netip.AddrPort, nonce uint32) {
	lan, hasAddress := &o.lan, func(c *candidate) bool { return c.address == from }
	if nonce != lan.nonce || !o.isOnLAN(from) {
		return
	}
	o.proposeSuccessor(from)
	if len(lan.candidates) == lanLinkCount || slices.ContainsFunc(o.listPermanentCandidates(), hasAddress) {
		return
	}
	lan.candidates = append(lan.candidates, &candidate{descriptor: descriptor{address: from, serial: unknownSerial}})
	o.wakeAt(now)
}
