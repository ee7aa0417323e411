package simulator

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/route"
)

const (
	// framingSize is the TLS record's and the WebSocket frame's share of a message.
	framingSize = 22 + 8
	// The source ports of tunnels.
	firstTunnelPort, tunnelPortCount = 57_400, 8000
	// handshakeOperationCount is the public-key work of each of the two flights that an end receives.
	handshakeOperationCount = 2
)

// handshakeSizes holds the flights that alternate between client and listener: two of TLS 1.3, the upgrade and its answer.
var handshakeSizes = [...]int{300, 750, 330, 300}

// segment is the TCP part of a datagram.
type segment struct {
	netmodel.Segment
	connectionID
	isFromClient, isReset bool
}

// connectionID holds the client's ports of a connection and of the first one of its tunnel, and its index in the route.Bundle.
type connectionID struct {
	port, tunnelPort uint16
	index            int
}

// connection is one end of a TCP connection.
type connection struct {
	connectionID
	tcp *netmodel.TCP
	// bundle is shared by the connections of a tunnel.
	bundle *route.Bundle
	// address is the remote peer as the core knows it, and destination where its packets go.
	address, destination netip.AddrPort
	isClient             bool
	// flightIndex is the next element of handshakeSizes that this end receives.
	flightIndex int
	// expiresAt ends the handshake, and is scenario.Forever once the tunnel is open.
	expiresAt time.Duration
}

// tunnels is the route.Driver of a process.
type tunnels struct {
	node        *node
	worker      *worker // the one that is running the node
	router      *route.Router
	connections []*connection
	deadline    time.Duration
}

// startTunnels gives a process its router. Only fleets with udp_blocked have listeners, and so only they model TCP.
func (n *node) startTunnels(p *process) {
	if !n.simulation.plan.Scenario.HasUDPBlockedGroup() {
		return
	}
	p.tunnels = &tunnels{node: n, deadline: scenario.Forever}
	var core route.Core = hostileCore{tunnels: p.tunnels}
	isBootstrap := slices.Contains(n.simulation.plan.BootstrapPeers, n.index)
	if p.honestCore != nil {
		core = p.honestCore
	}
	if p.tunnels.router = route.New(core, p.tunnels, func(netip.AddrPort) bool { return !isBootstrap }); p.honestCore != nil {
		p.tunnels.router.SetContacts(n.simulation.bootstrap)
	}
}

// hostileCore is the route.Core of a hostile peer, which dials no tunnel and closes none that is open.
type hostileCore struct {
	route.Core
	tunnels *tunnels
}

func (h hostileCore) ListLinkAddresses() iter.Seq2[netip.AddrPort, bool] {
	return func(yield func(netip.AddrPort, bool) bool) {
		for _, c := range h.tunnels.connections {
			if !yield(c.address, true) {
				return
			}
		}
	}
}

func (t *tunnels) getDeadline() time.Duration {
	if t == nil {
		return scenario.Forever
	}
	return t.deadline
}

// findConnection returns a connection of the tunnel of address for which isMatch holds, or nil.
func (t *tunnels) findConnection(address netip.AddrPort, isMatch func(*connection) bool) *connection {
	for _, c := range t.connections {
		if c.address == address && isMatch(c) {
			return c
		}
	}
	return nil
}

func (c *connection) isOpen() bool { return c.expiresAt == scenario.Forever }

func (t *tunnels) SendUDP(to netip.AddrPort, data []byte) {
	if !t.node.group.UDPBlocked {
		t.node.sendPacket(peer.Packet{To: to, Data: data}, nil, t.worker)
	}
}

func (t *tunnels) SendTunneled(to netip.AddrPort, data []byte) {
	find := func(index int) *connection {
		return t.findConnection(to, func(c *connection) bool { return c.isOpen() && c.index == index })
	}
	index, message := t.findConnection(to, (*connection).isOpen).bundle.Encode(t.node.now, data, func(index int) bool {
		return find(index).tcp.CountQueuedBytes()+len(data) <= route.MaxQueuedBytes
	})
	if message != nil {
		c := find(index)
		c.tcp.Write(netmodel.Message{Size: len(message) + framingSize, Data: message})
		t.pollConnection(c)
	}
}

func (t *tunnels) DialTunnel(to netip.AddrPort) { t.dialConnection(to, new(route.Bundle), 0, 0) }

// dialConnection starts a new tunnel if tunnelPort is 0.
func (t *tunnels) dialConnection(to netip.AddrPort, bundle *route.Bundle, tunnelPort uint16, index int) {
	t.node.tunnelCount++
	port := uint16(firstTunnelPort + t.node.tunnelCount%tunnelPortCount)
	c := t.addConnection(to, to, bundle, connectionID{port: port, tunnelPort: cmp.Or(tunnelPort, port), index: index})
	c.isClient, c.flightIndex = true, 1
	c.tcp.Write(netmodel.Message{Size: handshakeSizes[0]})
	t.pollConnection(c)
}

func (t *tunnels) CloseTunnel(address netip.AddrPort) {
	for _, c := range slices.Clone(t.connections) {
		if c.address == address {
			t.resetConnection(c)
		}
	}
}

func (t *tunnels) resetConnection(c *connection) {
	t.sendSegment(c.destination, &segment{connectionID: c.connectionID, isFromClient: c.isClient, isReset: true})
	t.removeConnection(c)
}

