package overlay

import (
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

// banList holds identities, never addresses: honest peers share addresses with attackers behind carrier NAT.
type banList struct {
	expiries map[uint32]time.Duration // by serial number
	queue    []uint32                 // the keys of expiries, oldest first
}

func (b *banList) contains(now time.Duration, serial uint32) bool { return now < b.expiries[serial] }

func (b *banList) add(now time.Duration, serial uint32) {
	if b.contains(now, serial) {
		return
	}
	for len(b.queue) > 0 && (len(b.queue) >= maxBanCount || !b.contains(now, b.queue[0])) {
		delete(b.expiries, b.queue[0])
		b.queue = b.queue[1:]
	}
	if b.expiries == nil {
		b.expiries = make(map[uint32]time.Duration)
	}
	b.expiries[serial], b.queue = now+banDuration, append(b.queue, serial)
}

// Ban refuses an identity for banDuration and closes its link. The caller must have proof of misbehavior.
func (o *Overlay) Ban(now time.Duration, certificate *record.Certificate) {
	o.bans.add(now, certificate.Serial)
	if l := o.config.Endpoint.FindLink(certificate.Serial); l != nil {
		l.Close(link.ReasonBanned)
	}
	if c := o.book.findCandidate(certificate.Serial); c != nil {
		o.book.removeCandidate(c)
	}
}

// IsBanned reports whether a handshake with this identity must be refused.
func (o *Overlay) IsBanned(now time.Duration, certificate *record.Certificate) bool {
	return o.bans.contains(now, certificate.Serial)
}
