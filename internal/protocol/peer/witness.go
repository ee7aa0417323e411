package peer

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// IsRecovering reports whether the log was lost or restored, and has not held the backlog since.
func (p *Peer) IsRecovering() bool { return p.witnesses.IsRecovering() }

// HandleQueuedPacket is HandlePacket for a driver that knows how long datagram has waited in its socket before now.
// It reports whether datagram was read, rather than discarded for its age.
func (p *Peer) HandleQueuedPacket(now time.Duration, from netip.AddrPort, datagram []byte, arrival starts.Arrival) (isRead bool) {
	p.witnesses.SetArrival(now, arrival)
	p.witnesses.RecordSocketRead(now, arrival)
	if isRead = !p.socket.hasWaitedThroughPause(now, arrival.Delay) && !p.witnesses.IsStale(datagram, arrival); isRead {
		p.HandlePacket(now, from, datagram)
	}
	p.witnesses.SetArrival(now, starts.Arrival{})
	return isRead
}

// Confirm finds out whether enough other peers have a record that is on this peer's disk.
// Exactly one PublishResult with token follows, once they do or the record makes no more progress.
func (p *Peer) Confirm(now time.Duration, token uint64, id record.Hash) {
	p.setTime(now)
	report := func(confirmation witness.Confirmation, err error) {
		p.pending.PublishResults = append(p.pending.PublishResults, PublishResult{Token: token, Confirmation: confirmation, Err: err})
	}
	if p.carriedAmendments[id] {
		id = p.Chain().HeadHash()
	}
	if err := p.witnesses.Confirm(now, id, func(confirmation witness.Confirmation) { report(confirmation, nil) }); err != nil {
		report(witness.Confirmation{}, err)
	}
}

// ListUnconfirmedOrders returns the orders whose bodies no disk cap may remove, because they have not spread.
func (p *Peer) ListUnconfirmedOrders() []record.OrderID { return p.witnesses.ListUnconfirmed() }

func (p *Peer) newWitnessService(now time.Duration, config *Config, random *rand.Rand) *witness.Service {
	return witness.New(now, witness.Config{
		Endpoint: p.endpoint, Overlay: p.overlay, Chain: p.chain, OrderSet: p.orderSet, Successors: p.successors,
		Random: random, Logger: config.Logger, Clocks: config.Clocks, Certificate: config.Certificate, DeviceKey: config.DeviceKey,
		Entries: config.ContactEntries, Fingerprint: config.Certificate.ComputeFingerprint(), Pins: config.WitnessPins,
		LogEpoch: config.LogEpoch, IsNeverRun: config.IsNeverRun, HasDiskCap: config.HasDiskCap, Published: config.Published,
		State: config.State, SaveState: p.saveState, Journal: config.Journal, WriteJournal: p.WriteJournal,
		IsAskingDeferred: p.isAskingDeferred,
		VerifySignature:  config.VerifySignature, IsCaughtUp: p.isCaughtUp, IsOrderWaiting: p.isOrderAwaitingWitnesses,
		OnEvidenceChanged: p.reportEvidence, OnMoveCompleted: p.wakeSystemOrders,
		OnRecipientsChanged: func(now time.Duration) { p.handleListsChanged(now, false) }, OnNamed: p.wakeSystemOrders,
		Heads: p.heads, PublicKeyCost: config.PublicKeyCost, GetTokenNote: p.actuators.EncodeFloors, OnTokenNote: p.actuators.MergeFloors,
		ListFloorWrites: p.actuators.ListFloorWrites,
		NeedsCheckpoint: func(now time.Duration, address netip.AddrPort) bool { return p.checkpoints.NeedsAnswer(now, address) },
		BuildCheckpoint: func(now time.Duration) []byte { return p.checkpoints.BuildAnswer(now) },
		OnCheckpoint: func(now time.Duration, address netip.AddrPort, signer *record.Certificate, builtAfter time.Duration, encoded []byte) {
			p.checkpoints.HandleAuthenticAnswer(now, address, signer, builtAfter, encoded)
		},
		Offer: p.transfer.Offer, Compare: p.reconciler.Compare, OnStored: p.transfer.HandleHolder,
		OnStorageRequested: func(now time.Duration, l *link.Link, id record.OrderID) { p.heads.HandleStorageRequest(now, l, id) },
	})
}

func (p *Peer) handleCertificatesChanged(now time.Duration) {
	if p.checkpoints != nil { // The chain loads its revocations before these services exist.
		p.witnesses.HandleCertificatesChanged(now)
		p.checkpoints.HandleChainChanged(now)
		p.wakeSystemOrders()
	}
	if p.cell.base != nil {
		p.cell.base.HandleCertificatesChanged(now)
	}
}

func (p *Peer) isChainCurrent(now time.Duration) bool {
	return !p.chain.IsDeliveryHeld() && !p.chain.IsAwaitingAmendments(now)
}

func (p *Peer) isCaughtUp(now time.Duration) bool {
	return p.orderSet.UnwrittenCount() == 0 && p.isChainCurrent(now) && p.reconciler.IsCaughtUp(now)
}

func (p *Peer) getDialPhase(now time.Duration) overlay.DialPhase {
	return p.witnesses.GetDialPhase(now, p.checkpoints.IsSeekingOrders(now))
}

func (p *Peer) isWitnessing(now time.Duration, l *link.Link) bool {
	return p.witnesses.IsBusy(now, l) || p.checkpoints.IsBusy(now, l) || p.heads.IsBusy(now, l)
}

func (p *Peer) handleDelivered(now time.Duration, id record.OrderID, isRewrite, isPublication bool) {
	p.successors.HandleWritten(now, id)
	if isPublication && isRewrite {
		p.witnesses.AddRepublication(now, id)
	} else if isPublication {
		p.witnesses.AddPublication(now, id)
	}
	p.witnesses.Wake(now)
}

func (p *Peer) handleVerified(order *record.VerifiedOrder) {
	p.successors.HandleVerified(p.now, order)
	p.witnesses.WakeWaiters(p.now)
	p.checkpoints.HandleVerified(p.now, order)
	if p.config.OnHeaderVerified != nil {
		p.config.OnHeaderVerified(order.ID())
	}
}

func (p *Peer) isWriteHeld(order *record.VerifiedOrder) bool {
	return p.chain.IsChainUnsaved() || p.successors.IsWriteHeld(order)
}