func (t *tunnels) removeConnection(c *connection) {
	t.connections = slices.DeleteFunc(t.connections, func(other *connection) bool { return other == c })
}

func (t *tunnels) addConnection(address, destination netip.AddrPort, bundle *route.Bundle, id connectionID) *connection {
	n := t.node
	mtu := n.simulation.plan.GetLink(n.index, n.now).MTU
	if remoteIndex, isFound := netmodel.FindPeer(n.simulation.plan, destination); isFound {
		mtu = min(mtu, n.simulation.plan.GetLink(remoteIndex, n.now).MTU)
	}
	c := &connection{
		tcp: netmodel.NewTCP(mtu, route.StallTimeout), address: address, destination: destination, bundle: bundle, connectionID: id,
		expiresAt: n.now + route.HandshakeTimeout,
	}
	t.connections = append(t.connections, c)
	return c
}

func (t *tunnels) sendSegment(to netip.AddrPort, s *segment) {
	t.node.sendPacket(peer.Packet{To: to, Data: make([]byte, s.Size+netmodel.TCPHeaderExcess)}, s, t.worker)
}

// pollConnection leaves a failed connection to runTimers.
func (t *tunnels) pollConnection(c *connection) (isAlive bool) {
	isAlive = t.node.now < c.expiresAt && c.tcp.Poll(t.node.now, func(s netmodel.Segment) {
		t.sendSegment(c.destination, &segment{Segment: s, connectionID: c.connectionID, isFromClient: c.isClient})
	})
	t.deadline = min(t.deadline, c.tcp.NextDeadline(), c.expiresAt)
	return isAlive
}

// send takes the time of the core's clock, as do the following methods.
func (t *tunnels) send(now time.Duration, packet peer.Packet, w *worker) {
	t.worker = w
	t.router.Send(now, packet.To, packet.Data)
}

func (t *tunnels) runTimers(now time.Duration, w *worker) {
	t.worker, t.deadline = w, scenario.Forever
	for _, c := range slices.Clone(t.connections) {
		if slices.Contains(t.connections, c) && !t.pollConnection(c) {
			t.endConnection(now, c)
		}
	}
}

func (t *tunnels) endConnection(now time.Duration, c *connection) {
	if t.removeConnection(c); c.bundle == nil {
		return
	}
	if c.bundle.Close(c.index); c.bundle.CountOpen() == 0 {
		t.CloseTunnel(c.address)
		t.router.HandleClosed(now, c.address)
	}
}

// receive passes the core what a packet carries.
func (t *tunnels) receive(now time.Duration, d *datagram, w *worker) {
	core, s, address := t.node.process.core, d.segment, d.From
	if t.worker = w; s == nil {
		t.router.HandleUDP(now, d.From, d.data)
		core.HandlePacket(now, d.From, d.data)
		return
	}
	if s.isFromClient {
		address = netip.AddrPortFrom(d.From.Addr(), s.tunnelPort)
	}
	c := t.findConnection(address, func(c *connection) bool { return c.port == s.port })
	switch {
	case c != nil:
	case s.isReset:
		return
	case s.isFromClient && s.Number == 1 && !t.node.group.NAT:
		c = t.addConnection(address, d.From, nil, s.connectionID)
	default:
		t.sendSegment(d.From, &segment{connectionID: s.connectionID, isFromClient: !s.isFromClient, isReset: true})
		return
	}
	if c.destination = d.From; s.isReset {
		t.endConnection(now, c)
		return
	}
	for _, message := range c.tcp.Receive(t.node.now, s.Segment) {
		if c.flightIndex >= len(handshakeSizes) {
			t.router.HandleTunneled(now, address)
			core.HandlePacket(now, address, c.bundle.Decode(t.node.now, c.index, message.Data))
			for c.isClient {
				index, ok := c.bundle.NextDial(t.router.GetConnectionLimit())
				if !ok {
					break
				}
				t.dialConnection(address, c.bundle, c.tunnelPort, index)
			}
		} else if !t.advanceHandshake(now, c) {
			t.resetConnection(c)
			return
		}
	}
	t.pollConnection(c)
}

func (t *tunnels) advanceHandshake(now time.Duration, c *connection) (isAccepted bool) {
	for range handshakeOperationCount {
		t.node.cpu.chargeOperation()
	}
	if c.flightIndex+1 < len(handshakeSizes) {
		c.tcp.Write(netmodel.Message{Size: handshakeSizes[c.flightIndex+1]})
	}
	if c.flightIndex += 2; c.flightIndex < len(handshakeSizes) {
		return true
	}
	isFirst := c.port == c.tunnelPort
	switch sibling := t.findConnection(c.address, (*connection).isOpen); {
	case c.isClient:
	case isFirst && t.router.HandleAccepted(now, c.address):
		c.bundle = new(route.Bundle)
	case isFirst || sibling == nil:
		return false
	default:
		c.bundle = sibling.bundle
		if replaced := t.findConnection(c.address, func(other *connection) bool { return other.isOpen() && other.index == c.index }); replaced != nil {
			t.resetConnection(replaced)
		}
	}
	c.expiresAt = scenario.Forever
	if c.bundle.Open(c.index); c.isClient && isFirst {
		t.router.HandleOpened(now, c.address)
	}
	return true
}
