package chain

import "marrowbasin.example/quorumcast/record"

// IsRevoked reports whether this peer knows that the administrators have revoked key.
func (s *Synchronizer) IsRevoked(key record.DeviceKey) bool {
	return s.amendments.revoked.Contains(key)
}
