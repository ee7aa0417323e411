package overlay

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

const (
	// banDuration limits the harm if a peer with faulty memory has sent one invalid envelope.
	banDuration = time.Hour
	// maxBanCount exceeds a quarter of the largest fleet. Above it, the oldest ban ends early.
	maxBanCount = 16384
)

// banList identifies a device by its link key, the only value that a handshake proves. A stolen or minted
// certificate can share the serial number of an honest device, and a minted one also its DeviceKey.
type banList struct {
	linkKeys banSet[[32]byte]
	// origins filters pings and descriptors, which carry no key, to save handshakes that would be refused.
	origins banSet[origin]
}

// origin includes the serial number, because honest peers share addresses with attackers behind carrier NAT.
type origin struct {
	address netip.AddrPort
	serial  uint32
}

type banSet[Key comparable] struct {
	expiries map[Key]time.Duration
	queue    []Key // the keys of expiries, oldest first
}

func (b *banSet[Key]) contains(now time.Duration, key Key) bool { return now < b.expiries[key] }

func (b *banSet[Key]) add(now time.Duration, key Key) {
	if b.contains(now, key) {
		return
	}
	for len(b.queue) > 0 && (len(b.queue) >= maxBanCount || !b.contains(now, b.queue[0])) {
		delete(b.expiries, b.queue[0])
		b.queue = b.queue[1:]
	}
	if b.expiries == nil {
		b.expiries = make(map[Key]time.Duration)
	}
	b.expiries[key], b.queue = now+banDuration, append(b.queue, key)
}

// Ban closes l and refuses its device for banDuration. The caller must have proof of misbehavior.
func (o *Overlay) Ban(now time.Duration, l *link.Link) {
	certificate := l.Certificate()
	o.bans.linkKeys.add(now, certificate.LinkKey)
	o.bans.origins.add(now, origin{l.Address(), certificate.Serial})
	l.Close(link.ReasonBanned)
	if c := o.book.findCandidate(certificate.Serial); c != nil && c.address == l.Address() {
		o.book.removeCandidate(c)
	}
}

// IsBanned reports whether a handshake with this device must be refused.
func (o *Overlay) IsBanned(now time.Duration, certificate *record.Certificate) bool {
	return o.bans.linkKeys.contains(now, certificate.LinkKey)
}
