package peer

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Status is a snapshot of a Peer.
type Status struct {
	Generation uint32
	HeadHash   record.Hash
	// OrderCount counts the orders on disk, and UnwrittenCount those that are accepted and wait for it.
	OrderCount, UnwrittenCount int
	// WriteFailure says why the disk accepts no write, or is nil.
	WriteFailure error
	// WindowStart is the issue time, in Unix milliseconds, before which orders are refused.
	WindowStart int64
	// Synchronized is true if the peer is current, has neighbors, holds everything that they are known to hold, and is not recovering.
	Synchronized  bool
	NeighborCount int
	// IsConfinedToLAN means that every neighbor was found on the LAN, although the contacts are elsewhere.
	IsConfinedToLAN bool
	Neighbors       []NeighborStatus
	LossRate        float64
	Access          link.AccessStatus
	NAT             overlay.NATKind
	// CloneReporters names the peers that have seen another device with this one's key.
	CloneReporters []string
	// OverdueOrders are in force at this device, but only their headers have arrived.
	OverdueOrders []record.OrderID
	// UnappliedSystemOrders are due at this device, and have not taken effect.
	UnappliedSystemOrders []system.Unapplied
	// ArePagesOverdue means that no neighbor supplies the missing pages of a rotation.
	ArePagesOverdue bool

	// ExcessiveClients keep fetching old orders from this peer, which is metered.
	ExcessiveClients []transfer.ExcessiveClient

	Chain      chain.Status
	CatchUp    reconcile.Status
	Witnesses  witness.Status
	Checkpoint checkpoint.Status
	Cell       cell.Status
	Sessions   session.Counters
	Surveys    survey.Counters
	Counters   Counters
}

// NeighborStatus describes one link that carries broadcast.
type NeighborStatus struct {
	Certificate *record.Certificate
	Address     netip.AddrPort
	Outbound    bool
	// Generation is the one that the neighbor claims to have on disk, or 0 if its head is not in this peer's chain.
	Generation uint32
	// Responsive is false while several packets in a row have gone unanswered.
	Responsive bool
	RoundTrip  time.Duration
	LossRate   float64
	PathMTU    int
}

// Counters are totals since New.
type Counters struct {
	// AcceptedOrders is indexed by orderset.Origin.
	AcceptedOrders    [orderset.OriginCatchUp + 1]uint64
	Bans              uint64
	MalformedMessages uint64
}

// Status returns a snapshot. Its cost is proportional to the number of links.
func (p *Peer) Status(now time.Duration) Status {
	status := Status{
		Generation: p.chain.GetSavedChain().Generation(), HeadHash: p.chain.GetSavedChain().HeadHash(),
		OrderCount: p.orderSet.Count() - p.orderSet.UnwrittenCount(), UnwrittenCount: p.orderSet.UndeliveredCount(),
		WriteFailure: p.findDiskFailure(), WindowStart: p.orderSet.WindowStart(), LossRate: p.endpoint.LossRate(),
		Chain: p.chain.Status(), CatchUp: p.reconciler.Status(now), Sessions: p.endpoint.Sessions().Counters(), Counters: p.counters,
		Surveys: p.surveyor.Counters(), Witnesses: p.witnesses.GetStatus(now), OverdueOrders: p.successors.ListOverdue(now),
	}
	status.Witnesses.Evidence.IsStartAwaited = status.Witnesses.Evidence.IsStartAwaited || p.bundle.isActive
	status.Access, status.NAT, status.CloneReporters = p.endpoint.GetAccessStatus(), p.overlay.GetNATKind(), p.overlay.ListCloneReporters(now)
	for l := range p.endpoint.Links() {
		if !p.isNeighbor(l) {
			continue
		}
		status.Neighbors = append(status.Neighbors, NeighborStatus{
			Certificate: l.Certificate(), Address: l.Address(), Outbound: l.IsInitiator(), Responsive: l.IsResponsive(),
			RoundTrip: l.RoundTrip(), LossRate: l.LossRate(), PathMTU: l.GetPathMTU(), Generation: p.chain.GetRemoteSavedGeneration(l),
		})
		if l.IsResponsive() {
			status.NeighborCount++
		}
	}
	status.ExcessiveClients = p.transfer.ListExcessiveClients(now)
	status.UnappliedSystemOrders = p.system.ListUnapplied()
	status.ArePagesOverdue = p.chain.ArePagesOverdue(now)
	status.IsConfinedToLAN = p.overlay.HasOnlyDiscoveredLANNeighbors()
	if p.cell.role != nil {
		status.Cell = p.cell.role.GetStatus(now)
		status.IsConfinedToLAN = status.IsConfinedToLAN && !status.Cell.Base.IsValid()
	}
	status.Checkpoint = p.checkpoints.GetStatus(now)
	status.Synchronized = status.Checkpoint.IsCurrent && status.NeighborCount > 0 && status.CatchUp.Synchronized && p.isChainCurrent(now) && !p.IsRecovering()
	return status
}
