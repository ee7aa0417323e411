package simulator

import (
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
	// port is the client's, and tunnelPort that of the first connection of the tunnel.
	port, tunnelPort      uint16
	index                 int
	isFromClient, isReset bool
}

// connection is one end of a TCP connection.
type connection struct {
	tcp                 *netmodel.TCP
	id                  route.ConnectionID
	destination         netip.AddrPort
	port, tunnelPort    uint16
	isClient, isRemoved bool
	// flightIndex is the next element of handshakeSizes that this end receives.
	flightIndex int
	// expiresAt ends the handshake, and is scenario.Forever once the connection is open.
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
			if !yield(c.id.Address, true) {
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

// findConnection returns the first connection for which isMatch holds, or nil.
func (t *tunnels) findConnection(isMatch func(*connection) bool) *connection {
	if index := slices.IndexFunc(t.connections, isMatch); index >= 0 {
		return t.connections[index]
	}
	return nil
}

// isRouted reports whether the router knows the connection.
func (c *connection) isRouted() bool { return c.isClient || c.expiresAt == scenario.Forever }

func (t *tunnels) getConnection(id route.ConnectionID) *connection {
	return t.findConnection(func(c *connection) bool { return c.id == id && c.isRouted() })
}

func (t *tunnels) SendUDP(to netip.AddrPort, data []byte) {
	if !t.node.group.UDPBlocked {
		t.node.sendPacket(peer.Packet{To: to, Data: data}, nil, t.worker)
	}
}

func (t *tunnels) SendTunneled(to route.ConnectionID, message []byte) bool {
	c := t.getConnection(to)
	if c.tcp.CountQueuedBytes()+len(message) > route.MaxQueuedBytes {
		return false
	}
	c.tcp.Write(netmodel.Message{Size: len(message) + framingSize, Data: slices.Clone(message)})
	t.pollConnection(c)
	return true
}

func (t *tunnels) DialConnection(id route.ConnectionID) {
	t.node.tunnelCount++
	port := uint16(firstTunnelPort + t.node.tunnelCount%tunnelPortCount)
	tunnelPort := port
	if sibling := t.findConnection(func(c *connection) bool { return c.id.Address == id.Address }); sibling != nil {
		tunnelPort = sibling.tunnelPort
	}
	c := t.addConnection(id, id.Address, port, tunnelPort)
	c.isClient, c.flightIndex = true, 1
	c.tcp.Write(netmodel.Message{Size: handshakeSizes[0]})
	t.pollConnection(c)
}

func (t *tunnels) CloseConnection(id route.ConnectionID) { t.resetConnection(t.getConnection(id)) }

func (t *tunnels) resetConnection(c *connection) {
	t.sendSegment(c.destination, &segment{port: c.port, tunnelPort: c.tunnelPort, isFromClient: c.isClient, isReset: true})
	t.removeConnection(c)
}

func (t *tunnels) removeConnection(c *connection) {
	c.isRemoved = true
	t.connections = slices.DeleteFunc(t.connections, func(other *connection) bool { return other == c })
}

func (t *tunnels) addConnection(id route.ConnectionID, destination netip.AddrPort, port, tunnelPort uint16) *connection {
	n := t.node
	mtu := n.simulation.plan.GetLink(n.index, n.now).MTU
	if remoteIndex, isFound := netmodel.FindPeer(n.simulation.plan, destination); isFound {
		mtu = min(mtu, n.simulation.plan.GetLink(remoteIndex, n.now).MTU)
	}
	c := &connection{
		tcp: netmodel.NewTCP(mtu, route.StallTimeout), id: id, destination: destination, port: port, tunnelPort: tunnelPort,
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
		t.sendSegment(c.destination, &segment{Segment: s, port: c.port, tunnelPort: c.tunnelPort, index: c.id.Index, isFromClient: c.isClient})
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
		if !c.isRemoved && !t.pollConnection(c) {
			t.endConnection(now, c)
		}
	}
}

func (t *tunnels) endConnection(now time.Duration, c *connection) {
	if t.removeConnection(c); c.isRouted() {
		t.router.HandleClosed(now, c.id)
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
	c := t.findConnection(func(c *connection) bool { return c.port == s.port && c.id.Address == address })
	switch {
	case c != nil:
	case s.isReset:
		return
	case s.isFromClient && s.Number == 1 && !t.node.group.NAT:
		c = t.addConnection(route.ConnectionID{Address: address, Index: s.index}, d.From, s.port, s.tunnelPort)
	default:
		t.sendSegment(d.From, &segment{port: s.port, tunnelPort: s.tunnelPort, isFromClient: !s.isFromClient, isReset: true})
		return
	}
	if c.destination = d.From; s.isReset {
		t.endConnection(now, c)
		return
	}
	for _, message := range c.tcp.Receive(t.node.now, s.Segment) {
		if c.flightIndex >= len(handshakeSizes) {
			core.HandlePacket(now, address, t.router.HandleTunneled(now, c.id, message.Data))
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
	if !c.isClient && !t.router.HandleAccepted(now, c.id) {
		return false
	}
	if c.expiresAt = scenario.Forever; c.isClient {
		t.router.HandleOpened(now, c.id)
	}
	return true
}
