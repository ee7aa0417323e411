package route

import (
	"errors"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

var (
	contact  = netip.MustParseAddrPort("192.0.2.1:7450")
	hub      = netip.MustParseAddrPort("192.0.2.2:7450")
	sitePeer = netip.MustParseAddrPort("10.1.0.2:7450")

	ping, pong, data = []byte{0x06, 0x01}, []byte{0x06, 0xff}, []byte{0x10, 0, 0, 1}
)

type sentMessage struct {
	index int
	data  []byte
}

// fixture is the Core and the Driver of its Router.
type fixture struct {
	*Router
	now       time.Duration
	isMetered bool
	isLeaf    bool
	links     map[netip.AddrPort]bool
	// connections holds the dials and connections of the driver, and tunnels those with index 0.
	connections map[ConnectionID]bool
	tunnels     map[netip.AddrPort]bool
	// sent holds the messages of the connections.
	sent                               []sentMessage
	downlinkKbit                       float64
	dialCount, udpCount, tunneledCount int
	probes                             []netip.AddrPort
}

func newFixture() *fixture {
	f := &fixture{links: map[netip.AddrPort]bool{}, tunnels: map[netip.AddrPort]bool{}, connections: map[ConnectionID]bool{}, downlinkKbit: 8000}
	f.Router = New(f, f, func(netip.AddrPort) bool { return true })
	f.SetContacts([]netip.AddrPort{contact, sitePeer})
	return f
}

func (f *fixture) GetAccessEstimate() link.AccessEstimate {
	return link.AccessEstimate{Uplink: link.ConvertKbit(2000), Downlink: link.ConvertKbit(f.downlinkKbit), IsMetered: f.isMetered}
}
func (f *fixture) ListLinkAddresses() iter.Seq2[netip.AddrPort, bool] { return maps.All(f.links) }
func (f *fixture) SetTunneled(_ time.Duration, isTunneled bool)       { f.isLeaf = isTunneled }
func (f *fixture) RetryAddress(time.Duration, netip.AddrPort)         {}
func (f *fixture) SendProbe(_ time.Duration, to netip.AddrPort)       { f.probes = append(f.probes, to) }
func (f *fixture) SendUDP(netip.AddrPort, []byte)                     { f.udpCount++ }

func (f *fixture) SendTunneled(to ConnectionID, message []byte) bool {
	f.tunneledCount++
	f.sent = append(f.sent, sentMessage{to.Index, slices.Clone(message)})
	return true
}

func (f *fixture) CloseConnection(id ConnectionID) {
	if delete(f.connections, id); id.Index == 0 {
		delete(f.tunnels, id.Address)
	}
}

func (f *fixture) DialConnection(id ConnectionID) {
	f.tunnels[id.Address], f.connections[id] = true, true
	f.dialCount++
}

// repeatPings sends a ping every second, and then calls afterPing, which may be nil.
func (f *fixture) repeatPings(to netip.AddrPort, duration time.Duration, afterPing func()) {
	for end := f.now + duration; f.now < end; f.now += time.Second {
		if f.Send(f.now, to, ping); afterPing != nil {
			afterPing()
		}
	}
}

func (f *fixture) failDials() {
	for address := range f.tunnels {
		f.HandleClosed(f.now, ConnectionID{Address: address})
	}
	clear(f.tunnels)
}

func newTunneledFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture()
	if f.repeatPings(contact, 4*time.Second, nil); f.dialCount != 1 {
		t.Fatalf("dial count %d after 4 s without an answer, expected 1", f.dialCount)
	}
	f.HandleOpened(f.now, ConnectionID{Address: contact})
	f.HandleTunneled(f.now, ConnectionID{Address: contact}, data)
	if !f.isLeaf || !f.IsTunneled() || f.tunneledCount != 1 {
		t.Fatalf("leaf %t, tunneled %t, %d pending datagrams sent, expected a tunneled leaf and 1", f.isLeaf, f.IsTunneled(), f.tunneledCount)
	}
	f.Send(f.now, contact, ping) // The first probe.
	f.udpCount, f.tunneledCount, f.probes = 0, 0, nil
	return f
}

