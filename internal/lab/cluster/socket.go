package cluster

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	maxFrameSize = 1 << 16
	// maxPendingPacketCount bounds the packets that wait in a process for their arrival time or for the daemon.
	maxPendingPacketCount = 1 << 14
	// receiveBufferSize absorbs the packets that arrive while a process waits for a CPU. The kernel may cap it.
	receiveBufferSize = 2 << 20
)

// linkSocket is a daemon.Socket with the link model around a real UDP socket.
//
// The daemon sees the model's virtual addresses. The sender applies its uplink, the delays and the loss, and
// sends what survives at once, in a frame that states the arrival time. The receiver holds the packet until
// then, and applies its downlink and its NAT. The real network's delay is thus part of the modelled one.
type linkSocket struct {
	connection *net.UDPConn
	raw        syscall.RawConn
	plan       *scenario.Plan
	layout     *layout
	clock      clock
	peerIndex  int
	startedAt  time.Duration

	// Only the reading goroutine uses these fields.
	frame         []byte
	arrivals      packetHeap
	downlink      []*modelPacket
	lastArrival   time.Duration
	receivedCount uint64

	// mutex guards the fields below.
	mutex     sync.Mutex
	access    *netmodel.Access
	outgoing  []byte
	lateness  histogram
	dropCount int64
}

// modelPacket is a received packet that has not reached the daemon.
type modelPacket struct {
	netmodel.Packet
	data []byte
	// at is the arrival at the downlink queue, and then the departure from it.
	at time.Duration
	// modelDelay is how much later than the model's arrival time the packet entered the downlink queue.
	modelDelay time.Duration
	rank       uint64
}

func newLinkSocket(connection *net.UDPConn, plan *scenario.Plan, layout *layout, clock clock, peerIndex int) (*linkSocket, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &linkSocket{
		connection: connection, raw: raw, plan: plan, layout: layout, clock: clock, peerIndex: peerIndex,
		startedAt: clock.now(), frame: make([]byte, maxFrameSize), lastArrival: -scenario.Forever, access: netmodel.NewAccess(plan, peerIndex),
	}
	// The socket outlives a peer's processes, so it has queued and dropped packets while the peer was stopped.
	err = s.receiveQueuedFrames()
	s.dropCount = -countKernelDrops(raw)
	return s, err
}

// WriteToUDPAddrPort implements daemon.Socket. A datagram goes only to a peer of the run, whatever to is.
func (s *linkSocket) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packet, arrival, isCarried := s.access.Send(s.clock.now(), to, len(data))
	if !isCarried {
		return len(data), nil
	}
	frame := binary.BigEndian.AppendUint32(s.outgoing[:0], s.layout.RunID)
	frame = binary.BigEndian.AppendUint64(frame, uint64(arrival))
	s.outgoing = append(wire.AppendAddrPort(wire.AppendAddrPort(frame, packet.From), packet.To), data...)
	receiverIndex, _ := netmodel.FindPeer(s.plan, to)
	err := sendDatagram(s.connection, s.raw, s.outgoing, s.layout.getPeerAddress(receiverIndex))
	if err != nil {
		s.dropCount++
	}
	return len(data), err
}

// ReadFromUDPAddrPort implements daemon.Socket.
func (s *linkSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	for {
		if packet := s.takeDuePacket(); packet != nil {
			return copy(buffer, packet.data), packet.From, nil
		}
		if err := s.waitForFrames(); err != nil {
			return 0, netip.AddrPort{}, err
		}
	}
}

// Close implements daemon.Socket.
func (s *linkSocket) Close() error { return s.connection.Close() }

// waitForFrames returns when a frame has been received or a packet may be due.
func (s *linkSocket) waitForFrames() error {
	wakeAt, deadline := scenario.Forever, time.Time{}
	if len(s.downlink) > 0 {
		wakeAt = s.downlink[0].at // Later arrivals queue behind it.
	} else if len(s.arrivals) > 0 {
		next := s.arrivals[0]
		wakeAt = next.at + netmodel.ComputeTransmissionTime(next.Size, s.plan.GetLink(s.peerIndex, next.at).DownKbit)
	}
	if wakeAt != scenario.Forever {
		deadline = s.clock.origin.Add(wakeAt)
	}
	if err := s.connection.SetReadDeadline(deadline); err != nil {
		return err
	}
	if err := s.raw.Read(s.receiveFrames); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return s.receiveQueuedFrames()
}

