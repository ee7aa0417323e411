package promises

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

// retransmissionTimeout is the minimum of Linux. It doubles with each further loss.
const retransmissionTimeout = 200 * time.Millisecond

// blockUDP leaves a station only TCP connections to its witnesses. It dials a port of its own, so partitions apply to those too.
func (p *peer) blockUDP() {
	p.run.relay.updatePorts(func() { p.port.isUDPBlocked = true })
	p.recordEvent(event{Kind: kindTunneled})
	tunnelPort := 0
	for _, witness := range p.run.listWitnessCandidates() {
		listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: witness.port.socket.LocalAddr().(*net.UDPAddr).IP, Port: tunnelPort})
		p.run.requireSuccess(err)
		tunnelPort = listener.Addr().(*net.TCPAddr).Port
		go p.run.serveConnections(listener, func(accepted net.Conn) {
			dialed, err := net.Dial("tcp4", witness.port.listenAddress.String())
			if err != nil {
				return
			}
			go p.run.forwardStream(dialed, accepted, p.port, witness.port)
			p.run.forwardStream(accepted, dialed, p.port, witness.port)
		})
	}
	p.changeSetting("port", fmt.Sprint(tunnelPort))
}

// forwardStream delays each read as if it were one packet of a lossy path, and stalls during a partition.
func (r *run) forwardStream(target, source net.Conn, first, second *relayPort) {
	defer func() { _ = target.Close() }() // It ends the other direction.
	isPartitioned := func() (isCut bool) {
		r.relay.updatePorts(func() { isCut = first.partition != second.partition })
		return isCut
	}
	for buffer := make([]byte, 64<<10); ; {
		size, err := source.Read(buffer)
		delay := minPacketDelay + rand.N(maxPacketJitter)
		for timeout := retransmissionTimeout; rand.Float64() < lossProbability; timeout *= 2 {
			delay += timeout
		}
		for sleepFor(r.ctx, delay) && isPartitioned() {
			delay = pollInterval
		}
		if _, writeErr := target.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}

// waitForTunnels shows that the stations without UDP have not got their orders in another way.
func (r *run) waitForTunnels() {
	r.waitForPeers("each station without UDP has only tunnels", func(p *peer) bool {
		type neighbor struct{ Tunneled bool }
		var status struct{ Neighbors []neighbor }
		return !p.port.isUDPBlocked || p.getJSON(r.ctx, "status", &status) && len(status.Neighbors) > 0 && !slices.Contains(status.Neighbors, neighbor{})
	})
}