func TestOnlyUDPFromOutsideTheSitePreventsDials(t *testing.T) {
	for name, test := range map[string]struct {
		afterPing      func(*fixture)
		isDialExpected bool
	}{
		"a contact answers":       {func(f *fixture) { f.HandleUDP(f.now, contact, pong) }, false},
		"only contacts are down":  {func(f *fixture) { f.links[hub] = true }, false},
		"links are unresponsive":  {func(f *fixture) { f.links[hub] = false }, true},
		"only inbound UDP passes": {func(f *fixture) { f.HandleUDP(f.now, contact, ping) }, true},
		"a stranger sends":        {func(f *fixture) { f.HandleUDP(f.now, hub, pong) }, true},
		"a pinned peer of the site answers": {func(f *fixture) {
			f.links[sitePeer] = true
			f.HandleUDP(f.now, sitePeer, pong)
		}, true},
	} {
		f := newFixture()
		if f.repeatPings(contact, time.Minute, func() { test.afterPing(f) }); f.dialCount > 0 != test.isDialExpected {
			t.Errorf("%s: dial count %d, expected dials: %t", name, f.dialCount, test.isDialExpected)
		}
	}
}

func TestOutageCausesFewDials(t *testing.T) {
	for isMetered, limit := range map[bool]int{false: 368, true: 38} {
		f := newFixture()
		f.isMetered = isMetered
		f.repeatPings(contact, time.Hour, func() {
			if f.Send(f.now, hub, ping); f.tunnels[hub] {
				t.Fatal("an address other than a contact was dialed before any tunnel worked")
			}
			f.failDials()
		})
		if f.dialCount > limit || f.dialCount < limit/2 || f.isLeaf {
			t.Errorf("metered %t: %d dials in an hour, leaf %t, expected %d to %d and no change of role", isMetered, f.dialCount, f.isLeaf, limit/2, limit)
		}
	}
}

func TestPeerReturnsToUDPWhenAProbeIsAnswered(t *testing.T) {
	f := newTunneledFixture(t)
	f.Send(f.now, hub, ping)
	f.HandleOpened(f.now, ConnectionID{Address: hub})
	f.now, f.udpCount = f.now+minProbeInterval, 0
	f.HandleTunneled(f.now, ConnectionID{Address: hub}, data)
	if f.Send(f.now, contact, ping); len(f.probes) != 1 || f.probes[0] != contact || f.udpCount != 1 {
		t.Fatalf("probes %v, %d UDP datagrams, expected one probe of the contact by UDP", f.probes, f.udpCount)
	}
	if f.HandleUDP(f.now, contact, pong); f.isLeaf || len(f.tunnels) > 0 || f.HasTunnel(hub) {
		t.Errorf("leaf %t, tunnels %v, expected neither", f.isLeaf, f.tunnels)
	}
}

func TestLinkSurvivesItsConnection(t *testing.T) {
	f := newTunneledFixture(t)
	if f.Send(f.now, hub, data); f.tunnels[hub] {
		t.Fatal("data for an address that never had a tunnel caused a dial")
	}
	f.Send(f.now, hub, ping)
	f.HandleOpened(f.now, ConnectionID{Address: hub})
	f.HandleTunneled(f.now, ConnectionID{Address: hub}, data)
	f.failDials()
	if f.Send(f.now, hub, data); !f.tunnels[hub] {
		t.Error("data for the address of a closed tunnel caused no dial")
	}
}

func TestTunnelsAreLimitedAndUnusedOnesClose(t *testing.T) {
	f := newTunneledFixture(t)
	for port := range uint16(100) {
		address := netip.AddrPortFrom(hub.Addr(), 1+port)
		if f.Send(f.now, address, ping); f.tunnels[address] {
			f.HandleOpened(f.now, ConnectionID{Address: address})
		}
	}
	if len(f.tunnels) != maxOutboundCount {
		t.Errorf("tunnel count %d, expected %d", len(f.tunnels), maxOutboundCount)
	}
	authenticated, anonymous := netip.MustParseAddrPort("198.51.100.1:50000"), netip.MustParseAddrPort("198.51.100.1:50001")
	f.tunnels[authenticated], f.tunnels[anonymous] = f.HandleAccepted(f.now, ConnectionID{Address: authenticated}), f.HandleAccepted(f.now, ConnectionID{Address: anonymous})
	f.links[contact], f.links[authenticated] = true, true
	f.repeatPings(contact, 2*unusedTimeout, func() {
		if f.tunnels[anonymous] {
			f.HandleTunneled(f.now, ConnectionID{Address: anonymous}, data)
		}
	})
	if expected := map[netip.AddrPort]bool{contact: true, authenticated: true}; !maps.Equal(f.tunnels, expected) {
		t.Errorf("tunnels %v, expected %v", f.tunnels, expected)
	}
}

