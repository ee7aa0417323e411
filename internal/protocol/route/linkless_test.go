package route

import (
	"net/netip"
	"testing"
	"time"
)

func (f *fixture) acceptTunnel(host byte, port int) netip.AddrPort {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, host}), uint16(port))
	if f.now += time.Millisecond; f.HandleAccepted(f.now, ConnectionID{Address: address}) {
		f.tunnels[address] = true
	}
	return address
}

func TestTunnelsWithoutALinkAreLimitedAtTheLargestSource(t *testing.T) {
	f := newFixture()
	station, linked := f.acceptTunnel(1, 1), f.acceptTunnel(2, 1)
	f.links[linked] = true
	for port := range 2 * maxLinklessCount {
		f.acceptTunnel(2, 2+port)
	}
	if len(f.tunnels) != maxLinklessCount+1 || !f.tunnels[station] || !f.tunnels[linked] {
		t.Errorf("%d tunnels, expected %d, with the linked one (%t) and that of another source (%t)", len(f.tunnels), maxLinklessCount+1, f.tunnels[linked], f.tunnels[station])
	}
}

func TestFloodClosesOnlyATunnelWithoutALink(t *testing.T) {
	for _, hasLink := range []bool{false, true} {
		f := newFixture()
		address := f.acceptTunnel(1, 1)
		if hasLink {
			f.links[address] = true
		}
		for count := 0; count < 2*linklessMessageBurst && f.tunnels[address]; count++ {
			f.HandleTunneled(f.now, ConnectionID{Address: address}, make([]byte, 100))
		}
		if f.tunnels[address] != hasLink {
			t.Errorf("link %t: the tunnel is open: %t", hasLink, f.tunnels[address])
		}
	}
}
