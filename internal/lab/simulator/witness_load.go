package simulator

import (
	"net/netip"
	"time"
)

// neighborRefreshInterval is the age at which witnessLoad reads the neighbors of its peer again.
const neighborRefreshInterval = time.Second

// witnessLoad measures what a bootstrap peer spends on being one: all packets that it exchanges with peers other than
// its neighbors. That includes the first joins of peers, and leaves out the proofs that it relays as any hub does.
// Its methods do nothing on nil.
type witnessLoad struct {
	neighbors   map[netip.AddrPort]bool
	refreshedAt time.Duration
	// The counts describe the current batch of events, which began when the processor's total was batchStartTime.
	packetCount, witnessPacketCount int
	batchStartTime                  time.Duration
	sentBytes, cpuNanoseconds       peakMeter
}

func (m *witnessLoad) beginBatch(n *node) {
	if m == nil {
		return
	}
	m.packetCount, m.witnessPacketCount, m.batchStartTime = 0, 0, n.cpu.total
	if m.neighbors == nil || n.now >= m.refreshedAt+neighborRefreshInterval {
		m.neighbors, m.refreshedAt = map[netip.AddrPort]bool{}, n.now
		for _, neighbor := range n.process.honestCore.Status(max(n.now, n.cpu.idleAt) - n.process.startedAt).Neighbors {
			m.neighbors[neighbor.Address] = true
		}
	}
}

// countPacket takes a sentSize of 0 for a received packet.
func (m *witnessLoad) countPacket(now time.Duration, remote netip.AddrPort, sentSize int) {
	if m == nil {
		return
	}
	if m.packetCount++; !m.neighbors[remote] {
		m.witnessPacketCount++
		m.sentBytes.addAmount(now, int64(sentSize))
	}
}

// endBatch divides the CPU time of the batch, with its wake-up, evenly among its packets.
func (m *witnessLoad) endBatch(n *node) {
	if m != nil && m.witnessPacketCount > 0 {
		m.cpuNanoseconds.addAmount(n.now, int64(n.cpu.total-m.batchStartTime)*int64(m.witnessPacketCount)/int64(m.packetCount))
	}
}
