// Package route decides whether a datagram travels by UDP or through a tunnel of WebSocket connections, and when
// those open and close. The core knows a peer by one address on both paths.
//
// A Router stands between the core and the driver's sockets. It does no I/O and has no timer, since the core repeats
// whatever gets no answer. It is not safe for concurrent use.
package route

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The limits that a Driver applies to each connection.
const (
	// HandshakeTimeout covers TCP, a proxy, TLS and the WebSocket upgrade.
	HandshakeTimeout = 15 * time.Second
	// StallTimeout without an acknowledgement ends a TCP connection, whose backoff would otherwise grow to minutes.
	StallTimeout = 10 * time.Second
	// MaxQueuedBytes may wait for TCP. Further datagrams are dropped, and the core repeats what it still needs.
	MaxQueuedBytes = link.TunnelQueueSize
)

const (
	// Tunnels are dialed after UDP has been silent for minFallbackDelay plus the uplink's time for fallbackBytes.
	// After as long again, a further dial races the first.
	minFallbackDelay = 2 * time.Second
	fallbackBytes    = 16000

	// The mean intervals between dials after a burst. Until a tunnel has worked, the likely cause is an outage.
	outageDialInterval, outageDialBurst     = 10 * time.Second, 8
	tunneledDialInterval, tunneledDialBurst = time.Second, 32
	meteredDialFactor                       = 12

	// maxOutboundCount limits the open and dialing tunnels, and maxDialingCount the dialing ones, except to contacts.
	maxOutboundCount = 24
	maxDialingCount  = 8
	// maxEntryCount limits those tunnels and the addresses in backoff, except for contacts.
	maxEntryCount = 256
	// maxInboundCount limits the accepted tunnels. Above it, the one that has lacked a link for longest is closed.
	maxInboundCount = 4096
	// maxPendingCount datagrams, the newest, wait for a dial.
	maxPendingCount = 2

	// The backoff of an address doubles from minRetryDelay. Most addresses other than contacts have no listener.
	minRetryDelay        = time.Second
	maxContactRetryDelay = 8 * time.Second
	maxRetryDelay        = 30 * time.Minute

	// A tunnel without an authenticated link is closed after unusedTimeout.
	unusedTimeout = time.Minute
	sweepInterval = 2 * time.Second

	// The interval between UDP probes of a tunneled peer doubles from minProbeInterval.
	minProbeInterval = time.Second
	maxProbeInterval = time.Minute
)

// Driver performs a Router's I/O. Its methods must not block or call the Router.
type Driver interface {
	// SendUDP may retain datagram as long as the caller of Router.Send allows.
	SendUDP(to netip.AddrPort, datagram []byte)
	// SendTunneled must copy message. It returns false if that would exceed MaxQueuedBytes.
	SendTunneled(to ConnectionID, message []byte) bool
	// DialConnection is followed by Router.HandleOpened or Router.HandleClosed.
	DialConnection(id ConnectionID)
	// CloseConnection ends a dial or a connection. No event of it follows.
	CloseConnection(id ConnectionID)
}

// Core is the part of peer.Peer that a Router uses. Router.Send changes nothing in it.
type Core interface {
	GetAccessEstimate() link.AccessEstimate
	ListLinkAddresses() iter.Seq2[netip.AddrPort, bool]
	SetTunneled(now time.Duration, isTunneled bool)
	RetryAddress(now time.Duration, address netip.AddrPort)
	SendProbe(now time.Duration, to netip.AddrPort)
}

type state uint8

const (
	stateClosed state = iota
	stateDialing
	stateOpen
)

// outbound is a tunnel that this peer dials, or the backoff of its address.
type outbound struct {
	bundle
	state        state
	failureCount int
	// isInterrupted makes any datagram dial again, so that the link survives its connection.
	isInterrupted bool
	// usedAt is when the tunnel opened or was last seen with a link.
	usedAt, retryAt, raceAt time.Duration
	// answerBy is StallTimeout after the first ping or initiation since the last datagram that the tunnel has brought, or 0.
	answerBy time.Duration
	pending  [][]byte

	// dialBudget replaces Router.dialBudget for a contact of a tunneled peer, so that failing addresses cannot delay its dial.
	dialBudget wire.Budget

	idleBudget wire.Budget
	busyUntil  time.Duration
	// dialCount is the number of added connections that have been dialed, modulo 256.
	dialCount uint8
}

