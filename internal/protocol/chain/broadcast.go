package chain

import "marrowbasin.example/quorumcast/record"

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
