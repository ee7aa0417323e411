package daemon

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/tunnel"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/route"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// paths is the route.Driver and the tunnel.Handler of a daemon. The mutex of the event loop guards it.
type paths struct {
	daemon      *Daemon
	router      *route.Router
	connections map[route.ConnectionID]*tunnel.Connection
	// inboundAddresses holds the address of each accepted tunnel, by tunnel.Connection.Token.
	inboundAddresses map[string]netip.AddrPort
	entries          witness.Entries
	// dialError is the result of the last dial to a contact.
	dialError error
	// listensOnLoopback confines the peer to this host.
	listensOnLoopback bool
	dialsTunnels      bool
}

// startPaths precedes every event of the core.
func (d *Daemon) startPaths() {
	config := d.options.Config.Tunnel
	p := &paths{daemon: d, connections: map[route.ConnectionID]*tunnel.Connection{}, inboundAddresses: map[string]netip.AddrPort{}}
	listen, _ := netip.ParseAddrPort(d.listenAddress) // It is invalid only for Options.Socket.
	p.listensOnLoopback = listen.Addr().IsLoopback()
	_, isUDP := d.options.Socket.(*net.UDPConn)
	p.dialsTunnels = isUDP && config.Port != 0 && config.Listen == "" && !d.loop.cell.settings.IsStation() // A listener is public, and a channel too slow.
	p.router, d.loop.paths = route.New(d.loop.core, p, p.canDial), p
	p.setContacts(d.loop.core.GetContactEntries())
	if err := tunnel.CheckProxyVariable(); err != nil && p.dialsTunnels {
		d.options.Logger.Error("tunnels cannot use the proxy", "error", err)
	}
	if config.Listen == "" {
		return
	}
	openListener := func() (net.Listener, error) {
		tlsConfig, err := tunnel.NewTLSConfig(config.CertificateFile, config.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("load tunnel.certificate_file %q and tunnel.key_file %q: %w", config.CertificateFile, config.KeyFile, err)
		}
		return tunnel.Listen(d.ctx, config.Listen, tlsConfig)
	}
	_ = d.startServer("tunnel.listen", openListener, func(listener net.Listener) {
		d.options.Logger.Info("accepting tunnels", "address", listener.Addr().String())
		d.cancel(fmt.Errorf("accept tunnels: %w", tunnel.Serve(d.ctx, listener, listen.Port(), p)))
	})
}

func (p *paths) setContacts(entries witness.Entries, candidates []witness.Candidate) {
	addresses := slices.Concat(slices.Concat(entries.Bootstrap, entries.Pinned)...)
	for _, candidate := range candidates {
		addresses = append(addresses, candidate.Addresses...)
	}
	p.entries = entries
	p.router.SetContacts(addresses)
}

// canDial leaves port 443 of this host alone: no firewall blocks UDP on loopback, and another program may listen there.
func (p *paths) canDial(to netip.AddrPort) bool {
	if to.Addr().IsLoopback() {
		return p.dialsTunnels && p.daemon.options.Config.Tunnel.Port != datadir.DefaultTunnelPort
	}
	return p.dialsTunnels && !p.listensOnLoopback && to.Addr().IsGlobalUnicast()
}

// listProxiedAddresses returns a substitute for the addresses of a host name that only the proxy can resolve, or nil.
// It lies in the discard prefix 100::/64 of RFC 6666.
func (p *paths) listProxiedAddresses(name string) []netip.AddrPort {
	_, portText, _ := net.SplitHostPort(name) // The configuration has been validated.
	port, _ := strconv.ParseUint(portText, 10, 16)
	host, digest := [16]byte{1}, sha256.Sum256([]byte(name))
	copy(host[8:], digest[:])
	if address := netip.AddrPortFrom(netip.AddrFrom16(host), uint16(port)); p.canDial(address) && tunnel.HasProxy(name) {
		return []netip.AddrPort{address}
	}
	return nil
}

func (p *paths) SendUDP(to netip.AddrPort, data []byte) {
	p.daemon.loop.outgoing = append(p.daemon.loop.outgoing, datagram{address: to, data: data})
}

func (p *paths) SendTunneled(to route.ConnectionID, message []byte) (isQueued bool) {
	if isQueued = p.connections[to].Send(message); !isQueued {
		p.daemon.loop.traffic.failedSends++
	}
	return isQueued
}

