package daemon

import (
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
	daemon  *Daemon
	router  *route.Router
	tunnels map[netip.AddrPort]*tunnel.Tunnel
	entries witness.Entries
	// dialError is the result of the last dial to a contact.
	dialError error
	// listensOnLoopback confines the peer to this host.
	listensOnLoopback bool
	dialsTunnels      bool
}

// startPaths precedes every event of the core.
func (d *Daemon) startPaths() error {
	config := d.options.Config.Tunnel
	p := &paths{daemon: d, tunnels: map[netip.AddrPort]*tunnel.Tunnel{}}
	listen, _ := netip.ParseAddrPort(d.listenAddress) // It is invalid only for Options.Socket.
	p.listensOnLoopback = listen.Addr().IsLoopback()
	_, isUDP := d.options.Socket.(*net.UDPConn)
	p.dialsTunnels = isUDP && config.Port != 0 && config.Listen == "" && !d.loop.cell.settings.IsStation() // A listener is public, and a channel too slow.
	p.router, d.loop.paths = route.New(d.loop.core, p, p.canDial), p
	p.setContacts(d.loop.core.GetContactEntries())
	if config.Listen == "" {
		return nil
	}
	tlsConfig, err := tunnel.NewTLSConfig(config.CertificateFile, config.KeyFile)
	if err != nil {
		return fmt.Errorf("load tunnel.certificate_file %q and tunnel.key_file %q: %w", config.CertificateFile, config.KeyFile, err)
	}
	_ = d.startServer("tunnel.listen", func() (net.Listener, error) { return tunnel.Listen(d.ctx, config.Listen, tlsConfig) }, func(listener net.Listener) {
		d.options.Logger.Info("accepting tunnels", "address", listener.Addr().String())
		d.cancel(fmt.Errorf("accept tunnels: %w", tunnel.Serve(d.ctx, listener, listen.Port(), p)))
	})
	return nil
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

func (p *paths) SendTunneled(to netip.AddrPort, data []byte) {
	if !p.tunnels[to].Send(data) {
		p.daemon.loop.traffic.failedSends++
	}
}

func (p *paths) DialTunnel(to netip.AddrPort) {
	host, _, err := net.SplitHostPort(p.entries.HostNames[to]) // A proxy's rules may need the name.
	if err != nil {
		host = to.Addr().String()
	}
	t, hostPort := tunnel.New(p.daemon.ctx, to), net.JoinHostPort(host, fmt.Sprint(p.daemon.options.Config.Tunnel.Port))
	p.tunnels[to] = t
	p.daemon.goroutines.Go(func() { t.Dial(hostPort, p) })
}

func (p *paths) CloseTunnel(address netip.AddrPort) {
	p.tunnels[address].Close()
	delete(p.tunnels, address)
}

// callIfCurrent applies an event unless the router has closed t.
func (p *paths) callIfCurrent(t *tunnel.Tunnel, use func(now time.Duration, core *peer.Peer)) {
	p.daemon.Call(func(now time.Duration, core *peer.Peer) {
		if p.tunnels[t.Address] == t && !p.daemon.loop.isStopped {
			use(now, core)
		}
	})
}

func (p *paths) HandleOpened(t *tunnel.Tunnel) (isAccepted bool) {
	p.daemon.Call(func(now time.Duration, _ *peer.Peer) {
		if t.IsInbound && p.router.HandleAccepted(now, t.Address) {
			p.tunnels[t.Address] = t
		}
		if isAccepted = p.tunnels[t.Address] == t; isAccepted && !t.IsInbound {
			p.dialError = nil
			p.router.HandleOpened(now, t.Address)
		}
	})
	return isAccepted
}

func (p *paths) HandleDatagram(t *tunnel.Tunnel, data []byte) {
	p.callIfCurrent(t, func(now time.Duration, core *peer.Peer) {
		p.daemon.loop.traffic.receivedPackets++
		p.daemon.loop.traffic.receivedBytes += uint64(len(data))
		p.router.HandleTunneled(now, t.Address)
		core.HandlePacket(now, t.Address, data)
	})
}

func (p *paths) HandleClosed(t *tunnel.Tunnel, err error) {
	p.callIfCurrent(t, func(now time.Duration, _ *peer.Peer) {
		p.daemon.options.Logger.Debug("tunnel closed", "address", t.Address, "error", err)
		if p.router.IsContact(t.Address) {
			p.dialError = err
		}
		delete(p.tunnels, t.Address)
		p.router.HandleClosed(now, t.Address)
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