// inbound is an accepted tunnel.
type inbound struct {
	bundle
	// usedAt is when the tunnel opened or was last seen with a link.
	usedAt           time.Duration
	hasLink          bool
	unusedGrantCount int
	linklessBudget   wire.Budget
}

// Router holds the tunnels of one peer.
type Router struct {
	core    Core
	driver  Driver
	canDial func(netip.AddrPort) bool

	contacts         []netip.AddrPort
	hasGlobalContact bool
	// askedAt is the time of the first signal or initiation to a contact since one has answered by UDP, or wire.Never.
	askedAt    time.Duration
	isTunneled bool
	// dialBudget limits new tunnels, and addedDialBudget their further connections.
	dialBudget, addedDialBudget wire.Budget

	outbound          map[netip.AddrPort]*outbound
	inbound           map[netip.AddrPort]*inbound
	grants            Admission
	addedInboundCount int
	// message is the buffer of sendMessage.
	message []byte
	sweepAt time.Duration

	probeAt, probeInterval time.Duration
	probeCount             int
	// probeAddress gets its next ping by UDP.
	probeAddress netip.AddrPort
}

// New returns a Router that uses UDP. canDial selects the addresses to which it may dial tunnels.
func New(core Core, driver Driver, canDial func(netip.AddrPort) bool) *Router {
	return &Router{core: core, driver: driver, canDial: canDial, askedAt: wire.Never, grants: NewAdmission(grantShare)}
}

// SetContacts replaces the bootstrap and pinned addresses.
func (r *Router) SetContacts(contacts []netip.AddrPort) {
	r.hasGlobalContact = slices.ContainsFunc(contacts, isGlobal)
	r.contacts = slices.DeleteFunc(slices.Clone(contacts), r.isBeforeFirewall)
}

// IsContact reports whether address is a contact beyond the firewall.
func (r *Router) IsContact(address netip.AddrPort) bool { return slices.Contains(r.contacts, address) }

func isGlobal(address netip.AddrPort) bool {
	return address.Addr().IsGlobalUnicast() && !address.Addr().IsPrivate()
}

// isBeforeFirewall reports whether UDP that reaches address says nothing about the path to the contacts.
func (r *Router) isBeforeFirewall(address netip.AddrPort) bool {
	return r.hasGlobalContact && !isGlobal(address)
}

// IsTunneled reports whether a tunnel that this peer dialed has worked since a contact last answered by UDP.
func (r *Router) IsTunneled() bool { return r.isTunneled }

// HasTunnel reports whether datagrams to address pass a tunnel.
func (r *Router) HasTunnel(address netip.AddrPort) bool {
	tunnel := r.outbound[address]
	return r.inbound[address] != nil || tunnel != nil && tunnel.state == stateOpen
}

// Send passes one of the core's packets to the Driver.
func (r *Router) Send(now time.Duration, to netip.AddrPort, datagram []byte) {
	if len(r.outbound)+len(r.inbound) > 0 && now >= r.sweepAt {
		r.closeUnusedTunnels(now)
	}
	// A proxy acknowledges what it cannot pass on, so TCP does not end a connection that has stalled beyond it.
	if tunnel := r.outbound[to]; tunnel != nil && tunnel.state == stateOpen && to != r.probeAddress && overlay.IsDialDatagram(datagram) {
		if tunnel.answerBy = cmp.Or(tunnel.answerBy, now+StallTimeout); now >= tunnel.answerBy {
			r.failOutbound(now, to, tunnel)
		}
	}
	switch {
	case to == r.probeAddress && overlay.IsDialDatagram(datagram):
		r.probeAddress = netip.AddrPort{}
		r.driver.SendUDP(to, datagram)
	case r.inbound[to] != nil:
		r.sendMessage(now, to, &r.inbound[to].bundle, datagram)
	case r.HasTunnel(to):
		r.outbound[to].recordTraffic(now, len(datagram))
		r.sendMessage(now, to, &r.outbound[to].bundle, datagram)
	default:
		r.driver.SendUDP(to, datagram)
		if r.needsTunnel(now, to, datagram) && r.canDial(to) {
			r.queueForDial(now, to, datagram)
		}
	}
}