func TestAcceptedTunnelTakesNoUDPAddress(t *testing.T) {
	f := newFixture()
	if f.HandleAccepted(f.now, ConnectionID{Address: contact}) {
		t.Error("a tunnel from the address of a contact was accepted")
	}
	f.tunnels[hub] = f.HandleAccepted(f.now, ConnectionID{Address: hub})
	f.HandleUDP(f.now, hub, data)
	if f.Send(f.now, hub, data); f.udpCount != 1 || len(f.tunnels) > 0 {
		t.Errorf("%d UDP datagrams, tunnels %v, expected 1 and none", f.udpCount, f.tunnels)
	}
}

func TestFullListenerEvictsOnlyTunnelsWithoutALink(t *testing.T) {
	f := newFixture()
	accept := func(port int) (netip.AddrPort, bool) {
		address := netip.AddrPortFrom(hub.Addr(), uint16(port))
		f.now += time.Millisecond
		if f.HandleAccepted(f.now, ConnectionID{Address: address}) {
			f.tunnels[address], f.links[address] = true, true
		}
		return address, f.tunnels[address]
	}
	for port := range maxInboundCount - 1 {
		accept(1 + port)
	}
	anonymous, _ := accept(maxInboundCount)
	delete(f.links, anonymous)
	if _, isAccepted := accept(50000); !isAccepted || f.tunnels[anonymous] {
		t.Errorf("accepted %t, tunnel without a link kept %t, expected its replacement", isAccepted, f.tunnels[anonymous])
	}
	if _, isAccepted := accept(50001); isAccepted || len(f.tunnels) != maxInboundCount {
		t.Errorf("accepted %t, tunnel count %d, expected a refusal at %d", isAccepted, len(f.tunnels), maxInboundCount)
	}
}

func TestOneSourceCannotUseTheWholeAcceptRate(t *testing.T) {
	admission := NewAdmission(1)
	countAdmitted := func(getHost func(index int) netip.Addr) (count int) {
		for index := range 1000 {
			if admission.Admit(0, getHost(index)) {
				count++
			}
		}
		return count
	}
	prefixCount := countAdmitted(func(index int) netip.Addr { return netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 15: byte(index)}) })
	otherCount := countAdmitted(func(index int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}) })
	if prefixCount != sourceAcceptBurst || prefixCount+otherCount != acceptBurst {
		t.Errorf("admitted %d from one prefix and %d others, expected %d of %d", prefixCount, otherCount, sourceAcceptBurst, acceptBurst)
	}
}

// BenchmarkUDP is the cost of a sent and a received datagram at a peer without tunnels.
func BenchmarkUDP(b *testing.B) {
	f := newFixture()
	for b.Loop() {
		f.Send(0, hub, data)
		f.HandleUDP(0, hub, data)
	}
}

func TestTunnelThatAnswersNoPingIsDialedAgain(t *testing.T) {
	for isAnswered, expectedDialCount := range map[bool]int{true: 1, false: 2} {
		f := newTunneledFixture(t)
		f.repeatPings(contact, StallTimeout+2*time.Second, func() {
			if isAnswered {
				f.HandleTunneled(f.now, ConnectionID{Address: contact}, data)
			}
		})
		if f.dialCount != expectedDialCount || !f.tunnels[contact] {
			t.Errorf("answered %t: %d dials and the tunnels %v, expected %d and one to the contact", isAnswered, f.dialCount, f.tunnels, expectedDialCount)
		}
	}
}

func TestFailingAddressesDoNotKeepAMeteredPeerFromItsContact(t *testing.T) {
	deadContact := netip.MustParseAddrPort("192.0.2.3:7450")
	f := newTunneledFixture(t)
	f.isMetered = true
	f.SetContacts([]netip.AddrPort{contact, deadContact})
	port := uint16(0)
	failOtherDials := func() {
		port++
		for _, address := range []netip.AddrPort{deadContact, netip.AddrPortFrom(hub.Addr(), port)} {
			if f.Send(f.now, address, ping); f.tunnels[address] {
				delete(f.tunnels, address)
				f.HandleClosed(f.now, ConnectionID{Address: address})
			}
		}
	}
	f.links[contact] = true
	f.repeatPings(sitePeer, 2*time.Minute, failOtherDials)
	f.failDials()
	failOtherDials()
	if f.Send(f.now, contact, ping); !f.tunnels[contact] {
		t.Error("the contact was not dialed after its tunnel had ended")
	}
}

