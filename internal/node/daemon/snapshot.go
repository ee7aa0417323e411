package daemon

import (
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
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
	// HasWitnesses is false if the peer is known to have no bootstrap address.
	HasWitnesses bool

	isUsedAsWitness             bool
	abandonedIDs, discountedIDs map[record.OrderID]bool
	index                       *orderset.Index
	journal                     map[string][]byte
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
	snapshot := newSnapshot(certificate, enrolled, orderStore, states)
	snapshot.loadMigratedStates(states)
	snapshot.HasWitnesses = mayHaveWitnesses(directory)
	return snapshot, nil
}

func mayHaveWitnesses(directory datadir.Directory) bool {
	config, err := directory.LoadConfig()
	return err != nil || len(directory.SelectBootstrap(config)) > 0
}

func newSnapshot(certificate *record.Certificate, enrolled *record.Chain, orderStore *store.Store, states map[string][]byte) *Snapshot {
	index, ignore := buildIndex(orderStore), func(time.Duration) {}
	index.SetTime(time.Now().UnixMilli(), true) // so that a postdated order does not move the window
	authority := chain.New(0, chain.Config{
		Chain: enrolled, Certificate: certificate, Index: index, State: states, IsLeaf: func() bool { return true },
		IsDialing: func() bool { return false }, SaveState: func(string, []byte) {}, OnChainChanged: ignore, OnSealChanged: ignore,
	})
	abandonedIDs := map[record.OrderID]bool{}
	for _, id := range authority.ListAbandonedOrders() { // so that it does not list them as unsealed
		index.Remove(id)
		abandonedIDs[id] = true
	}
	return &Snapshot{
		Certificate: certificate, Store: orderStore, Authority: authority,
		abandonedIDs: abandonedIDs, index: index,
	}
}

// Close releases the log.
func (s *Snapshot) Close() { _ = s.Store.Close() } // Read-only, so nothing can be lost.

// IsRecovering reports whether the log is new, wiped or restored, and may still lack orders of the network.
func (s *Snapshot) IsRecovering() bool {
	hasStarted := !s.Store.IsNeverRun() || s.Store.LastSequence() > 0 || s.journal[fence.JournalKey] != nil
	return hasStarted && fence.IsRecoveryPending(s.Store.GetEpoch(), s.journal)
}

// IsAbandoned reports whether the order is of a branch that a pin abandoned. ReadOrder cannot verify such an order.
func (s *Snapshot) IsAbandoned(id record.OrderID) bool { return s.abandonedIDs[id] }

// Chain returns the peer's current chain.
func (s *Snapshot) Chain() *record.Chain { return s.Authority.Chain() }

// FindNewestIssuedAt returns the highest issue time of an order that is not abandoned, or 0.
func (s *Snapshot) FindNewestIssuedAt() int64 { return s.index.FindHighestIssuedAt() }

// GetWindowStart returns the issue time before which the peer keeps only heads. A postdated order does not move it.
func (s *Snapshot) GetWindowStart() int64 {
	return orderset.ComputeWindowStart(min(s.FindNewestIssuedAt(), time.Now().UnixMilli()))
}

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