func (r *Router) needsTunnel(now time.Duration, to netip.AddrPort, datagram []byte) bool {
	if r.isTunneled {
		tunnel := r.outbound[to]
		return r.IsContact(to) || tunnel != nil && tunnel.isInterrupted ||
			overlay.IsDialDatagram(datagram) && !r.isBeforeFirewall(to)
	}
	// The core sends a contact nothing outside its session until that has timed out, so failing links begin the wait too.
	if !r.IsContact(to) || !session.IsSessionless(datagram) && r.hasWorkingLink() {
		return false
	}
	r.askedAt = min(r.askedAt, now)
	if now-r.askedAt < r.computeFallbackDelay() {
		return false
	}
	if r.hasWorkingLink() { // Only the contacts are down.
		r.askedAt = now
		return false
	}
	return true
}

// hasWorkingLink reports whether a link beyond the firewall is responsive.
func (r *Router) hasWorkingLink() bool {
	for address, isWorking := range r.core.ListLinkAddresses() {
		if isWorking && !r.isBeforeFirewall(address) {
			return true
		}
	}
	return false
}

func (r *Router) computeFallbackDelay() time.Duration {
	return minFallbackDelay + r.core.GetAccessEstimate().Uplink.ComputeTransmitTime(fallbackBytes)
}

func (r *Router) queueForDial(now time.Duration, to netip.AddrPort, datagram []byte) {
	tunnel := r.outbound[to]
	if tunnel == nil || tunnel.state == stateClosed {
		if tunnel == nil {
			tunnel = new(outbound)
		}
		budget := &r.dialBudget
		if r.isTunneled && r.IsContact(to) {
			budget = &tunnel.dialBudget
		}
		if now < tunnel.retryAt || !r.hasDialRoom(to) || !r.takeDialBudget(now, budget) {
			return
		}
		if r.outbound == nil {
			r.outbound = map[netip.AddrPort]*outbound{}
		}
		r.outbound[to] = tunnel
		tunnel.state, tunnel.bundle, tunnel.dialCount = stateDialing, bundle{}, 0
		r.dialOpeningConnection(now, to, tunnel)
	} else if now >= tunnel.raceAt && len(tunnel.connections) < OpeningIndexCount && r.IsContact(to) &&
		r.countOutbound()[stateOpen] == 0 && r.takeDialBudget(now, &r.addedDialBudget) {
		r.dialOpeningConnection(now, to, tunnel)
	}
	tunnel.pending = append(slices.Delete(tunnel.pending, 0, len(tunnel.pending)/maxPendingCount), slices.Clone(datagram))
}

func (r *Router) dialOpeningConnection(now time.Duration, to netip.AddrPort, tunnel *outbound) {
	id := ConnectionID{to, len(tunnel.connections)}
	tunnel.resetConnection(id.Index, stateDialing)
	tunnel.raceAt = now + r.computeFallbackDelay()
	r.driver.DialConnection(id)
}

func (r *Router) countOutbound() (counts [stateOpen + 1]int) {
	for _, tunnel := range r.outbound {
		counts[tunnel.state]++
	}
	return counts
}

func (r *Router) hasDialRoom(to netip.AddrPort) bool {
	counts := r.countOutbound()
	return r.IsContact(to) || counts[stateDialing] < maxDialingCount &&
		counts[stateDialing]+counts[stateOpen] < maxOutboundCount && (r.outbound[to] != nil || len(r.outbound) < maxEntryCount)
}

func (r *Router) takeDialBudget(now time.Duration, budget *wire.Budget) bool {
	interval, burst := outageDialInterval, outageDialBurst
	if r.isTunneled {
		interval, burst = tunneledDialInterval, tunneledDialBurst
	}
	if r.core.GetAccessEstimate().IsMetered {
		interval *= meteredDialFactor
	}
	if limits := wire.NewBudget(1/interval.Seconds(), float64(burst)); *budget == (wire.Budget{}) {
		*budget = limits
	}
	return budget.Take(now, 1)
}