func (s *linkSocket) receiveQueuedFrames() error {
	return s.raw.Control(func(descriptor uintptr) { s.receiveFrames(descriptor) })
}

// receiveFrames empties the kernel's queue without blocking, and reports whether it held anything.
func (s *linkSocket) receiveFrames(descriptor uintptr) bool {
	for count := 0; ; count++ {
		size, ok := receiveDatagram(descriptor, s.frame)
		if !ok || count == maxPendingPacketCount {
			return count > 0
		}
		s.addFrame(s.frame[:size])
	}
}

func (s *linkSocket) addFrame(frame []byte) {
	reader := wire.NewReader(frame)
	runID, packet := reader.Uint32(), &modelPacket{at: time.Duration(reader.Uint64()), rank: s.receivedCount}
	packet.From, packet.To, packet.data = reader.AddrPort(), reader.AddrPort(), slices.Clone(reader.Rest())
	packet.Size = len(packet.data)
	if reader.Err() != nil || runID != s.layout.RunID || !packet.From.Addr().Is4() || !packet.To.Addr().Is4() || packet.at < s.startedAt {
		return
	}
	if len(s.arrivals)+len(s.downlink) >= maxPendingPacketCount {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.dropCount++
		return
	}
	s.receivedCount++
	heap.Push(&s.arrivals, packet)
}

// takeDuePacket advances the model to the present, and returns the next packet for the daemon, or nil.
// The model runs on the packets' own times, so a process that wakes late does not overflow its downlink queue.
func (s *linkSocket) takeDuePacket() *modelPacket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.now()
	for len(s.arrivals) > 0 && s.arrivals[0].at <= now {
		packet := heap.Pop(&s.arrivals).(*modelPacket)
		s.lastArrival = max(s.lastArrival, packet.at)
		packet.modelDelay = s.lastArrival - packet.at
		var isQueued bool
		if packet.at, isQueued = s.access.Enqueue(s.lastArrival, packet.Packet); isQueued {
			s.downlink = append(s.downlink, packet)
		}
	}
	for len(s.downlink) > 0 && s.downlink[0].at <= now {
		packet := s.downlink[0]
		s.downlink[0], s.downlink = nil, s.downlink[1:]
		if !s.access.Admit(packet.at, packet.Packet) {
			continue
		}
		if packet.at >= 0 && s.wasRunningThroughout(packet.at-packet.modelDelay, now) {
			s.lateness.add(now - packet.at + packet.modelDelay)
		}
		return packet
	}
	return nil
}

// wasRunningThroughout is false if the scenario paused the peer between start and end.
func (s *linkSocket) wasRunningThroughout(start, end time.Duration) bool {
	return slices.ContainsFunc(s.plan.Peers[s.peerIndex].Running, func(interval scenario.Interval) bool {
		return interval.Start <= start && end <= interval.End
	})
}

// measure adds the counters of the link to usage.
func (s *linkSocket) measure(usage *processUsage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage.Traffic, usage.Lateness = s.access.GetTraffic(), slices.Clone(s.lateness)
	usage.SocketDropCount = s.dropCount + countKernelDrops(s.raw)
}

// packetHeap orders packets by arrival time, and then by the order of their receipt.
type packetHeap []*modelPacket

func (h packetHeap) Len() int      { return len(h) }
func (h packetHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h *packetHeap) Push(x any)   { *h = append(*h, x.(*modelPacket)) }

func (h packetHeap) Less(a, b int) bool {
	return h[a].at < h[b].at || h[a].at == h[b].at && h[a].rank < h[b].rank
}

func (h *packetHeap) Pop() any {
	last := len(*h) - 1
	packet := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return packet
}
