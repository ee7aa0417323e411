package chain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// HandleClocksAgreed revises a recordBackdatedOrders that had only the device's clock. It may change IsOmittedFromSeal.
func (s *Synchronizer) HandleClocksAgreed(now time.Duration) {
	if s.backdatingCheckedChain != nil {
		s.now = now
		s.recordBackdatedOrders(cmp.Or(s.saving, s.chain))
		s.invalidateUnsealedOrders()
		s.scheduleAt(now)
	}
}

// clockReading holds the present time in Unix milliseconds. agreed equals own unless isAgreed.
type clockReading struct {
	own, agreed int64
	isAgreed    bool
}

// recordBackdatedOrders precedes the write of next. It saves the held orders that claim to be older than the seal of their
// generation, yet arrived after that seal was drafted. Until the clocks agree, the device's clock decides.
func (s *Synchronizer) recordBackdatedOrders(next *record.Chain) {
	if s.config.WallClock == nil {
		return
	}
	clocks, checked := clockReading{own: s.config.WallClock(s.now)}, cmp.Or(s.backdatingCheckedChain, s.chain)
	s.backdatingCheckedChain = nil
	if clocks.agreed, clocks.isAgreed = s.config.EstimateWallTime(s.now); !clocks.isAgreed {
		clocks.agreed, s.backdatingCheckedChain = clocks.own, checked
	}
	var ids [][32]byte
	for entry := range s.config.Index.Descending(orderset.Range{To: orderset.MaxKey}) {
		sealer, isBackdated := next.At(entry.Generation+1), s.backdated.Contains(entry.ID)
		if sealer != nil && !checked.Contains(sealer.Number, sealer.Hash) {
			draftedAt := orderset.EstimateDraftTime(sealer.Rotation, clocks.agreed)
			// An earlier run can have held the order by its monotonic clock, which the delivery time of a slow clock cannot refute.
			isFinal := isBackdated && !entry.IsAcceptedSinceStart && entry.ArrivedAt <= draftedAt
			isBackdated = isFinal || mayPrecedeSeal(entry, sealer.Rotation) && s.hasArrivedAfter(entry, draftedAt, clocks)
		}
		if isBackdated {
			ids = append(ids, entry.ID)
		}
	}
	for _, id := range listPageValues(s.backdated) {
		if _, isHeld := s.config.Index.Find(id); !isHeld { // Its record may be repaired.
			ids = append(ids, id)
		}
	}
	if !clocks.isAgreed && len(ids) > 0 {
		s.saveProvisionalGeneration(checked.Generation())
	}
	if backdated := record.NewPage(ids); !bytes.Equal(backdated, s.backdated) {
		s.backdated = backdated
		s.saver.add(save{name: backdatedStateName, encode: func() []byte { return s.backdated }})
	}
	if clocks.isAgreed {
		s.saveProvisionalGeneration(0)
	}
}

// saveProvisionalGeneration lets a later run revise the holds from generation on, or with 0 makes all of them final.
func (s *Synchronizer) saveProvisionalGeneration(generation uint32) {
	if generation == s.provisionalGeneration {
		return
	}
	s.provisionalGeneration = generation
	s.saver.add(save{name: provisionalStateName, encode: func() []byte { return binary.AppendUvarint(nil, uint64(s.provisionalGeneration)) }})
}

func (s *Synchronizer) loadProvisionalGeneration() {
	s.provisionalGeneration = uint32(wire.NewReader(s.config.State[provisionalStateName]).Count(int(s.chain.Generation())))
	if s.provisionalGeneration > 0 {
		s.backdatingCheckedChain = s.chain.Truncate(s.provisionalGeneration)
	}
}

func mayPrecedeSeal(entry *orderset.Entry, rotation *record.Rotation) bool {
	latestStart := orderset.ComputeWindowStart(rotation.IssuedAt + orderset.MaxIssueLead.Milliseconds())
	return entry.IssuedAt < max(latestStart, orderset.ComputeLatestSealStart(rotation))
}

// hasArrivedAfter reports whether entry arrived after draftedAt, in Unix milliseconds. It is false for an order of an
// earlier run whose delivery time is impossible, so that a wrong clock holds no genuine order.
func (s *Synchronizer) hasArrivedAfter(entry *orderset.Entry, draftedAt int64, clocks clockReading) bool {
	skew, arrivedAt := record.MaxClockSkew.Milliseconds(), entry.ArrivedAt
	switch {
	case entry.IsAcceptedSinceStart:
		age := s.now.Milliseconds() - arrivedAt
		if !clocks.isAgreed && clocks.own+skew < draftedAt { // The clock is slow. An order that came live is older than Retention.
			return age < orderset.Retention.Milliseconds()
		}
		arrivedAt = clocks.agreed - age
	case entry.IssuedAt <= arrivedAt && arrivedAt <= clocks.own+skew:
		// A fast clock may have been fast in that run too. A slow one may merely have stood still since.
		arrivedAt += min(0, clocks.agreed-clocks.own)
	}
	return draftedAt < arrivedAt && arrivedAt <= clocks.agreed+skew
}

// IsSealAwaited reports whether a verified rotation that is not in use yet ends the generation of entry. No consumer may
// get the order until its seal can be examined.
func (s *Synchronizer) IsSealAwaited(entry *orderset.Entry) bool {
	return entry.Generation == s.chain.Generation() && entry.Generation < s.getTip().Generation()
}
