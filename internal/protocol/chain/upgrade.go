package chain

import (
	"encoding/binary"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// upgradeState describes what a log may hold from the releases whose seals listed only the retention window.
// Those took an older order for valid, and such an order stays valid on this device.
type upgradeState struct {
	// generation is the one that was current at the first start of a release whose seals list the heads.
	generation uint32
	isSaved    bool
	// backdated holds the IDs of the older orders that had arrived after their rotation.
	backdated record.Page
}

func (s *Synchronizer) loadUpgradeState() {
	reader := wire.NewReader(s.config.State[upgradeStateName])
	s.upgrade = upgradeState{generation: uint32(reader.Count(record.MaxGeneration)), backdated: s.config.State[backdatedStateName]}
	if s.upgrade.isSaved = reader.Err() == nil; !s.upgrade.isSaved {
		s.upgrade.generation = s.chain.Generation()
	}
}

// saveUpgradeState must precede the write of another chain. An empty log has no order that a later start could misjudge.
func (s *Synchronizer) saveUpgradeState() {
	if !s.upgrade.isSaved && s.config.Index.Count() > 0 {
		s.upgrade.isSaved = true
		s.saver.add(save{name: upgradeStateName, encode: func() []byte { return binary.AppendUvarint(nil, uint64(s.upgrade.generation)) }})
	}
}

// wasValidAtUpgrade takes the result of searchSeals. Those releases fetched no page from before the window.
func (s *Synchronizer) wasValidAtUpgrade(entry *orderset.Entry, result lookupResult) bool {
	if entry.Generation >= s.upgrade.generation || s.upgrade.backdated.Contains(entry.ID) {
		return false
	}
	_, isKnown := s.config.Index.Find(entry.ID)
	return isKnown && !entry.IsAcceptedSinceStart() && (s.mayPrecedeSeal(entry) || result == entryPending && entry.IssuedAt < s.getPageWindowStart())
}
