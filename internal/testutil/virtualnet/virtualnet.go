// Package virtualnet runs a few protocol nodes in virtual time, for unit tests that script individual packets.
// Scenarios and fleets belong in the lab's simulator.
package virtualnet

import (
	"bytes"
	"container/heap"
	"math/rand/v2"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	headerSize = 28 // IPv4 and UDP
	// maxQueueDelay is the depth of each host's downlink queue.
	maxQueueDelay = 2 * time.Second
)

// Node is the protocol code of one host.
type Node interface {
	HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte)
	HandleTimer(now time.Duration)
	// Flush performs the node's pending work, and returns the time of its next timer.
	Flush(now time.Duration) time.Duration
}

// Host connects a Node to a Network. Tests may change its fields at any time.
type Host struct {
	Node    Node
	Address netip.AddrPort
	// Group is a broadcast address on which the host receives too, or the zero value.
	Group netip.AddrPort
	// Delay is the one-way delay of the access link. A path adds those of both ends.
	Delay time.Duration
	// DownlinkKbit is the real rate of the downlink, or 0 for no limit.
	DownlinkKbit float64
	// Offline drops every packet from and to the host.
	Offline bool
	// SentBytes and ReceivedBytes include IP and UDP headers.
	SentBytes, ReceivedBytes int

	network        *Network
	deadline       time.Duration
	downlinkFreeAt time.Duration
}

// Network is a set of hosts and a virtual clock.
type Network struct {
	// LossRate is the probability, from 0 to 1, that a packet is lost.
	LossRate float64
	// Jitter is the largest random extra delay of a packet. It reorders packets.
	Jitter time.Duration
	// Filter, if not nil, drops each packet for which it returns false.
	Filter func(from, to *Host, datagram []byte) bool

	now      time.Duration
	random   *rand.Rand
	hosts    []*Host
	events   eventHeap
	sequence int
}

// New returns an empty network whose losses follow from seed.
func New(seed uint64, lossRate float64) *Network {
	return &Network{LossRate: lossRate, random: rand.New(rand.NewPCG(seed, 0))}
}

// Now returns the virtual time.
func (n *Network) Now() time.Duration { return n.now }

// AddHost adds a host with the next free address and a delay of 25 ms. The caller sets its Node.
func (n *Network) AddHost() *Host {
	number := len(n.hosts) + 1
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(number >> 8), byte(number)}), 7400)
	host := &Host{Address: address, Delay: 25 * time.Millisecond, network: n, deadline: wire.Never}
	n.hosts = append(n.hosts, host)
	return host
}

func (h *Host) isAddressedBy(to netip.AddrPort) bool {
	return h.Address == to || h.Group.IsValid() && h.Group == to
}

// Send transmits a copy of datagram.
func (h *Host) Send(to netip.AddrPort, datagram []byte) {
	n, from, size := h.network, h.Address, len(datagram)+headerSize
	h.SentBytes += size
	for _, target := range n.hosts {
		if !target.isAddressedBy(to) || h.Offline || n.random.Float64() < n.LossRate || (n.Filter != nil && !n.Filter(h, target, datagram)) {
			continue
		}
		arrival := n.now + h.Delay + target.Delay
		if n.Jitter > 0 {
			arrival += time.Duration(n.random.Int64N(int64(n.Jitter)))
		}
		if target.DownlinkKbit > 0 {
			if target.downlinkFreeAt-arrival > maxQueueDelay {
				continue
			}
			arrival = max(arrival, target.downlinkFreeAt) + time.Duration(float64(size)*8e6/target.DownlinkKbit)
			target.downlinkFreeAt = arrival
		}
		datagram := bytes.Clone(datagram)
		n.schedule(arrival, target, func() {
			if !target.Offline && target.isAddressedBy(to) {
				target.ReceivedBytes += size
				target.Node.HandlePacket(n.now, from, datagram)
			}
		})
	}
}

// RunUntil advances the clock until condition holds, and reports whether it did so within timeout.
// It first flushes every node, so a test may call the nodes directly between runs.
func (n *Network) RunUntil(timeout time.Duration, condition func() bool) bool {
	end := n.now + timeout
	for _, host := range n.hosts {
		n.flush(host)
	}
	for !condition() {
		if len(n.events) == 0 || n.events[0].at > end {
			n.now = end
			return false
		}
		next := heap.Pop(&n.events).(event)
		n.now = next.at
		next.run()
		n.flush(next.host)
	}
	return true
}

// Run advances the clock by duration.
func (n *Network) Run(duration time.Duration) { n.RunUntil(duration, func() bool { return false }) }

func (n *Network) flush(host *Host) {
	deadline := max(host.Node.Flush(n.now), n.now)
	if deadline >= host.deadline {
		return
	}
	host.deadline = deadline
	n.schedule(deadline, host, func() {
		if host.deadline == deadline {
			host.deadline = wire.Never
			host.Node.HandleTimer(n.now)
		}
	})
}

func (n *Network) schedule(at time.Duration, host *Host, run func()) {
	n.sequence++
	heap.Push(&n.events, event{at: at, sequence: n.sequence, host: host, run: run})
}

type event struct {
	at       time.Duration
	sequence int
	host     *Host
	run      func()
}

// eventHeap implements heap.Interface.
type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].sequence < h[j].sequence)
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
