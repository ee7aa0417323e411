package peer

import (
	"iter"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// GetAccessEstimate returns the current estimate of this peer's access link.
func (p *Peer) GetAccessEstimate() link.AccessEstimate { return p.endpoint.GetAccessEstimate() }

// ListLinkAddresses yields the remote address of each link, and whether the link leaves the site and is responsive.
func (p *Peer) ListLinkAddresses() iter.Seq2[netip.AddrPort, bool] {
	return func(yield func(netip.AddrPort, bool) bool) {
		for l := range p.endpoint.Links() {
			if !yield(l.Address(), l.IsResponsive() && !l.IsLocal()) {
				return
			}
		}
	}
}

// SetTunneled reports a change of the path; see link.Endpoint.SetTunneled.
func (p *Peer) SetTunneled(now time.Duration, isTunneled bool) {
	p.setTime(now)
	p.config.Logger.Info("path changed", "tunneled", isTunneled)
	p.endpoint.SetTunneled(now, isTunneled)
}

// RetryAddress reports that a tunnel to address has opened.
func (p *Peer) RetryAddress(now time.Duration, address netip.AddrPort) {
	p.setTime(now)
	p.overlay.RetryAddress(now, address)
}

// SendProbe sends a ping, which any peer of the network answers.
func (p *Peer) SendProbe(now time.Duration, to netip.AddrPort) {
	p.setTime(now)
	p.overlay.SendProbe(to)
}