func TestFurtherDialsRaceOnlyForTheFirstTunnel(t *testing.T) {
	f := newFixture()
	if f.repeatPings(contact, HandshakeTimeout, nil); f.dialCount != OpeningIndexCount {
		t.Fatalf("%d dials to a silent contact, expected %d", f.dialCount, OpeningIndexCount)
	}
	delete(f.connections, ConnectionID{Address: contact})
	f.HandleClosed(f.now, ConnectionID{Address: contact})
	winner := ConnectionID{contact, 2}
	f.HandleOpened(f.now, winner)
	if !maps.Equal(f.connections, map[ConnectionID]bool{winner: true}) || len(f.sent) == 0 || f.sent[0].index != winner.Index {
		t.Fatalf("connections %v and messages %v, expected only %v with the pending datagrams", f.connections, f.sent, winner)
	}
	f.HandleTunneled(f.now, winner, data)
	f.SetContacts([]netip.AddrPort{contact, hub})
	if f.repeatPings(hub, HandshakeTimeout, nil); f.dialCount != OpeningIndexCount+1 {
		t.Errorf("%d dials to a second contact, expected 1", f.dialCount-OpeningIndexCount)
	}

	listener, loser := newFixture(), ConnectionID{Address: stationAddress}
	winner.Address = stationAddress
	isAccepted := listener.HandleAccepted(0, loser) && listener.HandleAccepted(0, winner) && !listener.HandleAccepted(0, winner)
	listener.HandleTunneled(0, winner, ping)
	if listener.Send(0, stationAddress, pong); listener.sent[0].index != winner.Index {
		t.Errorf("the listener answered on index %d, expected %d", listener.sent[0].index, winner.Index)
	}
	if listener.HandleClosed(0, loser); !isAccepted || !listener.HasTunnel(stationAddress) {
		t.Errorf("each index accepted once: %t, tunnel kept: %t, expected both", isAccepted, listener.HasTunnel(stationAddress))
	}
}

// Regression: the wait began only with a sessionless datagram, which followed the failure of all links by up to 8 s.
func TestSessionOfAContactCausesADialOnlyOnceAllLinksFail(t *testing.T) {
	f := newFixture()
	sendFor := func(duration time.Duration) {
		for end := f.now + duration; f.now < end; f.now += 500 * time.Millisecond {
			f.Send(f.now, contact, data)
		}
	}
	f.links[contact], f.links[hub] = false, true
	sendFor(time.Minute)
	f.links[hub] = false
	if sendFor(minFallbackDelay); f.dialCount != 0 {
		t.Errorf("dial count %d within minFallbackDelay of the last link's failure, expected 0", f.dialCount)
	}
	if sendFor(time.Second); f.dialCount != 1 {
		t.Errorf("dial count %d a second later, expected 1", f.dialCount)
	}
}

func TestRacingDialsLeaveTheFullBudgetForAddedConnections(t *testing.T) {
	f := newFixture()
	f.repeatPings(contact, HandshakeTimeout, nil)
	id := ConnectionID{Address: contact}
	f.HandleOpened(f.now, id)
	for range 10 {
		f.HandleTunneled(f.now, id, piece)
	}
	if count := f.outbound[contact].creditCount; count != maxSharedConnectionCount-1 {
		t.Errorf("%d connections requested, expected %d", count, maxSharedConnectionCount-1)
	}
}

func TestPeerThatStartsInAnOutageDialsSoonAfterIt(t *testing.T) {
	f := newFixture()
	f.isMetered = true
	f.repeatPings(contact, time.Minute, f.failDials)
	var violation error
	if f.repeatPings(contact, 30*time.Second, nil); !f.tunnels[contact] {
		violation = errors.New("no dial within 30 s of the return of the contact")
	}
	knownbug.ExpectFailure(t, "R340", violation)
}
