package chain

import (
	"cmp"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// HandleClocksAgreed completes a recordBackdatedOrders that lacked the time. It may change IsOmittedFromSeal.
func (s *Synchronizer) HandleClocksAgreed(now time.Duration) {
	if s.backdatingCheckedChain != nil {
		s.now = now
		s.recordBackdatedOrders(cmp.Or(s.saving, s.chain))
		s.invalidateUnsealedOrders()
		s.scheduleAt(now)
	}
}

// recordBackdatedOrders precedes the write of next. It saves the held orders that claim to be older than the seal of their
// generation, yet arrived after that seal was drafted. A delivery time counts only if the witnesses' clocks have passed it,
// so that a fast clock holds no genuine order.
func (s *Synchronizer) recordBackdatedOrders(next *record.Chain) {
	if s.config.EstimateWallTime == nil {
		return
	}
	wallTime, isKnown := s.config.EstimateWallTime(s.now)
	checked := cmp.Or(s.backdatingCheckedChain, s.chain)
	if !isKnown {
		s.backdatingCheckedChain = checked
		return
	}
	s.backdatingCheckedChain = nil
	var ids [][32]byte
	for entry := range s.config.Index.Descending(orderset.Range{To: orderset.MaxKey}) {
		sealer := next.At(entry.Generation + 1)
		if sealer == nil || checked.Contains(sealer.Number, sealer.Hash) || s.backdated.Contains(entry.ID) {
			continue
		}
		rotation, arrivedAt := sealer.Rotation, entry.ArrivedAt
		if entry.IsAcceptedSinceStart {
			arrivedAt += wallTime - s.now.Milliseconds()
		}
		// No seal starts later than the window of an order that is MaxIssueLead ahead of its rotation.
		mayPrecedeSeal := entry.IssuedAt < orderset.ComputeWindowStart(rotation.IssuedAt+orderset.MaxIssueLead.Milliseconds())
		if mayPrecedeSeal && rotation.IssuedAt < arrivedAt && arrivedAt <= wallTime+record.MaxClockSkew.Milliseconds() {
			ids = append(ids, entry.ID)
		}
	}
	if len(ids) > 0 {
		s.backdated = record.NewPage(append(ids, listPageValues(s.backdated)...))
		s.saver.add(save{name: backdatedStateName, encode: func() []byte { return s.backdated }})
	}
}
