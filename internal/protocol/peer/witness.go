package peer

import (
	"math/rand/v2"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// IsRecovering reports whether the log was lost or restored, and has not held the backlog since.
func (p *Peer) IsRecovering() bool { return p.witnesses.IsRecovering() }

// FindNewestMissingSetpoint is witness.Service.FindNewestMissingSetpoint.
func (p *Peer) FindNewestMissingSetpoint() (issuedAt int64) {
	return p.witnesses.FindNewestMissingSetpoint()
}

// CloseSnapshot is the operator's override of a recovery that waits for witnesses; see witness.Service.CloseSnapshot.
func (p *Peer) CloseSnapshot(now time.Duration) error {
	p.setTime(now)
	return p.witnesses.CloseSnapshot(now)
}

// RecordHandout reports that a consumer has got an order. The witnesses keep the count, which reveals a restored disk image.
func (p *Peer) RecordHandout(now time.Duration, isOneShot bool) {
	p.setTime(now)
	p.witnesses.RecordHandout(now, isOneShot)
}

// GetBaseRunID identifies the last earlier run whose counter the witnesses have compared, or is 0.
func (p *Peer) GetBaseRunID() uint32 { return p.witnesses.GetBaseRunID() }

// GetRestoredBaseRunID returns the result of GetBaseRunID at the detection of the restore of GetRestoreEpoch.
func (p *Peer) GetRestoredBaseRunID() uint32 { return p.witnesses.GetRestoredBaseRunID() }

// GetRestoreEpoch identifies the latest restore that only the witnesses have detected, or is 0.
func (p *Peer) GetRestoreEpoch() uint64 { return p.witnesses.GetRestoreEpoch() }

// SyncSnapshot calls onSaved once the effect of a successful CloseSnapshot is on disk, or its write has failed.
func (p *Peer) SyncSnapshot(now time.Duration, onSaved func(error)) {
	p.witnesses.SyncSnapshot(now, onSaved)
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
		LogEpoch: config.LogEpoch, IsNeverRun: config.IsNeverRun, HasConsumers: config.HasConsumers, Published: config.Published, State: config.State,
		SaveState: p.saveState, IsCaughtUp: p.isCaughtUp, IsResuming: p.isResuming,
		Offer: p.transfer.Offer, Compare: p.reconciler.Compare, OnStored: p.transfer.HandleHolder, OnWindowChanged: p.handleWindowChanged,
		OnStorageRequested:   p.reconciler.HandleRepublication,
		OnEligibilityChanged: func() { p.pending.IsEligibilityChanged = true },
	})
}

func (p *Peer) handleCertificatesChanged(now time.Duration) {
	if p.checkpoints != nil { // The chain loads its revocations before these services exist.
		p.witnesses.HandleCertificatesChanged(now)
		p.checkpoints.HandleChainChanged(now)
	}
}

func (p *Peer) isChainCurrent(now time.Duration) bool {
	return !p.chain.IsDeliveryHeld() && !p.chain.IsAwaitingAmendments(now)
}

func (p *Peer) isCaughtUp(now time.Duration) bool {
	return p.orderSet.UnwrittenCount() == 0 && p.isChainCurrent(now) && p.reconciler.IsCaughtUp(now)
}

func (p *Peer) isWitnessing(now time.Duration, l *link.Link) bool {
	return p.witnesses.IsBusy(now, l) || p.checkpoints.IsBusy(now, l) || p.heads.IsBusy(now, l)
}

func (p *Peer) handleDelivered(now time.Duration, id record.OrderID, isRewrite, isPublication bool) {
	p.successors.HandleWritten(id)
	p.witnesses.HandleWritten(id)
	if isPublication && isRewrite {
		p.witnesses.AddRepublication(now, id)
	} else if isPublication {
		p.witnesses.AddPublication(now, id)
	}
	p.witnesses.Wake(now)
}