// HandleUDP precedes the core's handling of a UDP datagram.
func (r *Router) HandleUDP(now time.Duration, from netip.AddrPort, datagram []byte) {
	if r.askedAt == wire.Never && len(r.outbound)+len(r.inbound) == 0 && !r.isTunneled {
		return
	}
	if r.inbound[from] != nil { // The TCP port equals a UDP port of that host, and would take its replies.
		r.closeInbound(from)
	}
	switch tunnel := r.outbound[from]; {
	case overlay.IsDialDatagram(datagram): // It shows only that the inbound direction works.
	case r.IsContact(from):
		r.returnToUDP(now)
	case tunnel != nil: // A peer on this side of the firewall.
		r.closeOutbound(from)
		tunnel.retryAt = now + maxRetryDelay
	}
}

func (r *Router) returnToUDP(now time.Duration) {
	for _, address := range slices.SortedFunc(maps.Keys(r.outbound), netip.AddrPort.Compare) {
		r.closeOutbound(address)
	}
	r.outbound, r.askedAt = nil, wire.Never
	r.setTunneled(now, false)
}

func (r *Router) setTunneled(now time.Duration, isTunneled bool) {
	if isTunneled != r.isTunneled {
		r.isTunneled, r.probeAt, r.probeInterval = isTunneled, now, minProbeInterval
		r.dialBudget, r.addedDialBudget = wire.Budget{}, wire.Budget{} // takeDialBudget sets the limits of the new path.
		r.core.SetTunneled(now, isTunneled)
	}
}

func (r *Router) closeOutbound(address netip.AddrPort) {
	tunnel := r.outbound[address]
	r.closeConnections(address, &tunnel.bundle, -1)
	tunnel.state, tunnel.pending, tunnel.isInterrupted = stateClosed, nil, false
}

func (r *Router) closeInbound(address netip.AddrPort) {
	r.closeConnections(address, &r.inbound[address].bundle, -1)
	delete(r.inbound, address)
}

// HandleAccepted reports a connection that a remote peer has opened. If the result is false, the driver must close it.
func (r *Router) HandleAccepted(now time.Duration, id ConnectionID) bool {
	from := id.Address
	if id.isAdded() {
		return r.acceptAddedConnection(id)
	}
	if tunnel := r.inbound[from]; tunnel != nil && tunnel.getState(id.Index) == stateClosed { // The dialing end closes all but one.
		tunnel.resetConnection(id.Index, stateOpen)
		return true
	}
	if r.HasTunnel(from) || r.outbound[from] != nil || r.IsContact(from) {
		return false
	}
	if r.limitLinklessTunnels(); len(r.inbound) == maxInboundCount && !r.evictInbound(now) {
		return false
	}
	if r.inbound == nil {
		r.inbound = map[netip.AddrPort]*inbound{}
	}
	r.inbound[from] = &inbound{usedAt: now, linklessBudget: wire.NewBudget(linklessMessageRate, linklessMessageBurst)}
	r.inbound[from].resetConnection(id.Index, stateOpen)
	return true
}

func (r *Router) evictInbound(now time.Duration) bool {
	if r.closeUnusedTunnels(now); len(r.inbound) < maxInboundCount {
		return true
	}
	oldest := slices.MinFunc(slices.Collect(maps.Keys(r.inbound)), func(a, b netip.AddrPort) int {
		return cmp.Or(cmp.Compare(r.inbound[a].usedAt, r.inbound[b].usedAt), a.Compare(b))
	})
	if r.inbound[oldest].usedAt == now { // All have links.
		return false
	}
	r.closeInbound(oldest)
	return true
}

// HandleOpened reports the success of Driver.DialConnection.
func (r *Router) HandleOpened(now time.Duration, id ConnectionID) {
	tunnel := r.outbound[id.Address]
	if tunnel.resetConnection(id.Index, stateOpen); id.isAdded() {
		return
	}
	r.closeConnections(id.Address, &tunnel.bundle, id.Index)
	if r.countOutbound()[stateOpen] == 0 { // The failures of an outage say nothing about their addresses.
		maps.DeleteFunc(r.outbound, func(_ netip.AddrPort, tunnel *outbound) bool { return tunnel.state == stateClosed })
	}
	for _, datagram := range tunnel.pending {
		r.sendMessage(now, id.Address, &tunnel.bundle, datagram)
	}
	tunnel.state, tunnel.pending, tunnel.usedAt, tunnel.answerBy = stateOpen, nil, now, 0
	tunnel.idleBudget = wire.NewBudget(idleRate, idleBurst)
	r.core.RetryAddress(now, id.Address)
}