// findConnection returns any connection of the tunnel of address, or nil.
func (p *paths) findConnection(address netip.AddrPort) *tunnel.Connection {
	for index := range route.MaxConnectionIndex + 1 {
		if c := p.connections[route.ConnectionID{Address: address, Index: index}]; c != nil {
			return c
		}
	}
	return nil
}

// formatListener returns the host and the TCP port at which the peer with address accepts tunnels.
func (p *paths) formatListener(address netip.AddrPort) string {
	host, _, err := net.SplitHostPort(p.entries.HostNames[address]) // A proxy's rules may need the name.
	if err != nil {
		host = address.Addr().String()
	}
	return net.JoinHostPort(host, fmt.Sprint(p.daemon.options.Config.Tunnel.Port))
}

func (p *paths) DialConnection(id route.ConnectionID) {
	token := rand.Text()
	if sibling := p.findConnection(id.Address); sibling != nil {
		token = sibling.Token
	}
	c, hostPort := tunnel.New(p.daemon.ctx, id, token), p.formatListener(id.Address)
	c.DirectHost, p.connections[id] = id.Address.Addr(), c
	p.daemon.goroutines.Go(func() { c.Dial(hostPort, p) })
}

func (p *paths) CloseConnection(id route.ConnectionID) {
	c := p.connections[id]
	c.Close()
	if delete(p.connections, id); c.IsInbound && p.findConnection(id.Address) == nil {
		delete(p.inboundAddresses, c.Token)
	}
}

// callIfCurrent applies an event unless the router has closed c.
func (p *paths) callIfCurrent(c *tunnel.Connection, use func(now time.Duration, core *peer.Peer)) {
	p.daemon.Call(func(now time.Duration, core *peer.Peer) {
		if p.connections[c.ID] == c && !p.daemon.loop.isStopped {
			use(now, core)
		}
	})
}

// acceptConnection adds c to the tunnel that its token names, or opens a tunnel with it.
func (p *paths) acceptConnection(now time.Duration, c *tunnel.Connection) {
	address, isKnown := p.inboundAddresses[c.Token]
	if isKnown {
		c.ID.Address = address
	} else if p.router.HasTunnel(c.ID.Address) { // Another tunnel has outlived its first connection from that port.
		return
	}
	if p.router.HandleAccepted(now, c.ID) {
		if p.connections[c.ID] = c; c.Token != "" {
			p.inboundAddresses[c.Token] = c.ID.Address
		}
	}
}

func (p *paths) HandleOpened(c *tunnel.Connection) (isAccepted bool) {
	p.daemon.Call(func(now time.Duration, _ *peer.Peer) {
		if c.IsInbound {
			p.acceptConnection(now, c)
		}
		if isAccepted = p.connections[c.ID] == c; isAccepted && !c.IsInbound {
			p.dialError = nil
			if tunnel.HasProxy(p.formatListener(c.ID.Address)) {
				p.router.MarkProxied(c.ID.Address)
			}
			p.router.HandleOpened(now, c.ID)
		}
	})
	return isAccepted
}

func (p *paths) HandleMessage(c *tunnel.Connection, message []byte) {
	p.callIfCurrent(c, func(now time.Duration, core *peer.Peer) {
		p.daemon.loop.traffic.receivedPackets++
		p.daemon.loop.traffic.receivedBytes += uint64(len(message))
		core.HandleTunneledPacket(now, c.ID.Address, p.router.HandleTunneled(now, c.ID, message))
	})
}

func (p *paths) HandleClosed(c *tunnel.Connection, err error) {
	p.callIfCurrent(c, func(now time.Duration, _ *peer.Peer) {
		address := c.ID.Address
		p.daemon.options.Logger.Debug("tunnel connection closed", "address", address, "index", c.ID.Index, "error", err)
		p.CloseConnection(c.ID)
		if p.router.HandleClosed(now, c.ID); p.router.IsContact(address) && !p.router.HasTunnel(address) {
			p.dialError = err
		}
	})
}

// describePaths adds the path of the peer, and of each of its neighbors, to status.
func (d *Daemon) describePaths(status *client.Status, neighbors []peer.NeighborStatus) {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	p := d.loop.paths
	if status.Link.Path = client.PathUDP; p.router.IsTunneled() {
		status.Link.Path = client.PathTCP
	}
	if p.dialError != nil && status.NeighborCount == 0 {
		status.Link.TunnelError = p.dialError.Error()
	}
	for index, neighbor := range neighbors {
		status.Neighbors[index].Tunneled = p.router.HasTunnel(neighbor.Address)
	}
}
