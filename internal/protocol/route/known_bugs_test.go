package route

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// A Router chooses UDP or TCP once for all contacts, so one address that answers by UDP decides for the others.

var privateWitness = netip.MustParseAddrPort("10.9.0.1:7450")

// checkDial pings the silent address for 30 s, and returns a violation unless a tunnel to it is dialing or open by then.
func (f *fixture) checkDial(silent netip.AddrPort, afterPing func()) error {
	if f.repeatPings(silent, 30*time.Second, afterPing); !f.tunnels[silent] {
		return errors.New("a contact that is silent on UDP has no tunnel after 30 s")
	}
	return nil
}

func TestPinnedSiteNeighborPreventsNoTunnelToAPrivateWitness(t *testing.T) {
	f := newFixture()
	f.SetContacts([]netip.AddrPort{privateWitness, sitePeer})
	knownbug.ExpectFailure(t, "B2008", f.checkDial(privateWitness, func() { f.HandleUDP(f.now, sitePeer, pong) }))
}

func TestNeighborBehindTheSameFirewallPreventsNoTunnel(t *testing.T) {
	f := newFixture()
	f.SetContacts([]netip.AddrPort{privateWitness})
	f.links[sitePeer] = true
	knownbug.ExpectFailure(t, "B2009", f.checkDial(privateWitness, nil))
}

func TestPublicWitnessHidesNoPrivateOne(t *testing.T) {
	f := newFixture()
	f.SetContacts([]netip.AddrPort{contact, privateWitness})
	knownbug.ExpectFailure(t, "B2010", f.checkDial(privateWitness, nil))
}

func TestWitnessWithUDPPreventsNoTunnelToAnother(t *testing.T) {
	f := newFixture()
	f.SetContacts([]netip.AddrPort{contact, hub})
	knownbug.ExpectFailure(t, "B2011", f.checkDial(hub, func() { f.HandleUDP(f.now, contact, pong) }))
}

func TestTunnelThatAnswersNoSessionDataIsDialedAgain(t *testing.T) {
	f := newTunneledFixture(t)
	f.links[contact] = true
	for end := f.now + 2*StallTimeout; f.now < end; f.now += time.Second {
		f.Send(f.now, contact, data)
	}
	var violation error
	if f.dialCount == 1 {
		violation = errors.New("a tunnel that has been silent for twice StallTimeout is still in use")
	}
	knownbug.ExpectFailure(t, "B1613", violation)
}
