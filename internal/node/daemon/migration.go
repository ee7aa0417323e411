package daemon

import (
	"sync"

	"marrowbasin.example/quorumcast/internal/node/migration"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// migrateStates converts the states of an earlier release, and removes them from states.
func (d *Daemon) migrateStates(states map[string][]byte) {
	getSnapshot := sync.OnceValue(func() *Snapshot { return newSnapshot(d.identity.Certificate, d.identity.Chain, d.store, states) })
	source := migration.Source{
		Log: d.store, States: states, Targets: d.identity.Certificate.ListTargets(),
		IsAbandoned: func(id record.OrderID) bool { return getSnapshot().IsAbandoned(id) },
	}
	if err := source.Migrate(d.store); err != nil {
		d.options.Logger.Error("cannot finish the upgrade of the data directory; the next start continues it", "error", err)
	}
}

// loadMigratedStates gives the snapshot the journal with which a daemon would start.
func (s *Snapshot) loadMigratedStates(states map[string][]byte) {
	source := migration.Source{Log: s.Store, States: states, Targets: s.Certificate.ListTargets(), IsAbandoned: s.IsAbandoned}
	s.journal, s.discountedIDs = source.ReadJournal(), migration.ListDiscountedOrders(states)
	saved, _ := fence.DecodeState(s.journal[fence.JournalKey]) // The daemon takes a malformed one for a loss.
	s.isUsedAsWitness = saved.IsWitness || source.HoldsCounters()
}

// IsUsedAsWitness reports whether a station has registered at this peer.
func (s *Snapshot) IsUsedAsWitness() bool { return s.isUsedAsWitness }

// DoubtfulHeads has the heads that the administrators should issue again, by their defect.
type DoubtfulHeads struct {
	// Discounted ones were postdated. An earlier release ranked them lower, so another order may have run last.
	Discounted []*orderset.Entry
	// Unlisted ones are of an earlier generation and in no seal, so every peer that lacks them refuses them.
	Unlisted []*orderset.Entry
	// Pruned ones have no body on this disk.
	Pruned []*orderset.Entry
	// Unprovable ones are pruned commands, tombstones or expired setpoints above a setpoint. They need no body,
	// but without their envelopes nothing keeps that setpoint from running after a lost disk.
	Unprovable []*orderset.Entry
}

// ListDoubtfulHeads examines the heads of all targets. It judges expiry at the wall time now.
func (s *Snapshot) ListDoubtfulHeads(now int64) (heads DoubtfulHeads) {
	assumeValid := func(*orderset.Entry) orderset.Validity { return orderset.Valid }
	for _, entry := range s.index.ListHeads(orderset.AllTargets, orderset.AnyTime, assumeValid) {
		if s.discountedIDs[entry.ID] {
			heads.Discounted = append(heads.Discounted, entry)
		}
		if entry.OneShot || entry.Tombstone || entry.ExpiresAt != 0 && entry.ExpiresAt <= now {
			if entry.Pruned && s.index.HasLowerSetpoint(entry, orderset.AllTargets) {
				heads.Unprovable = append(heads.Unprovable, entry)
			}
			continue
		}
		if s.Authority.IsUnlisted(entry) {
			heads.Unlisted = append(heads.Unlisted, entry)
		}
		if entry.Pruned {
			heads.Pruned = append(heads.Pruned, entry)
		}
	}
	return heads
}

// ListLaterOrders returns by descending rank the orders of any targets that outrank head and have its subject.
func (s *Snapshot) ListLaterOrders(head *orderset.Entry) []*orderset.Entry {
	return s.index.ListHigher(head)
}
