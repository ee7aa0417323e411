package route

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

const exchangeInterval = 100 * time.Millisecond

var (
	stationAddress = netip.MustParseAddrPort("198.51.100.1:50000")
	piece          = append([]byte{0x10}, make([]byte, 1199)...)
)

// tunnelPair connects the tunnel of a station to a listener.
type tunnelPair struct {
	t                 *testing.T
	station, listener *fixture
	address           netip.AddrPort // of the station
	// stalledIndex is a connection that passes nothing, or -1. stalledCount counts the listener's messages on it.
	stalledIndex, stalledCount int
}

func connectPair(t *testing.T, listener *fixture, address netip.AddrPort) *tunnelPair {
	p := &tunnelPair{t: t, station: newTunneledFixture(t), listener: listener, address: address, stalledIndex: -1}
	p.station.links[contact], listener.links[address] = true, true
	listener.connections[ConnectionID{Address: address}] = listener.HandleAccepted(listener.now, ConnectionID{Address: address})
	p.station.outbound[contact].resetConnection(0, stateOpen) // The listener has seen none of the fixture's messages.
	p.station.sent = nil
	return p
}

// passMessages delivers what both ends have sent: copies of datagram from the listener, and of data from the station.
func (p *tunnelPair) passMessages(datagram []byte) {
	pass := func(sender, receiver *fixture, from netip.AddrPort, expected []byte) {
		for _, message := range sender.sent {
			if id := (ConnectionID{from, message.index}); message.index != p.stalledIndex && receiver.connections[id] {
				if received := receiver.HandleTunneled(receiver.now, id, message.data); !bytes.Equal(received, expected) {
					p.t.Fatalf("received a datagram of %d bytes, expected the %d that were sent", len(received), len(expected))
				}
			} else if sender == p.listener {
				p.stalledCount++
			}
		}
		sender.sent = nil
	}
	pass(p.listener, p.station, contact, datagram)
	pass(p.station, p.listener, p.address, data)
}

// exchangeDatagrams has the listener send count copies of datagram in each exchangeInterval, and the station answer once.
func (p *tunnelPair) exchangeDatagrams(duration time.Duration, datagram []byte, count int) {
	station, listener := p.station, p.listener
	for range duration / exchangeInterval {
		station.now, listener.now = station.now+exchangeInterval, listener.now+exchangeInterval
		for range count {
			listener.Send(listener.now, p.address, datagram)
		}
		p.passMessages(datagram)
		station.Send(station.now, contact, data)
		p.passMessages(datagram)
		p.passConnectionEvents()
	}
}

// passConnectionEvents completes the station's dials, and passes the end of a connection to its other end.
func (p *tunnelPair) passConnectionEvents() {
	station, listener := p.station, p.listener
	for index := range MaxConnectionIndex + 1 {
		near, far := ConnectionID{contact, index}, ConnectionID{p.address, index}
		switch {
		case station.outbound[contact].getState(index) == stateDialing && listener.HandleAccepted(listener.now, far):
			listener.connections[far] = true
			station.HandleOpened(station.now, near)
		case station.connections[near] && !listener.connections[far]:
			delete(station.connections, near)
			station.HandleClosed(station.now, near)
		case listener.connections[far] && !station.connections[near]:
			delete(listener.connections, far)
			listener.HandleClosed(listener.now, far)
		}
	}
}

func (p *tunnelPair) requireConnectionCount(expected int) {
	p.t.Helper()
	if count := len(p.station.connections); count != expected {
		p.t.Fatalf("the station has %d connections, expected %d", count, expected)
	}
}

func TestTunnelHasSeveralConnectionsOnlyWhileBusy(t *testing.T) {
	p := connectPair(t, newFixture(), stationAddress)
	requireIdle := func() {
		t.Helper()
		p.exchangeDatagrams(2*busyDuration, data, 1)
		p.requireConnectionCount(1)
		p.station.Send(p.station.now, contact, data)
		p.listener.Send(p.listener.now, p.address, data)
		if !bytes.Equal(p.station.sent[0].data, data) || !bytes.Equal(p.listener.sent[0].data, data) || p.listener.addedInboundCount > 1 {
			t.Fatalf("idle messages %x and %x, %d added connections, expected %x alone and at most 1",
				p.station.sent[0].data, p.listener.sent[0].data, p.listener.addedInboundCount, data)
		}
		p.passMessages(data)
	}
	for range 20 { // The counts of requests and grants wrap.
		requireIdle()
		p.exchangeDatagrams(5*time.Second, piece, 10)
		p.requireConnectionCount(maxSharedConnectionCount)
	}
}

// delayMessages makes one round trip last over maxHealthyRoundTrip.
func (p *tunnelPair) delayMessages() {
	p.station.Send(p.station.now, contact, data)
	p.listener.Send(p.listener.now, p.address, piece)
	p.station.now, p.listener.now = p.station.now+time.Second, p.listener.now+time.Second
	p.passMessages(piece)
}

func TestTunnelThroughAProxyAddsConnectionsOnlyAfterAStall(t *testing.T) {
	p := connectPair(t, newFixture(), stationAddress)
	p.station.MarkProxied(contact)
	for range 2 {
		p.exchangeDatagrams(time.Minute, piece, 10)
		p.requireConnectionCount(1)
		p.delayMessages()
		p.exchangeDatagrams(5*time.Second, piece, 10)
		p.requireConnectionCount(maxSharedConnectionCount)
		p.exchangeDatagrams(lossyDuration, data, 1)
	}
}

