package daemon

import (
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/record"
)

// rebuildAbandonedState adds the list of abandoned orders to states if it may have been removed. It runs before any
// consumer can read the log.
func (d *Daemon) rebuildAbandonedState(states map[string][]byte) {
	if d.branchError != nil || states[chain.AbandonedStateName] != nil || !chain.HasSavedPin(states) && !d.store.HasLostStateFile() {
		return
	}
	saved, err := chain.DecodeSavedChain(states)
	if err != nil { // A peer that has left a branch has saved its chain.
		return
	}
	if d.identity.Chain.Contains(saved.Generation(), saved.HeadHash()) {
		saved = d.identity.Chain
	}
	ids := d.listOrdersOutside(saved)
	if len(ids) == 0 && !chain.HasSavedPin(states) {
		return
	}
	states[chain.AbandonedStateName] = chain.EncodeAbandonedOrders(ids)
	if err := d.store.WriteState(chain.AbandonedStateName, states[chain.AbandonedStateName]); err != nil {
		d.options.Logger.Warn("cannot save the rebuilt list of abandoned orders", "order_count", len(ids), "error", err)
	}
}

// listOrdersOutside returns the orders of the log that trusted does not authorize. An unreadable one counts if the
// peer was still on another branch of its generation at a later delivery.
func (d *Daemon) listOrdersOutside(trusted *record.Chain) (ids []record.OrderID) {
	forkGeneration := trusted.Generation() + 1
	for sequence := d.store.LastSequence(); sequence > 0; sequence-- {
		entry, _ := d.store.GetEntry(sequence)
		if entry.Generation <= 1 { // All branches share the genesis record.
			continue
		}
		isOutside := entry.Generation >= forkGeneration
		if stored, err := d.store.Read(sequence); err == nil {
			envelope, err := record.DecodeEnvelope(trusted.NetworkID(), stored.Envelope)
			if err == nil {
				_, err = trusted.VerifyEnvelope(envelope, nil)
			}
			isOutside = err != nil
		}
		if isOutside {
			ids, forkGeneration = append(ids, entry.ID), min(forkGeneration, entry.Generation)
		}
	}
	return ids
}
