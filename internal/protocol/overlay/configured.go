package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// Contact is a bootstrap or pinned address.
type Contact struct {
	Address netip.AddrPort
	// Link, in either direction, leads to the device that has answered at Address. It may be nil.
	Link *link.Link
	// IsOwn means that Address has led to this peer itself, or is an argument of SetOwnAddresses.
	IsOwn, IsConnecting bool
	// IsFailing means that there is no Link, and that the last attempt has failed.
	IsFailing bool
}

// ListContacts returns the configured addresses.
func (o *Overlay) ListContacts() (bootstrap, pinned []Contact) {
	describe := func(candidates []*candidate) (contacts []Contact) {
		for _, c := range candidates {
			contact := Contact{Address: c.address, IsOwn: c.isOwn, IsConnecting: o.isAttempting(c.address) && o.findWaitingAttempt(c.address) == nil}
			if state := o.findConfiguredLink(c); state != nil {
				contact.Link, contact.IsOwn = state.link, false
			}
			contact.IsOwn = contact.IsOwn || slices.Contains(o.discovery.ownAddresses, c.address)
			contact.IsFailing = contact.Link == nil && c.failureCount > 0
			contacts = append(contacts, contact)
		}
		return contacts
	}
	return describe(o.discovery.bootstrap), describe(o.pinned)
}

// SetOwnAddresses names the configured addresses that stand for this peer, even if it cannot reach itself there.
func (o *Overlay) SetOwnAddresses(addresses []netip.AddrPort) { o.discovery.ownAddresses = addresses }

// HasPongSince reports whether a configured address has answered a ping at or after since.
func (o *Overlay) HasPongSince(address netip.AddrPort, since time.Duration) bool {
	hasPong := func(c *candidate) bool { return c.address == address && c.heardAt != 0 && c.heardAt >= since }
	return slices.ContainsFunc(o.discovery.bootstrap, hasPong) || slices.ContainsFunc(o.pinned, hasPong)
}

// VisitContact starts to open a link to a configured address that has none. The link stays while Config.IsWitnessing.
// The result is false if another attempt is in progress, or the remote peer has deferred the last one.
func (o *Overlay) VisitContact(now time.Duration, address netip.AddrPort) bool {
	isUnused := func(c *candidate) bool { return c.address == address && !c.inUse && !o.isAttempting(address) }
	if a := o.findWaitingAttempt(address); a != nil { // It would wait until the downlink is idle.
		o.dialCandidate(now, a)
	} else if index := slices.IndexFunc(o.pinned, isUnused); index >= 0 {
		o.startAttempt(now, o.pinned[index], rolePinned)
	} else if index := slices.IndexFunc(o.discovery.bootstrap, isUnused); index >= 0 && now >= o.getDialTime(now, address, roleWitness) {
		o.startAttempt(now, o.discovery.bootstrap[index], roleWitness)
	} else {
		return false
	}
	return true
}

// findWaitingAttempt returns the attempt at address that has a pong but no room for its handshake, or nil.
func (o *Overlay) findWaitingAttempt(address netip.AddrPort) *attempt {
	for _, a := range o.attempts {
		if a.address == address && a.hasPong && !a.isDialing {
			return a
		}
	}
	return nil
}

// KnowsOtherPeer reports whether this peer has a link to, or the address of, any peer but the remote end of l.
func (o *Overlay) KnowsOtherPeer(l *link.Link) bool {
	serial := l.Certificate().Serial
	for other := range o.links.All() {
		if other.Certificate().Serial != serial {
			return true
		}
	}
	return slices.ContainsFunc(o.book.candidates, func(c *candidate) bool { return c.serial != serial })
}

func (o *Overlay) isWitnessing(now time.Duration, l *link.Link) bool {
	return o.config.IsWitnessing != nil && o.config.IsWitnessing(now, l)
}

// SendSignal sends a signal of another package. The reachability tests must know every address that this peer contacts.
func (o *Overlay) SendSignal(to netip.AddrPort, payload []byte) { o.sendSignal(to, payload) }
