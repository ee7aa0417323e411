package route

import (
	"net/netip"
	"time"
)

// At 20% loss, a TCP connection spends most of its time in loss recovery, and carries about 5 kB/s on any link. So a busy
// tunnel spreads its datagrams over several connections. journal/tunnels.md has the measurements.
const (
	// The tunnels of a peer share maxSharedConnectionCount connections, and at most one for each minConnectionRate bytes a
	// second of its downlink.
	maxSharedConnectionCount = 24
	minConnectionRate        = 2500
	// Up to OpeningIndexCount dials race to open a peer's first tunnel, since each loss doubles the wait of one.
	OpeningIndexCount = 3
	// MaxConnectionIndex allows one tunnel all shared connections after its first has ended.
	MaxConnectionIndex = OpeningIndexCount + maxSharedConnectionCount - 1
	// maxAddedInboundCount limits the connections of accepted tunnels besides their first.
	maxAddedInboundCount = 4096

	// A tunnel is busy for busyDuration after its traffic has exceeded this token bucket, in bytes.
	idleRate, idleBurst = 1000, 6 << 10
	busyDuration        = 30 * time.Second
	// A proxy has few connections for all its stations. So a tunnel through one adds connections only for lossyDuration after
	// a round trip of over maxHealthyRoundTrip.
	maxHealthyRoundTrip = 500 * time.Millisecond
	lossyDuration       = 5 * time.Minute

	// A report precedes the datagram in each message of a busy tunnel: reportType, which starts no datagram, the sender's
	// bundle.creditCount, the number of connections, and the receivedCount of each.
	reportType       = 0xff
	reportHeaderSize = 3
	// MaxMessageSize is that of the largest report and a datagram.
	MaxMessageSize  = reportHeaderSize + 1 + MaxConnectionIndex + maxDatagramSize
	maxDatagramSize = 1500
	// maxUnconfirmedCount keeps the 8-bit counts of a report unambiguous.
	maxUnconfirmedCount = 127
)

// ConnectionID identifies one TCP connection of a tunnel.
type ConnectionID struct {
	// Address is the UDP address of a peer that is dialed, or the TCP address of the first connection of one that has dialed.
	Address netip.AddrPort
	// Index is below OpeningIndexCount for a dial that may open the tunnel, and at most MaxConnectionIndex.
	Index int
}

func (id ConnectionID) isAdded() bool { return id.Index >= OpeningIndexCount }

// connection counts messages modulo 256. TCP's own acknowledgements would end at a proxy.
type connection struct {
	state                                    state
	sentCount, confirmedCount, receivedCount uint8
	// waitingSince is the time of the last confirmation, or of the first message after all were confirmed.
	waitingSince time.Duration
	// sentAt is the time of the last message.
	sentAt time.Duration
}

func (c *connection) countUnconfirmed() uint8 { return c.sentCount - c.confirmedCount }

// bundle holds the connections of one tunnel, by index.
type bundle struct {
	connections []connection
	// sendsReports is set at the dialing end while the tunnel is busy, and at the listener if the last message had a report.
	sendsReports bool
	// heardIndex is the connection of the last message. Without reports, the remote end may have closed the others.
	heardIndex int
	// isProxied is known only at the dialing end.
	isProxied bool
	// lossyUntil is lossyDuration after the last report that showed a stall.
	lossyUntil time.Duration
	// creditCount is the number of added connections that the dialing end has requested, or the listener has granted, modulo 256.
	creditCount uint8
}

func (b *bundle) getState(index int) state {
	if index >= len(b.connections) {
		return stateClosed
	}
	return b.connections[index].state
}

func (b *bundle) resetConnection(index int, s state) {
	b.connections = append(b.connections, make([]connection, max(index+1-len(b.connections), 0))...)
	b.connections[index] = connection{state: s}
}

func (b *bundle) countConnections(s state) (count int) {
	for _, c := range b.connections {
		if c.state == s {
			count++
		}
	}
	return count
}

// selectConnection returns the open connection with the fewest unconfirmed messages, so a stalled one gets few.
func (b *bundle) selectConnection() (bestIndex int) {
	if !b.sendsReports && b.getState(b.heardIndex) == stateOpen {
		return b.heardIndex
	}
	for index, c := range b.connections {
		if best := &b.connections[bestIndex]; c.state == stateOpen && (best.state != stateOpen || c.countUnconfirmed() < best.countUnconfirmed()) {
			bestIndex = index
		}
	}
	return bestIndex
}

// closeConnections closes the connections of the tunnel of address, except for the one with keptIndex.
func (r *Router) closeConnections(address netip.AddrPort, b *bundle, keptIndex int) {
	for index := range b.connections {
		if index != keptIndex {
			r.closeConnection(ConnectionID{address, index}, b)
		}
	}
}

func (r *Router) closeConnection(id ConnectionID, b *bundle) {
	if b.getState(id.Index) != stateClosed {
		r.driver.CloseConnection(id)
		r.forgetConnection(id, b)
	}
}

func (r *Router) forgetConnection(id ConnectionID, b *bundle) {
	if b.resetConnection(id.Index, stateClosed); id.isAdded() && r.inbound[id.Address] != nil {
		r.addedInboundCount--
	}
}