// HandleTunneled returns the datagram in a message of a connection, which the driver passes to the core.
func (r *Router) HandleTunneled(now time.Duration, id ConnectionID, message []byte) (datagram []byte) {
	from := id.Address
	if tunnel := r.inbound[from]; tunnel != nil {
		if !r.admitMessage(now, from, tunnel) {
			return nil
		}
		var requestedCount uint8
		if datagram, requestedCount, tunnel.sendsReports = r.receiveMessage(now, id, &tunnel.bundle, message); tunnel.sendsReports {
			r.grantConnections(now, from, tunnel, requestedCount)
		}
		return datagram
	}
	tunnel := r.outbound[from]
	datagram, grantedCount, hasReport := r.receiveMessage(now, id, &tunnel.bundle, message)
	if !hasReport {
		grantedCount = tunnel.dialCount
	}
	if tunnel.recordTraffic(now, len(datagram)); tunnel.sendsReports {
		r.addConnections(now, from, tunnel, grantedCount)
	}
	tunnel.failureCount, tunnel.answerBy = 0, 0
	if r.setTunneled(now, true); now >= r.probeAt && len(r.contacts) > 0 {
		r.probeAt, r.probeInterval = now+r.probeInterval, min(2*r.probeInterval, maxProbeInterval)
		if r.probeAddress = from; !r.IsContact(from) {
			r.probeAddress = r.contacts[r.probeCount%len(r.contacts)]
			r.probeCount++
		}
		r.core.SendProbe(now, r.probeAddress)
	}
	return datagram
}

// HandleClosed reports the failure of a dial, or the end of a connection. A tunnel ends with its last open connection,
// and fails with its last dial.
func (r *Router) HandleClosed(now time.Duration, id ConnectionID) {
	if tunnel := r.inbound[id.Address]; tunnel != nil {
		if r.forgetConnection(id, &tunnel.bundle); tunnel.countConnections(stateOpen) == 0 {
			delete(r.inbound, id.Address)
		}
		return
	}
	tunnel := r.outbound[id.Address]
	if r.forgetConnection(id, &tunnel.bundle); tunnel.countConnections(tunnel.state) == 0 {
		r.failOutbound(now, id.Address, tunnel)
	}
}

func (r *Router) failOutbound(now time.Duration, address netip.AddrPort, tunnel *outbound) {
	r.closeConnections(address, &tunnel.bundle, -1)
	maxDelay := maxRetryDelay
	if r.IsContact(address) {
		maxDelay = maxContactRetryDelay
	}
	tunnel.retryAt = now + min(minRetryDelay<<min(tunnel.failureCount, 20)-minRetryDelay, maxDelay)
	tunnel.isInterrupted = tunnel.state == stateOpen
	tunnel.state, tunnel.pending = stateClosed, nil
	tunnel.failureCount++
}

func (r *Router) closeUnusedTunnels(now time.Duration) {
	r.sweepAt = now + sweepInterval
	for address := range r.core.ListLinkAddresses() {
		if tunnel := r.outbound[address]; tunnel != nil {
			tunnel.usedAt = now
		} else if tunnel := r.inbound[address]; tunnel != nil {
			tunnel.usedAt, tunnel.hasLink = now, true
		}
	}
	var unused []netip.AddrPort
	for address, tunnel := range r.outbound {
		if tunnel.state == stateOpen && (now-tunnel.usedAt > unusedTimeout || tunnel.sendsReports && now > tunnel.busyUntil) {
			unused = append(unused, address)
		} else if tunnel.state == stateClosed && now-tunnel.retryAt > maxRetryDelay {
			delete(r.outbound, address)
		}
	}
	for address, tunnel := range r.inbound {
		if now-tunnel.usedAt > unusedTimeout+HandshakeTimeout { // The peer that dialed closes first.
			unused = append(unused, address)
		}
	}
	slices.SortFunc(unused, netip.AddrPort.Compare)
	for _, address := range unused {
		switch tunnel := r.outbound[address]; {
		case tunnel == nil:
			r.closeInbound(address)
		case now-tunnel.usedAt > unusedTimeout:
			r.closeOutbound(address)
			delete(r.outbound, address)
		default: // It is no longer busy.
			r.closeConnections(address, &tunnel.bundle, tunnel.selectConnection())
			tunnel.sendsReports = false
		}
	}
}
