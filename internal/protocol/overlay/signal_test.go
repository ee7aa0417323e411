package overlay

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// reflectPing hands n the ping of its own attempt, as anybody who has seen that ping can.
func (n *node) reflectPing(from netip.AddrPort, a *attempt) {
	n.HandleSignal(n.fleet.getTime(), from, ping{a.nonce, a.applicant}.appendTo([]byte{signalPing}))
	n.flush()
}

// One reflected packet made a peer regard a configured address as its own until the next restart.
func TestReflectedPingDoesNotDisableAConfiguredAddress(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name     string
		options  []string
		isPinned bool
		timeout  time.Duration
	}{
		{"pinned", nil, true, 2 * time.Minute},
		{"bootstrap of a peer behind NAT", []string{"nat"}, false, 5 * time.Minute},
		{"bootstrap of a public peer", nil, false, 3 * time.Hour},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScenario(2, newGroup("seed", 1, 1, cellularLink), newGroup("victim", 1, 0, lteMLink, test.options...))
			f := newFleet(t, s)
			f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
			f.runUntil(0)
			seed, victim := f.nodes[0], f.nodes[1]
			bootstrap, pinned := []netip.AddrPort{seed.getAddress()}, []netip.AddrPort(nil)
			if test.isPinned {
				bootstrap, pinned = pinned, bootstrap
			}
			victim.SetBootstrap(f.getTime(), bootstrap, pinned)
			victim.HandleTimer(f.getTime())
			victim.reflectPing(seed.getAddress(), victim.attempts[0])
			f.runUntil(test.timeout)
			f.requireConnected(f.nodes)
		})
	}
}

// A rendezvous peer sees the nonce of an attempt, so it or an accomplice can answer in the candidate's place.
func TestHostileRendezvousCannotRemoveACandidate(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"echo", "pong", "pong of an accomplice"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, newScenario(2, newGroup("hostile", 2, 1, wiredLink), newGroup("victim", 1, 0, cellularLink)))
			f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
			f.runUntil(0)
			rendezvous, sender, victim := f.nodes[0].getAddress(), f.nodes[0].getAddress(), f.nodes[2]
			if name == "pong of an accomplice" {
				sender = f.nodes[1].getAddress()
			}
			honest := descriptor{address: netip.MustParseAddrPort("10.200.0.1:7400"), serial: 99, stratum: stratumNAT, rendezvous: []netip.AddrPort{rendezvous}}
			c := victim.book.addDescriptor(honest, sourceLocal, true, gossipQuota)
			victim.startAttempt(f.getTime(), c, roleChosen)
			if a := victim.attempts[0]; name == "echo" {
				victim.reflectPing(sender, a)
			} else {
				victim.HandleSignal(f.getTime(), sender, append(binary.BigEndian.AppendUint32([]byte{signalPong}, a.nonce), 1))
				victim.flush()
			}
			f.runUntil(10 * time.Second)
			if isKept := slices.Contains(victim.book.candidates, c); !isKept || c.serial != honest.serial || c.address != honest.address {
				t.Errorf("candidate in the book: %v, serial %d, address %v; expected true, %d, %v", isKept, c.serial, c.address, honest.serial, honest.address)
			}
		})
	}
}

// Regression: an attempt that waited for a busy downlink kept a recovering peer from its witness at that address for a minute.
func TestVisitDialsAnAttemptThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(2, newGroup("seed", 1, 1, wiredLink), newGroup("station", 1, 0, lteMLink)))
	f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
	f.runUntil(0)
	address, station := f.nodes[0].getAddress(), f.nodes[1]
	c := station.book.addDescriptor(descriptor{address: address, stratum: stratumPublic}, sourceLocal, true, gossipQuota)
	waiting := &attempt{candidate: c, address: address, role: roleChosen, hasPong: true}
	station.attempts = append(station.attempts, waiting)
	station.SetBootstrap(f.getTime(), []netip.AddrPort{address}, nil)
	if contacts, _ := station.ListContacts(); contacts[0].IsConnecting || !station.VisitContact(f.getTime(), address) || !waiting.isDialing {
		t.Errorf("contact %+v, isDialing %t, expected a contact that is not connecting, and then a dial", contacts[0], waiting.isDialing)
	}
}
