package simulator

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/record"
)

// measureUsage returns what the peer has used since time 0, and the state of its overlay and chain.
func (n *node) measureUsage() report.Usage {
	usage := report.Usage{
		Traffic: n.access.GetTraffic(), SignatureCheckCount: n.signatureCheckCount, CertificateCheckCount: n.certificateCheckCount,
		CPUTime: n.cpu.total, MaxCPUPercent: n.cpu.getMaxLoadPercent(), SocketDropCount: n.socketDropCount,
		HonestBanCount: n.honestBanCount, IsMisled: n.wasMisled, AuditedMessageCount: n.auditedMessageCount, ForgedMessageCount: n.forgedMessageCount,
		MaxHandshakeRate: n.handshakes.getPeakRate(),
	}
	if m := n.witnessLoad; m != nil {
		usage.MaxWitnessKbit = m.sentBytes.getPeakRate() * 8 / 1000
		usage.MaxWitnessCPUPercent = 100 * m.cpuNanoseconds.getPeakRate() / float64(time.Second)
	}
	p := n.process
	if p == nil || p.honestCore == nil {
		return usage
	}
	p.reportStart(n.simulation.now, &usage)
	status := p.honestCore.Status(max(n.simulation.now, n.cpu.idleAt) - p.startedAt)
	usage.IsRunning, usage.NeighborCount = !p.isPaused, len(status.Neighbors)
	usage.HasForkAlarm, usage.IsMisled = status.Chain.Fork != nil, n.isMisled()
	usage.IsStale = usage.IsRunning && !usage.IsMisled && int(status.Generation) < len(n.simulation.workload.Generations)
	for _, neighbor := range status.Neighbors {
		if !n.simulation.isHonest(neighbor.Certificate) {
			usage.HostileNeighborCount++
		}
	}
	return usage
}

// isMisled reports whether the node's process is honest and on a chain that the administrators did not sign.
func (n *node) isMisled() bool {
	return n.process.honestCore != nil && !n.simulation.workload.IsTrueChain(n.process.honestCore.Chain())
}

func (n *node) countBan(certificate *record.Certificate, proof error) {
	if !n.simulation.isHonest(certificate) {
		return
	}
	n.honestBanCount++
	if n.logger != nil {
		n.logger.Error("honest peer banned", "serial", certificate.Serial, "proof", proof)
	}
}

func (s *Simulation) isHonest(certificate *record.Certificate) bool {
	peerIndex, found := s.workload.FindPeer(certificate.Serial)
	return found && s.plan.GetGroup(peerIndex).IsHonest()
}
