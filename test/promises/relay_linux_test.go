package promises

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	lossProbability = 0.2
	// Of the packets that are not lost, these fractions get a corrupted copy and a late copy.
	corruptionProbability = 0.01
	replayProbability     = 0.01
	maxReplayDelay        = 5 * time.Second
	minPacketDelay        = 10 * time.Millisecond
	maxPacketJitter       = 40 * time.Millisecond
	natMappingTimeout     = 60 * time.Second
	relayBufferSize       = 4 << 20
)

// relayPort is one peer's attachment to the relay. Other peers know only the address of socket.
type relayPort struct {
	socket        *net.UDPConn
	listenAddress netip.AddrPort
	isBehindNAT   bool
	link          *slowLink // nil for a link without a rate limit
	// drainCount counts the packets that socket has received from itself.
	drainCount atomic.Int64
	// The other fields are protected by the relay's mutex.
	sentAt, arrivesAt map[*relayPort]time.Time
	uplink, downlink  linkQueue
	receivedBytes     map[*relayPort]int
	isUDPBlocked      bool
	// receivers get a copy of each packet, if this is the port of a cell's broadcasts.
	receivers []*relayPort
	// Packets flow between equal partitions. The main one is 0.
	partition int
	// canSendAcross and canReceiveAcross make a partition one-way.
	canSendAcross, canReceiveAcross bool
	// Packets flow only if each end's generation is at least the other's minRemoteGeneration.
	generation, minRemoteGeneration int
}

// relay forwards all packets between the peers, on loopback addresses, with loss, delay, NAT and partitions.
type relay struct {
	mutex   sync.Mutex
	random  *rand.Rand
	ports   map[netip.AddrPort]*relayPort // by listenAddress
	readers sync.WaitGroup
}

func (r *relay) addPort(peerIndex int, isBehindNAT bool, link *slowLink) (*relayPort, error) {
	host := byte(peerIndex + 1)
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 71, host, 1)})
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(relayBufferSize) // A smaller buffer only adds loss.
	// Reusing the socket's port number keeps concurrent runs from choosing the same listenAddress.
	listenAddress := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 72, host, 1}), socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	port := &relayPort{
		socket: socket, listenAddress: listenAddress, isBehindNAT: isBehindNAT, link: link,
		sentAt: map[*relayPort]time.Time{}, arrivesAt: map[*relayPort]time.Time{}, receivedBytes: map[*relayPort]int{},
	}
	r.updatePorts(func() { r.ports[listenAddress] = port })
	r.readers.Go(func() {
		buffer := make([]byte, 2048)
		for {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if source == socket.LocalAddr().(*net.UDPAddr).AddrPort() {
				port.drainCount.Add(1)
			}
			r.forwardPacket(source, port, buffer[:size])
		}
	})
	return port, nil
}

// drainSockets returns once the relay has processed every packet that was sent before the call.
func (r *relay) drainSockets(ctx context.Context) {
	for _, port := range r.ports {
		for count := port.drainCount.Load(); port.drainCount.Load() == count && sleepFor(ctx, time.Millisecond); {
			_, _ = port.socket.WriteTo(nil, port.socket.LocalAddr()) // The loop repeats a lost packet.
		}
	}
}

func (r *relay) updatePorts(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
}

func (r *relay) forwardPacket(source netip.AddrPort, to *relayPort, packet []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if to.receivers == nil {
		r.transmitPacket(r.ports[source], to, packet)
	}
	for _, receiver := range to.receivers {
		r.transmitPacket(r.ports[source], receiver, packet)
	}
}

// transmitPacket needs the relay's mutex.
func (r *relay) transmitPacket(from, to *relayPort, packet []byte) {
	if from == nil || len(packet) == 0 || from.isUDPBlocked || to.isUDPBlocked {
		return
	}
	var uplinkDelay time.Duration
	if from.link != nil {
		var isQueued bool
		if uplinkDelay, isQueued = from.uplink.enqueuePacket(from.link, from.link.uplinkKbit, packet); !isQueued {
			return
		}
	}
	from.sentAt[to] = time.Now()
	if from.partition != to.partition && !from.canSendAcross && !to.canReceiveAcross ||
		from.generation < to.minRemoteGeneration || to.generation < from.minRemoteGeneration ||
		to.isBehindNAT && time.Since(to.sentAt[from]) > natMappingTimeout || r.random.Float64() < lossProbability {
		return
	}
	delay := minPacketDelay + r.addAccessDelay(from, to, uplinkDelay)
	sendCopy := func(maxJitter time.Duration, corruptionMask byte) {
		copied := bytes.Clone(packet)
		copied[r.random.IntN(len(copied))] ^= corruptionMask
		time.AfterFunc(delay+time.Duration(r.random.Int64N(int64(maxJitter))), func() { r.deliverPacket(from, to, copied) })
	}
	sendCopy(maxPacketJitter, 0)
	if r.random.Float64() < corruptionProbability {
		sendCopy(maxPacketJitter, 1<<r.random.IntN(8))
	}
	if r.random.Float64() < replayProbability {
		sendCopy(maxReplayDelay, 0)
	}
}

func (r *relay) closePorts() {
	for _, port := range r.ports {
		_ = port.socket.Close() // It ends the reader.
	}
	r.readers.Wait()
}