func (r *Router) sendMessage(now time.Duration, to netip.AddrPort, b *bundle, datagram []byte) {
	message := r.message[:0]
	if b.sendsReports {
		message = append(message, reportType, b.creditCount, byte(len(b.connections)))
		for _, c := range b.connections {
			message = append(message, c.receivedCount)
		}
	}
	message = append(message, datagram...)
	r.message = message
	index := b.selectConnection()
	if !r.driver.SendTunneled(ConnectionID{to, index}, message) {
		return
	}
	c := &b.connections[index]
	if c.countUnconfirmed() == 0 {
		c.waitingSince = now
	}
	if c.sentCount, c.sentAt = c.sentCount+1, now; !b.sendsReports {
		c.confirmedCount = c.sentCount
	} else if c.countUnconfirmed() > maxUnconfirmedCount {
		c.confirmedCount++
	}
}

// receiveMessage applies the report of a message, and returns its datagram and the remote bundle.creditCount.
// The datagram is empty if the report is truncated.
func (r *Router) receiveMessage(now time.Duration, from ConnectionID, b *bundle, message []byte) (datagram []byte, creditCount uint8, hasReport bool) {
	b.connections[from.Index].receivedCount++
	b.heardIndex = from.Index
	if len(message) == 0 || message[0] != reportType {
		return message, 0, false
	}
	if len(message) < reportHeaderSize || len(message) < reportHeaderSize+int(message[2]) {
		return nil, 0, false
	}
	counts := message[reportHeaderSize : reportHeaderSize+int(message[2])]
	for index, count := range counts[:min(len(counts), len(b.connections))] {
		c := &b.connections[index]
		switch {
		case c.countUnconfirmed() == 0:
		case count != c.confirmedCount && count-c.confirmedCount <= c.countUnconfirmed(): // Reports overtake each other.
			c.confirmedCount, c.waitingSince = count, now
		case index != from.Index && now-c.waitingSince > StallTimeout:
			r.closeConnection(ConnectionID{from.Address, index}, b)
		}
		// The oldest unconfirmed message was sent no later than either time.
		if c.countUnconfirmed() > 0 && now-min(c.waitingSince, c.sentAt) > maxHealthyRoundTrip {
			b.lossyUntil = now + lossyDuration
		}
	}
	return message[reportHeaderSize+len(counts):], message[1], true
}

// recordTraffic follows each datagram in either direction.
func (o *outbound) recordTraffic(now time.Duration, size int) {
	if !o.idleBudget.Take(now, float64(size)) {
		o.sendsReports, o.busyUntil = true, now+busyDuration
	}
}

// MarkProxied precedes HandleOpened if the connection passes a proxy.
func (r *Router) MarkProxied(address netip.AddrPort) { r.outbound[address].isProxied = true }

// addConnections dials the connections that the listener has granted, and requests those that the tunnel still lacks.
func (r *Router) addConnections(now time.Duration, to netip.AddrPort, tunnel *outbound, grantedCount uint8) {
	for grantedCount != tunnel.dialCount && grantedCount-tunnel.dialCount <= tunnel.creditCount-tunnel.dialCount {
		tunnel.dialCount++
		index := OpeningIndexCount
		for tunnel.getState(index) != stateClosed {
			index++
		}
		if index <= MaxConnectionIndex {
			tunnel.resetConnection(index, stateDialing)
			r.driver.DialConnection(ConnectionID{to, index})
		}
	}
	if tunnel.isProxied && now >= tunnel.lossyUntil {
		return
	}
	sharedCount := min(int(r.core.GetAccessEstimate().Downlink/minConnectionRate), maxSharedConnectionCount)
	limit := 1 + (sharedCount-1)/r.countOutbound()[stateOpen]
	count := len(tunnel.connections) - tunnel.countConnections(stateClosed) + int(tunnel.creditCount-tunnel.dialCount)
	for ; count < limit && r.takeDialBudget(now, &r.addedDialBudget); count++ {
		tunnel.creditCount++
	}
}

// grantConnections answers the requests of an authenticated peer, as far as they leave room for new tunnels.
func (r *Router) grantConnections(now time.Duration, to netip.AddrPort, tunnel *inbound, requestedCount uint8) {
	for tunnel.hasLink && int8(requestedCount-tunnel.creditCount) > 0 && r.addedInboundCount < maxAddedInboundCount && r.grants.Admit(now, to.Addr()) {
		tunnel.creditCount++
		tunnel.unusedGrantCount = min(tunnel.unusedGrantCount+1, maxSharedConnectionCount) // A failed dial uses none.
	}
}

// acceptAddedConnection uses a grant. The connection replaces one with the same index, which the dialing end has closed.
func (r *Router) acceptAddedConnection(id ConnectionID) bool {
	tunnel := r.inbound[id.Address]
	if tunnel == nil || tunnel.unusedGrantCount == 0 || r.addedInboundCount == maxAddedInboundCount {
		return false
	}
	r.closeConnection(id, &tunnel.bundle)
	tunnel.resetConnection(id.Index, stateOpen)
	tunnel.unusedGrantCount--
	r.addedInboundCount++
	return true
}
