package overlay

import (
	"net/netip"
	"slices"
	"time"
)

// RetryAddress discards the failures of address, whose attempts have timed out while its tunnel was opening.
func (o *Overlay) RetryAddress(now time.Duration, address netip.AddrPort) {
	for _, c := range slices.Concat(o.book.candidates, o.discovery.bootstrap, o.pinned) {
		if c.address == address {
			c.failureCount = 0
		}
	}
	o.wakeAt(now)
}

// SendProbe sends a ping that belongs to no attempt, so its pong has no effect here.
func (o *Overlay) SendProbe(to netip.AddrPort) {
	who := applicant{serial: o.config.Certificate.Serial, class: getApplicantClass(o.access)}
	o.sendPings(&attempt{candidate: &candidate{}, address: to, nonce: o.config.Random.Uint32(), applicant: who, wasContacted: true})
}
