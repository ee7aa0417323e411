package chain

import (
	"time"

	"marrowbasin.example/quorumcast/record"
)

// GetRotationData returns the rotation to generation as the arguments of AcceptData. The data is nil if the chain lacks it.
func (s *Synchronizer) GetRotationData(generation uint32) (key uint64, data []byte) {
	if generation < 2 || generation > s.chain.Generation() || len(s.chain.At(generation).Encode()) > record.MaxPayloadSize {
		return 0, nil
	}
	return computeDataKey(s.chain.At(generation - 1).Hash), s.chain.At(generation).Encode()
}

// IsNextRotation reports whether key names the rotation that would extend the longest verified chain.
func (s *Synchronizer) IsNextRotation(key uint64) bool {
	return key == computeDataKey(s.getTip().HeadHash())
}

// MayTakeOrdersUnder reports whether a link with head would not be blocked: this peer has its rotations and revocations.
func (s *Synchronizer) MayTakeOrdersUnder(head Head) bool {
	return head.isIn(s.chain) && !s.hasOtherRevocations(&linkState{head: head})
}

// HandleBroadcastContact follows the first fresh broadcast since lastHeardAt at a peer that takes orders without a link.
// After a start or an outage, the wait for the witnesses' heads then begins as at a first link.
func (s *Synchronizer) HandleBroadcastContact(now, lastHeardAt time.Duration) {
	if now >= lastHeardAt+minOutageDuration || lastHeardAt < s.resumedAt {
		s.beginComparison(now)
		s.update(now)
	}
}
