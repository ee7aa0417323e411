package daemon

import (
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Snapshot is a read-only view of what a data directory holds on disk, whether
// or not its daemon runs. Only Authority is not safe for concurrent use.
type Snapshot struct {
	Certificate *record.Certificate
	Store       *store.Store
	// Authority has the state with which a daemon would start. It has no links,
	// and saves nothing.
	Authority *chain.Synchronizer

	isRecovering bool
	discounts    orderset.Discounts
	abandonedIDs map[record.OrderID]bool
	index        *orderset.Index
	history      witness.SavedHistory
}

// OpenSnapshot changes no file and does not read the device key. The caller
// must call Close.
func OpenSnapshot(directory datadir.Directory) (*Snapshot, error) {
	certificate, err := directory.LoadCertificate()
	if err != nil {
		return nil, fmt.Errorf("%w; check --data", err)
	}
	enrolled, err := directory.LoadChain()
	if err != nil {
		return nil, err
	}
	orderStore, err := store.Open(store.Config{
		Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: enrolled.NetworkID(), ReadOnly: true,
		Owner: formatStoreOwner(certificate),
	})
	if err != nil {
		return nil, err
	}
	// The states are read after the log, so the chain covers every order in it.
	states, err := orderStore.ReadStates()
	if err != nil {
		return nil, errors.Join(err, orderStore.Close())
	}
	index, ignore := buildIndex(orderStore), func(time.Duration) {}
	discounts := orderset.DecodeDiscounts(states[orderset.DiscountsStateName])
	index.SetDiscounts(discounts)
	authority := chain.New(0, chain.Config{
		Chain: enrolled, Certificate: certificate, Index: index, State: states, IsLeaf: func() bool { return true },
		IsDialing: func() bool { return false }, SaveState: func(string, []byte) {}, OnChainChanged: ignore, OnSealChanged: ignore,
	})
	abandonedIDs := map[record.OrderID]bool{}
	for _, id := range authority.ListAbandonedOrders() { // so that it does not list them as unsealed
		index.Remove(id)
		abandonedIDs[id] = true
	}
	hasStarted := !orderStore.IsNeverRun() || orderStore.LastSequence() > 0 || states[witness.SnapshotStateName] != nil
	history := witness.LoadSavedHistory(orderStore.GetEpoch(), orderStore.IsNeverRun(), states)
	return &Snapshot{certificate, orderStore, authority, hasStarted && witness.IsRecoveryUnfinished(orderStore.GetEpoch(), states), discounts, abandonedIDs, index, history}, nil
}

// Close releases the log.
func (s *Snapshot) Close() { _ = s.Store.Close() } // Read-only, so nothing can be lost.

// IsRecovering reports whether the log is new, wiped or restored, and may still lack orders of the network.
func (s *Snapshot) IsRecovering() bool { return s.isRecovering }

// IsAbandoned reports whether the order is of a branch that a pin abandoned. ReadOrder cannot verify such an order.
func (s *Snapshot) IsAbandoned(id record.OrderID) bool { return s.abandonedIDs[id] }

// Chain returns the peer's current chain.
func (s *Snapshot) Chain() *record.Chain { return s.Authority.Chain() }

// assessOrder is an eligibility.Assessor that knows what is saved, and has no witness's clock. It uses Authority.
func (s *Snapshot) assessOrder(id record.OrderID, _ []string) eligibility.Assessment {
	assessment := eligibility.Assessment{Expiry: eligibility.ExpiryUnknown}
	if entry, isHeld := s.index.Find(id); isHeld {
		assessment.History, assessment.Hold = s.history.AssessHistory(&entry)
		if assessment.Hold == eligibility.HoldNone && s.Authority.IsOmittedFromSeal(&entry) {
			assessment.Hold = eligibility.HoldUnsealed
		}
	}
	return assessment
}

// newLog returns the applications' view of the log. trustedClock may be nil.
func (s *Snapshot) newLog(trustedClock func() time.Time) *delivery.Log {
	log := delivery.NewLog(delivery.Config{Storage: s.Store, Targets: s.Certificate.ListTargets(), TrustedClock: trustedClock, Assess: s.assessOrder})
	log.SetAbandonedOrders(s.Authority.ListAbandonedOrders())
	log.SetDiscounts(s.discounts)
	return log
}

// FindNewestIssuedAt is delivery.Log.FindNewestIssuedAt. Each call scans the entries.
func (s *Snapshot) FindNewestIssuedAt() int64 { return s.newLog(nil).FindNewestIssuedAt() }

// GetWindowStart returns the issue time before which the peer refuses orders.
func (s *Snapshot) GetWindowStart() int64 { return orderset.ComputeWindowStart(s.FindNewestIssuedAt()) }

// ReadOrder returns the signed record of a delivered order. Its error matches
// store.ErrPruned if the body has been deleted, and store.ErrDamaged if the chain does not verify the stored copy.
func (s *Snapshot) ReadOrder(id record.OrderID) (*record.Envelope, *record.File, error) {
	encoded, payload, err := s.Store.ReadOrder(id)
	if err != nil {
		return nil, nil, fmt.Errorf("read order %s: %w", id, err)
	}
	envelope, err := record.DecodeEnvelope(s.Chain().NetworkID(), encoded)
	if err != nil {
		return nil, nil, err
	}
	file, err := s.Chain().ExportOrder(envelope, payload)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return envelope, file, nil
}