func TestStationsOnLossyPathsLeaveAProxyRoomForAnother(t *testing.T) {
	const stationCount, proxyLimit = 5, 100
	listener, connectionCount := newFixture(), 0
	for index := range uint16(stationCount) {
		p := connectPair(t, listener, netip.AddrPortFrom(stationAddress.Addr(), 1+index))
		p.station.MarkProxied(contact)
		p.exchangeDatagrams(time.Second, piece, 10)
		p.delayMessages()
		p.exchangeDatagrams(5*time.Second, piece, 10)
		connectionCount += len(p.station.connections)
	}
	var violation error
	if connectionCount >= proxyLimit {
		violation = fmt.Errorf("%d stations hold %d connections, expected fewer than %d", stationCount, connectionCount, proxyLimit)
	}
	knownbug.ExpectFailure(t, "R320", violation)
}

func TestConnectionsAreLimitedByTheDownlinkAndSharedByTunnels(t *testing.T) {
	for _, test := range []struct {
		downlinkKbit                    float64
		otherTunnelCount, expectedCount int
	}{{25, 0, 1}, {100, 0, 5}, {8000, 2, 8}, {8000, 7, 3}} {
		p := connectPair(t, newFixture(), stationAddress)
		p.station.downlinkKbit = test.downlinkKbit
		for index := range test.otherTunnelCount {
			address := netip.AddrPortFrom(hub.Addr(), uint16(1+index))
			p.station.Send(p.station.now, address, ping)
			p.station.HandleOpened(p.station.now, ConnectionID{Address: address})
		}
		p.station.sent = nil
		p.exchangeDatagrams(5*time.Second, piece, 10)
		p.requireConnectionCount(test.expectedCount + test.otherTunnelCount)
	}
}

func TestStalledConnectionIsAvoidedAndReplaced(t *testing.T) {
	p := connectPair(t, newFixture(), stationAddress)
	p.exchangeDatagrams(5*time.Second, piece, 10)
	p.stalledIndex = 0
	if p.exchangeDatagrams(StallTimeout-time.Second, piece, 10); p.stalledCount > 2 { // It also holds the first report.
		t.Errorf("the stalled connection got %d of 900 messages, expected at most 2", p.stalledCount)
	}
	p.exchangeDatagrams(2*time.Second, piece, 10)
	if p.requireConnectionCount(maxSharedConnectionCount); p.station.connections[ConnectionID{Address: contact}] || !p.listener.HasTunnel(p.address) {
		t.Errorf("connections %v, expected that the tunnel continues without index 0", p.station.connections)
	}
}

func TestListenerGrantsConnectionsOnlyToLinksAndWithinItsShare(t *testing.T) {
	listener := newFixture()
	p := connectPair(t, listener, stationAddress)
	delete(listener.links, p.address)
	p.exchangeDatagrams(5*time.Second, piece, 10)
	if p.requireConnectionCount(1); listener.HandleAccepted(listener.now, ConnectionID{p.address, OpeningIndexCount}) {
		t.Fatal("a connection without a grant was accepted")
	}

	const stationCount, duration = 20, 500 * time.Millisecond
	startTime := listener.now
	for index := range uint16(stationCount) { // They share a proxy.
		p = connectPair(t, listener, netip.AddrPortFrom(stationAddress.Addr(), 1+index))
		listener.sweepAt = 0
		p.exchangeDatagrams(duration, piece, 10)
	}
	limit := int(grantShare * (sourceAcceptBurst + sourceAcceptRate*(listener.now-startTime).Seconds()))
	if count := listener.addedInboundCount; count > limit || count < limit*9/10 {
		t.Errorf("%d added connections, expected nearly %d", count, limit)
	}
	listener.addedInboundCount, listener.now = maxAddedInboundCount, listener.now+time.Second
	p = connectPair(t, listener, netip.AddrPortFrom(hub.Addr(), 50000))
	p.exchangeDatagrams(5*time.Second, piece, 10)
	p.requireConnectionCount(1)
}

// FuzzReport passes a message to both ends of a busy tunnel, which must go on carrying datagrams.
func FuzzReport(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{reportType, 100, 2, 7})
	f.Add([]byte{reportType, 100, 2, 7, 200, 0x10})
	f.Add(append([]byte{reportType, 255, 255}, make([]byte, 256)...))
	f.Fuzz(func(t *testing.T, message []byte) {
		p := connectPair(t, newFixture(), stationAddress)
		p.exchangeDatagrams(time.Second, piece, 2)
		for end, from := range map[*fixture]netip.AddrPort{p.station: contact, p.listener: p.address} {
			if datagram := end.HandleTunneled(end.now, ConnectionID{Address: from}, message); !bytes.HasSuffix(message, datagram) {
				t.Fatalf("datagram %x, expected a suffix of the message", datagram)
			}
		}
		p.exchangeDatagrams(2*StallTimeout, piece, 2)
		if count := len(p.station.connections); count == 0 || count > maxSharedConnectionCount {
			t.Errorf("%d connections, expected 1 to %d", count, maxSharedConnectionCount)
		}
	})
}
